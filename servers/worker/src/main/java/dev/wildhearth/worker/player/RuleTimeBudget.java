package dev.wildhearth.worker.player;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;

/**
 * Limits the rule calls that precede an edit's turn, for routing, prefetching and early lease requests. Those calls are
 * optional, and are omitted from the time that rules have used the budget until the event loop has yielded.
 */
final class RuleTimeBudget {
    static final long BUDGET_NANOS = Duration.ofMillis(10).toNanos();

    private final EventLoop loop;
    private long usedNanos;
    private long lastCallEndNanos;

    RuleTimeBudget(EventLoop loop) {
        this.loop = loop;
    }

    boolean isExhausted() {
        return usedNanos >= BUDGET_NANOS;
    }

    /** The time between calls refills the budget, so fast rules do not exhaust it. */
    void recordCall(long startNanos, long endNanos) {
        if (!isExhausted()) {
            usedNanos = Math.max(0, usedNanos - (startNanos - lastCallEndNanos)) + endNanos - startNanos;
            if (isExhausted()) {
                loop.schedule(Duration.ZERO, () -> usedNanos = 0);
            }
        }
        lastCallEndNanos = endNanos;
    }
}
