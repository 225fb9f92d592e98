package dev.wildhearth.gateway;

import dev.wildhearth.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;

/** The players who logged in at this gateway in the last five to ten minutes. */
final class RecentLogins {
    private static final Duration ROTATION_PERIOD = Duration.ofMinutes(5);

    private LongSet currentPlayerIds = new LongOpenHashSet();
    private LongSet previousPlayerIds = new LongOpenHashSet();

    RecentLogins(EventLoop loop) {
        loop.scheduleRepeating(ROTATION_PERIOD, () -> {
            previousPlayerIds = currentPlayerIds;
            currentPlayerIds = new LongOpenHashSet();
        });
    }

    /** Records a login, and returns whether the player had another recent one. */
    boolean recordLogin(long playerId) {
        return !currentPlayerIds.add(playerId) || previousPlayerIds.contains(playerId);
    }
}
