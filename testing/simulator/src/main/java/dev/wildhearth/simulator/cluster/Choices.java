package dev.wildhearth.simulator.cluster;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws a run's decisions from its seeded source. */
public record Choices(RandomGenerator random) {
    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Includes each element with probability 0.5. */
    public <T> List<T> drawSubset(List<T> elements) {
        return elements.stream().filter(_ -> random.nextBoolean()).toList();
    }

    public boolean drawEvent(double probability) {
        return random.nextDouble() < probability;
    }

    /** Draws from a log-uniform distribution, so that each order of magnitude is equally likely. */
    public Duration drawDuration(long minMillis, long maxMillis) {
        return Duration.ofNanos((long) (1e6
                * StrictMath.exp(
                        random.nextDouble(StrictMath.log((double) minMillis), StrictMath.log((double) maxMillis)))));
    }
}
