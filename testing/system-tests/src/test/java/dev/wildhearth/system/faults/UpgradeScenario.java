package dev.wildhearth.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wildhearth.bench.cluster.Parallel;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.VersionFiles;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.HostConfig;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDisk;
import dev.wildhearth.runtime.operations.VersionStatus;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Upgrades, downgrades, upgrades and finalizes a cluster while bots play. This process runs the new build. */
record UpgradeScenario(Cluster cluster, Build oldBuild) {
    private static final int NEW_VERSION = Release.CURRENT.maxClusterVersion();
    private static final List<NodeId> FIRST_IDS =
            parseIds("lock-0", "commitlog-0", "chunkstore-0", "worker-0", "gateway-0");

    /** Takes the directory of a running cluster, and the class path of its build. */
    public static void main(String[] arguments) {
        Path root = Path.of(arguments[0]);
        try (var cluster = new Cluster(new ClusterDirectory(root))) {
            var scenario = new UpgradeScenario(cluster, new Build(arguments[1]));
            new FaultScenario("online-changes", root.resolveSibling("results"))
                    .withReplacement("worker_count: 4", "worker_count: 2")
                    .withReplacement("duration_s: 180", "duration_s: 75")
                    .withRunningCluster(root)
                    .runAndCheck(_ -> scenario.runSteps());
            scenario.restoreBackups();
        } catch (Throwable e) {
            e.printStackTrace();
            System.exit(1);
        }
        System.exit(0);
    }

    private void runSteps() {
        runNewCommand("cluster upgrade --id " + formatIds(FIRST_IDS)).assertSuccess();
        assertThat(listUpgradedNodes()).containsExactlyInAnyOrderElementsOf(FIRST_IDS);
        runNewCommand("cluster finalize").assertFailure("nothing was changed", "lock-1: its release does not support");
        assertThat(listVersions()).allMatch(versions -> versions.preparedVersion() == NEW_VERSION - 1);
        testMixedCluster();

        oldBuild.runCommand(getRoot(), "cluster upgrade").assertSuccess();
        assertThat(listUpgradedNodes()).isEmpty();

        interruptUpgrade();
        Parallel.runForEach(
                cluster.getConfig().getHosts().stream().map(HostConfig::name).toList(),
                host -> runNewCommand("cluster upgrade --host " + host).assertSuccess());
        assertThat(runNewCommand("cluster status").assertSuccess()).contains("run `cluster finalize`");
        testFinalization();
        assertCopiesMatch();
    }

    /** Each release leads each group while nodes of the other lose their disks, and so are rebuilt from it. */
    private void testMixedCluster() {
        transferLeadership(0);
        wipeNodes(parseIds("lock-1", "commitlog-1", "chunkstore-1"));
        cluster.killNodes(parseIds("worker-1", "gateway-1"));
        oldBuild.runCommand(getRoot(), "cluster up --no-console").assertSuccess();
        waitUntilReplicated();

        transferLeadership(1);
        wipeNodes(FIRST_IDS);
        runNewCommand("cluster up --no-console").assertSuccess();
        waitUntilReplicated();
        assertThat(listUpgradedNodes()).containsExactlyInAnyOrderElementsOf(FIRST_IDS);
        assertCopiesMatch();
        runNewCommand("backup create", "--output", getRoot().resolveSibling("mixed-backup"))
                .assertSuccess();
    }

    /** Kills the command while it has a node stopped. */
    private void interruptUpgrade() {
        NodeId nodeId = NodeId.parse("chunkstore-2");
        long pid = cluster.findPid(nodeId).orElseThrow();
        Process command = new Build(System.getProperty("java.class.path"))
                .startCommand(getRoot(), Build.createOutputFile(getRoot()), "cluster upgrade --id " + nodeId);
        Polling.waitUntil(
                () -> cluster.findPid(nodeId).orElse(0) != pid,
                RunningCluster.TIMEOUT,
                () -> "the node was not stopped: id=" + nodeId);
        command.destroyForcibly().onExit().join();
    }

    private void testFinalization() {
        NodeId worker = NodeId.parse("worker-1");
        cluster.killNodes(List.of(worker));
        runNewCommand("cluster finalize").assertFailure("nothing was changed", "worker-1: it does not answer");
        runNewCommand("cluster up --no-console").assertSuccess();
        runNewCommand("cluster finalize").assertSuccess();
        runNewCommand("cluster finalize").assertSuccess();
        assertThat(listVersions()).allMatch(versions -> versions.activeVersion() == NEW_VERSION);

        oldBuild.runCommand(getRoot(), "cluster upgrade")
                .assertFailure("cannot go back", "cluster_version=" + NEW_VERSION);
        assertThat(oldBuild.runCommand(getRoot(), "cluster status").assertSuccess())
                .contains("use the nodes' archive");
        cluster.killNodes(List.of(worker));
        oldBuild.runCommand(getRoot(), "cluster up --no-console")
                .assertFailure("does not support the data directory's cluster version");

        // On an empty disk, the old release starts. It must stay out of the cluster, and say why.
        NodeId store = NodeId.parse("chunkstore-2");
        wipeNodes(List.of(store));
        oldBuild.runCommand(getRoot(), "cluster up --no-console --no-wait --id " + store)
                .assertSuccess();
        Polling.waitUntil(
                () -> cluster.fetchStatus(store).describeState().contains("does not support the cluster version"),
                RunningCluster.TIMEOUT,
                () -> cluster.fetchStatus(store).describeState());
        runNewCommand("cluster upgrade").assertSuccess();
        waitUntilReplicated();
        assertThat(listVersions()).allMatch(versions -> versions.activeVersion() == NEW_VERSION);
        runNewCommand("backup create", "--output", getRoot().resolveSibling("final-backup"))
                .assertSuccess();
    }

    private void restoreBackups() throws IOException {
        Path mixedBackup = getRoot().resolveSibling("mixed-backup");
        Path finalBackup = getRoot().resolveSibling("final-backup");
        Path oldRoot = getRoot().resolveSibling("old-restore");
        Path newRoot = getRoot().resolveSibling("new-restore");
        String restore = "backup restore " + TestClusters.LAYOUT_OPTIONS;
        oldBuild.runCommand(oldRoot, restore, finalBackup).assertFailure("needs a later release");
        oldBuild.runCommand(oldRoot, restore, mixedBackup).assertSuccess();
        CommandResult.runCommand(newRoot, restore, finalBackup).assertSuccess();
        for (NodeId nodeId : parseIds("lock-0", "commitlog-0", "chunkstore-0")) {
            assertThat(readInitialVersion(oldRoot, nodeId)).isEqualTo(NEW_VERSION - 1);
            assertThat(readInitialVersion(newRoot, nodeId)).isEqualTo(NEW_VERSION);
        }
    }

    private static int readInitialVersion(Path root, NodeId nodeId) throws IOException {
        return VersionFiles.findActiveVersion(
                new FileDisk(new ClusterDirectory(root).getBootstrapDirectory(nodeId)).listFiles());
    }

    private void transferLeadership(int index) {
        for (String role : List.of("lock", "commitlog")) {
            runNewCommand("cluster transfer-leadership --timeout 3m --id %s-%d".formatted(role, index))
                    .assertSuccess();
        }
    }

    /** Keeps the lease journals, which are the checker's evidence and which no server reads. */
    private void wipeNodes(List<NodeId> nodeIds) {
        cluster.killNodes(nodeIds);
        nodeIds.stream()
                .flatMap(nodeId ->
                        DurableFiles.listDirectory(cluster.getDirectory().getDataDirectory(nodeId)).stream())
                .filter(file -> !file.getFileName().toString().contains("journal"))
                .forEach(DurableFiles::deleteRecursively);
    }

    private void waitUntilReplicated() {
        Polling.waitUntil(
                () -> queryJson("cluster status").at("/world/fully_replicated").asBoolean(),
                RunningCluster.TIMEOUT,
                () -> runNewCommand("cluster status").output());
    }

    private void assertCopiesMatch() {
        assertThat(queryJson("world compare").required("findings")).isEmpty();
    }

    private List<NodeId> listUpgradedNodes() {
        return fetchStatuses().stream()
                .filter(status -> status.versionStatus().orElseThrow().isOwnBuild())
                .map(NodeStatus::id)
                .toList();
    }

    private List<VersionStatus> listVersions() {
        return fetchStatuses().stream()
                .map(status -> status.versionStatus().orElseThrow())
                .toList();
    }

    /** A busy machine can delay an answer beyond its timeout. */
    private List<NodeStatus> fetchStatuses() {
        return Polling.waitForValue(
                () -> Optional.of(cluster.fetchStatuses(cluster.getConfig().getAllNodes()))
                        .filter(statuses -> statuses.stream().allMatch(NodeStatus::hasAnswered)),
                RunningCluster.TIMEOUT,
                () -> runNewCommand("cluster status").output());
    }

    private JsonNode queryJson(String command) {
        try {
            return new ObjectMapper().readTree(runNewCommand(command, "--json").assertSuccess());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CommandResult runNewCommand(String command, Object... extraArguments) {
        return CommandResult.runCommand(getRoot(), command, extraArguments);
    }

    private Path getRoot() {
        return cluster.getDirectory().root();
    }

    private static List<NodeId> parseIds(String... names) {
        return Stream.of(names).map(NodeId::parse).toList();
    }

    private static String formatIds(List<NodeId> nodeIds) {
        return nodeIds.stream().map(NodeId::toString).collect(Collectors.joining(","));
    }
}
