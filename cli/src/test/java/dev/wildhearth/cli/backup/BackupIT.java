package dev.wildhearth.cli.backup;

import static dev.wildhearth.cli.RunningCluster.awaitResult;
import static dev.wildhearth.cli.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.wildhearth.backup.BackupWriter;
import dev.wildhearth.backup.Manifest;
import dev.wildhearth.backup.MarkerSnapshot;
import dev.wildhearth.backup.ProgressListener;
import dev.wildhearth.cli.CommandResult;
import dev.wildhearth.cli.Main;
import dev.wildhearth.cli.RunningCluster;
import dev.wildhearth.cli.TestClusters;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupIT {
    private static final int CHEST_COUNT = 8;
    private static final int ITEMS_PER_CHEST = 500;
    private static final int STONE = 1;
    private static final int BRICKS = 18;
    private static final int AMULET = 20_001;

    @TempDir
    private Path root;

    private final AtomicLong savedTransferCount = new AtomicLong();
    private final CompletableFuture<ByteString> oldCursor = new CompletableFuture<>();
    private volatile boolean isLoadStopped;

    @Test
    void restoresBackupThatWasTakenUnderLoad() throws Exception {
        Path source = root.resolve("source");
        CommandResult.runCommand(
                        source,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        String oldToken;
        int[] expectedBlocks;
        JsonNode expectedPlayer;
        Manifest manifest;
        try (var cluster = new RunningCluster(source)) {
            oldToken = cluster.issueToken(100);
            buildWorld(cluster, oldToken);
            expectedBlocks = readBlocks(cluster);
            expectedPlayer = cluster.queryJson("inspect player 101");
            for (int index = 0; index < CHEST_COUNT; index++) {
                submitTransfers(cluster.connectPlayer(cluster.issueToken(index + 1L)), index);
            }
            waitForTransfers();
            cluster.runCommand("backup create", "--output", root.resolve("first"))
                    .assertSuccess();
            cluster.runCommand("backup create", "--output", root.resolve("first"))
                    .assertFailure("not empty");
            manifest = createBackupWhileStoreFails(cluster);
            isLoadStopped = true;
            cluster.runCommand("backup restore", root.resolve("backup")).assertFailure("already holds");
        }
        DurableFiles.deleteRecursively(source);
        assertThat(manifest.census().totalsByType())
                .containsEntry(STONE, (long) CHEST_COUNT * ITEMS_PER_CHEST)
                .containsEntry(AMULET, (long) CHEST_COUNT);
        assertThat(Main.createCommandLine()
                        .execute("backup", "verify", root.resolve("first").toString()))
                .isZero();

        Path target = root.resolve("target");
        CommandResult.runCommand(
                        target,
                        "backup restore --chunk-stores 4 " + TestClusters.LAYOUT_OPTIONS,
                        root.resolve("backup"))
                .assertSuccess();
        try (var cluster = new RunningCluster(target)) {
            assertThat(cluster.getCluster().getWorldSettings().generation()).isEqualTo(1);
            assertSameCensus(cluster.queryJson("world census"), manifest);
            assertThat(readBlocks(cluster)).contains(BRICKS).isEqualTo(expectedBlocks);
            assertThat(expectedPlayer.path("custom_data")).isNotEmpty();
            assertThat(cluster.queryJson("inspect player 101")).isEqualTo(expectedPlayer);
            cluster.waitForJson(
                    "inspect hottest --sample 500ms",
                    report -> report.at("/chunks/0/machine_step_count").asLong() > 0);

            assertThat(cluster.sendHello(oldToken, ByteString.EMPTY)
                            .getDisconnect()
                            .getCode())
                    .isEqualTo(Disconnect.Code.UNAUTHENTICATED);
            assertThat(cluster.sendHello(cluster.issueToken(100), awaitResult(oldCursor))
                            .getDisconnect()
                            .getCode())
                    .isEqualTo(Disconnect.Code.WORLD_RESTORED);

            installChest(cluster.connectPlayer(cluster.issueToken(100)), Actions.createPosition(5, 220, 5));
            assertThat(cluster.queryJson("world census").path("duplicate_unique_ids"))
                    .isEmpty();
        }
    }

    private void buildWorld(RunningCluster cluster, String token) {
        WildhearthClient builder = cluster.connectPlayer(token, new ClientListener() {
            @Override
            public void onFrame(ServerFrame frame, int frameBytes) {
                if (!frame.getCursor().isEmpty()) {
                    oldCursor.complete(frame.getCursor());
                }
            }
        });
        IntStream.range(0, CHEST_COUNT).forEach(index -> installChest(builder, getChestPosition(index)));
        var bricks = List.of(Actions.createItems(BRICKS, 2));
        saveEdit(builder, Actions.grantItems(bricks, 36, 64));
        saveEdit(cluster.connectPlayer(cluster.issueToken(101)), Actions.grantItems(bricks, 36, 64));
        saveEdit(builder, Actions.offerTrade(101, bricks, bricks));
        // Over 512 changed blocks make the stores rewrite the chunk's terrain.
        saveEdit(builder, Actions.triggerExplosion(List.of(Actions.createPosition(24, 40, 24)), 600));
        saveEdit(builder, Actions.placeBlock(Actions.createPosition(24, 220, 24), BRICKS));
        var conveyor = InstallMachine.Conveyor.newBuilder()
                .addContainers(getChestPosition(0))
                .addContainers(getChestPosition(1))
                .setIsRing(true);
        saveEdit(
                builder,
                Actions.installMachine(InstallMachine.newBuilder()
                        .setPosition(Actions.createPosition(2, 220, 2))
                        .setPeriodTicks(2)
                        .setLabel("ring")
                        .setConveyor(conveyor)
                        .build()));
    }

    private Manifest createBackupWhileStoreFails(RunningCluster running) throws Exception {
        running.waitForJson(
                "cluster status", status -> status.at("/world/fully_replicated").asBoolean());
        Cluster cluster = running.getCluster();
        ProgressListener progress = (phase, completedCount, _) -> {
            if (phase == ProgressListener.Phase.EXPORTING) {
                if (completedCount == 2) {
                    cluster.killNodes(List.of(NodeId.parse("chunkstore-0")));
                }
                waitForTransfers();
            }
        };
        Manifest manifest = new BackupWriter(MarkerSnapshot.capture(cluster), cluster.getDirectory(), 1 << 20, progress)
                .writeBackup(root.resolve("backup"));
        running.waitForJson(
                "cluster status",
                status -> status.at("/world/under_replicated_partition_count").asInt() == 8);
        return manifest;
    }

    private void submitTransfers(WildhearthClient client, int chestIndex) {
        var _ = client.submitAsync(Actions.transferItems(
                        getChestPosition(chestIndex),
                        getChestPosition(chestIndex + 1),
                        Actions.createItems(STONE, 1 + chestIndex)))
                .thenAccept(result -> {
                    savedTransferCount.addAndGet(result.isSaved() ? 1 : 0);
                    if (!isLoadStopped && result.status() != EditResult.Status.NOT_SENT) {
                        submitTransfers(client, chestIndex);
                    }
                });
    }

    private void waitForTransfers() {
        long expectedCount = savedTransferCount.get() + 20;
        Polling.waitUntil(
                () -> savedTransferCount.get() >= expectedCount,
                RunningCluster.TIMEOUT,
                () -> "too few transfers were saved: expectedCount=" + expectedCount);
    }

    private static void assertSameCensus(JsonNode census, Manifest manifest) {
        var totals = new TreeMap<Integer, Long>();
        census.path("totals_by_type")
                .properties()
                .forEach(total -> totals.put(
                        Integer.valueOf(total.getKey()), total.getValue().asLong()));
        assertThat(totals).isEqualTo(manifest.census().totalsByType());
        assertThat(census.path("resource_count").asLong())
                .isEqualTo(manifest.census().resourceCount());
    }

    private static void installChest(WildhearthClient client, Position position) {
        saveEdit(
                client,
                Actions.installContainer(InstallContainer.newBuilder()
                        .setPosition(position)
                        .setSlotCount(27)
                        .setStackLimit(1000)
                        .addItems(Actions.createItems(STONE, ITEMS_PER_CHEST))
                        .setUniqueItemCount(1)
                        .setUniqueItemType(AMULET)
                        .build()));
    }

    /** Each chest is in another area. */
    private static Position getChestPosition(int index) {
        return Actions.createPosition(128 * (index % CHEST_COUNT), 220, 0);
    }

    private static int[] readBlocks(RunningCluster cluster) {
        var chunk = (Chunk) AdminSession.open(cluster.getCluster()).readResource(ResourceId.ofChunk(1, 1));
        return IntStream.range(0, 1 << 16).map(chunk::getBlock).toArray();
    }
}
