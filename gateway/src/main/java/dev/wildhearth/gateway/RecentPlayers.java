package dev.wildhearth.gateway;

import dev.wildhearth.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;

/** The players that were recorded in the last five to ten minutes. */
final class RecentPlayers {
    private static final Duration ROTATION_PERIOD = Duration.ofMinutes(5);

    private LongSet currentPlayerIds = new LongOpenHashSet();
    private LongSet previousPlayerIds = new LongOpenHashSet();

    RecentPlayers(EventLoop loop) {
        loop.scheduleRepeating(ROTATION_PERIOD, () -> {
            previousPlayerIds = currentPlayerIds;
            currentPlayerIds = new LongOpenHashSet();
        });
    }

    /** Counts a player twice if it was recorded in both rotation periods. */
    int size() {
        return currentPlayerIds.size() + previousPlayerIds.size();
    }

    boolean contains(long playerId) {
        return currentPlayerIds.contains(playerId) || previousPlayerIds.contains(playerId);
    }

    /** Records {@code playerId}, and returns whether it was already recent. */
    boolean recordPlayer(long playerId) {
        return !currentPlayerIds.add(playerId) || previousPlayerIds.contains(playerId);
    }
}
