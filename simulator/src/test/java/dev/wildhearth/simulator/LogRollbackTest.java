package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.commitlog.RollbackAcceptance;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.ComparisonOperator;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogRollbackTest {
    @Test
    void logStopsAndStaysStoppedWhenStoresAreAheadOfIt() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 20).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(5000);

            replicas.forEach(disks::rollBackDisk);
            replicas.forEach(ClusterNode::ensureRunning);
            var result = player.getSdk().submitAsync(Town.changeAllChunks());

            for (int count = 0; count < 2; count++) {
                assertThatThrownBy(() -> cluster.runMillis(10_000))
                        .hasMessageContainingAll("a chunk store is ahead of the commit log", "store_position=");
            }
            cluster.runMillis(10_000);
            assertThat(result).isNotDone();
            List<ClusterNode> stoppedReplicas = replicas.stream()
                    .filter(node -> !node.getMachine().isRunning())
                    .toList();
            assertThat(stoppedReplicas).hasSize(2).allSatisfy(node -> {
                node.crashProcess();
                assertThatThrownBy(node::ensureRunning).hasMessageContaining("marker_file=log-behind-stores");
            });
        }
    }

    @Test
    void savesNothingUntilMostStoresHaveReportedToNewLeader() {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
            var disks = new DiskDamage(cluster.servers);
            stores.getFirst().crashProcess();
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(1000);
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            replicas.forEach(disks::rollBackDisk);
            cluster.servers.getNodes().stream()
                    .filter(node -> stores.indexOf(node) <= 0)
                    .forEach(ClusterNode::ensureRunning);

            List<Long> positions = new ArrayList<>();
            new LogAdminClient(cluster.servers.getAdminContext()).appendMarker(positions::add);
            cluster.runMillis(10_000);

            assertThat(positions).isEmpty();
            stores.forEach(ClusterNode::ensureRunning);
            assertThatThrownBy(() -> cluster.runMillis(10_000))
                    .hasMessageContaining("a chunk store is ahead of the commit log");
            assertThat(positions).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"WORKER", "GATEWAY"})
    void logStopsWhenOnlyRunningProcessesKnowLostPositions(Role runningRole) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            // Each restart raises the epoch, so the leader of the old disks announces a lower one.
            cluster.restartAfterPowerLoss();
            cluster.restartAfterPowerLoss();
            IntStream.range(0, 5).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(200);

            for (ClusterNode node : cluster.servers.getNodes()) {
                Role role = node.getId().role();
                if (role == Role.COMMITLOG || role == Role.CHUNKSTORE) {
                    rollBackWithWitness(disks, node);
                } else if (role != Role.LOCK && role != runningRole) {
                    node.crashProcess();
                }
            }
            cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

            assertThatThrownBy(() -> cluster.runMillis(10_000))
                    .hasMessageContaining("a %s is ahead of the commit log", runningRole);
        }
    }

    /** The only node that knows the lost positions is away until markers have taken the rolled-back log past it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logStopsWhenItHasAssignedPositionsOfStoresAgain(boolean areStoresRestarted) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            List<ClusterNode> replicas = cluster.servers.getNodes(Role.COMMITLOG);
            List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
            SimulatedNetwork network = cluster.servers.getSimulation().getNetwork();
            var log = new LogAdminClient(cluster.servers.getAdminContext());
            var disks = new DiskDamage(cluster.servers);
            IntStream.range(0, 5).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(5000);
            long lostPosition = appendMarker(cluster, log);
            network.isolateNode(stores.getFirst().getId());
            cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::crashProcess);
            cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::crashProcess);
            stores.stream().skip(1).forEach(store -> rollBackWithWitness(disks, store));
            stores.forEach(ClusterNode::ensureRunning);
            replicas.forEach(disks::rollBackDisk);
            replicas.forEach(ClusterNode::ensureRunning);
            while (appendMarker(cluster, log) <= lostPosition) {}
            if (areStoresRestarted) {
                stores.forEach(ClusterNode::losePower);
                stores.forEach(ClusterNode::ensureRunning);
            }

            network.heal();

            for (int count = 0; count < replicas.size(); count++) {
                assertThatThrownBy(() -> cluster.runMillis(10_000))
                        .hasMessageContainingAll("a chunk store is ahead of the commit log", "reassigned_position=");
            }
            assertThat(replicas).allSatisfy(node -> {
                node.crashProcess();
                assertThatThrownBy(node::ensureRunning).hasMessageContaining("marker_file=log-behind-stores");
            });
        }
    }

    /** One store misses the lost edits, and must get them from a peer. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptedRollbackKeepsEveryEditThatStoresHave(boolean areAllRestarted) throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            cluster.saveEdit(player, Town.changeAllChunks());
            var disks = new DiskDamage(cluster.servers);
            cluster.servers.getNodes(Role.CHUNKSTORE).getFirst().crashProcess();
            IntStream.range(0, 20).forEach(_ -> cluster.saveEdit(player, Town.changeAllChunks()));
            cluster.runMillis(areAllRestarted ? 10_000 : 20);
            if (areAllRestarted) {
                cluster.servers.getNodes().forEach(ClusterNode::losePower);
            }
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);

            acceptRollback(cluster, false);

            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(1000);
            for (ClusterNode replica : cluster.servers.getNodes(Role.COMMITLOG)) {
                assertThat(replica.getMachine().getDisk().listFiles()).doesNotContain("accept-rollback");
            }
            cluster.restartAfterPowerLoss();
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void acceptedRollbackNeedsConsentIfPartitionsEndAtDifferentPositions() throws IOException {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            var disks = new DiskDamage(cluster.servers);
            for (int count = 0; count < 100; count++) {
                cluster.runMillis(20);
                cluster.saveEdit(player, Town.changeAllChunks());
            }
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.servers.getNodes(Role.COMMITLOG).forEach(disks::rollBackDisk);

            acceptRollback(cluster, false);
            cluster.runMillis(10_000);

            var operator = new ComparisonOperator(cluster.servers);
            assertThat(cluster.fetchLogStatus(operator).waitReason().orElseThrow())
                    .contains("partitions end at different positions");
            acceptRollback(cluster, true);
            cluster.saveEdit(cluster.logIn(2), Town.changeAllChunks());
            cluster.servers.waitUntilReplicated();
        }
    }

    private static void acceptRollback(TestCluster cluster, boolean allowsPartialEdits) throws IOException {
        for (ClusterNode replica : cluster.servers.getNodes(Role.COMMITLOG)) {
            replica.crashProcess();
            RollbackAcceptance.writeRequest(replica.getMachine().getDisk(), allowsPartialEdits);
        }
        cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);
    }

    private static void rollBackWithWitness(DiskDamage disks, ClusterNode node) {
        disks.rollBackDisk(node);
        SimulatedDisk.Image image = node.getMachine().getDisk().copyImage();
        image.files().remove("log-witness");
        node.getMachine().getDisk().restoreImage(image);
    }

    private static long appendMarker(TestCluster cluster, LogAdminClient log) {
        List<Long> positions = new ArrayList<>();
        log.appendMarker(positions::add);
        cluster.waitUntil(() -> !positions.isEmpty());
        return positions.getFirst();
    }
}
