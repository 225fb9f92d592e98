package dev.wildhearth.simulator.fault;

import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedTopology;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes the steps of {@code cluster add} and {@code cluster remove}. A removed node keeps running, and must not disturb the others. */
public final class MembershipFaults {
    private static final int MAX_ADDED_NODES_PER_ROLE = 2;
    private static final Duration POLL_PERIOD = Duration.ofMillis(100);

    private final SimulatedCluster cluster;
    private final SimulatedTopology topology;
    private final Choices choices;
    private final Set<NodeId> replacedIds = new HashSet<>();
    private @Nullable LogAdminClient log;

    public MembershipFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        topology = cluster.getSimulation().getTopology();
        choices = cluster.getChoices();
    }

    /** Marks {@code nodeId} as retiring, and unlists it once its removal has committed. */
    public void removeNode(NodeId nodeId) {
        topology.markRetiring(nodeId);
        pollRemoval(nodeId);
    }

    @Nullable
    Fault addNode(Role role) {
        if (cluster.getCreatedIds(role).size() >= cluster.getSettings().getNodeCount(role) + MAX_ADDED_NODES_PER_ROLE) {
            return null;
        }
        ClusterNode node = cluster.addNode(role);
        node.ensureRunning();
        return Fault.ofEvent("added=" + node);
    }

    @Nullable
    Fault removeStore(ClusterNode store) {
        if (topology.isRetiring(store.getId())
                || topology.getTargetNodes(Role.CHUNKSTORE).size() <= PartitionMap.COPY_COUNT) {
            return null;
        }
        removeNode(store.getId());
        return Fault.ofEvent("removed=" + store);
    }

    /** The old replica retires when the fault ends. Each step may be followed by a power loss of the whole group. */
    @Nullable
    Fault replaceReplica(ClusterNode oldNode) {
        Role role = oldNode.getId().role();
        Fault addition = replacedIds.contains(oldNode.getId()) ? null : addNode(role);
        if (addition == null) {
            return null;
        }
        replacedIds.add(oldNode.getId());
        drawPowerLoss(role);
        return new Fault("removed=" + oldNode + " " + addition.target(), () -> {
            removeNode(oldNode.getId());
            drawPowerLoss(role);
        });
    }

    private void drawPowerLoss(Role role) {
        if (choices.drawEvent(0.5)) {
            cluster.getSimulation().schedule(choices.drawDuration(1, 300), () -> {
                List<ClusterNode> nodes = cluster.getNodes(role);
                cluster.getTrace().logEvent(() -> "power is lost during a membership change: " + nodes);
                nodes.forEach(ClusterNode::losePower);
                nodes.forEach(ClusterNode::ensureRunning);
            });
        }
    }

    private void pollRemoval(NodeId nodeId) {
        if (!topology.isRetiring(nodeId)) {
            return;
        }
        if (nodeId.role() == Role.CHUNKSTORE) {
            if (log == null) {
                log = new LogAdminClient(cluster.getAdminContext());
            }
            log.fetchStatus(status -> {
                if (status.isDrained(nodeId)) {
                    topology.removeNode(nodeId);
                }
            });
        } else if (cluster.sumMetric("raft_retired", "replica", nodeId.toString()) > 0) {
            topology.removeNode(nodeId);
        }
        cluster.getSimulation().schedule(POLL_PERIOD, () -> pollRemoval(nodeId));
    }
}
