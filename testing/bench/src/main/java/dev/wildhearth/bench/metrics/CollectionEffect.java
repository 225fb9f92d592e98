package dev.wildhearth.bench.metrics;

import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the garbage collections of one gateway, or of all nodes of another role, add to the latency of the edits that pass
 * through it. A scrape shows only in which second a collection ended, so all of that second counts as part of it.
 *
 * @param p99OutsideMs of the edits that overlap no collection; null if there are none
 * @param p99Ratio {@code p99Ms} over {@code p99OutsideMs}
 */
public record CollectionEffect(
        String name,
        int collectionCount,
        double meanCollectionMs,
        double p99Ms,
        @Nullable Double p99OutsideMs,
        @Nullable Double p99Ratio) {
    /** Less is a pause at the start of a concurrent cycle, which is counted when it ends. */
    private static final double MIN_COLLECTION_SECONDS = 0.003;

    public static List<CollectionEffect> listEffects(Measurements measurements) {
        List<Sample.GatewayEdit> edits = measurements.getGatewayEdits();
        Map<NodeId, List<ServerSample>> samplesByGateway = new TreeMap<>(Comparator.comparingInt(NodeId::index));
        Map<Role, List<ServerSample>> samplesByRole = new TreeMap<>();
        for (ServerSample sample : measurements.getRun().serverSamples()) {
            if (sample.role() == Role.GATEWAY) {
                samplesByGateway
                        .computeIfAbsent(NodeId.parse(sample.node()), _ -> new ArrayList<>())
                        .add(sample);
            } else {
                samplesByRole
                        .computeIfAbsent(sample.role(), _ -> new ArrayList<>())
                        .add(sample);
            }
        }
        Map<Integer, List<Sample.GatewayEdit>> editsByGateway =
                edits.stream().collect(Collectors.groupingBy(Sample.GatewayEdit::gatewayIndex));
        var effects = new ArrayList<CollectionEffect>();
        int gatewayIndex = 0;
        for (Map.Entry<NodeId, List<ServerSample>> gateway : samplesByGateway.entrySet()) {
            List<Sample.GatewayEdit> ownEdits = editsByGateway.get(gatewayIndex++);
            if (ownEdits != null) {
                effects.add(computeEffect(gateway.getKey().toString(), gateway.getValue(), ownEdits, measurements));
            }
        }
        if (!edits.isEmpty()) {
            samplesByRole.forEach(
                    (role, samples) -> effects.add(computeEffect(role.toString(), samples, edits, measurements)));
        }
        return effects;
    }

    private static CollectionEffect computeEffect(
            String name, List<ServerSample> samples, List<Sample.GatewayEdit> edits, Measurements measurements) {
        var collectingMillis = new BitSet();
        int collectionCount = 0;
        double totalSeconds = 0;
        for (ServerSample sample : samples) {
            double seconds = sample.getValue(ServerSample.Series.COLLECTION_SECONDS);
            if (seconds >= MIN_COLLECTION_SECONDS) {
                collectingMillis.set(toMillis(sample.startSeconds() - seconds), toMillis(sample.endSeconds()) + 1);
                if (measurements.isMeasured(sample.getEventSeconds())) {
                    collectionCount++;
                    totalSeconds += seconds;
                }
            }
        }
        var allLatencies = new Latencies();
        var outsideLatencies = new Latencies();
        for (Sample.GatewayEdit edit : edits) {
            allLatencies.recordMicros(edit.durationMicros(), 1);
            int nextMillis = collectingMillis.nextSetBit(toMillis(edit.scheduledMicros() / 1e6));
            if (nextMillis < 0 || nextMillis > toMillis((edit.scheduledMicros() + edit.durationMicros()) / 1e6)) {
                outsideLatencies.recordMicros(edit.durationMicros(), 1);
            }
        }
        double p99Ms = allLatencies.computeMillis(Metric.Statistic.P99).orElseThrow();
        Double p99OutsideMs =
                outsideLatencies.computeMillis(Metric.Statistic.P99).orElse(null);
        return new CollectionEffect(
                name,
                collectionCount,
                1e3 * totalSeconds / Math.max(1, collectionCount),
                p99Ms,
                p99OutsideMs,
                p99OutsideMs == null ? null : p99Ms / p99OutsideMs);
    }

    private static int toMillis(double seconds) {
        return (int) Math.max(0, 1e3 * seconds);
    }
}
