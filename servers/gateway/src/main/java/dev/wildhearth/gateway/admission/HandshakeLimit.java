package dev.wildhearth.gateway.admission;

import java.time.Duration;

/**
 * Limits the rate of TLS handshakes while new players wait in the login queue. Further new players then gain only a
 * position from a handshake, which takes a millisecond of CPU time from those who are online. Thread-safe.
 */
public final class HandshakeLimit {
    /** Above the 333 a second at which the waiting players of a failed gateway return. */
    static final double MIN_HANDSHAKES_PER_SECOND = 350;

    /** More than a gateway's threads complete. */
    private static final double MAX_HANDSHAKES_PER_SECOND = 20_000;

    /** Per {@link AdmissionLimit#UPDATE_PERIOD}. The delay follows the rate by about half a second. */
    private static final double INCREASE_FACTOR = 1.05;

    private static final double DECREASE_FACTOR = 0.8;
    private static final int MAX_PERMIT_COUNT = 32;

    /** Those who resume share the backlog with new players, so the limit is lifted while they are a quarter of it. */
    private static final int PERMITS_PER_RESUMPTION = 4;

    /** With this many queued sockets, a further client waits for most of a second. */
    private static final int MIN_BACKLOG_COUNT = 256;

    private boolean isLimiting;
    private double handshakesPerSecond = MIN_HANDSHAKES_PER_SECOND;
    private double permitCount;
    private long lastRefillNanos;
    private int queuedCount;

    /** Returns whether a handshake may start. All callers must take {@code nowNanos} from one monotonic clock. */
    public synchronized boolean tryStartHandshake(long nowNanos) {
        double elapsedSeconds = (double) Math.max(0, nowNanos - lastRefillNanos)
                / Duration.ofSeconds(1).toNanos();
        lastRefillNanos = nowNanos;
        permitCount = isLimiting
                ? Math.min(MAX_PERMIT_COUNT, permitCount + elapsedSeconds * handshakesPerSecond)
                : MAX_PERMIT_COUNT;
        if (permitCount < 1) {
            return false;
        }
        permitCount--;
        return true;
    }

    /** Returns whether new players wait in the login queue. */
    public synchronized boolean isLimiting() {
        return isLimiting;
    }

    /** Records that a handshake's client resumes or moves here, so that the limit does not slow such clients. */
    public synchronized void recordResumption() {
        permitCount += PERMITS_PER_RESUMPTION;
    }

    /** Adds {@code change} to the number of sockets that wait for their handshakes. */
    public synchronized void adjustQueuedCount(int change) {
        queuedCount += change;
    }

    /** Returns whether so many sockets wait for their handshakes that no login should be redirected here. */
    public synchronized boolean hasBacklog() {
        return queuedCount >= MIN_BACKLOG_COUNT;
    }

    /** Must be called once per {@link AdmissionLimit#UPDATE_PERIOD}. */
    synchronized void updateRate(boolean hasWaitingPlayers, boolean isDelayed) {
        isLimiting = hasWaitingPlayers;
        double factor = hasBacklog() && !isDelayed ? INCREASE_FACTOR : DECREASE_FACTOR;
        handshakesPerSecond =
                Math.clamp(handshakesPerSecond * factor, MIN_HANDSHAKES_PER_SECOND, MAX_HANDSHAKES_PER_SECOND);
    }
}
