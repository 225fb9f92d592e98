package dev.wildhearth.bench.cluster;

import dev.wildhearth.bench.result.Latencies;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.bench.result.ServerSample.Series;
import dev.wildhearth.launcher.MetricSamples;
import dev.wildhearth.runtime.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A node's metrics at one time of the run. */
record Scrape(NodeId nodeId, double timeSeconds, MetricSamples metrics) {
    static final String START_TIME_METRIC = "process_start_time_seconds";

    private static final String STEP_BUCKETS_METRIC = "wildhearth_machine_step_seconds_bucket";
    private static final String STEPS_METRIC = "wildhearth_machine_steps_total";
    private static final String MESSAGES_METRIC = "wildhearth_transport_messages_total";
    private static final String FRAMES_METRIC = "wildhearth_gateway_egress_frames_total";

    boolean isSameProcess(Scrape other) {
        return metrics.getSum(START_TIME_METRIC) == other.metrics.getSum(START_TIME_METRIC);
    }

    /** Returns the changes since {@code previous}, an earlier scrape of the same process. */
    ServerSample subtract(Scrape previous) {
        var values = new EnumMap<Series, Double>(Series.class);
        for (Series series : Series.values()) {
            double value = series.isCounter()
                    ? computeIncrease(previous, series.getMetricName(), series.listLabels())
                    : metrics.getSum(series.getMetricName());
            if (value != 0) {
                values.put(series, value);
            }
        }
        Map<String, NavigableMap<Long, Long>> previousBuckets = previous.collectBuckets();
        var machineSteps = new ArrayList<ServerSample.MachineSteps>();
        collectBuckets()
                .forEach((label, buckets) -> machineSteps.add(new ServerSample.MachineSteps(
                        label,
                        subtractBuckets(buckets, previousBuckets.getOrDefault(label, Collections.emptyNavigableMap())),
                        countSteps(previous, label, "rejected"),
                        countSteps(previous, label, "failed") + countSteps(previous, label, "skipped"))));
        return new ServerSample(
                nodeId.toString(),
                nodeId.role(),
                previous.timeSeconds,
                timeSeconds,
                values,
                machineSteps,
                countSentMessages(previous));
    }

    private Map<String, Double> countSentMessages(Scrape previous) {
        var countsByProtocol = new TreeMap<String, Double>();
        for (MetricSamples.Sample sample : metrics.samples()) {
            if (sample.name().equals(MESSAGES_METRIC)) {
                countsByProtocol.computeIfAbsent(
                        sample.labels().getOrDefault("protocol", ""),
                        protocol ->
                                computeIncrease(previous, MESSAGES_METRIC, "protocol", protocol, "direction", "sent"));
            }
        }
        countsByProtocol.put("player", computeIncrease(previous, FRAMES_METRIC));
        countsByProtocol.values().removeIf(count -> count == 0);
        return countsByProtocol;
    }

    /** Returns the cumulative step counts by label and by upper bound in microseconds. */
    private Map<String, NavigableMap<Long, Long>> collectBuckets() {
        var bucketsByLabel = new TreeMap<String, NavigableMap<Long, Long>>();
        for (MetricSamples.Sample sample : metrics.samples()) {
            if (sample.name().equals(STEP_BUCKETS_METRIC) || sample.name().equals(STEPS_METRIC)) {
                NavigableMap<Long, Long> buckets =
                        bucketsByLabel.computeIfAbsent(sample.labels().getOrDefault("label", ""), _ -> new TreeMap<>());
                String bound = sample.labels().get("le");
                if (bound != null) {
                    buckets.put(
                            bound.equals("+Inf")
                                    ? Latencies.INFINITE_MICROS
                                    : Math.round(Double.parseDouble(bound) * 1e6),
                            (long) sample.value());
                }
            }
        }
        return bucketsByLabel;
    }

    private static Map<Long, Long> subtractBuckets(NavigableMap<Long, Long> buckets, Map<Long, Long> previousBuckets) {
        var countsByBound = new TreeMap<Long, Long>();
        long lowerCount = 0;
        for (Map.Entry<Long, Long> bucket : buckets.entrySet()) {
            long cumulativeCount = bucket.getValue() - previousBuckets.getOrDefault(bucket.getKey(), 0L);
            if (cumulativeCount > lowerCount) {
                countsByBound.put(bucket.getKey(), cumulativeCount - lowerCount);
                lowerCount = cumulativeCount;
            }
        }
        return countsByBound;
    }

    private long countSteps(Scrape previous, String label, String outcome) {
        return (long) computeIncrease(previous, STEPS_METRIC, "label", label, "outcome", outcome);
    }

    private double computeIncrease(Scrape previous, String name, String... labels) {
        return metrics.getSum(name, labels) - previous.metrics.getSum(name, labels);
    }
}
