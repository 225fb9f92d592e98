package dev.wildhearth.simulation;

/**
 * One machine's only core. A callback runs atomically at its start time, and then keeps the core busy for its cost. The
 * machine's clocks, and the callback's messages and timers, include the cost so far.
 */
final class SimulatedCpu {
    private final Scheduler scheduler;
    private CpuCosts costs = CpuCosts.FREE;
    private long busyUntilNanos;
    private long busyNanos;

    /** A test's direct calls between events cost nothing. */
    private boolean isInCallback;

    SimulatedCpu(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void setCosts(CpuCosts newCosts) {
        costs = newCosts;
    }

    /** Returns the true time at which the work so far ends, or the current time if the core is idle. */
    long getNowNanos() {
        return Math.max(scheduler.getNowNanos(), busyUntilNanos);
    }

    /** Returns the time until the core is idle. */
    long getRemainingNanos() {
        return getNowNanos() - scheduler.getNowNanos();
    }

    long getBusyNanos() {
        return busyNanos;
    }

    void runCallback(Runnable callback) {
        isInCallback = true;
        try {
            chargeNanos(costs.callbackNanos());
            callback.run();
        } finally {
            isInCallback = false;
        }
    }

    void chargeMessage(int byteCount) {
        chargeNanos(costs.messageNanos() + byteCount * costs.byteNanos());
    }

    void chargeClockRead() {
        chargeNanos(costs.clockReadNanos());
    }

    private void chargeNanos(long durationNanos) {
        if (isInCallback) {
            busyUntilNanos = getNowNanos() + durationNanos;
            busyNanos += durationNanos;
        }
    }
}
