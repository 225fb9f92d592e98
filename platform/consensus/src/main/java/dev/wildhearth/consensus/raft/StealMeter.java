package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;

/**
 * Measures the share of processor time that this machine's hypervisor withholds. Unlike a delay, that share does not rise
 * when a replica takes on the leader's load, so the leader can compare its own with its followers'.
 * See journal/design/leader-placement.md.
 */
final class StealMeter {
    private static final long SAMPLE_PERIOD_NANOS = Duration.ofMillis(500).toNanos();

    /** The window spans 5 s. */
    private static final int WINDOW_SAMPLE_COUNT = 11;

    /** A transfer delays all commands by about 100 ms, which a smaller difference does not repay. */
    private static final int MIN_DIFFERENCE_PERCENT = 15;

    private record Sample(long timeNanos, long stealNanos) {}

    private final EventLoop loop;
    private final Deque<Sample> samples = new ArrayDeque<>();

    StealMeter(EventLoop loop) {
        this.loop = loop;
    }

    /** Returns whether both values are known, and {@code percent} is far above {@code otherPercent}. */
    static boolean isFarHigher(Optional<Integer> percent, Optional<Integer> otherPercent) {
        return percent.isPresent()
                && otherPercent.isPresent()
                && percent.get() >= otherPercent.get() + Math.max(otherPercent.get(), MIN_DIFFERENCE_PERCENT);
    }

    void handleTick() {
        long nowNanos = loop.getMonotonicNanos();
        if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= SAMPLE_PERIOD_NANOS) {
            samples.add(new Sample(nowNanos, loop.readStealNanos()));
            if (samples.size() > WINDOW_SAMPLE_COUNT) {
                samples.removeFirst();
            }
        }
    }

    /** Is empty until the window is full, so that a new process does not look better than others on the same machine. */
    Optional<Integer> findStealPercent() {
        if (samples.size() < WINDOW_SAMPLE_COUNT) {
            return Optional.empty();
        }
        long stealNanos = samples.getLast().stealNanos() - samples.getFirst().stealNanos();
        long elapsedNanos = samples.getLast().timeNanos() - samples.getFirst().timeNanos();
        return Optional.of(Math.clamp(100 * stealNanos / elapsedNanos, 0, 100));
    }
}
