package dev.wildhearth.bench.scenario;

import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A number, or a distribution from which each use draws a value. */
public sealed interface Quantity {
    double drawValue(RandomGenerator random);

    double getMean();

    /** Returns an upper bound of the drawn values, which may be infinite. */
    double getUpperBound();

    default int drawCount(RandomGenerator random) {
        return Math.clamp(Math.round(drawValue(random)), 0, Integer.MAX_VALUE);
    }

    record Constant(double value) implements Quantity {
        @Override
        public double drawValue(RandomGenerator random) {
            return value;
        }

        @Override
        public double getMean() {
            return value;
        }

        @Override
        public double getUpperBound() {
            return value;
        }
    }

    record Uniform(double min, double max) implements Quantity {
        @Override
        public double drawValue(RandomGenerator random) {
            return min + random.nextDouble() * (max - min);
        }

        /** Includes both bounds, with the same probability as each integer between them. */
        @Override
        public int drawCount(RandomGenerator random) {
            return (int) random.nextLong(Math.round(min), Math.round(max) + 1);
        }

        @Override
        public double getMean() {
            return (min + max) / 2;
        }

        @Override
        public double getUpperBound() {
            return max;
        }
    }

    record Weighted(List<Double> values, Weights weights) implements Quantity {
        @Override
        public double drawValue(RandomGenerator random) {
            return values.get(weights.drawIndex(random));
        }

        @Override
        public double getMean() {
            return IntStream.range(0, values.size())
                    .mapToDouble(index -> values.get(index) * weights.getProbability(index))
                    .sum();
        }

        @Override
        public double getUpperBound() {
            return Collections.max(values);
        }
    }

    /** Has the arithmetic mean {@code mean} before values are capped at {@code max}. */
    record Lognormal(double mean, double sigma, double max) implements Quantity {
        @Override
        public double drawValue(RandomGenerator random) {
            return Math.min(max, mean * StrictMath.exp(sigma * random.nextGaussian() - sigma * sigma / 2));
        }

        @Override
        public double getMean() {
            return Math.min(mean, max);
        }

        @Override
        public double getUpperBound() {
            return max;
        }
    }
}
