package dev.wildhearth.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.Scenarios;
import dev.wildhearth.bench.cluster.CpuAllocation;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.Size;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardSizingTest {
    @Test
    void sizesThreadsAndHeapByThePeakRate() {
        Scenario scenario = Scenarios.readScenario("overload", Size.ONE_MACHINE);
        var cpus = new CpuAllocation(
                List.of(0, 1, 2, 3), IntStream.range(4, 32).boxed().toList(), 32);

        assertThat(ShardSizing.chooseShardCount(scenario, cpus)).isEqualTo(21);
        assertThat(ShardSizing.computeHeapMib(scenario, 21, 21)).isBetween(4096, 5120);
    }

    @Test
    void sizesTheHeapByTheShardsOfOneProcess() {
        Scenario scenario = Scenarios.readScenario("tenfold", Size.FULL);

        assertThat(ShardSizing.computeHeapMib(scenario, 1, 120)).isBetween(900, 1024);
        assertThat(ShardSizing.computeHeapMib(scenario, 4, 120)).isBetween(2500, 3072);
    }
}
