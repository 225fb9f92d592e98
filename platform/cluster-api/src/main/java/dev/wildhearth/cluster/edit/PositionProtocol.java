package dev.wildhearth.cluster.edit;

import dev.wildhearth.codec.Since;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityState;
import java.time.Duration;
import java.util.List;

/**
 * A worker that needs players' positions connects to every gateway. It then receives the players in its own areas and in
 * the adjacent ones, and those that its rules have asked for, as whole lists, so neither side has state to repair after a failure or a change of the placement.
 */
public final class PositionProtocol {
    public static final Protocol<Subscription, Positions> PROTOCOL =
            Protocol.of("positions", 1, Subscription.class, Positions.class, Role.WORKER);

    public static final Duration SEND_INTERVAL = Duration.ofMillis(250);

    /** From this cluster version on, a worker can ask for further areas and players. */
    public static final int REQUEST_CLUSTER_VERSION = 3;

    /**
     * Replaces the worker's previous subscription. The worker repeats it every second, because clients need the world time
     * to compute the positions of entities.
     *
     * @param number rises when {@code areaCodes} or {@code playerIds} gain an element. The gateway then answers at once.
     * @param areaCodes the Morton codes of further areas
     */
    @Since(EntityState.CLUSTER_VERSION)
    public record Subscription(
            NodeId workerId,
            long worldTimeMillis,
            @Since(REQUEST_CLUSTER_VERSION) long number,
            @Since(REQUEST_CLUSTER_VERSION) long[] areaCodes,
            @Since(REQUEST_CLUSTER_VERSION) long[] playerIds) {}

    /** If two gateways report one player, the higher connection {@code epoch} is right. */
    public record Player(long playerId, long epoch, BlockPosition position) {}

    /** Replaces the gateway's previous list. An empty list is not repeated. */
    @Since(EntityState.CLUSTER_VERSION)
    public record Positions(
            List<Player> players,
            @Since(REQUEST_CLUSTER_VERSION) long subscriptionNumber) {}

    private PositionProtocol() {}
}
