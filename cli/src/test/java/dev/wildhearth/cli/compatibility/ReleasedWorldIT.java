package dev.wildhearth.cli.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.cli.CommandResult;
import dev.wildhearth.cli.RunningCluster;
import dev.wildhearth.cli.TestClusters;
import dev.wildhearth.client.Actions;
import dev.wildhearth.game.Materials;
import dev.wildhearth.protocol.game.TradeOffer;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.NaturalBlocks;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Base64;
import java.util.List;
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
        CommandResult.runCommand(
                        root,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + "--set chunkstore.audit_retention=36500d " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        // Only the keys and ports are new, because certificates expire.
        DurableFiles.deleteRecursively(root.resolve("bootstrap"));
        Path clusterFile = root.resolve("cluster.yaml");
        Files.writeString(
                clusterFile,
                Files.readString(clusterFile).replaceFirst("instance_id: \\d+", "instance_id: " + INSTANCE_ID));
        extractArchive(root);

        try (var cluster = new RunningCluster(root)) {
            assertThat(cluster.queryJson("audit --player 2")
                            .at("/entries/0/time")
                            .asText())
                    .isEqualTo("2027-01-08T08:42:18.382Z");
            assertReleasedContents(cluster);
            assertThat(readBlock(cluster, LOG_TAIL_COORDINATES)).isEqualTo(Materials.RUBBLE);
        }
    }

    @Test
    void restoresReleasedBackup() throws Exception {
        extractArchive(root.resolve("archive"));
        Path target = root.resolve("restored");
        CommandResult.runCommand(
                        target, "backup restore " + TestClusters.LAYOUT_OPTIONS, root.resolve("archive/backup"))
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

    private static int readBlock(RunningCluster cluster, String coordinates) {
        return cluster.queryJson("inspect block " + coordinates)
                .path("block_type")
                .asInt();
    }

    private static void extractArchive(Path directory) throws Exception {
        try (var archive = FileSystems.newFileSystem(
                        Path.of(ReleasedWorldIT.class.getResource(ARCHIVE).toURI()));
                Stream<Path> entries = Files.walk(archive.getPath(""))) {
            for (Path entry : entries.filter(Files::isRegularFile).toList()) {
                Path target = directory.resolve(entry.toString());
                Files.createDirectories(target.getParent());
                Files.copy(entry, target, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }
}
