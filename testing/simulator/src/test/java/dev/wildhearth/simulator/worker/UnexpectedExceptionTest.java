package dev.wildhearth.simulator.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The worker's own code throws after a rule has returned, because the rule makes the next read of the clock fail. */
class UnexpectedExceptionTest {
    private static final int ACTION_ID = 1000;
    private static final int MACHINE_ID = 1001;
    private static final int QUERY_ID = 1002;
    private static final int BLOCK_TYPE = 500;
    private static final int WORKER_COUNT = 3;
    private static final long FAULTY_SPAWN_PLAYER_ID = 7;
    private static final String REASON = "internal error in the worker";
    private static final BlockPosition POSITION = new BlockPosition(40, 220, 40);

    enum Operation {
        INCREMENT,
        FAIL_AFTER_APPLY,
        FAIL_AFTER_DECLARATION,
        INSTALL_MACHINE,
        PLACE_BLOCK,
        THROW_FAULTY_EXCEPTION
    }

    private boolean isClockFailing;
    private boolean failsInUndoTask;

    private final TestCluster cluster =
            new TestCluster(SimulationSettings.DEFAULTS.withWorkerCount(WORKER_COUNT), this::createAssembly);
    private final PlayerClient player = cluster.logIn(1);

    @AfterEach
    void assertExceptionsAreBoundedAndFailSimulation() {
        cluster.assertInvariantsHold();
        if (countExceptions() == 0) {
            cluster.close();
        } else {
            assertThatThrownBy(cluster::close).hasMessageContaining("unexpected exception");
            assertThat(countExceptions()).isLessThanOrEqualTo(2 * WORKER_COUNT);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"FAIL_AFTER_APPLY", "FAIL_AFTER_DECLARATION"})
    void rejectsActionAndDiscardsItsChanges(Operation operation) {
        assertThat(incrementCounter()).isEqualTo(1);
        var failing = player.getSdk().submitAsync(createAction(operation));

        assertThat(incrementCounter()).isEqualTo(2);
        assertThat(cluster.waitForResult(failing).reason()).isEqualTo(REASON);
    }

    @ParameterizedTest
    @EnumSource(names = {"INSTALL_MACHINE", "PLACE_BLOCK"})
    void postponesStepAndDiscardsItsChanges(Operation operation) {
        cluster.saveEdit(player, createAction(operation));
        cluster.runMillis(20_000);

        assertThat(countExceptions()).isPositive();
        assertThat(incrementCounter()).isEqualTo(1);
    }

    @Test
    void logsInWithoutChangesOfSpawnRule() {
        cluster.logIn(FAULTY_SPAWN_PLAYER_ID);

        assertThat(countExceptions()).isPositive();
        assertThat(incrementCounter()).isEqualTo(1);
    }

    @Test
    void rejectsQuery() {
        var reply = player.getSdk().queryAsync(QUERY_ID, ByteString.copyFrom(PluginAssembly.encodePayload(0)));
        cluster.waitUntil(reply::isDone);

        assertThat(reply.join().getReason()).isEqualTo(REASON);
    }

    @Test
    void rejectsUndoStepAndAllowsAnotherUndo() {
        assertThat(incrementCounter()).isEqualTo(1);
        var operator = new UndoOperator(cluster.servers);
        UndoSelection selection = UndoSelection.ofPlayers(List.of(1L));
        failsInUndoTask = true;

        assertThatThrownBy(() -> operator.revertEdits(selection)).hasMessageContaining("rejected");

        assertThat(operator.revertEdits(selection).revertedEditCount()).isEqualTo(1);
        assertThat(incrementCounter()).isEqualTo(1);
    }

    @Test
    void keepsSessionIfExceptionOfRuleHasFaultyMethods() {
        assertThat(cluster.runEdit(player, createAction(Operation.THROW_FAULTY_EXCEPTION))
                        .reason())
                .startsWith("rule failed");
        assertThat(countExceptions()).isZero();
    }

    private long countExceptions() {
        return cluster.servers.sumMetric("worker_unexpected_exceptions_total");
    }

    private int incrementCounter() {
        EditResult result = cluster.runEdit(player, createAction(Operation.INCREMENT));
        assertThat(result).matches(EditResult::isSaved);
        return result.payload().size();
    }

    private static Action createAction(Operation operation) {
        return PluginAssembly.createAction(
                ACTION_ID, List.of(Operation.values()).indexOf(operation));
    }

    /** The counter is the length of the value. */
    private static byte[] extendValue(Transaction transaction) {
        CustomData data = transaction.getPlayerData(1);
        data.setValue("counter", new byte[data.getValue("counter").length + 1]);
        return data.getValue("counter");
    }

    private void applyFailingRule(Transaction transaction) {
        extendValue(transaction);
        isClockFailing = true;
    }

    private void applyOperation(Operation operation, ActionTransaction transaction) {
        switch (operation) {
            case INCREMENT, FAIL_AFTER_DECLARATION -> transaction.setReply(extendValue(transaction));
            case FAIL_AFTER_APPLY -> applyFailingRule(transaction);
            case INSTALL_MACHINE ->
                transaction.setMachine(
                        POSITION,
                        new Machine(MACHINE_ID, "test", new Machine.Schedule(1, 0), PluginAssembly.encodePayload(0)));
            case PLACE_BLOCK -> transaction.setBlock(POSITION, BLOCK_TYPE);
            case THROW_FAULTY_EXCEPTION ->
                throw new IllegalArgumentException() {
                    private static final long serialVersionUID = 1;

                    @Override
                    public String getMessage() {
                        throw new IllegalStateException("injected failure");
                    }
                };
        }
    }

    private void registerRules(GameRegistry registry) {
        registry.addAction(
                ACTION_ID,
                PluginAssembly.createRule(
                        (index, _) -> isClockFailing = Operation.values()[index] == Operation.FAIL_AFTER_DECLARATION,
                        (index, transaction) -> applyOperation(Operation.values()[index], transaction)));
        registry.addMachine(
                MACHINE_ID, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> applyFailingRule(transaction)));
        registry.addQuery(QUERY_ID, PluginAssembly.createRule((_, _) -> {}, (_, _) -> isClockFailing = true));
        registry.addBlockRule(1003, Set.of(BLOCK_TYPE), (_, transaction) -> applyFailingRule(transaction));
        registry.setSpawnRule(1004, transaction -> {
            if (transaction.getActor().playerId() == FAULTY_SPAWN_PLAYER_ID) {
                applyFailingRule(transaction);
            }
            return transaction.getActor().position();
        });
    }

    private long readClock(EventLoop loop) {
        if (isClockFailing
                || (failsInUndoTask
                        && StackWalker.getInstance()
                                .walk(frames -> frames.anyMatch(
                                        frame -> frame.getClassName().endsWith(".UndoTask"))))) {
            isClockFailing = false;
            failsInUndoTask = false;
            throw new IllegalStateException("injected failure");
        }
        return loop.getMonotonicNanos();
    }

    private ServerAssembly createAssembly(NodeContext node, WorldSettings worldSettings) {
        if (node.nodeId().role() != Role.WORKER) {
            return new ServerAssembly(node, worldSettings);
        }
        var faultyNode = new NodeContext(
                node.nodeId(),
                Proxies.replaceMethod(EventLoop.class, node.loop(), "getMonotonicNanos", _ -> readClock(node.loop())),
                node.network(),
                node.topology(),
                node.disk(),
                node.random(),
                node.metrics(),
                node.slowNodes());
        return new PluginAssembly(faultyNode, worldSettings, this::registerRules);
    }
}
