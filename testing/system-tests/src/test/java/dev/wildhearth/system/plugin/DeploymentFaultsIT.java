package dev.wildhearth.system.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.bench.cluster.DataFiles;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.HostExporter;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.launcher.plugin.PluginFetcher;
import dev.wildhearth.launcher.plugin.PluginProtocol;
import dev.wildhearth.launcher.plugin.PluginSnapshot;
import dev.wildhearth.launcher.plugin.PluginStore;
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
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("long-running")
class DeploymentFaultsIT {
    private static final NodeId WORKER_ID = NodeId.parse("worker-0");
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(20);
    private static final LogHead EMPTY_HEAD = new LogHead(0, 0, List.of(), List.of(), 0, 0);
    private static final String SOURCE = """
            import dev.wildhearth.api.*;
            public class TestPlugin implements GamePlugin {
                public void registerRules(GameRegistry registry) { STATEMENTS }
            }
            """;

    private final Path root;
    private final RunningCluster cluster;

    DeploymentFaultsIT(@TempDir Path root) throws IOException {
        this.root = root;
        CommandResult.runCommand(
                        root.resolve("cluster"),
                        "cluster init --set testing.fault_injection=true " + TestClusters.LAYOUT_OPTIONS)
                .assertSuccess();
        cluster = new RunningCluster(root.resolve("cluster"));
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void deploysAndRollsBackWhileEarlierRegistrationBlocks() throws IOException {
        Path markerFile = root.resolve("registering");
        Path blockingJars = buildVersion("blocking", """
                var marker = new java.io.File("%s");
                marker.mkdir();
                while (marker.exists()) { java.util.concurrent.locks.LockSupport.parkNanos(10_000_000); }
                throw new Error("unblocked");
                """.formatted(markerFile));
        CompletableFuture<CommandResult> blockedDeployment = CompletableFuture.supplyAsync(
                () -> cluster.runCommand("plugins deploy", "--from", blockingJars), Thread.ofPlatform()::start);
        Polling.waitUntil(() -> Files.exists(markerFile), RunningCluster.TIMEOUT, () -> "registerRules was not called");

        deployVersion("correct");
        cluster.runCommand("plugins rollback").assertSuccess();

        Files.delete(markerFile);
        blockedDeployment.join().assertFailure("blocking.jar", "java.lang.Error: unblocked");
    }

    @Test
    void ignoresDamagedPluginDirectoryAfterDeployment() throws IOException {
        cluster.runCommand("cluster add --role worker --host local-0").assertSuccess();
        Files.writeString(
                Files.createDirectories(root.resolve("cluster/plugins")).resolve("damaged.jar"), "truncated");
        cluster.getCluster().killNodes(List.of(WORKER_ID));
        cluster.runCommand("cluster up --no-console").assertFailure("damaged.jar");

        // The worker misses the deployment, so only the lock service can tell it.
        deployVersion("correct");
        startWorker();
        cluster.waitForJson(
                "cluster status", status -> !status.at("/plugins/mismatch").asBoolean());
        Path activations =
                cluster.getCluster().getDirectory().getDataDirectory(WORKER_ID).resolve("plugin-activations");
        Polling.waitUntil(
                () -> DurableFiles.listDirectory(activations).stream()
                        .anyMatch(file -> !file.toString().endsWith(".tmp")),
                RunningCluster.TIMEOUT,
                () -> "no activation was recorded");

        cluster.runCommand("cluster restart --id worker-0").assertSuccess();
        assertThat(cluster.runCommand("cluster status").assertSuccess())
                .contains("jars=[correct.jar] ids=[worker-0, worker-1]");
    }

    @Test
    void keepsDeployedVersionsAfterAllWorkersAndOneLockReplicaLoseTheirDisks() throws IOException {
        deployVersion("first");
        deployVersion("second");

        cluster.getCluster().killNodes(List.of(NodeId.parse("lock-0")));
        replaceWorkerDisk();

        waitForRunningJar("second.jar");
        cluster.runCommand("plugins rollback").assertSuccess();
        waitForRunningJar("first.jar");
    }

    /** Version 0.2.0 stored the jars only on workers. */
    @Test
    void lockReplicasFetchVersionsThatOnlyWorkersHave() throws IOException {
        deployVersion("first");
        deployVersion("second");
        List<NodeId> replicas = cluster.getCluster().getConfig().getNodes(Role.LOCK);
        cluster.getCluster().killNodes(replicas);
        replicas.forEach(replica -> DurableFiles.deleteRecursively(getVersionRoot(replica)));
        cluster.getCluster().startNodes(replicas);

        PluginRollout rollout = new PluginFetcher(cluster.getCluster()).fetchRollout(RunningCluster.TIMEOUT);
        Polling.waitUntil(
                () -> replicas.stream().allMatch(replica -> hasVersions(replica, rollout)),
                FETCH_TIMEOUT,
                () -> "a lock replica lacks a version");
        replaceWorkerDisk();

        waitForRunningJar("second.jar");
    }

    @Test
    void removesLockReplicaOnlyAfterRemainingMajorityHasVersions() throws IOException {
        deployVersion("first");
        deployVersion("second");
        PluginRollout rollout = new PluginFetcher(cluster.getCluster()).fetchRollout(RunningCluster.TIMEOUT);
        cluster.runCommand("cluster add --role lock --host local-0").assertSuccess();
        List<NodeId> replicas = cluster.getCluster().getConfig().getNodes(Role.LOCK);
        Polling.waitUntil(
                () -> replicas.stream().allMatch(replica -> hasVersions(replica, rollout)),
                FETCH_TIMEOUT,
                () -> "a lock replica lacks a version");
        cluster.getCluster().killNodes(List.of(WORKER_ID));
        replicas.stream().skip(1).forEach(replica -> DurableFiles.deleteAtomically(getVersionRoot(replica)));

        cluster.runCommand("cluster remove --id lock-0").assertSuccess();

        replaceWorkerDisk();
        waitForRunningJar("second.jar");
        cluster.runCommand("plugins rollback").assertSuccess();
    }

    @Test
    void refusesDeploymentThatNoMajorityOfLockReplicasCanStore() throws IOException {
        for (String replica : List.of("lock-0", "lock-1")) {
            Files.createFile(getVersionRoot(NodeId.parse(replica)));
        }

        cluster.runCommand("plugins deploy", "--from", buildVersion("first", ""))
                .assertFailure("unchanged", "no majority of lock replicas");

        assertThat(new PluginFetcher(cluster.getCluster()).fetchRollout(RunningCluster.TIMEOUT))
                .isEqualTo(PluginRollout.NONE);
    }

    @Test
    void keepsDeployedVersionOfRestoredWorldAfterAllWorkersLoseTheirDisks() throws IOException {
        deployVersion("first");
        cluster.runCommand("backup create", "--output", root.resolve("backup")).assertSuccess();
        cluster.getCluster().killNodes(cluster.getCluster().getLocalNodes());
        var restoredDirectory = new ClusterDirectory(root.resolve("restored"));
        CommandResult.runCommand(
                        restoredDirectory.root(),
                        TestClusters.formatRestoreCommand(root.resolve("cluster")),
                        root.resolve("backup"))
                .assertSuccess();

        // A worker's host has this directory on the same disk as its data.
        DurableFiles.deleteRecursively(restoredDirectory.getPluginDirectory());

        try (var restored = new RunningCluster(restoredDirectory.root())) {
            waitForRunningJar(restored, "first.jar");
            restored.runCommand("plugins deploy", "--from", buildVersion("second", ""))
                    .assertSuccess();
            restored.runCommand("plugins rollback").assertSuccess();
            waitForRunningJar(restored, "first.jar");
        }
    }

    @Test
    void rollsBackToInstalledJarsAfterAllWorkersLoseTheirDisks() throws IOException {
        Path pluginDirectory = cluster.getCluster().getDirectory().getPluginDirectory();
        DurableFiles.copyFile(
                buildVersion("installed", "").resolve("installed.jar"), pluginDirectory.resolve("installed.jar"));
        replaceWorkerDisk();
        waitForRunningJar("installed.jar");
        deployVersion("first");

        DurableFiles.deleteRecursively(pluginDirectory);
        replaceWorkerDisk();

        waitForRunningJar("first.jar");
        cluster.runCommand("plugins rollback").assertSuccess();
        waitForRunningJar("installed.jar");
    }

    @Test
    void rollsBackAfterAllWorkersAreReplaced() throws IOException {
        deployVersion("first");
        deployVersion("second");

        cluster.runCommand("cluster add --role worker --host local-0").assertSuccess();
        cluster.waitForJson(
                "cluster status", status -> !status.at("/plugins/mismatch").asBoolean());
        cluster.runCommand("cluster remove --id worker-0").assertSuccess();

        cluster.runCommand("plugins rollback").assertSuccess();
    }

    /** Only a worker makes the lock service restore its lost rollout. */
    @Test
    void backsUpLatestVersionWhileLockDisksAreRolledBack() throws IOException {
        List<NodeId> replicas = cluster.getCluster().getConfig().getNodes(Role.LOCK);
        ClusterDirectory directory = cluster.getCluster().getDirectory();
        deployVersion("first");
        cluster.getCluster().killNodes(replicas);
        replicas.forEach(replica ->
                DataFiles.copyDirectory(directory.getDataDirectory(replica), root.resolve(replica.toString())));
        cluster.getCluster().startNodes(replicas);
        cluster.getCluster().waitUntilServing(replicas, RunningCluster.TIMEOUT);
        deployVersion("second");
        waitForWitnessedRollout(2);
        cluster.getCluster().killNodes(List.of(WORKER_ID));
        cluster.getCluster().killNodes(replicas);
        for (NodeId replica : replicas) {
            DurableFiles.deleteRecursively(directory.getDataDirectory(replica));
            DataFiles.copyDirectory(root.resolve(replica.toString()), directory.getDataDirectory(replica));
        }
        cluster.getCluster().startNodes(replicas);
        cluster.getCluster().waitUntilServing(replicas, RunningCluster.TIMEOUT);

        cluster.runCommand("backup create", "--output", root.resolve("backup")).assertSuccess();

        assertThat(root.resolve("backup/plugins/second.jar")).exists();
        assertThat(fetchRolloutStarts().getLast().version()).isEqualTo(computeVersion("second"));
        // A continuous backup adds no rollout of the lock service's old state, even if the log has no list.
        var source = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
        assertThat(List.of(source.fetchHead(), EMPTY_HEAD))
                .allSatisfy(head -> assertThat(
                                source.findUnrecordedPlugins(head, new PluginActivation(2, computeVersion("second"))))
                        .isEmpty());
    }

    /** No node that saw the deployments and has a right clock answers when the backup catches up. */
    @Test
    void restoresPluginsOfEachMomentAfterOutagesAndClockSteps() throws Exception {
        NodeId absentReplica = NodeId.parse("lock-2");
        var source = new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {});
        var schedule = new ContinuousBackup.Schedule(Duration.ofSeconds(10), Duration.ofDays(1), Duration.ofDays(1));
        var timesByJar = new TreeMap<String, Instant>();
        var positionsByJar = new TreeMap<String, Long>();
        Instant timeBeforeDeployments;
        try (var backup = new ContinuousBackup(source, root.resolve("series"), schedule)) {
            backup.updateSeries();
            cluster.getCluster().killNodes(List.of(absentReplica));
            cluster.getCluster().getFaults().stepWallClock(NodeId.parse("lock-0"), Duration.ofHours(-1));
            cluster.getCluster().getFaults().stepWallClock(WORKER_ID, Duration.ofHours(1));
            timeBeforeDeployments = Instant.now();
            for (String name : List.of("first", "second")) {
                deployVersion(name);
                Polling.waitUntil(
                        () -> fetchRolloutStarts().getLast().version().equals(computeVersion(name)),
                        RunningCluster.TIMEOUT,
                        () -> "the commit log has not recorded the rollout");
                positionsByJar.put(
                        name + ".jar", AdminSession.open(cluster.getCluster()).holdMarker());
                timesByJar.put(name + ".jar", Instant.now());
            }
            cluster.getCluster().startNodes(List.of(absentReplica));
            cluster.getCluster().killNodes(List.of(WORKER_ID, NodeId.parse("lock-1")));
            backup.updateSeries();
        }

        assertRestoresJars(List.of(), "--time", timeBeforeDeployments);
        for (String jarName : timesByJar.keySet()) {
            assertRestoresJars(List.of(jarName), "--time", timesByJar.get(jarName));
            assertRestoresJars(List.of(jarName), "--position", positionsByJar.get(jarName));
        }
    }

    @Test
    void startsRolloutOfDeployedVersionAndKeepsPreviousVersion() throws IOException {
        deployVersion("first");
        var fetcher = new PluginFetcher(cluster.getCluster());
        PluginRollout first = fetcher.fetchRollout(FETCH_TIMEOUT);

        cluster.runCommand("plugins deploy", "--from", root.resolve("first")).assertSuccess();

        assertThat(fetcher.fetchRollout(FETCH_TIMEOUT))
                .isEqualTo(new PluginRollout(first.number() + 1, first.version(), first.previousVersion(), List.of()));
    }

    @Test
    void reportsDeploymentWithoutLockLeader() throws IOException {
        deployVersion("first");
        waitForWitnessedRollout(1);
        cluster.getCluster().killNodes(cluster.getCluster().getConfig().getNodes(Role.LOCK));

        assertThat(fetchRolloutStarts()).map(RolloutStart::version).endsWith(computeVersion("first"));
        // A log of an earlier release has no such list.
        assertThat(new ClusterSource(cluster.getCluster(), OptionalLong.empty(), (_, _, _) -> {})
                        .findUnrecordedPlugins(EMPTY_HEAD, new PluginActivation(0, "")))
                .contains(new PluginActivation(1, computeVersion("first")));
    }

    @Test
    void refusesJarsOfOriginalHostAfterRestoreWithoutDeployment() throws IOException {
        ClusterDirectory original = cluster.getCluster().getDirectory();
        DurableFiles.copyFile(
                buildVersion("first", "").resolve("first.jar"),
                original.getPluginDirectory().resolve("first.jar"));
        cluster.getCluster().killNodes(List.of(WORKER_ID));
        startWorker();
        cluster.runCommand("backup create", "--output", root.resolve("backup")).assertSuccess();
        Path secondJar = buildVersion("second", "new Object();").resolve("second.jar");
        cluster.runCommand("plugins deploy", "--from", secondJar.getParent()).assertSuccess();
        Polling.waitUntil(
                () -> PluginStore.findActivatedVersion(original, WORKER_ID).isPresent(),
                RunningCluster.TIMEOUT,
                () -> "no activation was recorded");
        cluster.getCluster().killNodes(cluster.getCluster().getLocalNodes());
        var admin = new ClusterDirectory(root.resolve("admin"));
        CommandResult.runCommand(
                        admin.root(),
                        TestClusters.formatRestoreCommand(root.resolve("cluster")),
                        root.resolve("backup"))
                .assertSuccess();
        var host = new ClusterDirectory(root.resolve("host"));
        DataFiles.copyDirectory(admin.root().resolve("keys"), host.root().resolve("keys"));
        admin.loadConfig()
                .getHosts()
                .forEach(hostConfig -> HostExporter.exportHost(admin, hostConfig, List.of(), host));
        DataFiles.copyDirectory(original.getDataDirectory(WORKER_ID), host.getDataDirectory(WORKER_ID));
        assertThat(PluginStore.findActivatedVersion(host, WORKER_ID)).isEmpty();
        DurableFiles.deleteRecursively(host.getPluginDirectory());
        DurableFiles.copyFile(secondJar, host.getPluginDirectory().resolve("second.jar"));

        try (var restored = new Cluster(host)) {
            try {
                CommandResult.runCommand(host.root(), "cluster up --no-console")
                        .assertFailure("restored world", "second.jar");

                DurableFiles.deleteRecursively(host.getPluginDirectory());
                DataFiles.copyDirectory(admin.getPluginDirectory(), host.getPluginDirectory());
                CommandResult.runCommand(host.root(), "cluster up --no-console").assertSuccess();
                assertThat(listRunningJars(restored)).containsExactly("first.jar");

                // After its first start, the host may change its jars like any other.
                Files.move(
                        host.getPluginDirectory().resolve("first.jar"),
                        host.getPluginDirectory().resolve("renamed.jar"));
                restored.killNodes(List.of(WORKER_ID));
                CommandResult.runCommand(host.root(), "cluster up --no-console").assertSuccess();
                assertThat(listRunningJars(restored)).containsExactly("renamed.jar");
            } finally {
                restored.killNodes(restored.findRunningNodes());
            }
        }
    }

    private void assertRestoresJars(List<String> jarNames, Object... options) {
        var target = new ClusterDirectory(root.resolve("target"));
        DurableFiles.deleteRecursively(target.root());
        CommandResult.runCommand(
                        target.root(),
                        TestClusters.formatRestoreCommand(root.resolve("cluster")) + " --load-on-hosts "
                                + root.resolve("series"),
                        options)
                .assertSuccess();
        assertThat(target.listPluginJars())
                .isEqualTo(jarNames.stream()
                        .map(target.getPluginDirectory()::resolve)
                        .toList());
    }

    private List<RolloutStart> fetchRolloutStarts() {
        return AdminSession.open(cluster.getCluster()).fetchLogHead().rolloutStarts();
    }

    private String computeVersion(String name) {
        return PluginSnapshot.openDirectory(root.resolve(name)).getVersion();
    }

    private static List<String> listRunningJars(Cluster target) {
        return RunningPlugins.groupWorkers(target, FETCH_TIMEOUT).keySet().stream()
                .flatMap(List::stream)
                .map(PluginProtocol.Jar::name)
                .toList();
    }

    private void waitForWitnessedRollout(long rolloutNumber) {
        Polling.waitUntil(
                () -> cluster.getCluster()
                        .fetchLockWitness()
                        .filter(witness -> witness.rollout().number() == rolloutNumber)
                        .isPresent(),
                RunningCluster.TIMEOUT,
                () -> "the commit log has not stored the rollout");
    }

    private void replaceWorkerDisk() {
        cluster.getCluster().killNodes(List.of(WORKER_ID));
        DurableFiles.deleteRecursively(cluster.getCluster().getDirectory().getDataDirectory(WORKER_ID));
        cluster.getCluster().startNodes(List.of(WORKER_ID));
    }

    private void waitForRunningJar(String name) {
        waitForRunningJar(cluster, name);
    }

    private static void waitForRunningJar(RunningCluster target, String name) {
        Polling.waitUntil(
                () -> RunningPlugins.groupWorkers(target.getCluster(), Duration.ofSeconds(3)).keySet().stream()
                        .flatMap(List::stream)
                        .anyMatch(jar -> jar.name().equals(name)),
                FETCH_TIMEOUT,
                () -> "the worker does not run the jar: name=" + name);
    }

    private Path getVersionRoot(NodeId nodeId) {
        return cluster.getCluster().getDirectory().getDataDirectory(nodeId).resolve("plugin-versions");
    }

    private boolean hasVersions(NodeId nodeId, PluginRollout rollout) {
        return Stream.of(rollout.version(), rollout.previousVersion())
                .allMatch(
                        version -> PluginStore.hasVersion(getVersionRoot(nodeId).resolve(version), version));
    }

    private void startWorker() {
        cluster.getCluster().startNodes(List.of(WORKER_ID));
        cluster.getCluster().waitUntilServing(List.of(WORKER_ID), RunningCluster.TIMEOUT);
    }

    private void deployVersion(String name) throws IOException {
        cluster.runCommand("plugins deploy", "--from", buildVersion(name, "")).assertSuccess();
    }

    /** Returns a directory with the jar {@code name}, whose {@code registerRules} runs {@code statements}. */
    private Path buildVersion(String name, String statements) throws IOException {
        Path buildDirectory = Files.createDirectory(root.resolve(name));
        Path jar = PluginJars.buildJar(buildDirectory, "TestPlugin", SOURCE.replace("STATEMENTS", statements));
        Files.move(jar, buildDirectory.resolve(name + ".jar"));
        return buildDirectory;
    }
}
