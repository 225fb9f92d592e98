package dev.wildhearth.simulation;

/**
 * The simulated CPU time that a node's work takes. See journal/design/simulated-cpu.md.
 *
 * @param callbackNanos for each task, timer, and network or disk event
 * @param messageNanos for each message, at its sender and again at its receiver
 * @param byteNanos for each byte of a message, at both ends
 * @param clockReadNanos for each read of the monotonic clock in a callback. It represents the work on an edit, a machine
 *     step or a frame, for each of which servers read the clock, and it lets their time slices end.
 */
public record CpuCosts(long callbackNanos, long messageNanos, long byteNanos, long clockReadNanos) {
    public static final CpuCosts FREE = new CpuCosts(0, 0, 0, 0);

    /** The order of magnitude in profiles of the standard load. */
    public static final CpuCosts MEASURED = new CpuCosts(2000, 15_000, 20, 3000);

    /** Returns the costs on a CPU that is {@code factor} times slower, which fewer simulated edits saturate. */
    public CpuCosts scale(int factor) {
        return new CpuCosts(callbackNanos * factor, messageNanos * factor, byteNanos * factor, clockReadNanos * factor);
    }
}
