package dev.wildhearth.gateway;

import dev.wildhearth.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The authenticated connections of each player, and the limits of players who are or recently were connected. */
final class PlayerRegistry {
    /** Concurrent logins of one player fail each other's compare-and-set, so their number is bounded. */
    private static final int MAX_CONNECTIONS_PER_PLAYER = 8;

    private static final long RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

    /** About 30 MB. */
    private static final int MAX_DISCONNECTED_PLAYERS = 65_536;

    private static final class Registration {
        final PlayerLimits limits;
        final List<LoginAttempt> connections = new ArrayList<>(1);
        long disconnectNanos;

        Registration(PlayerLimits limits) {
            this.limits = limits;
        }
    }

    private final EventLoop loop;
    private final GatewaySettings settings;
    private final Long2ObjectMap<Registration> connectedPlayers = new Long2ObjectOpenHashMap<>();

    /** In the order of {@code disconnectNanos}. */
    private final Long2ObjectLinkedOpenHashMap<Registration> disconnectedPlayers = new Long2ObjectLinkedOpenHashMap<>();

    private int connectionCount;

    PlayerRegistry(EventLoop loop, GatewaySettings settings) {
        this.loop = loop;
        this.settings = settings;
    }

    /** Connections without a verified token do not count, so they cannot keep players out. */
    int getConnectionCount() {
        return connectionCount;
    }

    boolean isConnected(long playerId) {
        return connectedPlayers.containsKey(playerId);
    }

    void checkCapacity() throws RefusalException {
        if (connectionCount >= settings.maxConnections()) {
            throw RefusalException.createUnavailable(
                    "the gateway is full: max_connections=" + settings.maxConnections());
        }
    }

    /** Returns the player's limits. Unless this throws, {@link #removeConnection} must follow. */
    PlayerLimits addConnection(long playerId, LoginAttempt connection) throws RefusalException {
        Registration player = connectedPlayers.get(playerId);
        if (player == null) {
            player = Objects.requireNonNullElseGet(
                    disconnectedPlayers.remove(playerId), () -> new Registration(new PlayerLimits(settings)));
            connectedPlayers.put(playerId, player);
        } else if (player.connections.size() >= MAX_CONNECTIONS_PER_PLAYER) {
            throw RefusalException.createUnavailable(
                    "too many concurrent logins of this player: limit=" + MAX_CONNECTIONS_PER_PLAYER);
        }
        player.connections.add(connection);
        connectionCount++;
        return player.limits;
    }

    List<LoginAttempt> listConnections(long playerId) {
        return List.copyOf(connectedPlayers.get(playerId).connections);
    }

    void removeConnection(long playerId, LoginAttempt connection) {
        Registration player = connectedPlayers.get(playerId);
        player.connections.remove(connection);
        connectionCount--;
        if (player.connections.isEmpty()) {
            connectedPlayers.remove(playerId);
            player.disconnectNanos = loop.getMonotonicNanos();
            disconnectedPlayers.put(playerId, player);
            removeExpiredPlayers(player.disconnectNanos);
        }
    }

    private void removeExpiredPlayers(long nowNanos) {
        while (disconnectedPlayers.size() > MAX_DISCONNECTED_PLAYERS
                || nowNanos - disconnectedPlayers.get(disconnectedPlayers.firstLongKey()).disconnectNanos
                        > RETENTION_NANOS) {
            disconnectedPlayers.removeFirst();
        }
    }
}
