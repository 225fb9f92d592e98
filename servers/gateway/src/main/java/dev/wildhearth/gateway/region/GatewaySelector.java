package dev.wildhearth.gateway.region;

import dev.wildhearth.cluster.placement.GatewayPlacementView;
import dev.wildhearth.cluster.placement.GatewayPlan;
import dev.wildhearth.cluster.placement.GatewayTable;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.SlowNodes;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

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

    boolean isEvacuating() {
        return slowNodes.contains(nodeId);
    }

    /** Returns whether this gateway is slow, or so overloaded that this player must leave it. */
    boolean mustLeave(long playerId) {
        return isEvacuating() || placement.getGateways().isShed(nodeId, playerId);
    }

    /** Returns whether this gateway has more than its part of all players. */
    boolean isFull() {
        GatewayPlan.Capacity capacity = placement.getGateways().getCapacity(nodeId);
        return capacity == GatewayPlan.Capacity.FULL || capacity == GatewayPlan.Capacity.OVERLOADED;
    }

    boolean isHome(int slot, long playerId) {
        return nodeId.equals(
                placement.getGateways().findPreferredNode(slot, playerId).orElse(null));
    }

    /** Returns the other gateway at which a player in {@code slot} should log in. */
    Optional<NodeId> findLoginTarget(int slot, long playerId) {
        return findTarget(slot, playerId, GatewayPlan.Capacity::acceptsLogins);
    }

    /** Returns the other gateway to which a connected player in {@code slot} should move. */
    Optional<NodeId> findMoveTarget(int slot, long playerId) {
        return findTarget(slot, playerId, GatewayPlan.Capacity::acceptsMoves);
    }

    /**
     * Returns another gateway for a player of this one, which is stopping. A congested one, one whose share excludes the
     * player and a slow one are the last choices, because a disconnected player would go there too.
     */
    Optional<NodeId> findDrainTarget(int slot, long playerId) {
        GatewayTable gateways = placement.getGateways();
        Predicate<NodeId> isUncongested = gateway -> isPeerUsable(gateway)
                && Set.of(GatewayPlan.Capacity.AVAILABLE, GatewayPlan.Capacity.FULL)
                        .contains(gateways.getCapacity(gateway));
        return findMoveTarget(slot, playerId)
                .or(() -> gateways.findSubstitute(slot, playerId, isUncongested))
                .or(() -> gateways.findSubstitute(slot, playerId, this::isPeerUsable))
                .or(() -> gateways.findAnyGateway(slot, playerId, this::isPeerUsable))
                .or(() -> gateways.findAnyGateway(slot, playerId, gateway -> !gateway.equals(nodeId)));
    }

    private boolean isPeerUsable(NodeId gateway) {
        return !gateway.equals(nodeId) && !slowNodes.contains(gateway);
    }

    /** A player whose home does not take it stays, if it may. */
    private Optional<NodeId> findTarget(int slot, long playerId, Predicate<GatewayPlan.Capacity> isSufficient) {
        GatewayTable gateways = placement.getGateways();
        Predicate<NodeId> isEligible =
                gateway -> isPeerUsable(gateway) && isSufficient.test(gateways.getCapacity(gateway));
        Optional<NodeId> home = gateways.findPreferredNode(slot, playerId).filter(isEligible);
        return home.isEmpty() && mustLeave(playerId) ? gateways.findSubstitute(slot, playerId, isEligible) : home;
    }
}
