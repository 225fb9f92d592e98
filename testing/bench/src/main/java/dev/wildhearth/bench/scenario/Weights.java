package dev.wildhearth.bench.scenario;

import java.util.random.RandomGenerator;

/** Draws indexes in proportion to their weights. */
public final class Weights {
    private final double[] cumulativeWeights;

    public Weights(double[] weights) {
        cumulativeWeights = weights.clone();
        for (int index = 1; index < weights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    public int getCount() {
        return cumulativeWeights.length;
    }

    public int drawIndex(RandomGenerator random) {
        double threshold = random.nextDouble() * getTotalWeight();
        int lowIndex = 0;
        int highIndex = cumulativeWeights.length - 1;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (cumulativeWeights[middleIndex] > threshold) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }

    double getProbability(int index) {
        return (cumulativeWeights[index] - (index == 0 ? 0 : cumulativeWeights[index - 1])) / getTotalWeight();
    }

    private double getTotalWeight() {
        return cumulativeWeights[cumulativeWeights.length - 1];
    }
}
