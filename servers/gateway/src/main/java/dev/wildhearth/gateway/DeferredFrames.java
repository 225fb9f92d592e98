package dev.wildhearth.gateway;

import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on one connection's frames in order, and delays them while the first one's move cannot be judged yet. */
final class DeferredFrames {
    record Arrival(ClientFrame frame, long arrivalNanos) {}

    interface Handler {
        boolean mustWait(Arrival arrival);

        void handleRequests(Arrival arrival) throws RefusalException;

        /** Handles the edits of a waiting {@code frame} that are resends after {@code RETRY}, and returns the rest. */
        ClientFrame handleResends(ClientFrame frame) throws RefusalException;
    }

    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    // Beyond any of these limits, the first move is judged against the blocks that are known.
    private static final long TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MAX_FRAME_COUNT = 2048;
    private static final int MAX_SIZE_BYTES = 256 << 10;

    private final EventLoop loop;
    private final Handler handler;
    private final Consumer<RefusalException> onRefused;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(1);
    private int sizeBytes;
    private EventLoop.@Nullable Timer pollTimer;

    DeferredFrames(EventLoop loop, Handler handler, Consumer<RefusalException> onRefused) {
        this.loop = loop;
        this.handler = handler;
        this.onRefused = onRefused;
    }

    void addFrame(ClientFrame frame, long nowNanos) throws RefusalException {
        arrivals.add(new Arrival(frame, nowNanos));
        sizeBytes += frame.getSerializedSize();
        if (pollTimer == null || exceedsLimit()) {
            drainFrames();
        }
        if (!arrivals.isEmpty()) {
            // The first move may wait for these edits, so they must not wait for it.
            arrivals.removeLast();
            ClientFrame rest = handler.handleResends(frame);
            sizeBytes += rest.getSerializedSize() - frame.getSerializedSize();
            arrivals.add(new Arrival(rest, nowNanos));
            if (rest.getEditsCount() < frame.getEditsCount()) {
                drainFrames();
            }
        }
    }

    /** Loads the queue into the processor's cache. The result is meaningless. */
    int prefetchQueue() {
        return arrivals.size();
    }

    /** Discards the waiting frames, as if the connection had lost them. */
    void close() {
        arrivals.clear();
        if (pollTimer != null) {
            pollTimer.cancel();
        }
    }

    private void drainFrames() throws RefusalException {
        while (!arrivals.isEmpty() && (!handler.mustWait(arrivals.getFirst()) || exceedsLimit())) {
            Arrival arrival = arrivals.remove();
            sizeBytes -= arrival.frame().getSerializedSize();
            handler.handleRequests(arrival);
        }
        if (!arrivals.isEmpty() && pollTimer == null) {
            pollTimer = loop.schedule(POLL_INTERVAL, this::pollFrames);
        }
    }

    private void pollFrames() {
        pollTimer = null;
        try {
            drainFrames();
        } catch (RefusalException refusal) {
            onRefused.accept(refusal);
        }
    }

    private boolean exceedsLimit() {
        return arrivals.size() > MAX_FRAME_COUNT
                || sizeBytes > MAX_SIZE_BYTES
                || loop.getMonotonicNanos() - arrivals.getFirst().arrivalNanos() > TIMEOUT_NANOS;
    }
}
