package dev.wildhearth.simulation;

import java.time.Duration;
import java.util.random.RandomGenerator;

/** One machine's clocks, which may drift from true time and step. */
public final class SimulatedClock {
    private static final long INITIAL_WALL_CLOCK_MILLIS = 1_800_000_000_000L;

    private final SimulatedCpu cpu;
    private long trueOriginNanos;
    private long localOriginNanos;
    private double rate = 1;
    private long wallClockOffsetMillis;

    SimulatedClock(SimulatedCpu cpu, RandomGenerator random) {
        this.cpu = cpu;
        localOriginNanos = random.nextLong(1, 1L << 50);
        wallClockOffsetMillis = INITIAL_WALL_CLOCK_MILLIS - localOriginNanos / 1_000_000;
    }

    /** Sets the local seconds that elapse per true second. The monotonic clock stays continuous. */
    public void setRate(double newRate) {
        if (!(newRate > 0)) {
            throw new IllegalArgumentException("rate must be positive: rate=" + newRate);
        }
        localOriginNanos = getMonotonicNanos();
        trueOriginNanos = cpu.getNowNanos();
        rate = newRate;
    }

    public void stepWallClock(Duration step) {
        wallClockOffsetMillis += step.toMillis();
    }

    long getMonotonicNanos() {
        return localOriginNanos + (long) ((cpu.getNowNanos() - trueOriginNanos) * rate);
    }

    long getWallClockMillis() {
        return wallClockOffsetMillis + getMonotonicNanos() / 1_000_000;
    }

    /** Returns the true time that remains until the monotonic clock reaches {@code deadlineNanos}. */
    long computeTrueDelayNanos(long deadlineNanos) {
        return cpu.getRemainingNanos() + (long) Math.ceil((deadlineNanos - getMonotonicNanos()) / rate);
    }
}
