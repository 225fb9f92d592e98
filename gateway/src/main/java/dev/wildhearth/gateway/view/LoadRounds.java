package dev.wildhearth.gateway.view;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Flushes viewers that lack chunks more often than the flush delay would. A round takes a bounded number, so a mass login
 * adds few flushes: the other viewers wait for their flush delay.
 */
final class LoadRounds {
    /** Long enough for a store to answer a fetch, and for a fast link to drain a frame of snapshots. */
    static final Duration INTERVAL = Duration.ofMillis(15);

    private static final int MAX_VIEWERS_PER_ROUND = 96;

    private final EventLoop loop;
    private List<Runnable> flushRequesters = new ArrayList<>();

    LoadRounds(EventLoop loop) {
        this.loop = loop;
    }

    /** Runs {@code flushRequester} in the next round, unless that is full. */
    boolean tryJoinRound(Runnable flushRequester) {
        if (flushRequesters.isEmpty()) {
            loop.schedule(INTERVAL, this::runRound);
        }
        return flushRequesters.size() < MAX_VIEWERS_PER_ROUND && flushRequesters.add(flushRequester);
    }

    private void runRound() {
        List<Runnable> round = flushRequesters;
        flushRequesters = new ArrayList<>();
        round.forEach(Runnable::run);
    }
}
