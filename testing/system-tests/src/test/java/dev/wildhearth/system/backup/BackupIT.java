package dev.wildhearth.system.backup;

import static dev.wildhearth.system.RunningCluster.awaitResult;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.wildhearth.backup.BackupWriter;
import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.backup.Manifest;
import dev.wildhearth.backup.MarkerSnapshot;
import dev.wildhearth.backup.ProgressListener;
import dev.wildhearth.cli.Main;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.cluster.store.ResourceDigest;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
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
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ResourceId;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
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
                        "backup restore --no-later-erasures --chunk-stores 4 " + TestClusters.LAYOUT_OPTIONS,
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

    @Test
    void restoresMomentOfContinuousBackupThroughStoreFailureAndInterruption() throws Exception {
        Path source = root.resolve("source");
        Path series = root.resolve("series");
        CommandResult.runCommand(
                        source,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        long position;
        Map<ResourceId, ResourceDigest> expectedDigests;
        try (var cluster = new RunningCluster(source)) {
            installChest(cluster.connectPlayer(cluster.issueToken(99)), Actions.createPosition(5, 220, 5));
            var changes = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
            updateSeries(changes, series);
            buildWorld(cluster, cluster.issueToken(100));
            for (int index = 0; index < CHEST_COUNT; index++) {
                submitTransfers(cluster.connectPlayer(cluster.issueToken(index + 1L)), index);
            }
            waitForTransfers();
            updateSeries(changes, series);
            cluster.waitForJson(
                    "cluster status",
                    status -> status.at("/world/fully_replicated").asBoolean());

            var interrupted = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {
                throw new IllegalStateException("interrupted");
            });
            assertThatThrownBy(() -> interrupted.writeFullBackup(root.resolve("full")))
                    .hasMessage("interrupted");
            cluster.getCluster().killNodes(List.of(NodeId.parse("chunkstore-0")));
            waitForTransfers();
            MarkerSnapshot snapshot = MarkerSnapshot.capture(cluster.getCluster());
            position = snapshot.position();
            expectedDigests = readDigests(snapshot);
            assertThat(changes.writeFullBackup(root.resolve("full")).getPosition())
                    .isLessThan(position);
            waitForTransfers();
            long startSeconds = Instant.now().getEpochSecond();
            updateSeries(changes, series);
            isLoadStopped = true;
            assertThat(cluster.getCluster()
                            .scrapeMetrics(NodeId.parse("chunkstore-1"))
                            .orElseThrow()
                            .getSum("wildhearth_store_backup_end_timestamp_seconds"))
                    .isGreaterThanOrEqualTo((double) startSeconds);

            cluster.getCluster().startNodes(List.of(NodeId.parse("chunkstore-0")));
            cluster.runCommand("world generate --as-edited --regions-only --region 40,40,2,2")
                    .assertSuccess();
            cluster.runCommand("backup follow --interval 1s", "--output", series)
                    .assertFailure("has a gap");
        }
        assertThat(Main.createCommandLine().execute("backup", "verify", series.toString()))
                .isZero();

        Path target = root.resolve("target");
        CommandResult.runCommand(
                        target,
                        "backup restore --load-on-hosts --position " + position + " " + TestClusters.LAYOUT_OPTIONS,
                        series)
                .assertSuccess();
        CommandResult.runCommand(target, "backup load", series).assertFailure("another backup or position");
        CommandResult.runCommand(target, "backup load --position " + position, series)
                .assertSuccess();
        try (var cluster = new RunningCluster(target)) {
            Map<ResourceId, ResourceDigest> actualDigests = readDigests(MarkerSnapshot.capture(cluster.getCluster()));
            assertThat(actualDigests.keySet()).isEqualTo(expectedDigests.keySet());
            // The conveyor changes its two chunks as soon as the cluster runs.
            expectedDigests.keySet().removeAll(List.of(ResourceId.ofChunk(0, 0), ResourceId.ofChunk(8, 0)));
            assertThat(actualDigests).containsAllEntriesOf(expectedDigests);
            assertThat(cluster.queryJson("world census")
                            .at("/totals_by_type/" + STONE)
                            .asLong())
                    .isEqualTo((CHEST_COUNT + 1L) * ITEMS_PER_CHEST);
        }
    }

    private static void updateSeries(ClusterSource source, Path series) throws Exception {
        var schedule = new ContinuousBackup.Schedule(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(1));
        try (var backup = new ContinuousBackup(source, series, schedule)) {
            backup.updateSeries();
        }
    }

    private static Map<ResourceId, ResourceDigest> readDigests(MarkerSnapshot snapshot) {
        var digests = new HashMap<ResourceId, ResourceDigest>();
        NodeId store = NodeId.parse("chunkstore-1");
        for (int partition = 0; partition < snapshot.world().partitionCount(); partition++) {
            int index = partition;
            Optional<Long> nextKey = Optional.of(0L);
            while (nextKey.isPresent()) {
                long startKey = nextKey.get();
                var page = new CompletableFuture<StoreAdminProtocol.DigestPage>();
                Polling.waitUntil(
                        () -> snapshot.session()
                                .getStoreClient()
                                .listDigests(store, index, snapshot.position(), startKey)
                                .handle((result, failure) -> failure == null && page.complete(result))
                                .join(),
                        RunningCluster.TIMEOUT,
                        () -> "no digests: partition=" + index);
                page.join().digests().forEach(digest -> digests.put(digest.resourceId(), digest));
                nextKey = page.join().nextKey();
            }
        }
        return digests;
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
        Manifest manifest = new BackupWriter(
                        MarkerSnapshot.capture(cluster), cluster.getDirectory(), 1 << 20, 1, progress)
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
