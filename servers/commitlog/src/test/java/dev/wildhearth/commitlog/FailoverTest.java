package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(1, 1);

    private final LogCluster cluster =
            new LogCluster(2, 3, new CommitLogSettings(1 << 30, Duration.ofMinutes(5), 4), GuardPolicy.STRICT);
    private final ScriptedWorker worker = new ScriptedWorker(cluster);
    private final ScriptedWorker.Lease lease = worker.acquireLease(CHUNK_ID);

    @Test
    void resendsWithoutTimeoutAfterLeaderCrash() {
        verifyFailover(SimulatedNode::crash);
    }

    @Test
    void resendsWithoutTimeoutAfterLeaderPause() {
        verifyFailover(SimulatedNode::pause);
    }

    @Test
    void overloadedLeaderDelaysBatchesWithoutClosingStream() {
        for (int index = 0; index < 40; index++) {
            worker.submitWrite(lease, 0, 1 << 20);
        }

        cluster.waitUntil(() -> worker.acceptedPositions.size() == 40);

        assertThat(cluster.readValues(0))
                .isEqualTo(LongStream.rangeClosed(1, 40).boxed().toList());
    }

    @Test
    void replicasRestartedFromSnapshotsFeedOnlyAcceptedBatches() {
        MemoryStore laggingStore = cluster.stores.getFirst();
        laggingStore.node.crash();
        assertThat(worker.commitWrite(lease)).isTrue();
        lease.version = 1000;
        assertThat(worker.commitWrite(lease)).isFalse();
        lease.version = 1;
        long snapshotCount = cluster.sumMetric("raft_snapshots_total");
        while (cluster.sumMetric("raft_snapshots_total") < snapshotCount + 6) {
            assertThat(worker.commitWrite(lease)).isTrue();
        }

        cluster.replicas.forEach(SimulatedNode::losePower);
        cluster.replicas.forEach(cluster::startReplica);
        laggingStore.startProcess();

        assertThat(cluster.readValues(0))
                .isEqualTo(LongStream.rangeClosed(1, lease.version).boxed().toList());
        assertThat(laggingStore.truncationCount).isZero();
    }

    @Test
    void storesLeaveFollowerThatIsPartitionedFromOtherReplicas() {
        SimulatedNode leader = cluster.waitForLeader();
        List<NodeId> replicaIds = cluster.simulation.getTopology().getNodes(Role.COMMITLOG);
        for (NodeId follower :
                replicaIds.stream().filter(id -> !id.equals(leader.getId())).toList()) {
            cluster.simulation.getNetwork().partition(List.of(follower), replicaIds);

            assertThat(worker.commitWrite(lease)).isTrue();

            cluster.waitUntil(() ->
                    cluster.stores.stream().allMatch(store -> store.getEvents(0).size() == lease.version));
            cluster.simulation.getNetwork().heal();
        }
    }

    @Test
    void deposedLeaderGivesNewClientNoPartitionMap() {
        NodeId leader = cluster.waitForLeader().getId();
        List<NodeId> followers = cluster.replicas.stream()
                .map(SimulatedNode::getId)
                .filter(id -> !id.equals(leader))
                .toList();
        NodeContext client = cluster.startWorkerNode();
        cluster.simulation.getNetwork().partition(List.of(leader, client.nodeId()), followers);
        var view = new PartitionViewClient(client);

        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(view.getServingStores(0)).isEmpty();
        cluster.simulation.getNetwork().heal();
        cluster.waitUntil(() -> view.getServingStores(0).size() == 3);
    }

    @Test
    void markerAndWatermarkReachIdlePartitions() {
        long markerPosition = cluster.appendMarker();
        assertThat(worker.commitWrite(lease)).isTrue();

        var marker = new MemoryStore.Event(markerPosition, MemoryStore.MARKER_VALUE);
        assertThat(cluster.readEvents(0)).containsExactly(marker, new MemoryStore.Event(markerPosition + 1, 1));
        assertThat(cluster.readEvents(1)).containsExactly(marker);
        assertThat(cluster.stores).allMatch(store -> store.getWatermark(1) == markerPosition + 1);
    }

    @Test
    void pausedFeedStopsAtItsWindowAndHoldsBackWatermark() {
        MemoryStore store = cluster.stores.getFirst();
        store.getFeed().setPaused(true);
        for (int index = 0; index < 10; index++) {
            assertThat(worker.commitWrite(lease, 0, 1 << 20)).isTrue();
        }
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(store.getEvents(0)).hasSize(4);
        assertThat(store.getWatermark(0)).isEqualTo(worker.acceptedPositions.get(3));
        store.getFeed().setPaused(false);
        assertThat(cluster.readEvents(0)).hasSize(10);
    }

    /** The bound is in simulated time, and is shorter than every timer of the client. */
    private void verifyFailover(Consumer<SimulatedNode> fault) {
        worker.submitWrite(lease, 0, Long.BYTES);
        fault.accept(cluster.waitForLeader());
        worker.submitWrite(lease, 0, Long.BYTES);

        cluster.waitForLeader();
        cluster.simulation.runFor(Duration.ofMillis(20));

        assertThat(worker.acceptedPositions).hasSize(2);
        assertThat(cluster.readValues(0)).containsExactly(1L, 2L);
    }
}
