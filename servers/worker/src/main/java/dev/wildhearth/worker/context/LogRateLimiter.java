package dev.wildhearth.worker.context;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;

/** Limits one kind of log line, of which players can cause any number. */
public final class LogRateLimiter {
    private static final int MAX_LINES_PER_PERIOD = 20;
    private static final long PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

    private final EventLoop loop;
    private long periodEndNanos;
    private int lineCount;

    public LogRateLimiter(EventLoop loop) {
        this.loop = loop;
    }

    public boolean tryAddLine() {
        long nowNanos = loop.getMonotonicNanos();
        if (nowNanos > periodEndNanos) {
            periodEndNanos = nowNanos + PERIOD_NANOS;
            lineCount = 0;
        }
        return ++lineCount <= MAX_LINES_PER_PERIOD;
    }
}
