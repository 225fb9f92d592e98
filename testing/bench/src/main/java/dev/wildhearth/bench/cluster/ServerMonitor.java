package dev.wildhearth.bench.cluster;

import dev.wildhearth.bench.result.RunRecord;
import dev.wildhearth.bench.result.RunStart;
import dev.wildhearth.bench.result.ServerSample;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.MetricSamples;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.NodeConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;

/** Scrapes every node at each second of a run, and notices processes that end. Thread-safe. */
public final class ServerMonitor {
    private static final int ROUND_TRIP_PROBE_COUNT = 5;

    /**
     * Simultaneous scrapes and their parsing occupy all processors, and delay the edits of that moment. With offsets below
     * half a second, a sample still counts for the same second. See journal/design/pacing.md.
     */
    private static final double STAGGER_SECONDS = 0.35;

    private final Cluster cluster;
    private final List<ServerSample> samples = Collections.synchronizedList(new ArrayList<>());
    private final List<RunRecord.ProcessExit> exits = Collections.synchronizedList(new ArrayList<>());
    private final Map<NodeId, ServerSample> latestSamples = new ConcurrentHashMap<>();

    public ServerMonitor(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns after the last phase. {@code mayStagger} accepts the seconds whose scrapes need not be simultaneous. */
    public void monitorRun(RunStart start, double durationSeconds, DoublePredicate mayStagger) {
        List<NodeId> nodeIds = List.copyOf(cluster.getConfig().getAllNodes());
        Parallel.runForEach(nodeIds, nodeId -> {
            double offsetSeconds = STAGGER_SECONDS * nodeIds.indexOf(nodeId) / nodeIds.size();
            monitorNode(
                    nodeId,
                    start,
                    Math.ceil(durationSeconds),
                    second -> mayStagger.test(second) ? second + offsetSeconds : second);
        });
    }

    public List<ServerSample> listSamples() {
        return List.copyOf(samples);
    }

    public List<RunRecord.ProcessExit> listExits() {
        return List.copyOf(exits);
    }

    /** Returns the rate of a counter in the last second, summed over {@code nodeIds}. */
    public double getLatestRate(Collection<NodeId> nodeIds, ServerSample.Series series) {
        return nodeIds.stream()
                .flatMap(nodeId -> Stream.ofNullable(latestSamples.get(nodeId)))
                .mapToDouble(sample -> sample.getRate(series))
                .sum();
    }

    /** Returns the longest round trip from this machine to a lock replica, each the shortest of a few TCP handshakes. */
    public double measureRoundTripMillis() throws IOException {
        double maxMillis = 0;
        for (NodeId nodeId : cluster.getConfig().getNodes(Role.LOCK)) {
            NodeConfig node = cluster.getConfig().getNode(nodeId);
            var address = new InetSocketAddress(node.host().address(), node.getOperationsPort());
            double minMillis = Double.POSITIVE_INFINITY;
            for (int probe = 0; probe < ROUND_TRIP_PROBE_COUNT; probe++) {
                try (var socket = new Socket()) {
                    long startNanos = System.nanoTime();
                    socket.connect(address, 3000);
                    minMillis = Math.min(minMillis, (System.nanoTime() - startNanos) / 1e6);
                }
            }
            maxMillis = Math.max(maxMillis, minMillis);
        }
        return maxMillis;
    }

    private void monitorNode(NodeId nodeId, RunStart start, double endSeconds, DoubleUnaryOperator getScrapeSeconds) {
        boolean isLocal = cluster.getLocalNodes().contains(nodeId);
        var noMetrics = new MetricSamples(List.of());
        // While the node has no process, this holds no metrics, so that a new process's counters count from 0.
        Scrape previous = new Scrape(
                nodeId, start.getElapsedSeconds(), cluster.scrapeMetrics(nodeId).orElse(noMetrics));
        for (double second = 0;
                second <= endSeconds;
                second = Math.max(second + 1, Math.min(endSeconds, Math.rint(start.getElapsedSeconds()) + 1))) {
            start.sleepUntil(getScrapeSeconds.applyAsDouble(second));
            Optional<MetricSamples> metrics = cluster.scrapeMetrics(nodeId);
            var current = new Scrape(nodeId, start.getElapsedSeconds(), metrics.orElse(noMetrics));
            if (metrics.isEmpty()) {
                latestSamples.remove(nodeId);
                if (isLocal ? cluster.findPid(nodeId).isPresent() : second < endSeconds) {
                    continue;
                }
            }
            if (!previous.metrics().equals(noMetrics) && !previous.isSameProcess(current)) {
                exits.add(new RunRecord.ProcessExit(nodeId.toString(), previous.timeSeconds(), current.timeSeconds()));
                previous = new Scrape(nodeId, previous.timeSeconds(), noMetrics);
            }
            if (metrics.isPresent()) {
                ServerSample sample = current.subtract(previous);
                samples.add(sample);
                latestSamples.put(nodeId, sample);
            }
            previous = current;
        }
    }
}
