package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.lock.LockSettings;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.worker.context.WorkerSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rule increments a stored counter, and replies with the rule's version and the counter. */
class LockRollbackTest {
    private static final int ACTION_ID = 2000;

    private final TestCluster cluster = new TestCluster(
            SimulationSettings.DEFAULTS.withWorkerCount(1), (context, world) -> new ServerAssembly(context, world) {
                @Override
                public Server createWorker(WorkerSettings settings, LockSettings lock, RuleRegistry rules) {
                    return createWorker(
                            settings, lock, createRules("initial"), version -> Optional.of(createRules(version)));
                }
            });
    private final PlayerClient player = cluster.logIn(1);
    private final List<ClusterNode> replicas = cluster.servers.getNodes(Role.LOCK);
    private final DiskDamage disks = new DiskDamage(cluster.servers);

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void appliesEachSavedEditWhenSessionIdIsIssuedAgain(int editCount) {
        restartWorker();
        IntStream.range(0, editCount).forEach(_ -> incrementCounter());
        cluster.getWorker(0).crashProcess();

        rollBackReplicas();
        restartWorker();

        assertThat(incrementCounter()).isEqualTo("initial " + (editCount + 1));
        restartWorker();
        assertThat(incrementCounter()).isEqualTo("initial " + (editCount + 2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsDeployedPlugins(boolean areAllRestarted) {
        deployPlugins();
        assertThat(incrementCounter()).isEqualTo("deployed 1");

        if (areAllRestarted) {
            cluster.runMillis(1000);
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
        }
        rollBackReplicas();
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

        assertThat(incrementCounter()).isEqualTo("deployed 2");
        restartWorker();
        assertThat(incrementCounter()).isEqualTo("deployed 3");
    }

    /** After elections, running clients know a higher term than the leader of the old disks announces. */
    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1000", "3, 1000"})
    void resumesEditsOfRunningWorkerAfterLossOfGrants(int electionCount, int idleMillis) {
        for (int count = 0; count < electionCount; count++) {
            replicas.stream().filter(ClusterNode::isLeader).forEach(ClusterNode::crashProcess);
            cluster.runMillis(1000);
            replicas.forEach(ClusterNode::ensureRunning);
            cluster.servers.waitUntilServing();
        }
        IntStream.range(0, 3).forEach(index -> incrementCounter(index));
        cluster.runMillis(idleMillis);

        rollBackReplicas();

        assertThat(cluster.measureDuration(() -> incrementCounter(3))).isLessThan(Duration.ofSeconds(5));
        assertThat(incrementCounter()).isEqualTo("initial 2");
    }

    /** A log that has lost no position continues without an operator. */
    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void keepsDeployedPluginsWhenLogIsRolledBackToo(int lostEditCount) throws IOException {
        deployPlugins();
        IntStream.range(0, lostEditCount).forEach(_ -> incrementCounter());
        cluster.runMillis(10_000);
        cluster.servers.getNodes().forEach(ClusterNode::losePower);
        cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);

        rollBackReplicas();
        if (lostEditCount > 0) {
            LogRollbackTest.acceptRollback(cluster, false);
        }
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

        assertThat(incrementCounter()).isEqualTo("deployed " + (lostEditCount + 1));
    }

    private void deployPlugins() {
        var placement = new PlacementClient(cluster.servers.getAdminContext());
        cluster.waitUntil(placement::isConnected);
        placement.sendRequest(new PlacementProtocol.ActivatePlugins(1, "deployed", ""));
        cluster.runMillis(100);
        placement.close();
    }

    private void rollBackReplicas() {
        replicas.forEach(disks::rollBackDisk);
        replicas.forEach(ClusterNode::ensureRunning);
    }

    private void restartWorker() {
        cluster.getWorker(0).crashProcess();
        cluster.getWorker(0).ensureRunning();
        cluster.waitUntil(cluster.getWorker(0)::isServing);
    }

    private String incrementCounter() {
        return incrementCounter(0);
    }

    private String incrementCounter(int counterIndex) {
        EditResult result = cluster.runEdit(player, PluginAssembly.createAction(ACTION_ID, counterIndex));
        assertThat(result).matches(EditResult::isSaved, "is saved");
        return result.payload().toStringUtf8();
    }

    private static RuleRegistry createRules(String version) {
        GamePlugin plugin = registry -> registry.addAction(
                ACTION_ID, PluginAssembly.createRule((payload, resources) -> {}, (payload, transaction) -> {
                    CustomData data =
                            transaction.getOrCreateRecord("counter-" + payload).getData();
                    int count = data.getValue("count").length + 1;
                    data.setValue("count", new byte[count]);
                    transaction.setReply((version + " " + count).getBytes(StandardCharsets.UTF_8));
                }));
        return new RuleRegistry(List.of(plugin));
    }
}
