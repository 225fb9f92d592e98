package dev.wildhearth.bench.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.result.ServerSample.Series;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RedundancyHistoryTest {
    private final List<ServerSample> samples = new ArrayList<>();

    @Test
    void waitsUntilRestartedStoreServes() {
        addSamples("commitlog-0", 0, 20, Map.of(Series.RAFT_LEADER, 1.0));
        addSamples("chunkstore-0", 0, 2, Map.of());
        addSamples("chunkstore-0", 8, 12, Map.of(Series.UNSERVED_PARTITIONS, 3.0));
        addSamples("chunkstore-0", 12, 20, Map.of());

        assertThat(timeRepair("kill", "chunkstore-0")).isEqualTo(7);
        assertThat(timeRepair("pause", "chunkstore-0")).isNull();
        assertThat(timeRepair("kill", "worker-0")).isNull();
    }

    @Test
    void waitsUntilLeaderReportsAllCopiesOfDestroyedStore() {
        addSamples("chunkstore-0", 0, 2, Map.of());
        addSamples("commitlog-0", 0, 10, Map.of(Series.RAFT_LEADER, 1.0, Series.UNDER_REPLICATED_PARTITIONS, 1.0));
        addSamples("commitlog-1", 0, 15, Map.of());
        assertThat(timeRepair("destroy", "chunkstore-0")).isInfinite();

        addSamples("commitlog-1", 15, 20, Map.of(Series.RAFT_LEADER, 1.0));
        assertThat(timeRepair("destroy", "chunkstore-0")).isEqualTo(10);
    }

    private void addSamples(String node, int firstSecond, int endSecond, Map<Series, Double> values) {
        for (int second = firstSecond; second < endSecond; second++) {
            samples.add(
                    new ServerSample(node, NodeId.parse(node).role(), second - 1, second, values, List.of(), Map.of()));
        }
    }

    private @Nullable Double timeRepair(String type, String node) {
        return new RedundancyHistory(samples)
                .timeRepair(new FaultEvent(type, List.of(node), 2, 5, null))
                .redundancyRestoredSeconds();
    }
}
