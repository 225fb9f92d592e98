package dev.wildhearth.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.launcher.MetricSamples;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScrapeTest {
    private static final NodeId WORKER = new NodeId(Role.WORKER, 0);

    @Test
    void subtractsCountersAndCumulativeBuckets() {
        ServerSample sample = createScrape(2, 5).subtract(createScrape(1, 2));

        assertThat(sample.values())
                .isEqualTo(Map.of(ServerSample.Series.TICKS, 3.0, ServerSample.Series.MEMORY_BYTES, 5.0));
        assertThat(sample.machineSteps())
                .containsExactly(new ServerSample.MachineSteps("rings", Map.of(10_000L, 3L, 50_000L, 27L), 0, 3));
    }

    private static Scrape createScrape(double timeSeconds, int count) {
        return new Scrape(WORKER, timeSeconds, MetricSamples.parse("""
                wildhearth_worker_ticks_total %1$d
                process_resident_memory_bytes %1$d
                wildhearth_machine_steps_total{label="rings",outcome="skipped"} %1$d
                wildhearth_machine_step_seconds_bucket{label="rings",le="0.01"} %1$d
                wildhearth_machine_step_seconds_bucket{label="rings",le="0.05"} %1$d0
                wildhearth_machine_step_seconds_bucket{label="rings",le="+Inf"} %1$d0
                """.formatted(count)));
    }
}
