package dev.wildhearth.gateway.region;

import dev.wildhearth.cluster.placement.Evacuation;
import dev.wildhearth.cluster.placement.GatewayPlacementView;
import dev.wildhearth.cluster.placement.GatewayTable;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.SlowNodes;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import java.util.Optional;

/** Decides at which gateway a player belongs, from the placement and the verdicts on slow nodes. */
final class GatewaySelector {
    private final NodeId nodeId;
    private final SlowNodes slowNodes;
    private final GatewayPlacementView placement;

    GatewaySelector(NodeContext context, GatewayPlacementView placement) {
        nodeId = context.nodeId();
        slowNodes = context.slowNodes();
        this.placement = placement;
    }

    int getSlot(BlockPosition position) {
        return placement.getSlot(AreaId.ofChunk(position.getChunkId()));
    }

    /** Returns whether this gateway is slow, or so overloaded that this player must leave it. */
    boolean mustLeave(long playerId) {
        return Evacuation.isRequired(slowNodes, nodeId)
                || placement.getGateways().isShed(nodeId, playerId);
    }

    boolean isHome(int slot, long playerId) {
        return nodeId.equals(placement.getGateways().findHome(slot, playerId).orElse(null));
    }

    /** Returns the other gateway that should serve a player in {@code slot}. A player without a home stays if it may. */
    Optional<NodeId> findTarget(int slot, long playerId) {
        GatewayTable gateways = placement.getGateways();
        Optional<NodeId> home = gateways.findHome(slot, playerId).filter(this::isEligible);
        return home.isEmpty() && mustLeave(playerId) ? gateways.findSubstitute(slot, playerId, this::isEligible) : home;
    }

    private boolean isEligible(NodeId gateway) {
        return !gateway.equals(nodeId)
                && !slowNodes.contains(gateway)
                && switch (placement.getGateways().getCapacity(gateway)) {
                    case AVAILABLE -> true;
                    case FULL -> Evacuation.isRequired(slowNodes, nodeId);
                    case CONGESTED -> false;
                };
    }
}
