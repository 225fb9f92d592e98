package dev.wildhearth.runtime.os;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.random.RandomGenerator;

/**
 * Decides whether and where event loops are pinned. Every process of a machine applies it to the same CPU loads without
 * coordination, so moves are random: otherwise all would move to the idlest CPU together. Loads range from 0 to 1.
 */
final class PinningPolicy {
    /** Below this mean load a loop's last CPU is usually idle, so the kernel rarely migrates it. */
    private static final double MIN_MEAN_LOAD = 0.3;
    /** Above this, idle time no longer tells which CPUs have the longest queues. */
    private static final double MAX_MEAN_LOAD = 0.94;

    private static final double HYSTERESIS = 0.05;
    private static final double SATURATED_LOAD = 0.97;
    /** The assumed demand on a saturated CPU, which cannot be measured. */
    private static final double SATURATED_DEMAND = 1.25;

    private static final double MIN_MOVE_GAIN = 0.12;

    private final RandomGenerator random;
    private List<Integer> cpus = List.of();
    private Map<Integer, Double> loadsByCpu = Map.of();
    private boolean isPinning;

    PinningPolicy(RandomGenerator random) {
        this.random = random;
    }

    /** {@code newLoadsByCpu} has an entry for each CPU that the process may use. */
    void recordLoads(SortedMap<Integer, Double> newLoadsByCpu) {
        loadsByCpu = newLoadsByCpu;
        cpus = List.copyOf(loadsByCpu.keySet());
        double meanLoad =
                loadsByCpu.values().stream().mapToDouble(load -> load).average().orElse(0);
        double margin = isPinning ? 0 : HYSTERESIS;
        isPinning = meanLoad > MIN_MEAN_LOAD + margin && meanLoad < MAX_MEAN_LOAD - margin;
    }

    boolean isPinning() {
        return isPinning;
    }

    /** Returns the next CPU of a loop that adds {@code loopLoad} to {@code currentCpu}. */
    int selectCpu(int currentCpu, double loopLoad) {
        int firstCpu = cpus.get(random.nextInt(cpus.size()));
        int secondCpu = cpus.get(random.nextInt(cpus.size()));
        int candidateCpu = estimateDemand(firstCpu) < estimateDemand(secondCpu) ? firstCpu : secondCpu;
        double gain = estimateDemand(currentCpu) - estimateDemand(candidateCpu) - loopLoad;
        return gain > MIN_MOVE_GAIN && random.nextBoolean() ? candidateCpu : currentCpu;
    }

    private double estimateDemand(int cpu) {
        double load = loadsByCpu.getOrDefault(cpu, Double.POSITIVE_INFINITY);
        return load > SATURATED_LOAD ? Math.max(load, SATURATED_DEMAND) : load;
    }
}
