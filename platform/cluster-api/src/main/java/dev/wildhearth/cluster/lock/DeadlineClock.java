package dev.wildhearth.cluster.lock;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The time of gateways' stamps and edits' deadlines. The lock leader and the workers exchange it like the {@link WorldClock},
 * and gateways follow the workers. No server can measure a complete outage, during which clients' edits age, so the clock then
 * skips past all pending deadlines.
 */
public final class DeadlineClock {
    /** How far a worker's stamps, and again a gateway's, advance without a reading, as while the lock service is down. */
    private static final Duration MAX_EXTRAPOLATION = Duration.ofMinutes(10);

    /** Exceeds twice {@link #MAX_EXTRAPOLATION} plus the 4 hours to which SDKs limit an edit's maximum age. */
    private static final Duration SKIP_PER_SESSION = Duration.ofMinutes(270);

    private final EventLoop loop;

    /** The reading that was adopted last, or 0. */
    private long baseMillis;

    /** The monotonic time of that adoption. */
    private long baseNanos;

    /** The latest reading that was received, whether or not it was adopted. */
    private long maxReadingMillis;

    public DeadlineClock(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns a time that exceeds the deadlines of every clock that was started with a lower {@code lastSessionId}. */
    public static long computeStartMillis(long worldMillis, long lastSessionId) {
        return worldMillis + lastSessionId * SKIP_PER_SESSION.toMillis();
    }

    public boolean isSet() {
        return baseMillis != 0;
    }

    /** Returns 0 until the clock is set. */
    public long getMillis() {
        return isSet() ? baseMillis + TimeUnit.NANOSECONDS.toMillis(loop.getMonotonicNanos() - baseNanos) : 0;
    }

    /** Returns the time from which clients may compute deadlines, which the clock's next start must exceed. */
    public long getStampMillis() {
        return Math.min(getMillis(), maxReadingMillis + MAX_EXTRAPOLATION.toMillis());
    }

    /** Replaces the time with {@code readingMillis}, which is 0 to unset the clock. */
    public void resetTo(long readingMillis) {
        maxReadingMillis = readingMillis;
        setMillis(readingMillis);
    }

    /** Adopts {@code readingMillis}, a past reading of another clock, if it is later than this one's. */
    public void advanceTo(long readingMillis) {
        maxReadingMillis = Math.max(maxReadingMillis, readingMillis);
        if (readingMillis > getMillis()) {
            setMillis(readingMillis);
        }
    }

    /** Sets this clock back to {@code maxMillis} if it is later. Only a gateway may, because no node adopts its readings. */
    public void limitTo(long maxMillis) {
        if (maxMillis < getMillis()) {
            setMillis(maxMillis);
        }
    }

    private void setMillis(long millis) {
        baseMillis = millis;
        baseNanos = loop.getMonotonicNanos();
    }
}
