package dev.wildhearth.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.MetricSamples;
import dev.wildhearth.runtime.NodeId;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MetricHistoryTest {
    private final MetricHistory history = new MetricHistory();

    @Test
    void computesPercentilesAndRatesOfEachInterval() {
        recordScrape(100, 1, 1000, 0, 2);
        var summary = recordScrape(102, 1, 1090, 10, 5);

        assertThat(summary.points()).containsExactly(new MetricHistory.Point(102_000, 50, 10.0, 500.0, 3));
        assertThat(summary.staleWriteCount()).isEqualTo(5);
        assertThat(recordScrape(103, 1, 1090, 10, 5).points().getLast().p99Millis())
                .isNull();
    }

    @Test
    void countsFromZeroAfterRestart() {
        recordScrape(100, 1, 1000, 0, 2);
        var summary = recordScrape(101, 2, 30, 0, 1);

        assertThat(summary.points().getLast().savedEditsPerSecond()).isEqualTo(30);
        assertThat(summary.staleWriteCount()).isEqualTo(3);
    }

    @Test
    void omitsUnobservedIntervalsAndOldPoints() {
        recordScrape(100, 1, 0, 0, 0);
        assertThat(recordScrape(200, 1, 0, 0, 0).points()).isEmpty();
        for (int second = 201; second < 500; second++) {
            assertThat(recordScrape(second, 1, 0, 0, 0).points())
                    .hasSize(Math.min(second - 200, MetricHistory.MAX_POINT_COUNT));
        }
    }

    private MetricHistory.Summary recordScrape(
            long timeSeconds, int startSeconds, int fastEditCount, int slowEditCount, int staleWriteCount) {
        var samples = MetricSamples.parse(
                """
                process_start_time_seconds %1$d
                wildhearth_gateway_acknowledgement_seconds_bucket{le="0.01"} %2$d
                wildhearth_gateway_acknowledgement_seconds_bucket{le="0.5"} %3$d
                wildhearth_gateway_acknowledgement_seconds_bucket{le="+Inf"} %3$d
                wildhearth_gateway_edits_total{outcome="saved"} %3$d
                wildhearth_stale_writes_rejected_total %4$d
                """.formatted(startSeconds, fastEditCount, fastEditCount + slowEditCount, staleWriteCount));
        return history.recordScrapes(1000 * timeSeconds, Map.of(NodeId.parse("gateway-0"), samples));
    }

    @Test
    void listsSlowNodesAndAddsNoPointWithoutAGateway() {
        var scrapes = Map.of(NodeId.parse("worker-1"), MetricSamples.parse("wildhearth_node_slow 1\n"));
        history.recordScrapes(100_000, scrapes);

        var summary = history.recordScrapes(101_000, scrapes);

        assertThat(summary.slowNodes()).containsExactly("worker-1");
        assertThat(summary.points()).isEmpty();
    }
}
