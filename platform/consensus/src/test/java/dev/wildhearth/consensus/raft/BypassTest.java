package dev.wildhearth.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.RaftReplicaFactory;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.consensus.StateMachine;
import dev.wildhearth.consensus.rejoin.VoterStatus;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A real leader with scripted followers, whose two connections can deliver answers of different processes in any order. */
class BypassTest implements StateMachine, Replica.LeadershipListener {
    private static final List<NodeId> MEMBERS = IntStream.range(0, 3)
            .mapToObj(index -> new NodeId(Role.LOCK, index))
            .toList();

    private final Simulation simulation = new Simulation(1);
    private int appliedCount;

    /** Grants every vote and accepts every entry. */
    private final class ScriptedFollower {
        final SimulatedNode node;
        VoterStatus status = VoterStatus.ACTIVE;
        boolean answersHeartbeats = true;
        Connection<RaftResponse> orderedConnection;
        /** Sends the first withheld answer on the bypass. */
        Runnable bypassAnswerSender;

        ScriptedFollower(NodeId nodeId) {
            node = simulation.addNode(nodeId);
            node.start()
                    .network()
                    .listen(PeerConnections.createProtocol(Role.LOCK), connection -> new ConnectionHandler<>() {
                        @Override
                        public void onMessage(RaftRequest request) {
                            if (!(request.body() instanceof RaftRequest.RetirementQuery)) {
                                answerRequest(connection, request);
                            }
                        }

                        @Override
                        public void onClose() {}
                    });
        }

        private void answerRequest(Connection<RaftResponse> connection, RaftRequest request) {
            var response = new RaftResponse(
                    request.term(),
                    status,
                    switch (request.body()) {
                        case RaftRequest.PreVote _ -> new RaftResponse.PreVoteGranted();
                        case RaftRequest.Vote _ -> new RaftResponse.VoteGranted();
                        case RaftRequest.Heartbeat heartbeat ->
                            new RaftResponse.HeartbeatAck(
                                    heartbeat.round(), 0, true, Optional.empty(), ClientRank.LOWEST, Optional.empty());
                        case RaftRequest.Append append -> {
                            orderedConnection = connection;
                            yield new RaftResponse.AppendAccepted(
                                    append.sequence(),
                                    append.previousEntry().index()
                                            + append.entries().size());
                        }
                        default -> throw new IllegalStateException("unexpected request: request=" + request);
                    });
            if (answersHeartbeats || !(request.body() instanceof RaftRequest.Heartbeat)) {
                connection.send(response);
            } else if (bypassAnswerSender == null && !connection.equals(orderedConnection)) {
                bypassAnswerSender = () -> connection.send(response);
            }
        }
    }

    @Test
    void lateAnswerOfCrashedProcessDoesNotMakeItsSuccessorActive() throws IOException {
        SimulatedNode leaderNode = simulation.addNode(MEMBERS.get(0));
        var restartingFollower = new ScriptedFollower(MEMBERS.get(1));
        var lostFollower = new ScriptedFollower(MEMBERS.get(2));
        RaftReplicaFactory.bootstrapGroup(leaderNode.getDisk(), 1, MEMBERS);
        var settings = new ConsensusSettings(Duration.ofSeconds(1), Duration.ofMillis(1), 8192, 100, 2048);
        Replica leader = new RaftReplicaFactory(leaderNode.start(), 1, settings).startReplica(this, this);
        simulation.waitUntil(
                () -> leader.isLeader() && leader.getState() == Server.State.SERVING, Duration.ofSeconds(30));
        lostFollower.node.crash();
        restartingFollower.answersHeartbeats = false;
        simulation.waitUntil(() -> restartingFollower.bypassAnswerSender != null, Duration.ofSeconds(1));

        restartingFollower.status = VoterStatus.RECOVERING;
        leaderNode.getDisk().setSyncDelay(Duration.ofMillis(30));
        leader.propose(new byte[1]);
        simulation.runFor(Duration.ofMillis(15));
        restartingFollower.bypassAnswerSender.run();
        simulation.runFor(Duration.ofMillis(50));

        assertThat(appliedCount).isZero();
        restartingFollower.status = VoterStatus.ACTIVE;
        restartingFollower.answersHeartbeats = true;
        simulation.waitUntil(() -> appliedCount == 1, Duration.ofSeconds(1));
    }

    @Override
    public void apply(byte[] command) {
        appliedCount++;
    }

    @Override
    public List<Supplier<byte[]>> takeSnapshot() {
        return List.of();
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {}

    @Override
    public void onLeadershipGained() {}

    @Override
    public void onLeadershipLost() {}
}
