package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.consensus.StateMachine;
import dev.wildhearth.consensus.rejoin.RejoinState;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.consensus.storage.Snapshot;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Routes a replica's messages, ticks and committed entries to its current role. It applies Raft's term rules to every
 * message, and delays each vote and acknowledgement until the writes behind it are durable.
 */
public final class RaftReplica implements Replica {
    private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

    private final NodeContext context;
    private final StateMachine stateMachine;
    private final LeadershipListener listener;
    private final RaftCore core;
    private final RaftContext raft;
    private final Election election;
    private final LogCompactor compactor;
    private final ReplicaGauges gauges;
    /** Is set from winning an election until stepping down. */
    private @Nullable Leader leader;
    /** Whether {@code leader} has applied an entry of its term, and so has been announced to the listener. */
    private boolean isLeadershipAnnounced;

    /**
     * Whether the local log is durable up to the rejoin entry. Entries are applied once others have stored them, so
     * until then this disk may still be empty or old, and the group cannot tolerate the loss of another.
     */
    private boolean isRejoinDurable;

    private boolean isStopping;

    private RaftReplica(
            NodeContext context, ConsensusSettings settings, StateMachine stateMachine, LeadershipListener listener)
            throws IOException {
        this.context = context;
        this.stateMachine = stateMachine;
        this.listener = listener;
        ReplicaStore.Opened opened = ReplicaStore.open(context, settings.segmentBytes());
        core = new RaftCore(context, settings, opened.store(), opened.state(), new CommitListener());
        raft = new RaftContext(
                context,
                settings,
                core,
                opened.store(),
                new PeerConnections(context, new PeerListener()),
                new RejoinState(
                        context.nodeId(),
                        context.random().nextLong(),
                        opened.state().isRejoinOverridden()),
                context.loop().createBlockingExecutor("raft-transfer", 1));
        election = new Election(raft, this::startLeading);
        compactor = new LogCompactor(raft, stateMachine);
        gauges = new ReplicaGauges(raft);
    }

    /** Reads the disk, then starts the replica on a later iteration of the event loop. */
    public static Replica start(
            NodeContext context, ConsensusSettings settings, StateMachine stateMachine, LeadershipListener listener)
            throws IOException {
        var replica = new RaftReplica(context, settings, stateMachine, listener);
        context.loop().execute(replica::joinGroup);
        return replica;
    }

    @Override
    public void propose(byte[] command) {
        if (command.length > MAX_COMMAND_BYTES) {
            throw new IllegalArgumentException(
                    "command is too large: length=%d maxCommandBytes=%d".formatted(command.length, MAX_COMMAND_BYTES));
        }
        if (leader != null && isLeadershipAnnounced) {
            leader.propose(command);
        }
    }

    @Override
    public boolean isOverloaded() {
        return leader != null && leader.isOverloaded();
    }

    @Override
    public void confirmLeadership(Runnable onConfirmed) {
        if (leader != null && isLeadershipAnnounced) {
            leader.confirmLeadership(onConfirmed);
        }
    }

    @Override
    public int getTerm() {
        return core.getTerm();
    }

    @Override
    public Optional<NodeId> getLeaderHint() {
        return core.getLeader();
    }

    @Override
    public List<NodeId> getMembers() {
        return core.getCommittedMembership().voters();
    }

    @Override
    public State getState() {
        if (!isRejoinDurable || !getMembers().contains(context.nodeId())) {
            return State.RECOVERING;
        }
        return isStopping ? State.STOPPING : State.SERVING;
    }

    @Override
    public boolean isLeader() {
        return isLeadershipAnnounced;
    }

    /** The replica keeps voting and following until its process exits, which speeds up the successor's election. */
    @Override
    public void stop(Runnable onStopped) {
        isStopping = true;
        election.disableCampaigning();
        context.loop().execute(() -> {
            if (leader == null) {
                onStopped.run();
            } else {
                leader.transferLeadership();
                awaitSuccessor(2 * RaftContext.TICKS_PER_TIMEOUT, onStopped);
            }
        });
    }

    private void awaitSuccessor(int remainingTicks, Runnable onStopped) {
        if (remainingTicks == 0 || (leader == null && core.getLeader().isPresent())) {
            onStopped.run();
        } else {
            context.loop().schedule(raft.getTickPeriod(), () -> awaitSuccessor(remainingTicks - 1, onStopped));
        }
    }

    private void joinGroup() {
        core.start();
        LOGGER.info(
                "Recovering: node={} term={} lastIndex={} voters={} status={}",
                context.nodeId(),
                core.getTerm(),
                core.getLastIndex(),
                core.getVoters(),
                raft.getLocalStatus());
        raft.peers().acceptConnections();
        context.loop().scheduleRepeating(raft.getTickPeriod(), this::handleTick);
        handleTick();
    }

    private void handleTick() {
        raft.peers().updateConnections(core.getPeers());
        if (leader == null) {
            election.handleTick();
        } else {
            leader.handleTick();
        }
        gauges.updateValues(isLeadershipAnnounced);
    }

    private void startLeading() {
        LOGGER.info("Elected leader: node={} term={}", context.nodeId(), core.getTerm());
        leader = new Leader(raft, stateMachine.isServedByFollowers(), reason -> becomeFollower(core.getTerm(), reason));
        leader.start();
    }

    private void becomeFollower(int term, String reason) {
        core.becomeFollower(term, Optional.empty());
        election.resetTimeout();
        if (leader != null) {
            LOGGER.info("Stepping down: node={} term={} reason={}", context.nodeId(), term, reason);
            leader.close();
            leader = null;
        }
        if (isLeadershipAnnounced) {
            isLeadershipAnnounced = false;
            listener.onLeadershipLost();
        }
    }

    private void applyRejoin(Operation.Rejoin operation) {
        raft.rejoin().applyRejoin(operation);
        if (raft.rejoin().hasRejoined()) {
            raft.store().runWhenDurable(() -> isRejoinDurable = true);
        }
    }

    private final class CommitListener implements RaftCore.Listener {
        @Override
        public void applyEntry(LogRecord.Entry entry) {
            switch (entry.operation()) {
                case Operation.Commands(var commands) -> commands.forEach(stateMachine::apply);
                case Operation.Rejoin rejoin -> applyRejoin(rejoin);
                case Membership _ -> {}
            }
            compactor.handleAppliedEntry(entry, leader);
            if (leader != null && !isLeadershipAnnounced && entry.term() == core.getTerm()) {
                isLeadershipAnnounced = true;
                listener.onLeadershipGained();
            }
        }

        @Override
        public void restoreSnapshot(Snapshot snapshot) {
            stateMachine.restoreSnapshot(
                    snapshot.parts().stream().map(Supplier::get).toList());
            compactor.startInterval();
        }
    }

    private final class PeerListener implements PeerConnections.Listener {
        @Override
        public void onRequest(Connection<RaftResponse> connection, RaftRequest request) {
            NodeId peer = connection.getPeer();
            if (!acceptTerm(request.term())) {
                connection.send(createResponse(new RaftResponse.StaleTerm()));
                return;
            }
            switch (request.body()) {
                case RaftRequest.PreVote preVote -> {
                    if (election.handlePreVote(peer, preVote)) {
                        connection.send(createResponse(new RaftResponse.PreVoteGranted()));
                    }
                }
                case RaftRequest.Vote vote -> {
                    if (core.grantVote(peer, vote)) {
                        election.resetTimeout();
                        respondWhenDurable(connection, new RaftResponse.VoteGranted());
                    }
                }
                case RaftRequest.TimeoutNow _ -> election.startCandidacy();
                case RaftRequest.Heartbeat(long round) -> {
                    election.followLeader(peer);
                    Optional<Operation.Rejoin> rejoin = raft.rejoin().hasRejoined()
                            ? Optional.empty()
                            : Optional.of(raft.rejoin().getOperation());
                    connection.send(createResponse(new RaftResponse.HeartbeatAck(
                            round, core.getCommitIndex(), raft.store().hasPendingWrites(), rejoin)));
                }
                case RaftRequest.Append append -> {
                    election.followLeader(peer);
                    RaftResponse.Body result = core.handleAppend(peer, append);
                    if (append.sequence() != 0) {
                        respondWhenDurable(connection, result);
                    }
                }
                case RaftRequest.InstallSnapshot install -> {
                    election.followLeader(peer);
                    core.handleInstallSnapshot(peer, install)
                            .ifPresent(result -> respondWhenDurable(connection, result));
                }
            }
        }

        @Override
        public void onResponse(NodeId peer, RaftResponse response) {
            if (!acceptTerm(response.term())) {
                return;
            }
            if (leader != null) {
                leader.handleResponse(peer, response);
            } else if (response.body() instanceof RaftResponse.PreVoteGranted) {
                election.countPreVote(peer, response.status());
            } else if (response.body() instanceof RaftResponse.VoteGranted) {
                election.countVote(peer, response.status());
            }
        }

        @Override
        public void onDisconnect(NodeId peer) {
            if (leader == null && core.getLeader().equals(Optional.of(peer))) {
                election.suspectLeader();
            }
        }

        /** Adopts a higher {@code term}, and returns whether {@code term} is now the current one. */
        private boolean acceptTerm(int term) {
            if (term > core.getTerm()) {
                becomeFollower(term, "a peer has a higher term");
            }
            return term == core.getTerm();
        }

        private void respondWhenDurable(Connection<RaftResponse> connection, RaftResponse.Body body) {
            RaftResponse response = createResponse(body);
            raft.store().runWhenDurable(() -> connection.send(response));
        }

        private RaftResponse createResponse(RaftResponse.Body body) {
            return new RaftResponse(core.getTerm(), raft.getLocalStatus(), body);
        }
    }
}
