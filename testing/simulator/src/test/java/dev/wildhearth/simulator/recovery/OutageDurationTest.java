package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.PlayerClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounds the simulated time, which consists of timeouts and round trips, for which each kind of fault delays edits. */
class OutageDurationTest {
    private static final int FAULT_MILLIS = 6000;
    private static final int EDIT_INTERVAL_MILLIS = 50;

    enum FaultType {
        KILL,
        PAUSE,
        STOP,
        SLOW_DISK,
        INBOUND_PARTITION,
        OUTBOUND_PARTITION,
        PARTITION
    }

    private final TestCluster cluster = new TestCluster();
    private final Map<PlayerClient, Action> actionsByPlayer = new LinkedHashMap<>();
    private long maxLatencyNanos;

    @BeforeEach
    void startPlayerForEachWorker() {
        for (NodeId workerId : cluster.servers.getNodeIds(Role.WORKER)) {
            Action action = Actions.triggerExplosion(
                    List.of(cluster.findOwnedPosition(workerId).orElseThrow()), 1);
            actionsByPlayer.put(cluster.startClient(workerId.index() + 1L, workerId.index() % 2), action);
        }
        actionsByPlayer.forEach(cluster::saveEdit);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({
        "LOCK, KILL, 100",
        "LOCK, PAUSE, 400",
        "LOCK, STOP, 100",
        "LOCK, SLOW_DISK, 100",
        "LOCK, INBOUND_PARTITION, 400",
        "LOCK, OUTBOUND_PARTITION, 400",
        "COMMITLOG, KILL, 100",
        "COMMITLOG, PAUSE, 400",
        "COMMITLOG, STOP, 100",
        "COMMITLOG, SLOW_DISK, 100",
        "COMMITLOG, INBOUND_PARTITION, 400",
        "COMMITLOG, OUTBOUND_PARTITION, 400",
        "CHUNKSTORE, KILL, 100",
        "CHUNKSTORE, PARTITION, 100",
        "WORKER, KILL, 200",
        "WORKER, STOP, 100",
        "WORKER, INBOUND_PARTITION, 1900",
        "WORKER, OUTBOUND_PARTITION, 1700",
        "GATEWAY, KILL, 1200",
        "GATEWAY, INBOUND_PARTITION, 3300",
        "GATEWAY, OUTBOUND_PARTITION, 3300"
    })
    void boundsLatencyDuringFaultOfOneNode(Role role, FaultType type, long maxLatencyMillis) {
        assertThat(measureMaxLatencyMillis(type, List.of(selectTarget(role)))).isLessThan(maxLatencyMillis);
    }

    @ParameterizedTest
    @CsvSource({"KILL, 1800", "PARTITION, 3300"})
    void boundsLatencyDuringFaultOfOneNodeOfEachRole(FaultType type, long maxLatencyMillis) {
        List<ClusterNode> targets = EnumSet.complementOf(EnumSet.of(Role.ADMIN)).stream()
                .map(this::selectTarget)
                .toList();

        assertThat(measureMaxLatencyMillis(type, targets)).isLessThan(maxLatencyMillis);
    }

    @Test
    void savesEditsSoonAfterAllNodesRestart() {
        assertThat(measureMaxLatencyMillis(FaultType.KILL, cluster.servers.getNodes()))
                .isLessThan(FAULT_MILLIS + 2000);
    }

    @ParameterizedTest
    @CsvSource({"LOCK", "COMMITLOG"})
    void keepsPlayersConnectedWhileNoReplicaIsReachable(Role role) {
        assertThat(measureMaxLatencyMillis(FaultType.PARTITION, cluster.servers.getNodes(role)))
                .isLessThan(FAULT_MILLIS + 1000);
        assertThat(cluster.servers.getTrace().getCounts()).containsEntry("logins", (long) actionsByPlayer.size());
    }

    /** Returns the leader, or the first node of a role that has none. */
    private ClusterNode selectTarget(Role role) {
        List<ClusterNode> nodes = cluster.servers.getNodes(role);
        return nodes.stream().filter(ClusterNode::isLeader).findFirst().orElse(nodes.getFirst());
    }

    private long measureMaxLatencyMillis(FaultType type, List<ClusterNode> targets) {
        submitEdits(500);
        Runnable reversal = injectFault(type, targets);
        submitEdits(FAULT_MILLIS);
        reversal.run();
        submitEdits(2000);
        cluster.waitUntil(() -> actionsByPlayer.keySet().stream()
                .allMatch(player -> player.getSdk().getPendingEditCount() == 0));
        cluster.assertInvariantsHold();
        return TimeUnit.NANOSECONDS.toMillis(maxLatencyNanos);
    }

    private Runnable injectFault(FaultType type, List<ClusterNode> targets) {
        List<NodeId> targetIds = targets.stream().map(ClusterNode::getId).toList();
        List<NodeId> otherIds = cluster.servers.getNodes().stream()
                .filter(node -> !targets.contains(node))
                .map(ClusterNode::getId)
                .toList();
        return switch (type) {
            case KILL -> applyToNodes(targets, ClusterNode::crashProcess, ClusterNode::ensureRunning);
            case PAUSE -> applyToNodes(targets, ClusterNode::pauseProcess, ClusterNode::ensureRunning);
            case STOP -> applyToNodes(targets, ClusterNode::stopProcess, ClusterNode::ensureRunning);
            case SLOW_DISK ->
                applyToNodes(
                        targets,
                        node -> node.getMachine().getDisk().setSyncDelay(Duration.ofMillis(500)),
                        node -> node.getMachine().getDisk().setSyncDelay(Duration.ZERO));
            case INBOUND_PARTITION ->
                cluster.links.blockOneWay(otherIds, targetIds).reversal();
            case OUTBOUND_PARTITION ->
                cluster.links.blockOneWay(targetIds, otherIds).reversal();
            case PARTITION -> cluster.links.blockBothWays(targetIds, otherIds).reversal();
        };
    }

    private static Runnable applyToNodes(
            List<ClusterNode> nodes, Consumer<ClusterNode> fault, Consumer<ClusterNode> reversal) {
        nodes.forEach(fault);
        return () -> nodes.forEach(reversal);
    }

    /** Players rotate through the workers' areas, so each edit needs the lock service, the commit log and a store. */
    private void submitEdits(int durationMillis) {
        var actions = new ArrayList<>(actionsByPlayer.values());
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += EDIT_INTERVAL_MILLIS) {
            Collections.rotate(actions, 1);
            Iterator<Action> nextActions = actions.iterator();
            actionsByPlayer.keySet().forEach(player -> submitEditIfIdle(player, nextActions.next()));
            cluster.runMillis(EDIT_INTERVAL_MILLIS);
        }
    }

    private void submitEditIfIdle(PlayerClient player, Action action) {
        long startNanos = cluster.simulation.getNowNanos();
        if (player.getSdk().getPendingEditCount() == 0) {
            player.getSdk().submit(action, result -> {
                assertThat(result.isSaved()).isTrue();
                maxLatencyNanos = Math.max(maxLatencyNanos, cluster.simulation.getNowNanos() - startNanos);
            });
        }
    }
}
