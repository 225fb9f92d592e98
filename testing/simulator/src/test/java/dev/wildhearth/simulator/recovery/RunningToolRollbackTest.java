package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.LogProtocols;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.DiskDamage;
import dev.wildhearth.simulator.workload.Town;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A tool keeps running while all disks are put back from a consistent snapshot. */
class RunningToolRollbackTest {
    @Test
    void toolFollowsRolledBackCluster() {
        try (var cluster = new TestCluster()) {
            NodeContext tool = cluster.servers.startClientHost();
            var partitions = new PartitionViewClient(tool);
            var placement = new PlacementClient(tool);
            var log = new LogAdminClient(tool);
            List<ClusterNode> nodes = List.copyOf(cluster.servers.getNodes());
            nodes.forEach(ClusterNode::losePower);
            var disks = new DiskDamage(cluster.servers);
            nodes.forEach(ClusterNode::ensureRunning);
            for (int count = 0; count < 5; count++) {
                cluster.getWorker(0).crashProcess();
                cluster.getWorker(0).ensureRunning();
                cluster.runMillis(3000);
                LogRollbackTest.appendMarker(cluster, log);
            }
            long lostSessionId = placement.getOpenSessions().lastSessionId();

            nodes.forEach(ClusterNode::losePower);
            nodes.forEach(node -> LogRollbackTest.rollBackWithWitness(disks, node));
            nodes.forEach(ClusterNode::ensureRunning);
            cluster.runMillis(10_000);

            cluster.saveEdit(cluster.logIn(1), Town.changeAllChunks());
            assertThat(partitions.hasLeader()).isTrue();
            assertThat(placement.getOpenSessions().lastSessionId()).isLessThan(lostSessionId);
        }
    }

    /** Tools of release 0.5.0 send their last position. */
    @Test
    void logIgnoresPositionOfTool() {
        try (var cluster = new TestCluster()) {
            var connection = new LeaderConnection<>(
                    cluster.servers.startClientHost(), Role.COMMITLOG, LogProtocols.PARTITIONS, () -> {}, _ -> {});
            cluster.waitUntil(() -> connection.findLeader().isPresent());

            connection.send(new QualifiedPosition(1_000_000, 5));
            cluster.runMillis(5000);

            cluster.saveEdit(cluster.logIn(1), Town.changeAllChunks());
            assertThat(cluster.servers.getNodes(Role.COMMITLOG))
                    .allMatch(node -> node.getMachine().isRunning());
        }
    }
}
