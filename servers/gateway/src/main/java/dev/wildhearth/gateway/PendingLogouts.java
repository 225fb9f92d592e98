package dev.wildhearth.gateway;

import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.gateway.routing.RequestRouter;
import dev.wildhearth.runtime.EventLoop;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The logouts of connections that have closed. Each is resent until a worker answers, for as long as the gateway runs. */
final class PendingLogouts {
    /** How long a closed connection's edits are resent, and how long a stopping gateway waits for a logout. */
    static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);

    /** A player who has not logged in elsewhere this long after a move's start is logged out. */
    private static final Duration MOVE_TIMEOUT = Duration.ofSeconds(10);

    /** Leaves time for the answer within {@link #CLOSE_TIMEOUT}. */
    private static final Duration MAX_DELAY_WHILE_STOPPING = Duration.ofSeconds(2);

    /** A client abandons one login after another during an outage. */
    private static final int MAX_COUNT_PER_PLAYER = 32;

    private final EventLoop loop;
    private final RequestRouter router;
    private final Runnable onRemoved;
    private final Long2ObjectMap<List<Entry>> entriesByPlayer = new Long2ObjectLinkedOpenHashMap<>();
    private boolean isStopping;

    PendingLogouts(EventLoop loop, RequestRouter router, Runnable onRemoved) {
        this.loop = loop;
        this.router = router;
        this.onRemoved = onRemoved;
    }

    boolean isEmpty() {
        return entriesByPlayer.isEmpty();
    }

    /** Takes over a logout that had no answer within {@link #CLOSE_TIMEOUT}. */
    void addOverdueLogout(PlayerUpdate logout) {
        if (!isStopping) {
            addEntry(logout, Duration.ZERO);
        }
    }

    /** Sends {@code logout} once the client has had time to log in at another gateway. */
    void addMove(PlayerUpdate logout) {
        addEntry(logout, MOVE_TIMEOUT);
    }

    void addAbortedLogin(PlayerUpdate abort) {
        addEntry(abort, Duration.ZERO);
    }

    /** Gives each logout, also a later one, {@link #CLOSE_TIMEOUT} for its answer. */
    void stop() {
        isStopping = true;
        entriesByPlayer.values().forEach(entries -> entries.forEach(Entry::limitTime));
    }

    private void addEntry(PlayerUpdate logout, Duration delay) {
        List<Entry> entries = entriesByPlayer.computeIfAbsent(logout.playerId(), _ -> new ArrayList<>(2));
        if (entries.size() == MAX_COUNT_PER_PLAYER) {
            // Of the logins during an outage, only those at its start and at its end can have committed.
            entries.get(MAX_COUNT_PER_PLAYER / 2).remove();
        }
        var entry = new Entry(logout, delay);
        entries.add(entry);
        if (isStopping) {
            entry.limitTime();
        }
    }

    private final class Entry {
        private final PlayerUpdate logout;
        private final RequestQueue queue = router.createQueue();
        private final long startNanos = loop.getMonotonicNanos();
        private final EventLoop.Timer timer;
        private boolean isSent;
        private boolean isRemoved;

        Entry(PlayerUpdate logout, Duration delay) {
            this.logout = logout;
            timer = loop.schedule(delay, this::sendLogout);
        }

        void limitTime() {
            long delayNanos = startNanos + MAX_DELAY_WHILE_STOPPING.toNanos() - loop.getMonotonicNanos();
            loop.schedule(Duration.ofNanos(Math.max(0, delayNanos)), this::sendLogout);
            loop.schedule(CLOSE_TIMEOUT, this::remove);
        }

        void remove() {
            if (isRemoved) {
                return;
            }
            isRemoved = true;
            timer.cancel();
            queue.close();
            List<Entry> entries = entriesByPlayer.get(logout.playerId());
            entries.remove(this);
            if (entries.isEmpty()) {
                entriesByPlayer.remove(logout.playerId());
            }
            onRemoved.run();
        }

        private void sendLogout() {
            if (!isSent && !isRemoved) {
                isSent = true;
                queue.addRequest(logout.createPendingRequest(_ -> remove()));
            }
        }
    }
}
