package dev.wildhearth.simulator.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.NaturalBlocks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An edit at or beyond a limit gets a final result, and stops neither a worker nor its player's next edit. */
class RequestLimitTest {
    private static final int ACTION_ID = 1000;
    private static final int MACHINE_ID = 1002;
    private static final int QUERY_ID = 1003;
    private static final int UPDATED_BLOCK_TYPE = 501;
    private static final BlockPosition POSITION = new BlockPosition(152, 220, 152);
    private static final int MEBIBYTE = 1 << 20;
    private static final long[] SEEDS = new Random(1).longs(40).toArray();

    private Consumer<Transaction> actionBody = _ -> {};
    private Consumer<Transaction> interceptorBody = _ -> {};

    /** The body of the machine, the block rule, the query and the spawn rule. */
    private Consumer<Transaction> ruleBody = _ -> {};

    private final TestCluster cluster = PluginAssembly.startCluster(
            TestCluster.createSettings(2, WorkerLimits.createDefaults(1 << 30)), registry -> {
                registry.addAction(
                        ACTION_ID,
                        PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> actionBody.accept(transaction)));
                registry.addBlockRule(1001, Set.of(500), (_, _) -> {});
                registry.addMachine(
                        MACHINE_ID,
                        PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> ruleBody.accept(transaction)));
                registry.addQuery(
                        QUERY_ID,
                        PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> ruleBody.accept(transaction)));
                registry.addBlockRule(
                        1004, Set.of(UPDATED_BLOCK_TYPE), (_, transaction) -> ruleBody.accept(transaction));
                registry.addInterceptor(1005, (_, transaction) -> interceptorBody.accept(transaction));
                registry.setSpawnRule(1006, transaction -> {
                    ruleBody.accept(transaction);
                    return transaction.getActor().position();
                });
            });
    private final PlayerClient player = cluster.logIn(1);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void rejectsEditWhoseNeighborChunksExceedResourceLimit() {
        EditResult result = runEdit(transaction -> {
            readRecords(transaction, ResourceDeclaration.MAX_RESOURCE_COUNT - 3);
            transaction.setBlock(new BlockPosition(32, 220, 32), NaturalBlocks.STONE);
        });

        assertThat(result.reason()).startsWith("too many resources");
        assertNextEditIsSaved();
    }

    @Test
    void rejectsEditWhoseOldValuesExceedBatchLimit() {
        IntStream.range(0, 6)
                .forEach(index -> assertThat(runEdit(transaction -> transaction
                                        .createRecord("test/" + index)
                                        .getData()
                                        .setValue("value", new byte[3 * MEBIBYTE]))
                                .isSaved())
                        .isTrue());

        assertThat(removeRecords(6).reason()).startsWith("edit is too large: maxEncodedBytes=");
        assertThat(removeRecords(4).isSaved()).isTrue();
        assertNextEditIsSaved();
    }

    @Test
    void rejectsEditWhoseBlockDataExceedsBatchLimit() {
        EditResult result = runEdit(transaction -> overwriteBlockData(transaction, 9));

        assertThat(result.reason()).startsWith("edit is too large: maxEncodedBytes=");
        assertNextEditIsSaved();
    }

    @Test
    void answersRandomEditsAroundEachLimit() {
        var reasons = new ArrayList<String>();
        for (long seed : SEEDS) {
            reasons.add(runEdit(transaction -> applyRandomOperations(transaction, new Random(seed)))
                    .reason());
            assertNextEditIsSaved();
        }

        assertEachLimitWasReached(reasons);
    }

    @Test
    void answersEditsWithRandomInterceptors() {
        var reasons = new ArrayList<String>();
        for (long seed : SEEDS) {
            interceptorBody = transaction -> applyRandomOperations(transaction, new Random(seed));
            reasons.add(
                    runEdit(transaction -> toggleBlock(transaction, POSITION)).reason());
            assertNextEditIsSaved();
        }

        assertEachLimitWasReached(reasons);
    }

    @Test
    void finishesRandomMachineSteps() {
        var machine = new Machine(MACHINE_ID, "test", new Machine.Schedule(10, 0), PluginAssembly.encodePayload(0));
        assertRandomStepsFinish(
                "test",
                (transaction, position) -> transaction.setMachine(position, machine),
                Transaction::removeMachine);
    }

    @Test
    void finishesRandomBlockUpdates() {
        assertRandomStepsFinish(
                "block_update",
                (transaction, position) -> transaction.setBlock(position, UPDATED_BLOCK_TYPE),
                (transaction, position) -> transaction.setBlock(position, NaturalBlocks.AIR));
    }

    @Test
    void answersRandomQueries() {
        var reasons = new ArrayList<String>();
        for (long seed : SEEDS) {
            ruleBody = transaction -> {
                IntStream.range(0, 3).forEach(index -> transaction.findRecord("other/" + index));
                applyRandomOperation(transaction, new Random(seed));
            };
            var reply = player.getSdk().queryAsync(QUERY_ID, ByteString.copyFrom(PluginAssembly.encodePayload(0)));
            cluster.waitUntil(reply::isDone);
            reasons.add(reply.join().getReason());
            assertNextEditIsSaved();
            // Refills the player's query budget.
            cluster.runMillis(2000);
        }

        assertThat(reasons).contains("");
        assertThat(String.join(" ", reasons)).contains("maxResourceCount", "maxEncodedBytes", "rule failed");
    }

    @Test
    void logsInPlayersWithRandomSpawnRules() {
        var completedSeeds = new HashSet<Long>();
        long playerId = 10;
        for (long seed : SEEDS) {
            ruleBody = transaction -> {
                applyRandomOperations(transaction, new Random(seed));
                completedSeeds.add(seed);
            };
            cluster.logIn(playerId++).getSdk().close();
            assertNextEditIsSaved();
        }

        assertThat(completedSeeds).isNotEmpty().hasSizeLessThan(SEEDS.length);
    }

    @Test
    void revertsRandomEditsAroundEachLimit() {
        long savedCount = LongStream.of(SEEDS)
                .mapToObj(seed -> runEdit(transaction -> applyRandomOperations(transaction, new Random(seed))))
                .filter(EditResult::isSaved)
                .count();

        UndoReport report = new UndoOperator(cluster.servers).revertEdits(UndoSelection.ofPlayers(List.of(1L)));

        assertThat(report.revertedEditCount()).isPositive();
        assertThat(report.revertedEditCount() + report.skippedEditCount()).isEqualTo(savedCount);
        assertNextEditIsSaved();
    }

    /** Each seed has its own position, so that no suspension of an earlier machine applies. */
    private void assertRandomStepsFinish(
            String label,
            BiConsumer<Transaction, BlockPosition> installer,
            BiConsumer<Transaction, BlockPosition> remover) {
        var startedSeeds = new HashSet<Long>();
        var savedSeeds = new HashSet<Long>();
        for (long seed : SEEDS) {
            var position = new BlockPosition(POSITION.x(), 100 + 2 * startedSeeds.size(), POSITION.z());
            long rejectedCount = countRejectedSteps(label);
            ruleBody = transaction -> {
                startedSeeds.add(seed);
                transaction.getPlayerData(1).setValue("seed" + seed, new byte[1]);
                applyRandomOperations(transaction, new Random(seed));
            };
            assertThat(runEdit(transaction -> installer.accept(transaction, position)))
                    .matches(EditResult::isSaved);
            cluster.waitUntil(() -> startedSeeds.contains(seed));
            for (int pollCount = 0;
                    !savedSeeds.contains(seed) && countRejectedSteps(label) == rejectedCount;
                    pollCount++) {
                assertThat(pollCount)
                        .as("polls for the outcome of a step: seed=%d", seed)
                        .isLessThan(200);
                cluster.runMillis(50);
                runEdit(transaction -> {
                    if (transaction.getPlayerData(1).getValue("seed" + seed).length > 0) {
                        savedSeeds.add(seed);
                    }
                });
            }
            ruleBody = _ -> {};
            assertThat(runEdit(transaction -> remover.accept(transaction, position)))
                    .matches(EditResult::isSaved);
            assertNextEditIsSaved();
        }

        assertThat(savedSeeds).isNotEmpty().hasSizeLessThan(SEEDS.length);
    }

    private long countRejectedSteps(String label) {
        return cluster.servers.sumMetric("machine_steps_total", "label", label, "outcome", "rejected");
    }

    private static void assertEachLimitWasReached(List<String> reasons) {
        assertThat(reasons).contains("");
        assertThat(String.join(" ", reasons))
                .contains("maxResourceCount", "maxEncodedBytes", "maxDeltaBytes", "maxMessageCount", "rule failed");
    }

    /** The rule catches the failure of an operation with probability 0.5. */
    private static void applyRandomOperations(Transaction transaction, Random random) {
        for (int index = 0; index < 3; index++) {
            boolean catchesFailure = random.nextBoolean();
            try {
                applyRandomOperation(transaction, random);
            } catch (RuntimeException e) {
                if (!catchesFailure) {
                    throw e;
                }
            }
        }
        var corner = new BlockPosition(16 * random.nextInt(1, 8), 220, 16 * random.nextInt(1, 8));
        toggleBlock(transaction, corner);
    }

    private static void toggleBlock(Transaction transaction, BlockPosition position) {
        transaction.setBlock(position, transaction.getBlock(position) == 500 ? NaturalBlocks.AIR : 500);
    }

    private static void applyRandomOperation(Transaction transaction, Random random) {
        switch (random.nextInt(5)) {
            case 0 -> readRecords(transaction, ResourceDeclaration.MAX_RESOURCE_COUNT - random.nextInt(6));
            case 1 -> overwriteBlockData(transaction, random.nextInt(6, 10));
            case 2 -> {
                CustomData data = transaction.getPlayerData(1);
                data.setValue("value", new byte[4 * MEBIBYTE + random.nextInt(-4096, 4096)]);
                data.setValue("value", new byte[0]);
            }
            case 3 ->
                IntStream.range(0, random.nextInt(62, 68))
                        .forEach(_ -> transaction.sendMessage(Audience.ofPlayer(2), "test", new byte[1024]));
            default -> throw new IllegalStateException("injected failure");
        }
    }

    private static void readRecords(Transaction transaction, int recordCount) {
        IntStream.range(0, recordCount).forEach(index -> transaction.findRecord("test/" + index));
    }

    private static void overwriteBlockData(Transaction transaction, int writeCount) {
        CustomData data = transaction.getBlockData(new BlockPosition(200, 220, 200));
        IntStream.range(0, writeCount).forEach(index -> data.setValue("value", new byte[MEBIBYTE + index]));
    }

    private EditResult removeRecords(int recordCount) {
        return runEdit(transaction ->
                IntStream.range(0, recordCount).forEach(index -> transaction.removeRecord("test/" + index)));
    }

    private void assertNextEditIsSaved() {
        assertThat(runEdit(_ -> {}).isSaved()).isTrue();
        assertThat(cluster.servers.sumMetric("worker_refused_batches_total")).isZero();
    }

    private EditResult runEdit(Consumer<Transaction> body) {
        actionBody = body;
        return cluster.runEdit(player, PluginAssembly.createAction(ACTION_ID, 0));
    }
}
