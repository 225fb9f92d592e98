package dev.wildhearth.node.plugin;

import dev.wildhearth.engine.RuleCaller;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Decides for whom one rule is suspended after timeouts, among its requests or among its steps. A timeout suspends its
 * caller, and all callers that time out repeatedly, which therefore share one timeout for each suspension.
 *
 * <p>Only a run shows whether a caller loops. The other callers of a suspended chunk, and all callers after a burst of
 * timeouts, therefore run with {@link TimeLimit#SHORT}, and are suspended only if they exceed it.
 */
final class SuspendedCallers {
    /** How long a caller's next call may run. */
    enum TimeLimit {
        FULL,
        SHORT,
        /** The caller is suspended. */
        ZERO
    }

    private static final long SUSPENSION_NANOS = Duration.ofSeconds(30).toNanos();
    private static final long RETENTION_NANOS = Duration.ofMinutes(10).toNanos();
    private static final Duration INTERVAL_PER_TIMEOUT = Duration.ofSeconds(4);

    // Aborts at the short limit also take at most an eighth of the worker's time, after a burst.
    private static final Duration INTERVAL_PER_ABORT = Duration.ofMillis(125);
    private static final int ABORT_BURST_COUNT = 64;

    /** {@code isRepeated} is whether the caller had an earlier entry. */
    private record Fault(long timeNanos, boolean isRepeated) {}

    /** A token bucket that is overdrawn rather than refusing a token, because the time is lost already. */
    private static final class Budget {
        private final long maxDebtNanos;
        private long refillEndNanos;

        Budget(int burstCount, Duration interval, long nowNanos) {
            maxDebtNanos = (burstCount - 1) * interval.toNanos();
            refillEndNanos = nowNanos;
        }

        void addDebt(Duration interval, long nowNanos) {
            refillEndNanos = nowNanos + Math.max(0, refillEndNanos - nowNanos) + interval.toNanos();
        }

        boolean isExhausted(long nowNanos) {
            return refillEndNanos - nowNanos > maxDebtNanos;
        }
    }

    /** By {@link RuleCaller#getGroup}: the last timeout within {@link #RETENTION_NANOS}, oldest first. */
    private final SequencedMap<RuleCaller, Fault> timeoutsByCaller = new LinkedHashMap<>();

    /** Likewise for each caller's aborts at any limit. One abort at the short limit may be due to cold code. */
    private final SequencedMap<RuleCaller, Fault> abortsByCaller = new LinkedHashMap<>();

    private final LongSupplier clock;
    private final Budget timeoutBudget;
    private final Budget abortBudget;

    /** {@code burstCount} is the capacity of the token bucket, and {@code clock} returns monotonic nanoseconds. */
    SuspendedCallers(int burstCount, LongSupplier clock) {
        this.clock = clock;
        timeoutBudget = new Budget(burstCount, INTERVAL_PER_TIMEOUT, clock.getAsLong());
        abortBudget = new Budget(ABORT_BURST_COUNT, INTERVAL_PER_ABORT, clock.getAsLong());
    }

    /** Records a timeout of a call that had {@code limit}. With the short limit, the call has ignored an abort. */
    void suspendCaller(RuleCaller caller, TimeLimit limit) {
        long nowNanos = clock.getAsLong();
        removeExpiredFaults(nowNanos);
        RuleCaller group = caller.getGroup();
        timeoutsByCaller.putLast(group, new Fault(nowNanos, timeoutsByCaller.containsKey(group)));
        abortsByCaller.putLast(caller, new Fault(nowNanos, true));
        (limit == TimeLimit.FULL ? timeoutBudget : abortBudget).addDebt(INTERVAL_PER_TIMEOUT, nowNanos);
    }

    /** Ends the suspension of {@code caller}, whose fault had another cause. The budgets keep the lost time. */
    void resumeCaller(RuleCaller caller) {
        timeoutsByCaller.remove(caller.getGroup());
        abortsByCaller.remove(caller);
    }

    /** Records that a call was aborted at the short limit. */
    void recordAbort(RuleCaller caller) {
        long nowNanos = clock.getAsLong();
        abortsByCaller.putLast(caller, new Fault(nowNanos, abortsByCaller.containsKey(caller)));
        abortBudget.addDebt(INTERVAL_PER_ABORT, nowNanos);
    }

    TimeLimit selectLimit(RuleCaller caller) {
        if (timeoutsByCaller.isEmpty()) {
            return TimeLimit.FULL;
        }
        long nowNanos = clock.getAsLong();
        removeExpiredFaults(nowNanos);
        if (!timeoutBudget.isExhausted(nowNanos) && !isGroupSuspended(caller, nowNanos)) {
            return TimeLimit.FULL;
        }
        return selectShortLimit(caller);
    }

    /** Returns the limit of a caller that may not have the full one. */
    TimeLimit selectShortLimit(RuleCaller caller) {
        long nowNanos = clock.getAsLong();
        removeExpiredFaults(nowNanos);
        Fault abort = abortsByCaller.get(caller);
        return (abort != null && abort.isRepeated()) || abortBudget.isExhausted(nowNanos)
                ? TimeLimit.ZERO
                : TimeLimit.SHORT;
    }

    private boolean isGroupSuspended(RuleCaller caller, long nowNanos) {
        Fault own = timeoutsByCaller.get(caller.getGroup());
        return own != null
                && nowNanos - (own.isRepeated() ? timeoutsByCaller.lastEntry().getValue() : own).timeNanos()
                        < SUSPENSION_NANOS;
    }

    private void removeExpiredFaults(long nowNanos) {
        removeExpiredFaults(timeoutsByCaller, nowNanos);
        removeExpiredFaults(abortsByCaller, nowNanos);
    }

    private static void removeExpiredFaults(SequencedMap<RuleCaller, Fault> faults, long nowNanos) {
        while (!faults.isEmpty() && nowNanos - faults.firstEntry().getValue().timeNanos() >= RETENTION_NANOS) {
            faults.pollFirstEntry();
        }
    }
}
