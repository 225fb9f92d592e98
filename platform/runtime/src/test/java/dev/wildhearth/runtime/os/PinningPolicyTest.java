package dev.wildhearth.runtime.os;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class PinningPolicyTest {
    private final PinningPolicy policy = new PinningPolicy(new SplittableRandom(1));

    @Test
    void pinsOnlyBetweenIdleAndSaturatedMachine() {
        var decisions = DoubleStream.of(0.1, 0.33, 0.7, 0.92, 1.0, 0.92, 0.7, 0.33, 0.2)
                .mapToObj(load -> {
                    policy.recordLoads(new TreeMap<>(Map.of(0, load, 1, load)));
                    return policy.isPinning();
                });

        assertThat(decisions).containsExactly(false, false, true, true, false, false, true, true, false);
    }

    @Test
    void movesOtherLoopsOffTheCpuOfABusyLoop() {
        double[] loopLoads = {0.9, 0.2, 0.2, 0.2, 0.2, 0.4, 0.4, 0.4};
        int[] cpus = {0, 0, 0, 0, 0, 1, 2, 3};

        for (int sample = 0; sample < 20; sample++) {
            policy.recordLoads(sumLoads(loopLoads, cpus));
            Arrays.setAll(cpus, index -> policy.selectCpu(cpus[index], loopLoads[index]));
        }

        assertThat(sumLoads(loopLoads, cpus).values()).allMatch(load -> load <= 0.9);
    }

    private static SortedMap<Integer, Double> sumLoads(double[] loopLoads, int[] cpus) {
        var loadsByCpu = new TreeMap<>(Map.of(0, 0.0, 1, 0.0, 2, 0.0, 3, 0.0));
        for (int index = 0; index < cpus.length; index++) {
            loadsByCpu.merge(cpus[index], loopLoads[index], (first, second) -> Math.min(1, first + second));
        }
        return loadsByCpu;
    }
}
