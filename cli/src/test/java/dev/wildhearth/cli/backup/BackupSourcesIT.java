package dev.wildhearth.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.cli.CommandResult;
import dev.wildhearth.cli.RunningCluster;
import dev.wildhearth.cli.TestClusters;
import dev.wildhearth.cli.plugin.PluginJars;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which jars and which copies a backup of real processes reads. */
class BackupSourcesIT {
    private static final NodeId WORKER_ID = NodeId.parse("worker-0");

    @TempDir
    private Path root;

    @Test
    void savesDeployedPluginsOrFails() throws Exception {
        DurableFiles.copyFile(
                PluginJars.buildJar(Files.createDirectory(root.resolve("classes")), "auction.Plugin", """
package auction;
public class Plugin implements dev.wildhearth.api.GamePlugin {
    public void registerRules(dev.wildhearth.api.GameRegistry registry) {}
}
"""),
                root.resolve("build/auction.jar"));
        Instant timeBeforeDeployment;
        Instant timeAfterDeployment;
        try (RunningCluster cluster = startCluster()) {
            var source = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
            var schedule = new ContinuousBackup.Schedule(Duration.ofDays(1), Duration.ofDays(1));
            try (var backup = new ContinuousBackup(source, root.resolve("series"), schedule)) {
                backup.updateSeries(Instant.now());
                timeBeforeDeployment = Instant.now();
                cluster.runCommand("plugins deploy", "--from", root.resolve("build"))
                        .assertSuccess();
                cluster.waitForJson(
                        "cluster status",
                        status -> !status.at("/plugins/mismatch").asBoolean());
                timeAfterDeployment = Instant.now();
                backup.updateSeries(Instant.now());
            }

            cluster.getCluster().killNodes(List.of(WORKER_ID));
            cluster.runCommand("backup create", "--output", root.resolve("full"))
                    .assertSuccess();

            DurableFiles.deleteRecursively(cluster.getCluster().getDirectory().getDataDirectory(WORKER_ID));
            cluster.runCommand("backup create", "--output", root.resolve("second"))
                    .assertFailure("deployed plug-ins");
        }

        assertThat(restoreJarNames("full")).containsExactly("auction.jar");
        assertThat(restoreJarNames("series")).containsExactly("auction.jar");
        assertThat(restoreJarNames("series", "--time", timeAfterDeployment)).containsExactly("auction.jar");
        assertThat(restoreJarNames("series", "--time", timeBeforeDeployment)).isEmpty();
    }

    @Test
    void trustsNoSingleCopy() throws IOException {
        try (RunningCluster cluster = startCluster()) {
            cluster.waitForJson(
                    "cluster status",
                    status -> status.at("/world/fully_replicated").asBoolean());
            cluster.getCluster().killNodes(List.of(NodeId.parse("chunkstore-0"), NodeId.parse("chunkstore-1")));
            AdminSession session = AdminSession.open(cluster.getCluster());
            assertThat(session.exportPage(0, session.holdMarker(), 0).nextKey()).isEmpty();

            cluster.runCommand("backup create", "--output", root.resolve("full"))
                    .assertFailure("no majority of copies");
        }
    }

    private RunningCluster startCluster() throws IOException {
        Path directory = root.resolve("source");
        CommandResult.runCommand(
                        directory, "cluster init --workers 1 --gateways 1 " + String.join(" ", TestClusters.OPTIONS))
                .assertSuccess();
        return new RunningCluster(directory);
    }

    private List<String> restoreJarNames(String backupName, Object... options) {
        var target = new ClusterDirectory(root.resolve("target"));
        DurableFiles.deleteRecursively(target.root());
        CommandResult.runCommand(
                        target.root(),
                        "backup restore --load-on-hosts " + TestClusters.LAYOUT_OPTIONS + " "
                                + root.resolve(backupName),
                        options)
                .assertSuccess();
        return target.listPluginJars().stream()
                .map(jar -> String.valueOf(jar.getFileName()))
                .toList();
    }
}
