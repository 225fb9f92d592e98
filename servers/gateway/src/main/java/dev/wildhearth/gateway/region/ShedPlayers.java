package dev.wildhearth.gateway.region;

import dev.wildhearth.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.Collection;

/** The players that were disconnected for shedding in the last five to ten minutes. */
final class ShedPlayers {
    private static final Duration ROTATION_PERIOD = Duration.ofMinutes(5);
    /** Fewer returned players than this, such as tools that use one address, do not suspend shedding. */
    private static final int MIN_RETURNED_PLAYER_COUNT = 10;

    private LongSet currentPlayerIds = new LongOpenHashSet();
    private LongSet previousPlayerIds = new LongOpenHashSet();

    ShedPlayers(EventLoop loop) {
        loop.scheduleRepeating(ROTATION_PERIOD, () -> {
            previousPlayerIds = currentPlayerIds;
            currentPlayerIds = new LongOpenHashSet();
        });
    }

    boolean contains(long playerId) {
        return currentPlayerIds.contains(playerId) || previousPlayerIds.contains(playerId);
    }

    void addPlayer(long playerId) {
        currentPlayerIds.add(playerId);
    }

    /** Shedding then only adds logins. The limit is three quarters, because a balancer of two gateways returns half. */
    boolean haveMostReturned(Collection<MovablePlayer> connectedPlayers) {
        long shedCount = (long) currentPlayerIds.size() + previousPlayerIds.size();
        if (shedCount < MIN_RETURNED_PLAYER_COUNT) {
            return false;
        }
        long returnedCount = connectedPlayers.stream()
                .filter(player -> contains(player.getPlayerId()))
                .count();
        return returnedCount >= MIN_RETURNED_PLAYER_COUNT && 4 * returnedCount > 3 * shedCount;
    }
}
