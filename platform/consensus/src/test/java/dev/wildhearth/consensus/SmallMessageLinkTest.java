package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Links that pass heartbeats, handshakes and the transport's padding, but no large append. Durations are simulated. */
class SmallMessageLinkTest {
    private static final int MAX_MESSAGE_BYTES = 4000;
    private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(20);

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    /** In a group of five, one follower shares the leader's side, and has the longest log with it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void majorityReplacesLeaderWhoseLargeAppendsAreLost(int seed) {
        int replicaCount = seed % 2 == 0 ? 3 : 5;
        SimulatedGroup group = SimulatedGroup.startServing(seed, replicaCount);
        List<SimulatedNode> majority = group.getFollowers().subList(0, replicaCount / 2 + 1);
        limitLinks(group, majority);

        runLargeCommands(group, FAILOVER_TIMEOUT);
        int committedCount = group.history.getSize();
        int term = getTerm(group);
        runLargeCommands(group, FAILOVER_TIMEOUT);

        assertThat(group.waitForLeader()).isIn(majority);
        assertThat(group.history.getSize()).isGreaterThan(committedCount + 50);
        assertThat(getTerm(group)).isEqualTo(term);
        group.simulation.getNetwork().heal();
        group.waitUntilConverged();
    }

    @Test
    void followerWithoutLargeAppendsReportsProblemUntilItHasThem() {
        // With the default settings, no small snapshot replaces the appends.
        var group = new SimulatedGroup(1, 3, UnaryOperator.identity(), ConsensusSettings.DEFAULTS);
        group.waitUntilConverged();
        group.simulation.runFor(Duration.ofSeconds(1));
        SimulatedNode follower = group.getFollowers().getFirst();
        int term = getTerm(group);
        limitLinks(group, List.of(follower));

        runLargeCommands(group, Duration.ofSeconds(5));
        for (int second = 0; second < 20; second++) {
            for (SimulatedNode node : group.getNodes()) {
                assertThat(group.getService(node).getReplica().getProblems())
                        .as("id=%s second=%d", node.getId(), second)
                        .hasSize(node.equals(follower) ? 1 : 0);
            }
            runLargeCommands(group, Duration.ofSeconds(1));
        }

        assertThat(getTerm(group)).isEqualTo(term);
        group.simulation.getNetwork().heal();
        group.waitUntilConverged();
        group.simulation.runFor(Duration.ofSeconds(1));
        assertThat(group.getService(follower).getReplica().getProblems()).isEmpty();
    }

    @Test
    void leaderKeepsTermWhileAllDisksAreSlow() {
        SimulatedGroup group = SimulatedGroup.startServing(3);
        SimulatedNode leader = group.waitForLeader();
        int term = getTerm(group);
        group.getNodes().forEach(node -> node.getDisk().setSyncDelay(Duration.ofSeconds(15)));

        group.commitCommands(1);

        assertThat(group.waitForLeader()).isEqualTo(leader);
        assertThat(getTerm(group)).isEqualTo(term);
    }

    private static int getTerm(SimulatedGroup group) {
        return group.getService(group.waitForLeader()).getReplica().getTerm();
    }

    /** Limits the links between {@code side} and the other replicas. */
    private static void limitLinks(SimulatedGroup group, List<SimulatedNode> side) {
        for (SimulatedNode inner : side) {
            for (SimulatedNode outer : group.getNodes()) {
                if (!side.contains(outer)) {
                    group.simulation.getNetwork().limitMessageSize(inner.getId(), outer.getId(), MAX_MESSAGE_BYTES);
                    group.simulation.getNetwork().limitMessageSize(outer.getId(), inner.getId(), MAX_MESSAGE_BYTES);
                }
            }
        }
    }

    private static void runLargeCommands(SimulatedGroup group, Duration duration) {
        Duration interval = Duration.ofMillis(250);
        for (long count = duration.dividedBy(interval); count > 0; count--) {
            group.getLeaders().forEach(leader -> group.getService(leader).proposeCommand(2 * MAX_MESSAGE_BYTES));
            group.simulation.runFor(interval);
        }
    }
}
