package dev.wildhearth.worker.scheduling;

/**
 * The part of large edits' wait that an outage explains. Edits that arrive after an outage queue behind its backlog, so
 * the allowance applies to all of them. Below the capacity, no wait grows beyond it. See journal/bugs/hang-30.md.
 */
final class OutageAllowance {
    /** The waits of a load below 90% of the capacity fall faster. An overload loses the allowance. */
    private static final int DECAY_DIVISOR = 10;

    private long allowanceNanos;

    /** Keeps an overload with short interruptions from adding its own queueing delay to the allowance at each one. */
    private long maxAllowanceNanos;

    long getAllowanceNanos() {
        return allowanceNanos;
    }

    /** A large edit has waited {@code excessNanos} longer than the current backlog has existed. */
    void recordExcessWait(long excessNanos) {
        allowanceNanos = Math.max(allowanceNanos, Math.min(excessNanos, maxAllowanceNanos));
    }

    /** The worker has processed a backlog of large edits for {@code durationNanos}. */
    void recordProgress(long durationNanos) {
        allowanceNanos = Math.max(0, allowanceNanos - durationNanos / DECAY_DIVISOR);
    }

    /** The worker has been idle, stalled or paused for {@code durationNanos}. */
    void recordInterruption(long durationNanos) {
        maxAllowanceNanos += durationNanos;
    }

    /** The next backlog gets an allowance only if its own edits have an excess wait. */
    void endBacklog() {
        maxAllowanceNanos = allowanceNanos;
        allowanceNanos = 0;
    }
}
