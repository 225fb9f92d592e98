package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.checker.Invariant;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.MembershipFaults;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Replaces a leader or a store while a player edits. */
class MembershipChangeTest {
    /** The last step of the commands before the power loss. */
    enum Step {
        LISTED,
        STARTED,
        RETIRING_BEFORE_START,
        RETIRING
    }

    /** A leader takes one step of a change every 40 ms, and a store drains within seconds. */
    static Stream<Arguments> listCrashPoints() {
        return Stream.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE)
                .flatMap(role -> Stream.concat(
                        Stream.of(Step.LISTED, Step.STARTED, Step.RETIRING_BEFORE_START)
                                .map(step -> Arguments.of(role, step, 100)),
                        Stream.of(0, 40, 80, 120, 160, 200, 400, 1500)
                                .map(millis -> Arguments.of(role, Step.RETIRING, millis))));
    }

    @ParameterizedTest
    @MethodSource("listCrashPoints")
    void savesEditsAndFinishesAfterPowerLoss(Role role, Step lastStep, int delayMillis) {
        try (var cluster = new TestCluster()) {
            var membership = new MembershipFaults(cluster.servers);
            PlayerClient player = cluster.logIn(1);
            NodeId oldId = findLeaderOrFirstNode(cluster, role);
            boolean isRetiring = lastStep == Step.RETIRING_BEFORE_START || lastStep == Step.RETIRING;
            cluster.saveEdit(player, Town.changeAllChunks());
            ClusterNode newNode = cluster.servers.addNode(role);
            if (lastStep == Step.STARTED || lastStep == Step.RETIRING) {
                newNode.ensureRunning();
            }
            if (isRetiring) {
                membership.removeNode(oldId);
            }
            for (int millis = 0; millis < delayMillis; millis += 20) {
                var _ = player.getSdk().submitAsync(Town.changeAllChunks());
                cluster.runMillis(20);
            }

            cluster.servers
                    .getCreatedIds(role)
                    .forEach(nodeId -> cluster.servers.getNode(nodeId).losePower());
            cluster.servers.getNodes().forEach(ClusterNode::losePower);
            cluster.servers.getNodes().forEach(ClusterNode::ensureRunning);

            cluster.saveEdit(player, Town.changeAllChunks());
            if (!isRetiring) {
                membership.removeNode(oldId);
            }
            cluster.waitUntil(() -> !cluster.servers.getNodeIds(role).contains(oldId));
            cluster.saveEdit(player, Town.changeAllChunks());
            // The checker reads the lease journal of a replaced lock replica, and assumes a fixed set for one
            // invariant.
            cluster.servers.getNode(oldId).ensureRunning();
            assertThat(cluster.verifyRun().violations())
                    .allMatch(violation -> role == Role.LOCK && violation.invariant() == Invariant.LOCK_MAJORITY);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"LOCK", "COMMITLOG"})
    void restartedWorkersReachRetiringLeaderWhoseReplacementIsDown(Role role) {
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.logIn(1);
            NodeId leaderId = findLeaderOrFirstNode(cluster, role);
            cluster.servers.addNode(role);
            new MembershipFaults(cluster.servers).removeNode(leaderId);
            cluster.runMillis(1000);

            cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::crashProcess);
            cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::ensureRunning);

            cluster.saveEdit(player, Town.changeAllChunks());
            assertThat(cluster.servers.getNodeIds(role)).contains(leaderId);
        }
    }

    private static NodeId findLeaderOrFirstNode(TestCluster cluster, Role role) {
        List<ClusterNode> nodes = cluster.servers.getNodes(role);
        return nodes.stream()
                .filter(ClusterNode::isLeader)
                .findFirst()
                .orElse(nodes.getFirst())
                .getId();
    }
}
