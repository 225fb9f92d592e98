package dev.wildhearth.system.cluster;

import static dev.wildhearth.system.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.CrashImages;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import dev.wildhearth.testing.PluginJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the manual for several machines, with three exported directories on the loopback interface. */
class SeveralHostsIT {
    private static final NodeId WORKER_ID = NodeId.parse("worker-0");
    private static final NodeId GATEWAY_ID = NodeId.parse("gateway-0");

    private static final List<Cluster> HOSTS = new ArrayList<>();
    private static Path root;
    private static Cluster admin;
    private static ClusterDirectory firstHost;
    private static byte[] runningJar;

    @BeforeAll
    static void startHosts(@TempDir Path temporaryDirectory) throws IOException {
        root = temporaryDirectory;
        admin = new Cluster(new ClusterDirectory(root.resolve("admin")));
        runAdminCommand(
                "cluster init --set world.side_chunks=16 --set world.partition_count=8 --set testing.fault_injection=true "
                        + TestClusters.LAYOUT_OPTIONS);
        DurableFiles.replaceFile(admin.getDirectory().getPluginDirectory().resolve("shop.jar"), "outdated");
        copyExports();
        firstHost = new ClusterDirectory(root.resolve("hosts/local-0"));
        runningJar = Files.readAllBytes(Path.of(System.getProperty("playerShop.jar")));
        Files.write(getInstalledJar(), runningJar);
        for (Path directory : DurableFiles.listDirectory(root.resolve("hosts"))) {
            HOSTS.add(Cluster.openTemporary(new ClusterDirectory(directory)));
            HOSTS.getLast().startNodes(HOSTS.getLast().getLocalNodes());
        }
    }

    @BeforeEach
    void waitUntilHealthy() {
        waitForStatus("Edits: being saved", "World: fully replicated");
    }

    @AfterAll
    static void stopHosts() {
        HOSTS.forEach(Cluster::close);
        admin.close();
    }

    @Test
    void backsUpRunningJarAndRefusesRestartWithDamagedOne() throws IOException {
        OptionalLong expectedPid = admin.fetchStatus(WORKER_ID).pid();
        Files.write(getInstalledJar(), Arrays.copyOf(runningJar, runningJar.length / 2));

        runAdminCommand("backup create", "--output", root.resolve("backup"));
        runCommand(firstHost.root(), "cluster restart --id worker-0").assertFailure("damaged: file=shop.jar");

        Files.write(getInstalledJar(), runningJar);
        assertThat(root.resolve("backup/plugins/shop.jar")).hasBinaryContent(runningJar);
        assertThat(admin.fetchStatus(WORKER_ID).pid()).isEqualTo(expectedPid);
    }

    @Test
    void refusesRestartWithRuleIdOfTwoPlugins(@TempDir Path buildDirectory) throws IOException {
        OptionalLong expectedPid = admin.fetchStatus(WORKER_ID).pid();
        Path secondJar = Files.copy(
                PluginJars.buildJar(buildDirectory, "bank.Plugin", """
package bank;
import dev.wildhearth.api.*;
public class Plugin implements GamePlugin, Rule<String, ActionTransaction> {
    public void registerRules(GameRegistry registry) { registry.addAction(1000, this); }
    public String decodePayload(byte[] payload) { return ""; }
    public void apply(String payload, ActionTransaction transaction) {}
}
"""),
                getInstalledJar().resolveSibling("bank.jar"));

        var result = runCommand(firstHost.root(), "cluster restart --id worker-0");

        Files.delete(secondJar);
        result.assertFailure("files=[bank.jar, shop.jar]", "ruleId=1000");
        assertThat(admin.fetchStatus(WORKER_ID).pid()).isEqualTo(expectedPid);
        runCommand(firstHost.root(), "cluster restart --id worker-0").assertSuccess();
    }

    @Test
    void keepsFilesOfHostWhenExportIsCopiedAgain() throws IOException {
        Path playerFile = firstHost.getPlayerCredentialFile(GATEWAY_ID);
        Credential publicCredential =
                CertificateAuthority.generate().issueCredential("studio", List.of("127.0.0.1"), Duration.ofDays(20));
        publicCredential.save(playerFile);

        copyExports();

        assertThat(getInstalledJar()).hasBinaryContent(runningJar);
        assertThat(firstHost.getInitialPluginDirectory().resolve("shop.jar")).hasBinaryContent(runningJar);
        waitForStatus("gateway-0: a certificate expires soon", "until " + publicCredential.getExpiration());
        Files.delete(playerFile);
        Polling.waitUntil(
                () -> admin.fetchStatus(GATEWAY_ID).warnings().isEmpty(),
                RunningCluster.TIMEOUT,
                () -> "the exported certificate is not in use");
    }

    @Test
    void keepsSavingWithTruncatedClusterFile() throws IOException {
        String text = Files.readString(firstHost.getConfigFile());
        try (var player = new ContinuousPlayer(admin.getDirectory())) {
            Files.writeString(
                    firstHost.getConfigFile(),
                    text.substring(0, text.lastIndexOf("\n- ", text.indexOf("local-1")) + 1));

            waitForStatus("worker-0: keeping the previous version", "field world");
            player.waitForProgress();
        } finally {
            Files.writeString(firstHost.getConfigFile(), text);
        }
    }

    @Test
    void restartsReplicasOfThreeHostsInTurn() {
        List<NodeId> replicas = admin.getConfig().getNodes(Role.LOCK);
        Instant startTime = Instant.now().truncatedTo(ChronoUnit.MILLIS);

        runOnEachLockReplica("cluster restart").forEach(CommandResult::assertSuccess);

        var events = new TreeMap<String, String>();
        for (NodeId replica : replicas) {
            DurableFiles.readText(HOSTS.get(replica.index()).getDirectory().getLogFile(replica))
                    .lines()
                    .filter(line -> line.endsWith(": stopping") || line.contains(": started: id="))
                    .filter(line ->
                            !Instant.parse(line.substring(0, line.indexOf(' '))).isBefore(startTime))
                    .forEach(line -> events.put(line, line.endsWith(": stopping") ? "stop" : "start"));
        }
        assertThat(events.values()).containsExactly("stop", "start", "stop", "start", "stop", "start");
    }

    @Test
    void reportsStatusWithoutAdministratorsCredential() {
        assertThat(runCommand(firstHost.root(), "cluster status").assertSuccess())
                .contains("Edits: being saved", "World: replication is unknown");
    }

    @Test
    void refusesToBreakMajorityUnlessForced() {
        Path secondHost = root.resolve("hosts/local-1");
        runCommand(root.resolve("hosts/local-2"), "cluster down --id lock-2").assertSuccess();

        runCommand(secondHost, "cluster down --host local-1").assertFailure("--force", "role=lock", "zone-1");
        assertThat(HOSTS.get(1).findRunningNodes()).hasSize(3);
        runCommand(secondHost, "cluster down --force --id lock-1").assertSuccess();
        waitForStatus("Edits are not being saved: the lock group has no majority");

        HOSTS.forEach(host -> host.startNodes(host.getLocalNodes()));
    }

    @Test
    void stopsOneOfThreeReplicasForConcurrentCommands() {
        List<CommandResult> results = runOnEachLockReplica("cluster down");

        HOSTS.forEach(host -> host.startNodes(host.getLocalNodes()));
        assertThat(results)
                .filteredOn(result -> result.exitCode() != 0)
                .hasSize(2)
                .allSatisfy(result -> result.assertFailure("without a majority"));
    }

    @Test
    void reportsFullDisksOfLog() throws IOException {
        List<NodeId> replicas = admin.getConfig().getNodes(Role.COMMITLOG);
        try (var player = new ContinuousPlayer(admin.getDirectory())) {
            player.waitForProgress();
            replicas.forEach(replica -> admin.getFaults().setDiskFull(replica, true));

            waitForStatus(
                    "Edits are not being saved: the commitlog group has no majority",
                    "No space left on device",
                    "World: degraded",
                    "Problem: worker-0",
                    "Problem: gateway-0");
        } finally {
            replicas.forEach(admin.getFaults()::clearFaults);
        }
    }

    @Test
    void refusesRestartOfFollowerWhileSyncOfLeaderHangs() throws IOException {
        List<NodeStatus> replicas = admin.fetchStatuses(admin.getConfig().getNodes(Role.COMMITLOG));
        NodeId leader = replicas.stream()
                .filter(NodeStatus::leader)
                .findFirst()
                .orElseThrow()
                .id();
        NodeId follower = new NodeId(Role.COMMITLOG, (leader.index() + 1) % replicas.size());
        try (var _ = new ContinuousPlayer(admin.getDirectory())) {
            admin.getFaults().setSyncDelay(leader, Duration.ofHours(1));
            waitForStatus("Problem: " + leader);

            runCommand(root.resolve("hosts/local-" + follower.index()), "cluster restart --id " + follower)
                    .assertFailure(leader + " is failing");
        } finally {
            HOSTS.get(leader.index()).killNodes(List.of(leader));
            HOSTS.get(leader.index()).startNodes(List.of(leader));
        }
    }

    /** Runs {@code command} on all hosts at once. */
    private static List<CommandResult> runOnEachLockReplica(String command) {
        var results = admin.getConfig().getNodes(Role.LOCK).stream()
                .map(replica -> CompletableFuture.supplyAsync(
                        () -> runCommand(root.resolve("hosts/local-" + replica.index()), command + " --id " + replica),
                        Thread.ofPlatform()::start))
                .toList();
        return results.stream().map(RunningCluster::awaitResult).toList();
    }

    private static void copyExports() {
        runAdminCommand("cluster export", "--output", root.resolve("exports"));
        CrashImages.copyFiles(root.resolve("exports"), root.resolve("hosts"));
    }

    private static Path getInstalledJar() {
        return firstHost.getPluginDirectory().resolve("shop.jar");
    }

    private static void waitForStatus(String... expectedFragments) {
        Polling.waitUntil(
                () -> Arrays.stream(expectedFragments).allMatch(runAdminCommand("cluster status")::contains),
                RunningCluster.TIMEOUT,
                () -> "unexpected status: expected=%s%n%s"
                        .formatted(List.of(expectedFragments), runAdminCommand("cluster status")));
    }

    private static String runAdminCommand(String command, Object... extraArguments) {
        return runCommand(admin.getDirectory().root(), command, extraArguments).assertSuccess();
    }
}
