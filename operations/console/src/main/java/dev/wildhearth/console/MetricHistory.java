package dev.wildhearth.console;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.launcher.MetricSamples;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts successive scrapes of cumulative metrics into a bounded time series. Thread-safe. */
final class MetricHistory {
    /** One interval between scrapes. A percentile is a bucket's upper bound, or null if no edit was answered. */
    record Point(
            long timeMillis,
            double savedEditsPerSecond,
            @Nullable Double p50Millis,
            @Nullable Double p99Millis,
            long staleWriteCount) {}

    /** {@code staleWriteCount} includes the counts of restarted replicas as of their last scrape. */
    record Summary(
            long timeMillis,
            long staleWriteCount,
            long leaseCount,
            List<Point> points,
            List<Stage> stages,
            List<String> slowNodes) {}

    /** The latency of one stage in the last interval. */
    record Stage(
            String name,
            @Nullable Double p50Millis,
            @Nullable Double p99Millis) {}

    private record StageMetric(String name, Role role, String bucketName) {}

    private static final List<StageMetric> STAGE_METRICS = List.of(
            new StageMetric("Lease wait, if any", Role.WORKER, "wildhearth_worker_lock_wait_seconds_bucket"),
            new StageMetric("Batch commit", Role.WORKER, "wildhearth_worker_commit_seconds_bucket"),
            new StageMetric("Commit: probe", Role.WORKER, "wildhearth_worker_probe_seconds_bucket"),
            new StageMetric("Commit: replication", Role.COMMITLOG, "wildhearth_raft_commit_seconds_bucket"),
            new StageMetric("Replication: fsync", Role.COMMITLOG, "wildhearth_raft_fsync_seconds_bucket"));

    private record Scrape(long timeMillis, MetricSamples samples) {}

    static final int MAX_POINT_COUNT = 180;

    /** A longer interval means that nobody was watching, and its average would hide any peak. */
    private static final long MAX_INTERVAL_MILLIS = 10_000;

    private static final String LATENCY_BUCKETS = "wildhearth_gateway_acknowledgement_seconds_bucket";
    private static final String PROCESS_START_TIME = "process_start_time_seconds";
    private static final Scrape NO_SCRAPE = new Scrape(0, new MetricSamples(List.of()));

    private final Map<NodeId, Scrape> lastScrapes = new HashMap<>();
    private final ArrayDeque<Point> points = new ArrayDeque<>();
    private long staleWriteCount;

    synchronized Summary recordScrapes(long timeMillis, Map<NodeId, MetricSamples> scrapes) {
        var countsByBound = new TreeMap<Double, Double>();
        var stageCounts = new HashMap<StageMetric, TreeMap<Double, Double>>();
        long previousStaleWriteCount = staleWriteCount;
        double savedEditsPerSecond = 0;
        long leaseCount = 0;
        boolean hasInterval = false;
        for (var entry : scrapes.entrySet()) {
            MetricSamples current = entry.getValue();
            Scrape previous = lastScrapes.getOrDefault(entry.getKey(), NO_SCRAPE);
            lastScrapes.put(entry.getKey(), new Scrape(timeMillis, current));
            MetricSamples increase = computeIncrease(previous.samples(), current);
            staleWriteCount += (long) increase.getSum("wildhearth_stale_writes_rejected_total");
            leaseCount = Math.max(leaseCount, (long) current.getSum("wildhearth_lock_outstanding_leases"));
            long intervalMillis = timeMillis - previous.timeMillis();
            if (intervalMillis > 0 && intervalMillis <= MAX_INTERVAL_MILLIS) {
                hasInterval |= entry.getKey().role() == Role.GATEWAY;
                STAGE_METRICS.stream()
                        .filter(stage -> stage.role() == entry.getKey().role())
                        .forEach(stage -> addLatencyBuckets(
                                increase,
                                stage.bucketName(),
                                stageCounts.computeIfAbsent(stage, _ -> new TreeMap<>())));
                savedEditsPerSecond += increase.getSum("wildhearth_gateway_edits_total", "outcome", "saved")
                        * 1000
                        / (double) intervalMillis;
                addLatencyBuckets(increase, LATENCY_BUCKETS, countsByBound);
            }
        }
        if (hasInterval) {
            points.add(new Point(
                    timeMillis,
                    savedEditsPerSecond,
                    computePercentileMillis(countsByBound, 0.5),
                    computePercentileMillis(countsByBound, 0.99),
                    staleWriteCount - previousStaleWriteCount));
        }
        if (points.size() > MAX_POINT_COUNT) {
            points.remove();
        }
        List<Stage> stages = STAGE_METRICS.stream()
                .map(stage -> {
                    TreeMap<Double, Double> counts = stageCounts.getOrDefault(stage, new TreeMap<>());
                    return new Stage(
                            stage.name(), computePercentileMillis(counts, 0.5), computePercentileMillis(counts, 0.99));
                })
                .toList();
        List<String> slowNodes = scrapes.entrySet().stream()
                .filter(entry -> entry.getValue().getSum("wildhearth_node_slow") > 0)
                .map(entry -> entry.getKey().toString())
                .sorted()
                .toList();
        return new Summary(timeMillis, staleWriteCount, leaseCount, List.copyOf(points), stages, slowNodes);
    }

    /** Returns samples whose sums are the counters' increases. A restarted process counts from zero. */
    private static MetricSamples computeIncrease(MetricSamples previous, MetricSamples current) {
        if (previous.getSum(PROCESS_START_TIME) != current.getSum(PROCESS_START_TIME)) {
            return current;
        }
        var negatedSamples = previous.samples().stream()
                .map(sample -> new MetricSamples.Sample(sample.name(), sample.labels(), -sample.value()));
        return new MetricSamples(
                Stream.concat(current.samples().stream(), negatedSamples).toList());
    }

    private static void addLatencyBuckets(
            MetricSamples increase, String bucketName, Map<Double, Double> countsByBound) {
        for (MetricSamples.Sample sample : increase.samples()) {
            if (sample.name().equals(bucketName)) {
                String bound = requireNonNull(sample.labels().get("le")).replace("Inf", "Infinity");
                countsByBound.merge(Double.valueOf(bound), sample.value(), Double::sum);
            }
        }
    }

    /** {@code countsByBound} is cumulative. A percentile above the last finite bound is reported as that bound. */
    private static @Nullable Double computePercentileMillis(
            NavigableMap<Double, Double> countsByBound, double fraction) {
        double totalCount = countsByBound.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
        if (totalCount == 0) {
            return null;
        }
        NavigableMap<Double, Double> finiteBuckets = countsByBound.headMap(Double.POSITIVE_INFINITY, false);
        double boundSeconds = finiteBuckets.entrySet().stream()
                .filter(bucket -> bucket.getValue() >= fraction * totalCount)
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseGet(finiteBuckets::lastKey);
        return 1000 * boundSeconds;
    }
}
