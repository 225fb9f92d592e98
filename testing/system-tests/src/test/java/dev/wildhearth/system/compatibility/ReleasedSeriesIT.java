package dev.wildhearth.system.compatibility;

import static dev.wildhearth.system.RunningCluster.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the data directories, the full backup and the continuous backup that release 0.3.0 wrote. The archive must never
 * be regenerated: a release that cannot read it needs a migration.
 *
 * <p>The plug-in's action takes a text command. {@code edit} changes blocks and custom data, creates a unique item, and
 * increments a counter of the player and one of a chunk. {@code read PLAYER} and {@code version} answer with a rejection.
 * Under v1, players 1 to 3 edited, three edits of player 12 were undone, and the full backup was taken. v2 was deployed
 * while players 1 to 3 edited again. Two edits of player 13 followed the continuous backup's end, and then all nodes were
 * killed. The three lists of resources are {@link WorldDigest}s that 0.3.0 computed.
 */
class ReleasedSeriesIT {
    private static final String ARCHIVE = "/world-0.3.0.zip";
    private static final long INSTANCE_ID = 7151496138154135077L;
    private static final int ACTION_ID = 3000;

    /** Starts no full backup and prunes nothing, however old the archive is. */
    private static final Duration FOREVER = Duration.ofDays(36_500);

    @TempDir
    private Path archive;

    @TempDir
    private Path directory;

    @BeforeEach
    void extractArchive() throws Exception {
        ReleasedArchive.extractArchive(ARCHIVE, archive);
    }

    @Test
    void opensDataDirectoriesAndContinuesBackup() throws Exception {
        Path root = directory.resolve("upgraded");
        Path series = archive.resolve("series");
        ReleasedArchive.initializeCluster(ARCHIVE, INSTANCE_ID, root);
        Instant time;
        try (var cluster = new RunningCluster(root)) {
            assertStoredResources(cluster, "resources.txt");
            WildhearthClient client = cluster.connectPlayer(cluster.issueToken(13));
            assertThat(queryPlugin(client, "version")).isEqualTo("v2");
            assertThat(cluster.queryJson("undo --player 13 --since 2027-01-10T00:00:00Z --apply")
                            .path("reverted_edit_count")
                            .asInt())
                    .isEqualTo(2);
            cluster.runCommand("plugins rollback").assertSuccess();
            RunningCluster.saveEdit(client, createAction("edit"));
            time = Instant.now();
            RunningCluster.saveEdit(client, createAction("edit"));

            var source = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
            var schedule = new ContinuousBackup.Schedule(Duration.ofSeconds(10), FOREVER, FOREVER);
            try (var backup = new ContinuousBackup(source, series, schedule)) {
                backup.updateSeries();
            }
        }

        assertThat(series.resolve("full-000002")).doesNotExist();
        try (RunningCluster cluster = restoreCluster(series, "--time", time)) {
            WildhearthClient client = cluster.connectPlayer(cluster.issueToken(13));
            assertThat(List.of("version", "read 1", "read 12", "read 13"))
                    .map(command -> queryPlugin(client, command))
                    .containsExactly("v1", "19 19 0", "0 0 0", "1 1 0");
        }
    }

    @ParameterizedTest
    @CsvSource({"full, v1", "series, v2"})
    void restoresBackup(String name, String expectedVersion) throws Exception {
        try (RunningCluster cluster = restoreCluster(archive.resolve(name))) {
            assertStoredResources(cluster, name + "-resources.txt");
            assertThat(queryPlugin(cluster.connectPlayer(cluster.issueToken(1)), "version"))
                    .isEqualTo(expectedVersion);
        }
    }

    private RunningCluster restoreCluster(Object... arguments) throws IOException {
        Path root = directory.resolve("restored");
        CommandResult.runCommand(root, "backup restore --accept-unsigned " + TestClusters.LAYOUT_OPTIONS, arguments)
                .assertSuccess();
        return new RunningCluster(root);
    }

    private void assertStoredResources(RunningCluster cluster, String expectedFileName) throws IOException {
        List<String> expectedResources = Files.readAllLines(archive.resolve(expectedFileName));
        AdminSession session = AdminSession.open(cluster.getCluster());
        long markerPosition = session.holdMarker();
        for (NodeId store : cluster.getCluster().getConfig().getNodes(Role.CHUNKSTORE)) {
            assertThat(WorldDigest.describeResources(session, store, markerPosition))
                    .as("store=%s", store)
                    .containsExactlyInAnyOrderElementsOf(expectedResources);
        }
    }

    private static String queryPlugin(WildhearthClient client, String command) {
        return awaitResult(client.submitAsync(createAction(command))).reason();
    }

    private static Action createAction(String command) {
        return new Action(ACTION_ID, ByteString.copyFromUtf8(command), null);
    }
}
