package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Gives all hashed areas to one worker while edits need so many handovers that this worker then has no more work than
 * each worker had before. That happens when many edits use chunks anywhere in the world, which no grouping of areas can
 * keep together. Hot groups stay where they are. See journal/design/throughput.md.
 */
final class WorkerConsolidator {
    /** The CPU time that one handover costs the two workers, as a number of edits. */
    private static final double HANDOVER_COST = 7;

    /** Consolidation ends when the predicted handovers fall to this fraction of those that start it. */
    private static final double EXIT_FRACTION = 0.7;

    private static final long SAMPLE_NANOS = Duration.ofSeconds(1).toNanos();

    private final LoadStatistics statistics;
    private final int busyWorkerEditsPerSecond;
    private final RateTable<NodeId> distantAreaRates;
    private long sampleStartNanos;
    private long sampleHandoverCount;
    private double handoverRate;
    private boolean isConsolidated;

    WorkerConsolidator(LoadStatistics statistics, PlacementSettings settings) {
        this.statistics = statistics;
        busyWorkerEditsPerSecond = settings.busyWorkerEditsPerSecond();
        distantAreaRates = new RateTable<>(settings.splitDelay());
    }

    void recordLoad(NodeId worker, LoadReport report, long nowNanos) {
        distantAreaRates.addCount(worker, report.distantAreaCount(), report.periodMillis(), nowNanos);
    }

    boolean isConsolidated() {
        return isConsolidated;
    }

    void recordHandover() {
        sampleHandoverCount++;
    }

    void updateHandoverRate(long nowNanos) {
        if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
            handoverRate = 1e9 * sampleHandoverCount / (nowNanos - sampleStartNanos);
            sampleStartNanos = nowNanos;
            sampleHandoverCount = 0;
            distantAreaRates.removeIdleKeys(nowNanos);
        }
    }

    /** Returns the changed shares, or nothing if the load is to be balanced. Requires a live worker. */
    Optional<List<PlacementChange.Share>> planShares(WorkerTable workerTable, long nowNanos) {
        isConsolidated = shouldConsolidate(workerTable.getLiveWorkers(), nowNanos);
        if (!isConsolidated) {
            return Optional.empty();
        }
        WorkerSession target = Collections.max(
                workerTable.getLiveSessions(),
                Comparator.comparingInt(WorkerSession::share)
                        .thenComparingDouble(
                                session -> -statistics.workerRates().getRate(session.worker(), nowNanos)));
        var shares = new ArrayList<PlacementChange.Share>();
        for (WorkerSession session : workerTable.getLiveSessions()) {
            int share = session.equals(target) ? Shares.FULL : 0;
            if (share != session.share()) {
                shares.add(new PlacementChange.Share(session.sessionId(), share));
            }
        }
        return Optional.of(shares);
    }

    /** The prediction ignores handovers that a failover causes, and the measurement ignores links within groups. */
    private boolean shouldConsolidate(List<NodeId> workers, long nowNanos) {
        int otherWorkerCount = workers.size() - 1;
        double editRate = statistics.workerRates().sumRates(workers, nowNanos);
        if (otherWorkerCount == 0 || editRate < busyWorkerEditsPerSecond) {
            return false;
        }
        // In a balanced placement, a distant chunk of another worker moves to the edit and back.
        double predictedRate = 2 * distantAreaRates.sumRates(workers, nowNanos) * otherWorkerCount / workers.size();
        double breakEvenRate = editRate * otherWorkerCount / HANDOVER_COST;
        return isConsolidated
                ? predictedRate >= EXIT_FRACTION * breakEvenRate
                : Math.min(predictedRate, handoverRate) >= breakEvenRate;
    }
}
