package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.placement.Shares;
import dev.wildhearth.cluster.placement.WorkerSession;
import dev.wildhearth.cluster.placement.WorkerTable;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives a worker that joins a busy cluster its regions gradually, as fast as its code is compiled. */
final class WorkerShares {
    /** A new worker stays at the first step for this long, while it loads and compiles its code. */
    private static final long WARM_UP_NANOS = Duration.ofSeconds(3).toNanos();

    /** The share is full after about 33 s. Compilation takes about 20 s on a busy machine; see journal/design/warm-up.md. */
    private static final long STEP_NANOS = Duration.ofSeconds(1).toNanos();

    private final LoadStatistics statistics;
    private final int busyWorkerEditsPerSecond;
    private final Map<SessionId, Long> stepEndNanos = new HashMap<>();

    WorkerShares(LoadStatistics statistics, int busyWorkerEditsPerSecond) {
        this.statistics = statistics;
        this.busyWorkerEditsPerSecond = busyWorkerEditsPerSecond;
    }

    /** A new session starts gradually only if the cluster is busy and most workers are there to carry its load. */
    int getInitialShare(WorkerTable workerTable, int listedWorkerCount, long nowNanos) {
        List<NodeId> workers = workerTable.getLiveWorkers();
        boolean isThrottled = workers.size() * 2 > listedWorkerCount
                && statistics.workerRates().sumRates(workers, nowNanos) >= busyWorkerEditsPerSecond;
        return isThrottled ? 0 : Shares.FULL;
    }

    /** Returns the changed shares. */
    List<PlacementChange.Share> raiseShares(WorkerTable workerTable, long nowNanos) {
        stepEndNanos.values().removeIf(endNanos -> endNanos <= nowNanos);
        List<WorkerSession> newSessions = workerTable.getLiveSessions().stream()
                .filter(session -> session.share() < Shares.FULL)
                .toList();
        if (2 * newSessions.size() > workerTable.getLiveSessions().size()) {
            // The others cannot carry the load, and each step would move areas between substitutes.
            return newSessions.stream()
                    .map(session -> new PlacementChange.Share(session.sessionId(), Shares.FULL))
                    .toList();
        }
        var shares = new ArrayList<PlacementChange.Share>();
        for (WorkerSession session : newSessions) {
            if (!stepEndNanos.containsKey(session.sessionId())) {
                stepEndNanos.put(session.sessionId(), nowNanos + (session.share() == 0 ? WARM_UP_NANOS : STEP_NANOS));
                shares.add(new PlacementChange.Share(session.sessionId(), session.share() + 1));
            }
        }
        return shares;
    }
}
