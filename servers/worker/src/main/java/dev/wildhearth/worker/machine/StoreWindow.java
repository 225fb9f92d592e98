package dev.wildhearth.worker.machine;

import org.jspecify.annotations.Nullable;

/**
 * Flow control for the deltas that steps write to one partition. A <em>probe</em> is a read at the last commit position, and
 * its answer shows that the stores have applied the earlier deltas. The window has no limit until a probe is slow. Times
 * are in ticks that the worker has run, so that its own pauses do not count as lag.
 */
final class StoreWindow {
    /** The window is closed while a probe is older. */
    private static final int TIMEOUT_TICKS = 10;

    /** The queueing delay for which a limited window is sized, and the interval of its probes. */
    private static final int TARGET_TICKS = 2;

    /** The limit ends after this many consecutive probes without a refused step, so a load with pauses keeps it. */
    private static final int SUFFICIENT_PROBE_COUNT = 30;

    private static final int MIN_LIMIT = 2;
    private static final long NO_LIMIT = Integer.MAX_VALUE;

    /** A delta weighs 1, and 1 more for each this many bytes. */
    private static final int BYTES_PER_WEIGHT = 1 << 10;

    final int partition;

    private final RoundRobinGate gate = new RoundRobinGate();

    /** Limit on {@link #probedWeight} and {@link #unprobedWeight} together. */
    private long limit = NO_LIMIT;

    /** The deltas that the outstanding probe covers. It is 0 if there is no such probe. */
    private long probedWeight;

    private long unprobedWeight;
    private int ticksSinceProbe;

    /** Since the last answer. */
    private boolean hasRefusedStep;

    private int sufficientProbeCount;

    StoreWindow(int partition) {
        this.partition = partition;
    }

    /** See {@link RoundRobinGate#tryAdmit} for {@code source}. */
    boolean tryAdmit(@Nullable Object source) {
        boolean isAdmitted = gate.tryAdmit(source, getRemainingWeight(), limit / 2);
        hasRefusedStep |= !isAdmitted;
        return isAdmitted;
    }

    long getRemainingWeight() {
        return isOverdue() ? 0 : limit - probedWeight - unprobedWeight;
    }

    void addDelta(int byteCount) {
        unprobedWeight += 1 + byteCount / BYTES_PER_WEIGHT;
    }

    long getUnprobedWeight() {
        return unprobedWeight;
    }

    boolean isLagging() {
        return limit != NO_LIMIT || isOverdue();
    }

    boolean isUnused() {
        return limit == NO_LIMIT && probedWeight == 0 && unprobedWeight == 0;
    }

    /** A limited window is also probed without new deltas, so that it loses its limit. */
    boolean canProbe() {
        return probedWeight == 0 && (unprobedWeight > 0 || limit != NO_LIMIT);
    }

    boolean needsProbe() {
        return canProbe() && limit != NO_LIMIT && ticksSinceProbe >= TARGET_TICKS;
    }

    void onProbeSent() {
        probedWeight = Math.max(1, unprobedWeight);
        unprobedWeight = 0;
        ticksSinceProbe = 0;
    }

    int getTicksSinceProbe() {
        return ticksSinceProbe;
    }

    /** {@code baseTicks} is the latency of a probe that waits for nothing. */
    void onProbeAnswered(int baseTicks) {
        int delayTicks = ticksSinceProbe - baseTicks;
        if (limit == NO_LIMIT) {
            if (isOverdue()) {
                reduceLimit(unprobedWeight, baseTicks);
            }
        } else if (delayTicks > TARGET_TICKS) {
            reduceLimit(limit, baseTicks);
        } else if (!hasRefusedStep) {
            limit = ++sufficientProbeCount < SUFFICIENT_PROBE_COUNT ? limit : NO_LIMIT;
        } else if (delayTicks < TARGET_TICKS) {
            limit = Math.min(NO_LIMIT, limit + (delayTicks == 0 ? limit : Math.ceilDiv(limit, 4)));
        }
        sufficientProbeCount = hasRefusedStep ? 0 : sufficientProbeCount;
        probedWeight = 0;
        hasRefusedStep = false;
    }

    /** Stores learn of a commit only after a failover of the log, which is no lag of theirs. */
    void finishTick(boolean isLogStalled) {
        ticksSinceProbe = isLogStalled && !isLagging() ? 0 : ticksSinceProbe + 1;
        gate.finishTick();
    }

    private void reduceLimit(long previousLimit, int baseTicks) {
        sufficientProbeCount = 0;
        limit = Math.max(MIN_LIMIT, previousLimit * (baseTicks + TARGET_TICKS) / ticksSinceProbe);
    }

    private boolean isOverdue() {
        return probedWeight > 0 && ticksSinceProbe > TIMEOUT_TICKS;
    }
}
