package dev.wildhearth.runtime.operations;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import java.util.BitSet;
import java.util.Set;

/** Exports a node's {@link Reachability}, so that the alerts judge the same facts as `cluster status`. */
final class ReachabilityGauges {
    private final NodeContext context;
    private final Server server;

    /** The partitions that this store has or once had. */
    private final BitSet exportedPartitions = new BitSet();

    ReachabilityGauges(NodeContext context, Server server) {
        this.context = context;
        this.server = server;
    }

    void updateValues() {
        Reachability reachability = server.getReachability();
        Metrics metrics = context.metrics();
        metrics.getGauge(
                        "node_unreachable_partitions", "Partitions of which a worker or gateway reaches too few copies")
                .set(reachability.unreachablePartitionCount());
        metrics.getGauge("node_disconnected_voters", "Other voters that have no connection to this replica")
                .set(
                        server.getState() != Server.State.SERVING
                                ? 0
                                : server.getMembers().stream()
                                        .filter(voter -> !voter.equals(context.nodeId())
                                                && !reachability
                                                        .connectedNodes()
                                                        .contains(voter))
                                        .count());
        var readablePartitions = Set.copyOf(reachability.readablePartitions());
        for (int partition = 0; partition < reachability.servingStores().size(); partition++) {
            boolean isAssigned = reachability.servingStores().get(partition).contains(context.nodeId());
            if (isAssigned || exportedPartitions.get(partition)) {
                exportedPartitions.set(partition);
                getCopyGauge(partition).set(isAssigned && !readablePartitions.contains(partition) ? 1 : 0);
            }
        }
    }

    private Metrics.Gauge getCopyGauge(int partition) {
        return context.metrics()
                .getGauge(
                        "store_unreadable_copy",
                        "1 while this store's copy of the partition has no vote in reads, or lags",
                        "partition",
                        Integer.toString(partition));
    }
}
