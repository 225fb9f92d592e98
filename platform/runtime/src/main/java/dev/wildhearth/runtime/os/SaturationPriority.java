package dev.wildhearth.runtime.os;

import java.io.IOException;

/**
 * Raises the priority of a thread while it is almost always runnable. The kernel gives such a thread only an equal share
 * of saturated CPUs, so a backlog would grow there while threads that can batch more get all the time that they use. See
 * journal/design/saturation.md.
 */
final class SaturationPriority {
    /** Three times the normal weight, so three quarters of a CPU beside one busy thread. */
    static final int RAISED_NICE_VALUE = -5;

    // The fractions of the time in which the thread runs or waits for a CPU.
    private static final double MIN_FRACTION_TO_RAISE = 0.9;
    private static final double MIN_FRACTION_TO_KEEP = 0.5;

    private final int threadId;
    private final int normalNiceValue;
    private long runnableNanos;
    private boolean isRaised;

    private SaturationPriority(int threadId, int normalNiceValue, long runnableNanos) {
        this.threadId = threadId;
        this.normalNiceValue = normalNiceValue;
        this.runnableNanos = runnableNanos;
    }

    /** Throws {@link IOException} if the process may not raise priorities. */
    static SaturationPriority createForThread(int threadId) throws IOException {
        int niceValue = LinuxScheduler.readNiceValue(threadId);
        LinuxScheduler.setNiceValue(threadId, Math.min(niceValue, RAISED_NICE_VALUE));
        LinuxScheduler.setNiceValue(threadId, niceValue);
        return new SaturationPriority(threadId, niceValue, LinuxScheduler.readRunnableNanos(threadId));
    }

    /** {@code elapsedNanos} is the time since the previous call. */
    void sampleThread(long elapsedNanos) throws IOException {
        long previousNanos = runnableNanos;
        runnableNanos = LinuxScheduler.readRunnableNanos(threadId);
        updatePriority((double) (runnableNanos - previousNanos) / elapsedNanos);
    }

    void updatePriority(double runnableFraction) throws IOException {
        boolean shouldRaise = runnableFraction >= (isRaised ? MIN_FRACTION_TO_KEEP : MIN_FRACTION_TO_RAISE);
        if (shouldRaise != isRaised) {
            LinuxScheduler.setNiceValue(
                    threadId, shouldRaise ? Math.min(normalNiceValue, RAISED_NICE_VALUE) : normalNiceValue);
            isRaised = shouldRaise;
        }
    }
}
