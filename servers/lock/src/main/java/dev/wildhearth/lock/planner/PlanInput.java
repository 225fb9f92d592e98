package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.runtime.NodeId;

/** An immutable event that the leader's event loop passes to the {@link ClusterPlanner}. */
public sealed interface PlanInput {
    NodeId sender();

    record WorkerLoad(NodeId sender, LoadReport report, long receiptNanos) implements PlanInput {}

    record GatewayLoad(NodeId sender, PlacementProtocol.GatewayReport report, long receiptNanos) implements PlanInput {}

    record GatewayDisconnection(NodeId sender) implements PlanInput {}
}
