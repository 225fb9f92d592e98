package dev.wildhearth.gateway;

import dev.wildhearth.gateway.view.ViewService;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps about half of the heap free, since a concurrent collector runs without a break from about two thirds. The cache
 * yields first. Then the growth of the other live data, which belong to players and their views, is stopped.
 * See journal/design/entity-gateways.md.
 */
final class HeapGovernor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeapGovernor.class);

    /** The cache may fill the live data up to this part of the heap. */
    private static final int TARGET_PERCENT = 50;

    /** Live data within this of the target change nothing, because each estimate has an error. */
    private static final int TOLERANCE_PERCENT = 5;

    /** An estimate can include a burst's queued messages, and a heap that needs no cycle for this long is not exhausted. */
    private static final Duration EXHAUSTION_TIMEOUT = Duration.ofSeconds(5);

    enum State {
        SUFFICIENT(0),
        /** New players wait in the login queue. */
        SHORT(1),
        /** Also, players who resume are refused, and views load only their nearest chunks. */
        EXHAUSTED(2);

        private final int severity;

        State(int severity) {
            this.severity = severity;
        }
    }

    private final EventLoop loop;
    private final ViewService views;
    private final Metrics.Gauge liveGauge;
    private final Metrics.Gauge stateGauge;
    private State state = State.SUFFICIENT;
    private EventLoop.@Nullable Timer exhaustionTimer;

    HeapGovernor(EventLoop loop, ViewService views, Metrics metrics) {
        this.loop = loop;
        this.views = views;
        liveGauge = metrics.getGauge("gateway_live_heap_bytes", "Live data at the last collection");
        stateGauge = metrics.getGauge(
                "gateway_heap_shortage", "1 while new players wait for heap; 2 while resumptions and views do too");
    }

    State getState() {
        return state;
    }

    void applyEstimate(long liveBytes, long heapBytes) {
        long targetBytes = heapBytes / 100 * TARGET_PERCENT;
        long toleranceBytes = heapBytes / 100 * TOLERANCE_PERCENT;
        long playerBytes = Math.max(0, liveBytes - views.getCacheFootprintBytes());
        long cacheBytes = targetBytes - playerBytes;
        if (cacheBytes > views.getCacheLimitBytes() || liveBytes > targetBytes + toleranceBytes) {
            views.limitCache(cacheBytes);
        }
        long requiredBytes = state == State.SUFFICIENT ? toleranceBytes : 2 * toleranceBytes;
        State newState = cacheBytes > requiredBytes
                ? State.SUFFICIENT
                : cacheBytes > -toleranceBytes ? State.SHORT : State.EXHAUSTED;
        if (newState.severity > state.severity) {
            LOGGER.warn(
                    "players fill the heap, so logins are limited; add gateways or memory: state={} player_bytes={} heap_bytes={}",
                    newState,
                    playerBytes,
                    heapBytes);
        }
        setState(newState);
        liveGauge.set(liveBytes);
        if (exhaustionTimer != null) {
            exhaustionTimer.cancel();
        }
        exhaustionTimer =
                state == State.EXHAUSTED ? loop.schedule(EXHAUSTION_TIMEOUT, () -> setState(State.SHORT)) : null;
    }

    private void setState(State newState) {
        state = newState;
        views.setLoadsDistantChunks(state != State.EXHAUSTED);
        stateGauge.set(state.severity);
    }
}
