package dev.wildhearth.system.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.client.Actions;
import dev.wildhearth.game.Materials;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.world.NaturalBlocks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data directories and a backup that release 0.1.0 wrote. The archive must never be regenerated: a release
 * that cannot read it needs a migration.
 */
class ReleasedWorldIT {
    private static final String ARCHIVE = "/world-0.1.0.zip";
    private static final long INSTANCE_ID = 1254121528542461171L;

    /** Changed after the backup and the last Raft snapshot, just before the nodes were killed. */
    private static final String LOG_TAIL_COORDINATES = "40,220,40";

    @TempDir
    private Path root;

    @Test
    void opensReleasedDataDirectories() throws Exception {
        ReleasedArchive.initializeCluster(ARCHIVE, INSTANCE_ID, root);

        try (var cluster = new RunningCluster(root)) {
            assertThat(cluster.queryJson("audit --player 2")
                            .at("/entries/0/time")
                            .asText())
                    .isEqualTo("2027-01-08T08:42:18.382Z");
            JsonNode undo = cluster.queryJson("undo --player 2 --since 2027-01-08T00:00:00Z --apply");
            assertThat(undo.path("reverted_edit_count").asInt()).isZero();
            assertThat(undo.findValuesAsText("kind")).containsOnly("NOT_RECORDED");
            assertReleasedContents(cluster);
            assertThat(readBlock(cluster, LOG_TAIL_COORDINATES)).isEqualTo(Materials.RUBBLE);
        }
    }

    /** The archive is the foreign world. Its replicas' logs are longer than those of the new one. */
    @Test
    void refusesReleasedDirectoriesOfAnotherWorld() throws Exception {
        Path archive = root.resolve("archive");
        ReleasedArchive.extractArchive(ARCHIVE, archive);
        var directory = new ClusterDirectory(root.resolve("cluster"));
        CommandResult.runCommand(
                        directory.root(),
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();

        try (var cluster = new RunningCluster(directory.root())) {
            assertRefused(cluster, "commitlog-2", archive.resolve("data/commitlog-2"), "another world");
            assertRefused(cluster, "commitlog-2", archive.resolve("data/lock-2"), "another group");
            assertRefused(cluster, "commitlog-2", archive.resolve("data/chunkstore-2"), "another world or role");
            assertRefused(cluster, "lock-2", archive.resolve("data/lock-2"), "another world");
            assertRefused(cluster, "chunkstore-2", archive.resolve("data/chunkstore-2"), "another world");
            assertRefused(cluster, "chunkstore-2", archive.resolve("data/lock-2"), "another world or role");
            RunningCluster.saveEdit(
                    cluster.connectPlayer(cluster.issueToken(1)),
                    Actions.grantItems(List.of(Actions.createItems(1, 1)), 36, 10_000));
        }
    }

    @Test
    void restoresReleasedBackup() throws Exception {
        ReleasedArchive.extractArchive(ARCHIVE, root.resolve("archive"));
        Path target = root.resolve("restored");
        CommandResult.runCommand(
                        target,
                        "backup restore --accept-unsigned " + TestClusters.LAYOUT_OPTIONS,
                        root.resolve("archive/backup"))
                .assertSuccess();

        try (var cluster = new RunningCluster(target)) {
            assertReleasedContents(cluster);
            assertThat(readBlock(cluster, LOG_TAIL_COORDINATES)).isEqualTo(NaturalBlocks.AIR);
        }
    }

    private static void assertReleasedContents(RunningCluster cluster) throws Exception {
        JsonNode census = cluster.queryJson("world census");
        assertThat(census.path("totals_by_type")).hasToString("{\"1\":1000,\"8\":5,\"18\":9,\"20001\":2}");
        assertThat(census.path("unique_item_count").asInt()).isEqualTo(2);
        assertThat(readBlock(cluster, "24,250,24")).isEqualTo(Materials.BRICKS);
        assertThat(readBlock(cluster, "24,220,24")).isEqualTo(Materials.RUBBLE);
        assertThat(cluster.queryJson("inspect player 2")
                        .path("last_sequence_number")
                        .asInt())
                .isEqualTo(2);
        cluster.waitForJson(
                "inspect hottest --sample 500ms",
                report -> report.at("/chunks/0/machine_step_count").asLong() > 0);
        String encodedOffer = cluster.queryJson("inspect player 2")
                .path("custom_data")
                .path("client/trade/1")
                .asText();
        TradeOffer offer = TradeOffer.parseFrom(Base64.getDecoder().decode(encodedOffer));
        assertThat(List.of(offer.getSenderId(), offer.getOfferId())).containsExactly(1L, 7L);
        assertThat(offer.getOfferedList()).containsExactly(Actions.createItems(18, 2));
        assertThat(offer.getRequestedList()).containsExactly(Actions.createItems(8, 1));
        RunningCluster.saveEdit(
                cluster.connectPlayer(cluster.issueToken(2)),
                Actions.exchangeItems(
                        Actions.createPosition(8, 220, 8), Actions.createItems(8, 5), Actions.createItems(1, 1)));
    }

    /** Starts node {@code id} on {@code foreignData}, and checks that it exits without changing a file. */
    private static void assertRefused(RunningCluster running, String id, Path foreignData, String expectedError)
            throws Exception {
        Cluster cluster = running.getCluster();
        List<NodeId> nodeIds = List.of(NodeId.parse(id));
        Path dataDirectory = cluster.getDirectory().getDataDirectory(nodeIds.getFirst());
        Map<Path, byte[]> expectedFiles = readFiles(foreignData);
        cluster.killNodes(nodeIds);
        DurableFiles.deleteRecursively(dataDirectory);
        Files.move(foreignData, dataDirectory);

        cluster.startNodes(nodeIds);

        assertThatThrownBy(() -> cluster.waitUntilServing(nodeIds, RunningCluster.TIMEOUT))
                .hasMessageContaining(expectedError);
        Files.move(dataDirectory, foreignData);
        assertThat(readFiles(foreignData)).containsExactlyEntriesOf(expectedFiles);
    }

    private static Map<Path, byte[]> readFiles(Path directory) throws Exception {
        Map<Path, byte[]> files = new TreeMap<>();
        try (Stream<Path> entries = Files.walk(directory)) {
            for (Path file : entries.filter(Files::isRegularFile).toList()) {
                files.put(file, Files.readAllBytes(file));
            }
        }
        return files;
    }

    private static int readBlock(RunningCluster cluster, String coordinates) {
        return cluster.queryJson("inspect block " + coordinates)
                .path("block_type")
                .asInt();
    }
}
