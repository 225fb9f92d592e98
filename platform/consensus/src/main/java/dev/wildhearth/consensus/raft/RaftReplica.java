package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.consensus.StateMachine;
import dev.wildhearth.consensus.TransferProtocol;
import dev.wildhearth.consensus.rejoin.RejoinState;
import dev.wildhearth.consensus.storage.GroupIdentity;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.consensus.storage.Snapshot;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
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
    private final ReplicaHealth health;
    private final Retirement retirement;
    private final CommitGuard commitGuard;
    private final FollowerApplier applier;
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

    /** The rank at the latest tick. */
    private final FlapDetector flapDetector = new FlapDetector();

    private ClientRank clientRank = ClientRank.LOWEST;
    /** Whether a leader has contradicted committed entries. The process fails once its commit index is durable. */
    private boolean isHalting;

    private RaftReplica(
            NodeContext context,
            GroupIdentity identity,
            ConsensusSettings settings,
            StateMachine stateMachine,
            LeadershipListener listener)
            throws IOException {
        this.context = context;
        this.stateMachine = stateMachine;
        this.listener = listener;
        ReplicaStore.Opened opened = ReplicaStore.open(context, identity, settings.segmentBytes());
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
                new StealMeter(context.loop()),
                context.loop().createBlockingExecutor("raft-transfer", 1));
        election = new Election(raft, this::startLeading);
        compactor = new LogCompactor(raft, stateMachine);
        gauges = new ReplicaGauges(raft);
        health = new ReplicaHealth(raft);
        retirement = new Retirement(raft);
        commitGuard = new CommitGuard(raft);
        applier = new FollowerApplier(raft);
    }

    /** Reads the disk, then starts the replica on a later iteration of the event loop. */
    public static RaftReplica start(
            NodeContext context,
            GroupIdentity identity,
            ConsensusSettings settings,
            StateMachine stateMachine,
            LeadershipListener listener)
            throws IOException {
        var replica = new RaftReplica(context, identity, settings, stateMachine, listener);
        context.loop().execute(replica::joinGroup);
        return replica;
    }

    /** Returns the entries that are in memory now, in no particular order. */
    public List<LogRecord.Entry> listEntries() {
        return core.streamEntries().toList();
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
    public boolean hasMemoryFor(long byteCount) {
        return leader != null && leader.hasMemoryFor(byteCount);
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
        Membership membership = core.getCommittedMembership();
        if (retirement.isRetired()) {
            return State.RETIRED;
        }
        if (!isRejoinDurable) {
            return State.RECOVERING;
        }
        if (membership.voters().contains(context.nodeId())) {
            return isStopping ? State.STOPPING : State.SERVING;
        }
        return MembershipPlanner.needsPromotion(membership) ? State.RECOVERING : State.STANDBY;
    }

    @Override
    public Reachability getReachability() {
        return Reachability.ofConnections(0, raft.peers().listConnectedPeers(), listener.listConnectedClients());
    }

    @Override
    public List<String> getProblems() {
        return retirement.isRetired() ? List.of() : health.listProblems();
    }

    @Override
    public Duration getOldestWriteAge() {
        return raft.store().getOldestWriteAge();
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
                leader.getTransfer().startAttempt("the leader is stopping");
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
        context.network()
                .listen(TransferProtocol.PROTOCOL, connection -> new TransferHandler(() -> leader, connection));
        context.loop().scheduleRepeating(raft.getTickPeriod(), this::handleTick);
        handleTick();
    }

    private void handleTick() {
        raft.stealMeter().handleTick();
        Collection<NodeId> clients = listener.listConnectedClients();
        clientRank = ClientRank.of(
                clients,
                flapDetector.listStableClients(clients, context.loop().getMonotonicNanos()),
                listener.hasUsableWorker(),
                context.topology());
        raft.peers().updateConnections(isParticipating() ? retirement.listPeers() : List.of());
        if (leader != null && isCutOffByFailedLinks(leader)) {
            election.deferCampaigns();
            raft.peers().updateConnections(List.of());
            becomeFollower(core.getTerm(), "no quorum receives entries");
        } else if (leader != null) {
            leader.handleTick(clientRank);
        } else if (isParticipating()) {
            election.handleTick();
            retirement.handleTick();
        }
        health.handleTick();
        gauges.updateValues(isLeadershipAnnounced);
    }

    private boolean isCutOffByFailedLinks(Leader currentLeader) {
        return !health.isCommitting() && currentLeader.getFollowers().hasLostMajorityToFailedLinks();
    }

    private boolean isParticipating() {
        return !retirement.isRetired() && !isHalting;
    }

    private void leaveGroup(String reason) {
        election.disableCampaigning();
        becomeFollower(core.getTerm(), reason);
    }

    /** The stored commit index makes every later process of this replica stop too, instead of truncating the log. */
    private void haltAfterConflict(NodeId staleLeader, String conflict) {
        isHalting = true;
        leaveGroup("the leader lacks committed entries");
        raft.store().saveCommitIndex();
        raft.store().runWhenDurable(() -> {
            throw new IllegalStateException(CommitGuard.describeLoss("leader=" + staleLeader + " " + conflict));
        });
    }

    private void startLeading() {
        LOGGER.info("Elected leader: node={} term={}", context.nodeId(), core.getTerm());
        applier.cancelBacklog();
        leader = new Leader(
                raft, health, stateMachine.isServedByFollowers(), reason -> becomeFollower(core.getTerm(), reason));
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
            if (retirement.hasPeerRetired(peer)) {
                connection.send(createResponse(new RaftResponse.Retired()));
                return;
            }
            if (!isParticipating() || request.body() instanceof RaftRequest.RetirementQuery) {
                return;
            }
            if (!acceptTerm(request.term())) {
                connection.send(createResponse(new RaftResponse.StaleTerm()));
                return;
            }
            commitGuard
                    .findConflict(request.body())
                    .ifPresentOrElse(
                            conflict -> haltAfterConflict(peer, conflict),
                            () -> handleRequest(connection, request.body()));
        }

        private void handleRequest(Connection<RaftResponse> connection, RaftRequest.Body request) {
            NodeId peer = connection.getPeer();
            switch (request) {
                case RaftRequest.RetirementQuery _ -> {}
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
                case RaftRequest.Heartbeat heartbeat -> {
                    election.followLeader(peer);
                    health.recordCommitStall(heartbeat.commitStallMillis());
                    Optional<Operation.Rejoin> rejoin = raft.rejoin().hasRejoined()
                            ? Optional.empty()
                            : Optional.of(raft.rejoin().getOperation());
                    connection.send(createResponse(new RaftResponse.HeartbeatAck(
                            heartbeat.round(),
                            applier.getKnownCommitIndex(),
                            raft.store().hasPendingWrites(),
                            rejoin,
                            clientRank,
                            raft.stealMeter().findStealPercent())));
                }
                case RaftRequest.Append append -> {
                    election.followLeader(peer);
                    RaftResponse.Body result = core.handleAppend(peer, append);
                    if (result instanceof RaftResponse.AppendAccepted accepted) {
                        applier.handleAcceptedAppend(append, accepted.matchIndex());
                    }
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
            if (isParticipating() && response.body() instanceof RaftResponse.Retired) {
                retirement.recordRetirement(peer);
                leaveGroup("this replica has retired");
            }
            if (!isParticipating() || !acceptTerm(response.term())) {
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
        public void onBypassResponse(NodeId peer, RaftResponse response) {
            if (leader != null && response.term() == core.getTerm()) {
                leader.handleBypassResponse(peer, response);
            }
        }

        @Override
        public void onOrderedClose(NodeId peer) {
            if (leader != null) {
                leader.getFollowers().findFollower(peer).ifPresent(FollowerProgress::handleOrderedClose);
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
