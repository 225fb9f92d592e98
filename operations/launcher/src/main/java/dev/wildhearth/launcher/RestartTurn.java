package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.Durations;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The right to stop one node while all others of its role serve and can do without it, also against commands on other hosts.
 *
 * <p>A command claims the turn by locking a file, which its node reports in its status. Only then does it read its peers'
 * statuses, so of two concurrent commands at least one sees the other's claim. The one with the higher node id withdraws.
 * The kernel releases the claim of a command that dies.
 */
public final class RestartTurn implements Closeable {
    /** A peer that is down or failing for this long will not recover merely because the command waits. */
    private static final Duration FAILED_PEER_TIMEOUT = Duration.ofSeconds(5);

    private final NodeId nodeId;
    private final Path lockFile;
    private final Supplier<List<NodeStatus>> peerStatusSource;
    private final Supplier<List<String>> obstacleSource;
    private final Set<NodeId> restartedPeers = new HashSet<>();
    private List<String> obstacles = List.of();
    private @Nullable ProcessLock claim;
    private List<NodeStatus> awaitedPeers = List.of();
    private long noFailedPeerNanos = System.nanoTime();

    RestartTurn(
            NodeId nodeId,
            Path lockFile,
            Supplier<List<NodeStatus>> peerStatusSource,
            Supplier<List<String>> obstacleSource) {
        this.obstacleSource = obstacleSource;
        this.nodeId = nodeId;
        this.lockFile = lockFile;
        this.peerStatusSource = peerStatusSource;
    }

    /** Waits for the turn of {@code nodeId}, which lasts until the result is closed. */
    public static RestartTurn acquire(Cluster cluster, NodeId nodeId, Duration timeout) {
        var turn = new RestartTurn(
                nodeId,
                cluster.getDirectory().getRestartLockFile(nodeId),
                () -> fetchPeerStatuses(cluster, nodeId),
                () -> fetchObstacles(cluster, nodeId));
        try {
            turn.waitForTurn(timeout);
            return turn;
        } catch (RuntimeException e) {
            turn.close();
            throw e;
        }
    }

    @Override
    public void close() {
        if (claim != null) {
            claim.close();
            claim = null;
        }
    }

    /** {@code timeout} starts again after one in which a further peer has had its turn, so any number of hosts can queue. */
    void waitForTurn(Duration timeout) {
        for (int previousCount = 0;
                !Polling.pollUntil(this::tryAcquire, timeout);
                previousCount = restartedPeers.size()) {
            if (restartedPeers.size() == previousCount) {
                throw new ClusterException(
                        "timeout after %s: %s".formatted(Durations.formatDuration(timeout), describeRefusal()));
            }
        }
    }

    /** Returns true only for statuses that were read while the claim was visible. */
    boolean tryAcquire() {
        awaitedPeers = peerStatusSource.get().stream()
                .filter(peer -> peer.restarting() || !peer.state().isSettled())
                .toList();
        awaitedPeers.stream()
                .filter(peer -> peer.restarting() && !peer.state().isSettled())
                .forEach(peer -> restartedPeers.add(peer.id()));
        refuseIfPeerHasFailed();
        if (awaitedPeers.stream()
                .anyMatch(peer -> !peer.state().isSettled() || peer.id().compareTo(nodeId) < 0)) {
            close();
            return false;
        }
        if (claim == null) {
            claim = ProcessLock.tryAcquire(lockFile).orElse(null);
            return false;
        }
        if (!awaitedPeers.isEmpty()) {
            return false;
        }
        obstacles = obstacleSource.get();
        if (!obstacles.isEmpty()) {
            close();
        }
        return obstacles.isEmpty();
    }

    private void refuseIfPeerHasFailed() {
        if (awaitedPeers.stream()
                .noneMatch(peer -> !peer.restarting()
                        && (peer.state() == NodeStatus.State.DOWN || peer.state() == NodeStatus.State.FAILING))) {
            noFailedPeerNanos = System.nanoTime();
        } else if (System.nanoTime() - noFailedPeerNanos > FAILED_PEER_TIMEOUT.toNanos()) {
            throw new ClusterException(describeRefusal());
        }
    }

    private String describeRefusal() {
        if (awaitedPeers.isEmpty() && !obstacles.isEmpty()) {
            return "the cluster may stop saving edits without this node: id=%s%n%s"
                    .formatted(nodeId, String.join("\n", obstacles));
        }
        return awaitedPeers.isEmpty()
                ? "another command is restarting the node: id=" + nodeId
                : "a node is restarted only while all others of its role serve: id=%s%n%s"
                        .formatted(
                                nodeId,
                                awaitedPeers.stream()
                                        .map(peer -> peer.restarting()
                                                ? peer.id() + " is restarting or stopping"
                                                : peer.describeState())
                                        .collect(Collectors.joining("\n")));
    }

    private static List<String> fetchObstacles(Cluster cluster, NodeId nodeId) {
        ClusterHealth health = cluster.fetchHealthForTurn();
        var obstacles = new ArrayList<>(health.listRestartObstacles(nodeId));
        obstacles.addAll(health.listUnconfirmedCopies(Set.of(nodeId), cluster::fetchUnderReplicatedCount));
        return obstacles;
    }

    private static List<NodeStatus> fetchPeerStatuses(Cluster cluster, NodeId nodeId) {
        ClusterConfig config = cluster.getConfig();
        return selectPeers(nodeId, cluster.fetchStatuses(config.getNodes(nodeId.role())), config::isRetiring);
    }

    /** Omits a retiring peer that has stopped, unless its replacement is still waiting for its vote or its partitions. */
    static List<NodeStatus> selectPeers(NodeId nodeId, List<NodeStatus> statuses, Predicate<NodeId> isRetiring) {
        boolean hasStandby = statuses.stream().anyMatch(status -> status.state() == NodeStatus.State.STANDBY);
        boolean needsRetiringPeers = hasStandby || nodeId.role() == Role.CHUNKSTORE;
        return statuses.stream()
                .filter(status -> !status.id().equals(nodeId)
                        && (needsRetiringPeers || status.hasAnswered() || !isRetiring.test(status.id())))
                .toList();
    }
}
