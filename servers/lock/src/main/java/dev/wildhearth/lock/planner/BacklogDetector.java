package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Detects that many workers have a backlog and none has spare capacity, so that moving work only adds to it. */
final class BacklogDetector {
    /** A few requests that wait for one resource do not show a lack of capacity. */
    private static final int MIN_QUEUED_REQUEST_COUNT = 100;

    /** Covers the reports that a stalled worker omits, and the rates of a backlog that has just drained. */
    private static final long RETENTION_NANOS = Duration.ofSeconds(5).toNanos();

    private final LoadStatistics statistics;
    private final Map<NodeId, Long> expiryNanosByWorker = new HashMap<>();

    BacklogDetector(LoadStatistics statistics) {
        this.statistics = statistics;
    }

    /** A worker has a backlog if more requests are queued than it ran in the report's period, or credits keep its queue short. */
    void recordLoad(NodeId worker, LoadReport report, long nowNanos) {
        if (report.isOverloaded()
                || report.queuedRequestCount() >= Math.max(MIN_QUEUED_REQUEST_COUNT, report.editCount())) {
            expiryNanosByWorker.put(worker, nowNanos + RETENTION_NANOS);
        }
    }

    /**
     * Returns whether at least two and a third of {@code workers} have a backlog, and no other has under half of the
     * mean edit rate.
     */
    boolean isBacklogShared(List<NodeId> workers, long nowNanos) {
        List<NodeId> otherWorkers = workers.stream()
                .filter(worker -> expiryNanosByWorker.getOrDefault(worker, nowNanos) <= nowNanos)
                .toList();
        int backlogCount = workers.size() - otherWorkers.size();
        if (backlogCount < 2 || 3 * backlogCount < workers.size()) {
            return false;
        }
        double meanRate = statistics.workerRates().sumRates(workers, nowNanos) / workers.size();
        return otherWorkers.stream()
                .noneMatch(worker -> 2 * statistics.workerRates().getRate(worker, nowNanos) < meanRate);
    }
}
