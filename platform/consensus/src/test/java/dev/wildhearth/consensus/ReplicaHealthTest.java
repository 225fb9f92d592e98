package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaHealthTest {
    private static final Duration STALL = Duration.ofSeconds(20);

    private final SimulatedGroup group = SimulatedGroup.startServing(3);

    @Test
    void reportsNoProblemWhileIdle() {
        group.simulation.runFor(STALL);

        assertHealthy(group.getNodes());
    }

    @Test
    void leaderWithStalledFsyncReportsItAndHandsOver() {
        SimulatedNode leader = group.waitForLeader();
        List<SimulatedNode> followers = group.getFollowers();
        leader.getDisk().setSyncDelay(STALL);

        group.commitCommands(1);
        group.simulation.runFor(Duration.ofSeconds(5));

        assertThat(listProblems(leader)).singleElement().asString().contains("has stalled");
        assertThat(leader.getMetrics().getValue("raft_oldest_write_age_milliseconds"))
                .isGreaterThan(4000);
        assertThat(group.waitForLeader()).isIn(followers);
        assertHealthy(followers);
        leader.getDisk().setSyncDelay(Duration.ofMillis(1));
        group.simulation.runFor(STALL);
        assertHealthy(group.getNodes());
    }

    @Test
    void everyReplicaReportsThatFullDisksStopCommits() {
        SimulatedNode leader = group.waitForLeader();
        List<SimulatedNode> followers = group.getFollowers();
        followers.forEach(node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes()));

        group.getService(leader).proposeCommand(100);
        group.simulation.runFor(Duration.ofSeconds(5));

        for (SimulatedNode node : group.getNodes()) {
            assertThat(listProblems(node).getLast()).contains("not committing");
            assertThat(node.getMetrics().getValue("raft_committing")).isZero();
        }
        assertThat(listProblems(followers.getFirst()).getFirst()).contains("cannot write the log");
    }

    private void assertHealthy(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            assertThat(listProblems(node)).isEmpty();
            assertThat(node.getMetrics().getValue("raft_committing")).isOne();
        }
    }

    private List<String> listProblems(SimulatedNode node) {
        return group.getService(node).getReplica().getProblems();
    }
}
