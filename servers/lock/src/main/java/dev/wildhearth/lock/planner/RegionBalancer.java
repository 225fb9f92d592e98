package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.Region;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.DoubleStream;

/**
 * Evens out the loads of nodes by moving the ends of regions. It moves only the excess, so a small change of load or
 * membership changes few homes. Loads are counts of events, whose noise is about their square root.
 */
final class RegionBalancer {
    /** Balancing starts at this score. Each step of imbalance adds 1, and a balanced step resets it. */
    private static final int START_SCORE = 15;

    /** A step of severe imbalance adds this much, which still ignores a single burst. */
    private static final int SEVERE_STEP_SCORE = 5;

    // An imbalance is severe from this multiple of the tolerance, or if a node lacks this fraction of its load.
    private static final int SEVERE_EXCESS_FACTOR = 2;
    private static final double SEVERE_DEFICIT_FRACTION = 0.9;

    private static final int NOISE_DEVIATION_COUNT = 3;
    private static final int FAIR_LOAD_ITERATION_COUNT = 5;
    private static final int MAX_REGIONS_PER_NODE = 4;

    // One step moves about the sum of these fractions of the total load and of the excess.
    private static final double TOTAL_FRACTION_PER_STEP = 0.02;
    private static final double EXCESS_FRACTION_PER_STEP = 0.25;

    private final double toleratedFraction;
    private int imbalanceScore;

    /** Balancing starts when a node has {@code toleratedFraction} more than its fair load, beyond the noise. */
    RegionBalancer(double toleratedFraction) {
        this.toleratedFraction = toleratedFraction;
    }

    /**
     * Returns the regions after one step.
     *
     * @param loads by key
     * @param baseLoads the load that no region determines, by the index of each node that is to have regions
     */
    List<Region> balanceRegions(List<Region> regions, Long2DoubleMap loads, NavigableMap<Integer, Double> baseLoads) {
        double fairLoad = computeFairLoad(loads, baseLoads);
        double noise = NOISE_DEVIATION_COUNT * Math.sqrt(fairLoad + 1);
        double tolerance = toleratedFraction * fairLoad + noise;
        // A load that cannot be divided displaces all other load of its node, and is then no imbalance.
        double maxIndivisibleLoad = fairLoad + (noise + 3 * tolerance) / 4;
        var layout = new RegionLayout(regions, new LoadProfile(loads, maxIndivisibleLoad), fairLoad);
        baseLoads.forEach((nodeIndex, load) -> layout.addNode(nodeIndex, Math.min(load, maxIndivisibleLoad)));
        double maxDeficit = Math.min(2 * tolerance, fairLoad / 2 + noise);
        boolean isImbalanced = layout.hasRemovedNode()
                || layout.findDonor(tolerance).isPresent()
                || layout.getMaxDeficit() > maxDeficit;
        if (imbalanceScore < START_SCORE) {
            boolean isSevere = layout.hasRemovedNode()
                    || layout.findDonor(SEVERE_EXCESS_FACTOR * tolerance).isPresent()
                    || layout.getMaxDeficit() > SEVERE_DEFICIT_FRACTION * fairLoad;
            imbalanceScore = isImbalanced ? imbalanceScore + (isSevere ? SEVERE_STEP_SCORE : 1) : 0;
            if (imbalanceScore < START_SCORE) {
                return regions;
            }
        }
        double budget =
                TOTAL_FRACTION_PER_STEP * fairLoad * baseLoads.size() + EXCESS_FRACTION_PER_STEP * layout.sumExcess();
        if (moveExcess(layout, budget, (noise + tolerance) / 2, maxDeficit)) {
            // Further steps would only follow the noise.
            imbalanceScore = 0;
        }
        layout.limitRegionCount(MAX_REGIONS_PER_NODE * baseLoads.size());
        return layout.toRegions();
    }

    /** Returns whether {@code budget} was enough. */
    private static boolean moveExcess(RegionLayout layout, double budget, double maxExcess, double maxDeficit) {
        double movedLoad = 0;
        while (movedLoad <= budget) {
            Optional<Integer> donor = layout.findDonor(maxExcess);
            if (donor.isPresent()) {
                movedLoad += layout.moveExcess(donor.get());
            } else if (layout.getMaxDeficit() > maxDeficit
                    && layout.findDonor(0).isPresent()) {
                // The others' excess is too thinly spread to collect without scattering the regions.
                movedLoad += layout.shareLoad(layout.findDonor(0).orElseThrow());
            } else {
                return true;
            }
        }
        return false;
    }

    /** Returns the mean load, where a key or a base load counts at most as much as that mean. */
    private static double computeFairLoad(Long2DoubleMap loads, Map<Integer, Double> baseLoads) {
        double[] indivisibleLoads = DoubleStream.concat(
                        loads.values().doubleStream(),
                        baseLoads.values().stream().mapToDouble(load -> load))
                .toArray();
        double fairLoad = Double.MAX_VALUE;
        for (int iteration = 0; iteration < FAIR_LOAD_ITERATION_COUNT; iteration++) {
            double sum = 0;
            for (double load : indivisibleLoads) {
                sum += Math.min(load, fairLoad);
            }
            fairLoad = sum / baseLoads.size();
        }
        return fairLoad;
    }
}
