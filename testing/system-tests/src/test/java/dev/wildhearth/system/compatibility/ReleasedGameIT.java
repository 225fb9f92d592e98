package dev.wildhearth.system.compatibility;

import static dev.wildhearth.client.Actions.createItems;
import static dev.wildhearth.client.Actions.createPosition;
import static dev.wildhearth.system.RunningCluster.awaitResult;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.TerrainJar;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.world.NaturalBlocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Opens the data directories and the continuous backup that release 0.2.0 wrote, with its example jars. The archive must
 * never be regenerated: a release that cannot read it needs a migration.
 *
 * <p>The world has a terrain plug-in and two deployments: the land claims, and then also the auction and the furnace.
 * Player 3 claimed chunk (6,2), filled a furnace with one ore, and bid 37 gold for player 1's amulet. Player 2 stole 400 stones
 * one by one, and an undo of that was interrupted after 256. One more edit followed the backup's end, and then all nodes
 * were killed. The two lists of resources are {@link WorldDigest}s that 0.2.0 computed.
 */
class ReleasedGameIT {
    private static final String ARCHIVE = "/world-0.2.0.zip";
    private static final long INSTANCE_ID = 1884453041716048461L;
    private static final String STEEL_INGOT = "31000";

    @TempDir
    private Path archive;

    @TempDir
    private Path directory;

    @BeforeEach
    void extractArchive() throws Exception {
        ReleasedArchive.extractArchive(ARCHIVE, archive);
    }

    @Test
    void opensDataDirectoriesAndFinishesUndo() throws Exception {
        ReleasedArchive.initializeCluster(
                ARCHIVE, INSTANCE_ID, directory, "--terrain", archive.resolve(TerrainJar.FILE_NAME));

        assertStoredResources(directory, "resources.txt");
        try (var cluster = new RunningCluster(directory)) {
            JsonNode undo = cluster.queryJson("undo --player 2 --since 2027-01-09T00:00:00Z --apply");
            assertThat(undo.path("previously_reverted_edit_count").asInt()).isEqualTo(256);
            assertThat(countItems(cluster, "player 2", NaturalBlocks.STONE)).isZero();
            assertThat(countItems(cluster, "chunk 7,7", NaturalBlocks.STONE)).isEqualTo(1000);
            assertPluginsRun(cluster, 18);
            cluster.runCommand("plugins rollback").assertSuccess();
            cluster.waitForJson(
                    "cluster status",
                    status -> status.at("/plugins/running/0/jars").toString().equals("[\"land-claims.jar\"]"));
        }
    }

    @Test
    void restoresContinuousBackup() throws Exception {
        Path root = directory.resolve("restored");
        CommandResult.runCommand(
                        root,
                        "backup restore --accept-unsigned " + TestClusters.LAYOUT_OPTIONS,
                        archive.resolve("series"))
                .assertSuccess();

        assertStoredResources(root, "series-resources.txt");
        try (var cluster = new RunningCluster(root)) {
            assertPluginsRun(cluster, 19);
        }
    }

    /** Starts no worker, because one would settle the auction at once. */
    private void assertStoredResources(Path root, String expectedFileName) throws IOException {
        List<String> expectedResources = Files.readAllLines(archive.resolve(expectedFileName));
        try (var cluster = Cluster.openTemporary(new ClusterDirectory(root))) {
            List<NodeId> nodeIds = Stream.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE)
                    .flatMap(role -> cluster.getConfig().getNodes(role).stream())
                    .toList();
            cluster.startNodes(nodeIds);
            cluster.waitUntilServing(nodeIds, RunningCluster.TIMEOUT);
            AdminSession session = AdminSession.open(cluster);
            long markerPosition = session.holdMarker();
            for (NodeId store : cluster.getConfig().getNodes(Role.CHUNKSTORE)) {
                assertThat(WorldDigest.describeResources(session, store, markerPosition))
                        .as("store=%s", store)
                        .containsExactlyElementsOf(expectedResources);
            }
        }
    }

    private static void assertPluginsRun(RunningCluster cluster, int expectedBrickCount) {
        cluster.waitForJson("inspect player 1", player -> countItems(player, NaturalBlocks.GOLD_ORE) == 37);
        WildhearthClient stranger =
                cluster.connectPlayer(cluster.runCommand("token issue --permission remote --player 4")
                        .assertSuccess()
                        .strip());
        assertThat(awaitResult(stranger.submitAsync(Actions.breakBlock(createPosition(97, 220, 33))))
                        .reason())
                .startsWith("land is claimed");
        saveEdit(
                cluster.connectPlayer(cluster.issueToken(3)),
                Actions.exchangeItems(createPosition(160, 220, 34), createItems(NaturalBlocks.COAL_ORE, 1), null));
        cluster.waitForJson(
                "world census", census -> census.path("totals_by_type").has(STEEL_INGOT));
        assertThat(cluster.queryJson("world census").path("totals_by_type"))
                .hasToString("{\"1\":1001,\"14\":100,\"18\":%d,\"20001\":4,\"31000\":1}".formatted(expectedBrickCount));
    }

    private static int countItems(RunningCluster cluster, String resource, int itemType) {
        return countItems(cluster.queryJson("inspect " + resource), itemType);
    }

    private static int countItems(JsonNode resource, int itemType) {
        return resource.findParents("item_type").stream()
                .filter(slot -> slot.get("item_type").asInt() == itemType)
                .mapToInt(slot -> slot.get("count").asInt())
                .sum();
    }
}
