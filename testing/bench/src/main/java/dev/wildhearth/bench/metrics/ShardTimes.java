package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.FaultEvent;
import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.ShardSummary;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Scenario;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's row of the report, which shows whether a few machines cause a tail.
 *
 * @param milestones {@code null} for the results of earlier versions
 * @param ackP99Ms of the measured phases, like {@code ackP50Ms}
 * @param recoverySeconds {@code recovery_s} of this shard's players, for each fault that ended within a phase
 */
public record ShardTimes(
        int shardIndex,
        String hostName,
        ShardSummary.@Nullable Milestones milestones,
        @Nullable Double ackP50Ms,
        @Nullable Double ackP99Ms,
        List<Double> recoverySeconds) {

    /** Collects the acknowledgements of one shard's normal clients. */
    static final class Collector {
        private final Scenario scenario;
        private final Timeline timeline;
        private final Latencies measuredAcks = new Latencies();

        Collector(Scenario scenario) {
            this.scenario = scenario;
            timeline = new Timeline(scenario.getDurationSeconds());
        }

        void addAck(long scheduledMicros, long ackMicros, boolean isMeasured) {
            timeline.addAck(scheduledMicros, ackMicros);
            if (isMeasured) {
                measuredAcks.recordMicros(ackMicros, 1);
            }
        }

        ShardTimes summarizeShard(ShardSummary shard, List<FaultEvent> faults) {
            return new ShardTimes(
                    shard.shardIndex(),
                    shard.hostName(),
                    shard.milestones(),
                    measuredAcks.computeMillis(Metric.Statistic.P50).orElse(null),
                    measuredAcks.computeMillis(Metric.Statistic.P99).orElse(null),
                    faults.stream()
                            .flatMap(fault -> scenario.findPhaseAt(fault.endSeconds()).stream()
                                    .map(phase -> timeline.computeRecoverySeconds(fault.endSeconds(), phase)))
                            .toList());
        }
    }
}
