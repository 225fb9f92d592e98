package dev.wildhearth.bench.layout;

import dev.wildhearth.bench.scenario.Skew;
import dev.wildhearth.bench.scenario.Weights;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Draws indexes with a {@link Skew}. All processes assign the same ranks at the same time. Not thread-safe. */
public final class SkewSampler {
    /** Ranks above this are drawn from the continuous approximation, which needs no table. */
    private static final int MAX_EXACT_RANK = 4096;

    private record Population(String name, Skew skew, int count) {}

    /** Maps rank to index by {@code (offset + rank * stride) % count}, a permutation that needs no table. */
    private record Ranking(Weights weights, long epoch, int offset, int stride) {}

    private final Seeds seeds;
    private final Map<Population, Ranking> rankings = new HashMap<>();

    public SkewSampler(Seeds seeds) {
        this.seeds = seeds;
    }

    /** Returns an index below {@code count}. Calls with the same {@code populationName} share their hot indexes. */
    public int drawIndex(String populationName, Skew skew, int count, double timeSeconds, RandomGenerator random) {
        if (skew.exponent() == 0 || count == 1) {
            return random.nextInt(count);
        }
        var population = new Population(populationName, skew, count);
        long epoch = skew.reshufflePeriodSeconds() == 0
                ? 0
                : (long) (Math.max(0, timeSeconds) / skew.reshufflePeriodSeconds());
        Ranking ranking = rankings.get(population);
        if (ranking == null || ranking.epoch() != epoch) {
            ranking =
                    createRanking(population, ranking == null ? computeWeights(population) : ranking.weights(), epoch);
            rankings.put(population, ranking);
        }
        int rank = ranking.weights().drawIndex(random);
        if (rank == MAX_EXACT_RANK) {
            double exponent = skew.exponent();
            double area =
                    integrate(MAX_EXACT_RANK + 0.5, exponent) + random.nextDouble() * computeTailWeight(population);
            double position = exponent == 1 ? Math.exp(area) : Math.pow(area * (1 - exponent), 1 / (1 - exponent));
            rank = Math.clamp(Math.round(position) - 1, MAX_EXACT_RANK, count - 1);
        }
        return (int) ((ranking.offset() + (long) rank * ranking.stride()) % count);
    }

    private Ranking createRanking(Population population, Weights weights, long epoch) {
        RandomGenerator random = seeds.createRandom("ranking/" + population.name(), epoch);
        int stride;
        do {
            stride = random.nextInt(1, population.count());
        } while (!BigInteger.valueOf(stride)
                .gcd(BigInteger.valueOf(population.count()))
                .equals(BigInteger.ONE));
        return new Ranking(weights, epoch, random.nextInt(population.count()), stride);
    }

    private static Weights computeWeights(Population population) {
        var weights = new double[Math.min(population.count(), MAX_EXACT_RANK + 1)];
        Arrays.setAll(
                weights,
                rank -> rank == MAX_EXACT_RANK
                        ? computeTailWeight(population)
                        : Math.pow(rank + 1, -population.skew().exponent()));
        return new Weights(weights);
    }

    private static double computeTailWeight(Population population) {
        double exponent = population.skew().exponent();
        return integrate(population.count() + 0.5, exponent) - integrate(MAX_EXACT_RANK + 0.5, exponent);
    }

    /** Returns the antiderivative of {@code position^-exponent}. */
    private static double integrate(double position, double exponent) {
        return exponent == 1 ? Math.log(position) : Math.pow(position, 1 - exponent) / (1 - exponent);
    }
}
