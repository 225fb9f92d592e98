package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import java.util.ArrayList;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** An edit at or beyond a limit gets a final result, and stops neither a worker nor its player's next edit. */
class RequestLimitTest {
    private static final int ACTION_ID = 1000;
    private static final int MEBIBYTE = 1 << 20;

    private Consumer<Transaction> actionBody = _ -> {};
    private final TestCluster cluster = PluginAssembly.startCluster(
            TestCluster.createSettings(2, WorkerLimits.createDefaults(1 << 30)), registry -> {
                registry.addAction(
                        ACTION_ID,
                        PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> actionBody.accept(transaction)));
                registry.addBlockRule(1001, Set.of(500), (_, _) -> {});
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
        for (long seed : new Random(1).longs(40).toArray()) {
            reasons.add(runEdit(transaction -> applyRandomOperations(transaction, new Random(seed)))
                    .reason());
            assertNextEditIsSaved();
        }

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
        transaction.setBlock(corner, transaction.getBlock(corner) == 500 ? NaturalBlocks.AIR : 500);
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
