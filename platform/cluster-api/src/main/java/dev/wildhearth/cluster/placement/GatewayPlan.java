package dev.wildhearth.cluster.placement;

import dev.wildhearth.runtime.NodeId;
import java.util.List;

/**
 * Which gateway should serve which players. It is a hint: any gateway can serve any player.
 *
 * @param regions by {@link WorkerTable#computeGatewayKey key}
 * @param shares of the gateways that are serving
 */
public record GatewayPlan(List<Region> regions, List<Crowd> crowds, List<Share> shares) {
    public static final GatewayPlan EMPTY = new GatewayPlan(List.of(), List.of(), List.of());

    /** A slot with too many players for one gateway. They are spread evenly over {@code gateways}. */
    public record Crowd(int slot, List<NodeId> gateways) {}

    /**
     * The {@link Shares share} of its players that a gateway takes.
     *
     * @param isShedding whether players beyond the share must leave, instead of merely not being sent to it
     */
    public record Share(NodeId gateway, int share, boolean isShedding, Capacity capacity) {}

    /** Which players may be sent to a gateway. Its actual load takes precedence over the regions. */
    public enum Capacity {
        AVAILABLE,
        /** It takes logins, which some gateway must serve, but no moves. */
        CONGESTED,
        /** It has its part of all players. */
        FULL,
        /** It is full and congested. */
        OVERLOADED,
        /** It takes moves, which fail without harm, but no logins, because a further handshake may time out. */
        BACKLOGGED,
        /** It is both congested and backlogged. */
        CLOSED;

        public boolean acceptsMoves() {
            return this == AVAILABLE || this == BACKLOGGED;
        }

        public boolean acceptsLogins() {
            return this == AVAILABLE || this == CONGESTED;
        }
    }
}
