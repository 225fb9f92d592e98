package dev.wildhearth.system.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.RunningPlugins;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.testing.PluginJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which jars and which copies backups and exports of real processes read. */
class BackupSourcesIT {
    private static final NodeId WORKER_ID = NodeId.parse("worker-0");

    @TempDir
    private Path root;

    @Test
    void savesDeployedPluginsOrFails() throws Exception {
        buildPlugin();
        Instant timeBeforeDeployment;
        Instant timeAfterDeployment;
        try (RunningCluster cluster = startCluster(1)) {
            var source = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
            var schedule =
                    new ContinuousBackup.Schedule(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(1));
            try (var backup = new ContinuousBackup(source, root.resolve("series"), schedule)) {
                backup.updateSeries();
                timeBeforeDeployment = Instant.now();
                cluster.runCommand("plugins deploy", "--from", root.resolve("build"))
                        .assertSuccess();
                cluster.waitForJson(
                        "cluster status",
                        status -> !status.at("/plugins/mismatch").asBoolean());
                timeAfterDeployment = Instant.now();
                backup.updateSeries();
            }

            cluster.getCluster().killNodes(List.of(WORKER_ID));
            cluster.runCommand("backup create", "--output", root.resolve("full"))
                    .assertSuccess();

            DurableFiles.deleteRecursively(cluster.getCluster().getDirectory().getDataDirectory(WORKER_ID));
            cluster.runCommand("backup create", "--output", root.resolve("from-lock-replicas"))
                    .assertSuccess();
            List<NodeId> replicas = cluster.getCluster().getConfig().getNodes(Role.LOCK);
            cluster.getCluster().killNodes(replicas);
            replicas.forEach(replica -> DurableFiles.deleteRecursively(cluster.getCluster()
                    .getDirectory()
                    .getDataDirectory(replica)
                    .resolve("plugin-versions")));
            cluster.getCluster().startNodes(replicas);
            cluster.runCommand("backup create", "--output", root.resolve("second"))
                    .assertFailure("deployed plug-ins");
        }

        assertThat(restoreJarNames("full")).containsExactly("auction.jar");
        assertThat(restoreJarNames("from-lock-replicas")).containsExactly("auction.jar");
        assertThat(restoreJarNames("series")).containsExactly("auction.jar");
        assertThat(restoreJarNames("series", "--time", timeAfterDeployment)).containsExactly("auction.jar");
        assertThat(restoreJarNames("series", "--time", timeBeforeDeployment)).isEmpty();
    }

    @Test
    void trustsNoSingleCopy() throws IOException {
        try (RunningCluster cluster = startCluster(1)) {
            cluster.waitForJson(
                    "cluster status",
                    status -> status.at("/world/fully_replicated").asBoolean());
            cluster.getCluster().killNodes(List.of(NodeId.parse("chunkstore-0"), NodeId.parse("chunkstore-1")));
            AdminSession session = AdminSession.open(cluster.getCluster());
            assertThat(session.getStoreClient()
                            .exportPage(NodeId.parse("chunkstore-2"), 0, session.holdMarker(), 0)
                            .join()
                            .nextKey())
                    .isEmpty();

            cluster.runCommand("backup create", "--output", root.resolve("full"))
                    .assertFailure("no majority of copies");
            assertThat(root.resolve("full")).isDirectoryNotContaining("glob:**.zst");
        }
    }

    @Test
    void startsAgainAfterTenMinutesAlthoughStoresKeepMarker() throws IOException {
        Path output = root.resolve("full");
        try (RunningCluster cluster = startCluster(1)) {
            var interrupted = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {
                throw new IllegalStateException("interrupted");
            });
            assertThatThrownBy(() -> interrupted.writeFullBackup(output)).hasMessage("interrupted");
            try (Stream<Path> files = Files.walk(output)) {
                for (Path file : files.toList()) {
                    Files.setLastModifiedTime(file, FileTime.from(Instant.now().minus(Duration.ofMinutes(11))));
                }
            }
            var source = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
            long startPosition = source.fetchHead().position();

            assertThat(source.writeFullBackup(output).getPosition()).isGreaterThan(startPosition);
        }
    }

    @Test
    void exportsDeployedPluginsWhileRestartedWorkerHasNoSession() throws IOException {
        buildPlugin();
        try (RunningCluster cluster = startCluster(2)) {
            cluster.runCommand("plugins deploy", "--from", root.resolve("build"))
                    .assertSuccess();
            cluster.waitForJson(
                    "cluster status", status -> !status.at("/plugins/mismatch").asBoolean());
            cluster.getCluster().killNodes(cluster.getCluster().getConfig().getNodes(Role.LOCK));
            cluster.getCluster().killNodes(List.of(WORKER_ID));
            cluster.getCluster().startNodes(List.of(WORKER_ID));
            Polling.waitUntil(
                    () -> RunningPlugins.groupWorkers(cluster.getCluster(), Duration.ofSeconds(3)).values().stream()
                                    .mapToInt(List::size)
                                    .sum()
                            == 2,
                    RunningCluster.TIMEOUT,
                    () -> "the restarted worker does not answer");

            for (String name : List.of("first", "second")) {
                cluster.runCommand("cluster export --host local-1", "--output", root.resolve(name))
                        .assertSuccess();
            }
        }
        assertThat(root.resolve("second/local-1/bootstrap/plugins/auction.jar")).exists();
    }

    @Test
    void exportsNoPluginsOfDiscardedHistory() throws IOException {
        try (RunningCluster cluster = startClusterWithStaleActivation()) {
            for (String name : List.of("first", "second")) {
                cluster.runCommand("cluster export --host local-0", "--output", root.resolve(name))
                        .assertSuccess();
            }
        }
        assertThat(root.resolve("second/local-0/keys")).isDirectoryContaining("glob:**worker-0*");
        assertThat(root.resolve("second/local-0/bootstrap/plugins/auction.jar")).doesNotExist();
    }

    @Test
    void exportsNoPluginsOfDiscardedHistoryWithoutLockLeader() throws IOException {
        buildPlugin();
        try (RunningCluster cluster = startCluster(1)) {
            cluster.runCommand("cluster export --host local-0", "--output", root.resolve("first"))
                    .assertSuccess();
            cluster.getCluster().killNodes(cluster.getCluster().getConfig().getNodes(Role.LOCK));
            writeStaleActivation(cluster.getCluster().getDirectory());
            cluster.runCommand("cluster export --host local-0", "--output", root.resolve("second"))
                    .assertSuccess();
        }

        assertThat(root.resolve("second/local-0/keys")).isDirectoryContaining("glob:**worker-0*");
        assertThat(root.resolve("second/local-0/bootstrap/plugins/auction.jar")).doesNotExist();
    }

    @Test
    void restoresPluginsFromBeforeRepeatedDeployment() throws Exception {
        Instant timeBeforeDeployment;
        try (RunningCluster cluster = startClusterWithStaleActivation()) {
            var source = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
            var schedule =
                    new ContinuousBackup.Schedule(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(1));
            try (var backup = new ContinuousBackup(source, root.resolve("series"), schedule)) {
                backup.updateSeries();
                timeBeforeDeployment = Instant.now();
                cluster.runCommand("plugins deploy", "--from", root.resolve("build"))
                        .assertSuccess();
                cluster.waitForJson(
                        "cluster status",
                        status -> !status.at("/plugins/mismatch").asBoolean());
                backup.updateSeries();
            }
        }

        assertThat(restoreJarNames("series", "--time", timeBeforeDeployment)).isEmpty();
    }

    /** The worker's disk has the jars and the activation of a deployment that the lock service does not have. */
    private RunningCluster startClusterWithStaleActivation() throws IOException {
        buildPlugin();
        var directory = new ClusterDirectory(root.resolve("source"));
        CommandResult.runCommand(directory.root(), "cluster init " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        writeStaleActivation(directory);
        return new RunningCluster(directory.root());
    }

    private void writeStaleActivation(ClusterDirectory directory) {
        String version = PluginSnapshot.openDirectory(root.resolve("build")).getVersion();
        Path dataDirectory = directory.getDataDirectory(WORKER_ID);
        Path storedJar = dataDirectory.resolve("plugin-versions/" + version + "/auction.jar");
        DurableFiles.copyFile(root.resolve("build/auction.jar"), storedJar);
        DurableFiles.replaceFile(dataDirectory.resolve("plugin-activations/1-" + version + "-1000"), "");
    }

    private void buildPlugin() throws IOException {
        DurableFiles.copyFile(
                PluginJars.buildJar(Files.createDirectory(root.resolve("classes")), "auction.Plugin", """
package auction;
public class Plugin implements dev.wildhearth.api.GamePlugin {
    public void registerRules(dev.wildhearth.api.GameRegistry registry) {}
}
"""),
                root.resolve("build/auction.jar"));
    }

    private RunningCluster startCluster(int workerCount) throws IOException {
        Path directory = root.resolve("source");
        CommandResult.runCommand(
                        directory,
                        "cluster init --workers " + workerCount + " --gateways 1 "
                                + String.join(" ", TestClusters.OPTIONS))
                .assertSuccess();
        return new RunningCluster(directory);
    }

    private List<String> restoreJarNames(String backupName, Object... options) {
        var target = new ClusterDirectory(root.resolve("target"));
        DurableFiles.deleteRecursively(target.root());
        CommandResult.runCommand(
                        target.root(),
                        TestClusters.formatRestoreCommand(root.resolve("source")) + " --load-on-hosts "
                                + root.resolve(backupName),
                        options)
                .assertSuccess();
        return target.listPluginJars().stream()
                .map(jar -> String.valueOf(jar.getFileName()))
                .toList();
    }
}
