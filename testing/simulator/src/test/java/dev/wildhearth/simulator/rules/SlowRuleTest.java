package dev.wildhearth.simulator.rules;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.protocol.QueryReply;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backlog of slow rule calls does not occupy a worker's event loop. Each call advances the worker's clock. */
class SlowRuleTest {
    private static final int RULE_ID = 1000;
    private static final int EDIT_COUNT = 40;
    private static final long CALL_NANOS = Duration.ofMillis(40).toNanos();

    /** One slice declares an edit's resources, runs its rule, and declares those of its successor. */
    private static final int MAX_CONSECUTIVE_CALL_COUNT = 3;

    private boolean isDeclarationSlow;
    private long clockOffsetNanos;
    private long nextPauseNanos;
    private int consecutiveCallCount;
    private int maxConsecutiveCallCount;
    private final TestCluster cluster = new TestCluster(
            SimulationSettings.DEFAULTS.withWorkerCount(1),
            (context, world) -> context.nodeId().role() == Role.WORKER
                    ? new SlowRuleAssembly(addClockOffset(context), world)
                    : new ServerAssembly(context, world));

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 10"})
    void yieldsBetweenSlowEdits(boolean hasSlowDeclaration, int playerCount) {
        isDeclarationSlow = hasSlowDeclaration;
        List<PlayerClient> players =
                LongStream.rangeClosed(1, playerCount).mapToObj(cluster::logIn).toList();

        IntStream.range(0, EDIT_COUNT)
                .mapToObj(index -> players.get(index % playerCount)
                        .getSdk()
                        .submitAsync(PluginAssembly.createAction(RULE_ID, index)))
                .toList()
                .forEach(cluster::waitUntilSaved);

        assertThat(maxConsecutiveCallCount).isBetween(1, MAX_CONSECUTIVE_CALL_COUNT);
    }

    @Test
    void yieldsBetweenSlowQueries() {
        List<PlayerClient> players =
                LongStream.rangeClosed(1, 10).mapToObj(cluster::logIn).toList();

        var results = players.stream()
                .map(player ->
                        player.getSdk().queryAsync(RULE_ID, ByteString.copyFrom(PluginAssembly.encodePayload(0))))
                .toList();
        results.forEach(result -> cluster.waitUntil(result::isDone));

        assertThat(results).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(maxConsecutiveCallCount).isBetween(1, MAX_CONSECUTIVE_CALL_COUNT);
    }

    /** A pause of the process looks like one slow call. */
    @Test
    void chargesPlayerOnlyForRepeatedSlowQueries() {
        PlayerClient player = cluster.logIn(PlayerTransport.FIRST_ORDINARY_PLAYER_ID);
        nextPauseNanos = Duration.ofSeconds(1).toNanos();
        runQuery(player);
        cluster.runMillis(2000);

        assertThat(runQuery(player)).isEqualTo(QueryReply.Status.ANSWERED);
        assertThat(runQuery(player)).isEqualTo(QueryReply.Status.UNAVAILABLE);
    }

    private QueryReply.Status runQuery(PlayerClient player) {
        var reply = player.getSdk().queryAsync(RULE_ID, ByteString.copyFrom(PluginAssembly.encodePayload(0)));
        cluster.waitUntil(reply::isDone);
        return reply.join().getStatus();
    }

    private NodeContext addClockOffset(NodeContext node) {
        EventLoop loop = Proxies.replaceMethod(
                EventLoop.class,
                node.loop(),
                "getMonotonicNanos",
                _ -> node.loop().getMonotonicNanos() + clockOffsetNanos);
        return new NodeContext(
                node.nodeId(),
                loop,
                node.network(),
                node.topology(),
                node.disk(),
                node.random(),
                node.metrics(),
                node.slowNodes());
    }

    private final class SlowRuleAssembly extends ServerAssembly {
        SlowRuleAssembly(NodeContext context, WorldSettings world) {
            super(context, world);
        }

        @Override
        public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
            return super.createWorker(settings, lock, new RuleRegistry(List.<GamePlugin>of(registry -> {
                registry.addAction(RULE_ID, createSlowRule());
                registry.addQuery(RULE_ID, createSlowRule());
            })));
        }

        private <T extends Transaction> Rule<Integer, T> createSlowRule() {
            return PluginAssembly.createRule(
                    (index, resources) -> {
                        if (isDeclarationSlow) {
                            recordSlowCall();
                        }
                        resources.addRecord("test/" + index);
                    },
                    (index, transaction) -> {
                        recordSlowCall();
                        transaction.findRecord("test/" + index);
                    });
        }

        private void recordSlowCall() {
            if (consecutiveCallCount++ == 0) {
                getContext().loop().schedule(Duration.ZERO, () -> consecutiveCallCount = 0);
            }
            maxConsecutiveCallCount = Math.max(maxConsecutiveCallCount, consecutiveCallCount);
            clockOffsetNanos += CALL_NANOS + nextPauseNanos;
            nextPauseNanos = 0;
        }
    }
}
