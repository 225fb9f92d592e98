package dev.wildhearth.cluster.placement;

import dev.wildhearth.world.AreaId;

/** A gateway's view of the placement, which adds the assignment of players to gateways. */
public interface GatewayPlacementView extends PlacementView {
    /** Returns the slot of the group of {@code areaId}, or else its own. */
    int getSlot(AreaId areaId);

    GatewayTable getGateways();

    /** Sends {@code report} to the planner, if there is a lock leader. */
    void sendReport(PlacementProtocol.GatewayReport report);
}
