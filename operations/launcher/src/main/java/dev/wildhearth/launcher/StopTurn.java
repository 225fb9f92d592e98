package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.io.Closeable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The right to stop nodes while each replica group keeps its majority and each partition its readable copies, also against commands on other hosts.
 *
 * <p>Like {@link RestartTurn}, a command claims its replicas before it reads the statuses, and it counts the replicas
 * that others have claimed as stopped. Commands whose claims conflict withdraw them, and retry at random times.
 */
public final class StopTurn implements Closeable {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** A command that has no claim makes an attempt at one in this many polls. */
    private static final int MEAN_POLLS_PER_ATTEMPT = 4;

    private final ClusterDirectory directory;
    private final Set<NodeId> nodeIds;
    private final Supplier<ClusterHealth> healthSource;
    private final Function<NodeId, Optional<Double>> defectCountSource;
    private final List<ProcessLock> claims = new ArrayList<>();

    StopTurn(
            ClusterDirectory directory,
            Set<NodeId> nodeIds,
            Supplier<ClusterHealth> healthSource,
            Function<NodeId, Optional<Double>> defectCountSource) {
        this.directory = directory;
        this.nodeIds = nodeIds;
        this.healthSource = healthSource;
        this.defectCountSource = defectCountSource;
    }

    /** Waits for the turn, which lasts until the result is closed. It fails if a majority may need {@code nodeIds}. */
    public static StopTurn acquire(Cluster cluster, Set<NodeId> nodeIds) {
        var turn = new StopTurn(
                cluster.getDirectory(), nodeIds, cluster::fetchHealthForTurn, cluster::fetchUnderReplicatedCount);
        if (!nodeIds.isEmpty() && !nodeIds.containsAll(cluster.getConfig().getAllNodes())) {
            Polling.waitUntil(
                    () -> ThreadLocalRandom.current().nextInt(MEAN_POLLS_PER_ATTEMPT) == 0 && turn.tryAcquire(),
                    TIMEOUT,
                    () ->
                            "other commands are stopping or restarting replicas; use --force to stop the nodes anyway: ids="
                                    + nodeIds);
        }
        return turn;
    }

    @Override
    public void close() {
        claims.forEach(ProcessLock::close);
        claims.clear();
    }

    /** Keeps its claims only if it returns true. */
    boolean tryAcquire() {
        boolean isGranted = false;
        try {
            isGranted = listReplicas().stream().allMatch(this::tryClaim) && checkQuorums(healthSource.get());
            return isGranted;
        } finally {
            if (!isGranted) {
                close();
            }
        }
    }

    private boolean tryClaim(NodeId replica) {
        return ProcessLock.tryAcquire(directory.getRestartLockFile(replica))
                .map(claims::add)
                .isPresent();
    }

    /** Returns false while the result depends on other commands. Without another running node, no majority is needed. */
    private boolean checkQuorums(ClusterHealth health) {
        List<NodeStatus> otherNodes = health.statuses().stream()
                .filter(status -> !nodeIds.contains(status.id()))
                .toList();
        var stoppingNodes = new HashSet<>(nodeIds);
        otherNodes.stream().filter(NodeStatus::restarting).forEach(status -> stoppingNodes.add(status.id()));
        var obstacles = new ArrayList<>(health.listStopObstacles(stoppingNodes));
        obstacles.addAll(health.listUnconfirmedCopies(nodeIds, defectCountSource));
        if (obstacles.isEmpty() || !health.mayOtherNodeRun(nodeIds)) {
            return true;
        }
        if (!stoppingNodes.equals(nodeIds)) {
            return false;
        }
        throw new ClusterException(
                "this could leave a group or a partition without a majority, or the players without a worker, and stop edits; use --force to stop the nodes anyway:\n"
                        + String.join("\n", obstacles));
    }

    /** Includes the stores, which replicate partitions. */
    private List<NodeId> listReplicas() {
        return nodeIds.stream()
                .filter(nodeId -> Quorums.STATEFUL_ROLES.contains(nodeId.role()))
                .toList();
    }
}
