package dev.wildhearth.chunkstore.peer;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;

/** Keeps concurrent readers of pages together within one rate limit. */
public final class CopyThrottle {
    private final EventLoop loop;
    private long bytesPerSecond;

    /** The time at which the pages copied so far are within the limit. */
    private long endNanos;

    public CopyThrottle(EventLoop loop, long bytesPerSecond) {
        this.loop = loop;
        this.bytesPerSecond = bytesPerSecond;
    }

    void setBytesPerSecond(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Counts a page of {@code byteCount} bytes, and returns the delay before its copy may request the next one. */
    public Duration reserveBytes(long byteCount) {
        long nowNanos = loop.getMonotonicNanos();
        endNanos = Math.max(endNanos, nowNanos)
                + Duration.ofSeconds(byteCount).dividedBy(bytesPerSecond).toNanos();
        return Duration.ofNanos(endNanos - nowNanos);
    }
}
