package dev.wildhearth.consensus.raft;

import static dev.wildhearth.consensus.raft.MicroRaftModel.toEndpoint;
import static dev.wildhearth.consensus.raft.MicroRaftModel.toEndpoints;
import static dev.wildhearth.consensus.raft.MicroRaftModel.toLibraryRequest;

import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.consensus.storage.Snapshot;
import dev.wildhearth.consensus.storage.StoredState;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.handler.AppendEntriesRequestHandler;
import io.microraft.impl.handler.InstallSnapshotRequestHandler;
import io.microraft.impl.handler.VoteRequestHandler;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.RaftState;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The adapter to MicroRaft 0.9, which it drives synchronously through public implementation classes.
 *
 * <p>The library keeps the term, role, log and membership. It decides votes, matches and truncates logs, builds
 * replication requests, and collects and installs snapshots. These parts of it are not used:
 *
 * <ul>
 *   <li>Quorum counting, which cannot discount a recovering voter, never lowers the match index of a rolled-back
 *       follower, and backtracks one entry per round trip.
 *   <li>Timers, which have whole seconds, count a local pause against the peer, and resend whole batches.
 *   <li>Flushes, which block. Writes are only queued here, so <b>the caller delays each vote request, vote and
 *       acknowledgement until the store is durable</b>.
 *   <li>The snapshot schedule, which ignores the size of entries.
 *   <li>Task wrappers, which log an exception and continue.
 * </ul>
 */
final class RaftCore {
    /** Receives committed state in log order. */
    interface Listener {
        void applyEntry(LogRecord.Entry entry);

        void restoreSnapshot(Snapshot snapshot);
    }

    /** Sends the requests for one follower. */
    interface RequestSender {
        void sendAppend(RaftRequest.Append request);

        /** {@code encoder} is slow and thread-safe. */
        void sendSnapshot(Callable<RaftRequest.InstallSnapshot> encoder);
    }

    /** The entries after the commit index that one iteration of the loop applies. */
    record Slice(long lastIndex, boolean isFull) {}

    /**
     * A backlog is applied in slices of this size, between which the loop replicates, handles heartbeats and answers every
     * client. A smaller slice lowers the capacity with many clients. See journal/design/tenfold-leaders.md.
     */
    static final long APPLY_SLICE_BYTES = 1 << 20;

    private static final int MAX_UNCOMMITTED_ENTRY_COUNT = 4096;
    private static final int MIN_LIBRARY_SNAPSHOT_PERIOD = 1 << 16;

    private final MicroRaftHost host;
    private final ReplicaStore store;
    private final Listener listener;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final RaftLog log;
    /** The library needs a snapshot at each multiple of this index, and sizes its ring buffer by it. */
    private final int librarySnapshotPeriod;

    private Membership committedMembership = new Membership(List.of(), List.of(), List.of());
    private boolean isStarted;

    RaftCore(
            NodeContext context,
            ConsensusSettings settings,
            ReplicaStore store,
            StoredState storedState,
            Listener listener) {
        this.store = store;
        this.listener = listener;
        host = new MicroRaftHost(store, this::applyEntry, this::restoreSnapshot);
        librarySnapshotPeriod = Math.max(MIN_LIBRARY_SNAPSHOT_PERIOD, 8 * settings.snapshotEntryCount());
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(MicroRaftModel.GROUP_ID)
                .setRestoredState(MicroRaftModel.toRestoredState(context.nodeId(), storedState))
                .setConfig(RaftConfig.newBuilder()
                        .setCommitCountToTakeSnapshot(librarySnapshotPeriod)
                        .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRY_COUNT
                                + storedState.entries().size())
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(host)
                .setTransport(host)
                .setStore(host)
                .setStateMachine(host)
                .setClock(Clock.fixed(Instant.EPOCH, ZoneOffset.UTC))
                .setRandom(Random.from(context.random()))
                .build();
        state = node.state();
        log = state.log();
        host.attachLog(log);
    }

    /** Passes the stored snapshot, and the entries known to be committed, to the listener. */
    void start() {
        host.callLibrary(() -> node.start().join());
        isStarted = true;
    }

    int getTerm() {
        return state.term();
    }

    boolean isCandidate() {
        return state.role() == RaftRole.CANDIDATE;
    }

    Optional<NodeId> getLeader() {
        return Optional.ofNullable(state.leader()).map(MicroRaftModel::toNodeId);
    }

    /** Returns the voters of the last membership in the log, committed or not. An empty log has none. */
    List<NodeId> getVoters() {
        return toMemberIds(state.votingMembers());
    }

    /** Returns the other voters and learners of the last membership in the log. */
    List<NodeId> getPeers() {
        return toMemberIds(state.remoteMembers());
    }

    Membership getCommittedMembership() {
        return committedMembership;
    }

    long getCommittedMembershipIndex() {
        return state.committedGroupMembers().getLogIndex();
    }

    boolean isMembershipCommitted() {
        return getCommittedMembershipIndex() == state.effectiveGroupMembers().getLogIndex();
    }

    long getCommitIndex() {
        return state.commitIndex();
    }

    long getLastIndex() {
        return log.lastLogOrSnapshotIndex();
    }

    EntryId getLastPosition() {
        return new EntryId(getLastIndex(), log.lastLogOrSnapshotTerm());
    }

    boolean containsEntry(long index) {
        return log.containsLogEntry(index);
    }

    LogRecord.Entry getEntry(long index) {
        return MicroRaftModel.toEntry(log.getLogEntry(index));
    }

    /** Returns the entries in memory, the last one first. */
    Stream<LogRecord.Entry> streamEntries() {
        return LongStream.iterate(getLastIndex(), this::containsEntry, index -> index - 1)
                .mapToObj(this::getEntry);
    }

    /** Returns the term of the entry at {@code index}, if the log has it or the snapshot ends with it. */
    OptionalInt findEntryTerm(long index) {
        if (containsEntry(index)) {
            return OptionalInt.of(log.getLogEntry(index).getTerm());
        }
        return index == log.snapshotIndex() ? OptionalInt.of(log.snapshotEntry().getTerm()) : OptionalInt.empty();
    }

    /** Returns the last local position at which this log can match a log that contains {@code remoteEntry}. */
    EntryId findPossibleMatch(EntryId remoteEntry) {
        long index = Math.min(remoteEntry.index(), getLastIndex());
        while (containsEntry(index) && getEntry(index).term() > remoteEntry.term()) {
            index--;
        }
        return new EntryId(index, containsEntry(index) ? getEntry(index).term() : remoteEntry.term());
    }

    void becomeFollower(int term, Optional<NodeId> leader) {
        state.toFollower(term);
        leader.ifPresent(nodeId -> state.leader(toEndpoint(nodeId)));
    }

    /** Enters the next term and votes for this replica. */
    void becomeCandidate() {
        state.toCandidate();
    }

    void becomeLeader() {
        state.toLeader(0);
    }

    /**
     * Votes in the current term, and returns whether it did. Unlike in plain Raft a vote is never repeated: the same
     * candidate may have led this term already, before its disk was rolled back.
     */
    boolean grantVote(NodeId candidate, RaftRequest.Vote request) {
        if (state.votedEndpoint() != null) {
            return false;
        }
        var handler = new VoteRequestHandler(node, toLibraryRequest(candidate, getTerm(), request)) {
            void runUnguarded() {
                doRun();
            }
        };
        return host.callLibrary(handler::runUnguarded) instanceof VoteResponse response && response.isGranted();
    }

    /**
     * Leaves committed entries to {@link FollowerApplier}, because the library would apply a whole backlog at once. The exception is a
     * request with a membership, which the library accepts only after it has applied the previous one.
     */
    RaftResponse.Body handleAppend(NodeId leader, RaftRequest.Append request) {
        boolean hasMembership = request.entries().stream().anyMatch(entry -> entry.operation() instanceof Membership);
        RaftRequest.Append libraryAppend = hasMembership
                ? request
                : new RaftRequest.Append(
                        request.sequence(), request.previousEntry(), getCommitIndex(), request.entries());
        var handler = new AppendEntriesRequestHandler(node, toLibraryRequest(leader, getTerm(), libraryAppend)) {
            void runUnguarded() {
                doRun();
            }
        };
        return host.callLibrary(handler::runUnguarded) instanceof AppendEntriesSuccessResponse response
                ? new RaftResponse.AppendAccepted(request.sequence(), response.getLastLogIndex())
                : new RaftResponse.AppendRejected(request.sequence(), findPossibleMatch(request.previousEntry()));
    }

    /** Returns nothing for a snapshot below the commit index. */
    Optional<RaftResponse.Body> handleInstallSnapshot(NodeId leader, RaftRequest.InstallSnapshot request) {
        var handler = new InstallSnapshotRequestHandler(node, toLibraryRequest(leader, getTerm(), request)) {
            void runUnguarded() {
                doRun();
            }
        };
        return switch (host.callLibrary(handler::runUnguarded)) {
            case AppendEntriesSuccessResponse response ->
                Optional.of(new RaftResponse.AppendAccepted(request.sequence(), response.getLastLogIndex()));
            case InstallSnapshotResponse response ->
                Optional.of(new RaftResponse.SnapshotPartNeeded(
                        request.sequence(), response.getSnapshotIndex(), response.getRequestedSnapshotChunkIndex()));
            case null, default -> Optional.empty();
        };
    }

    boolean hasLogCapacity() {
        return getLastIndex() - getCommitIndex() < MAX_UNCOMMITTED_ENTRY_COUNT;
    }

    /** Appends to the leader's log. A membership takes effect at once. */
    void appendOperation(Operation operation) {
        log.appendEntry(MicroRaftModel.toLibraryEntry(new LogRecord.Entry(getLastIndex() + 1, getTerm(), operation)));
        if (operation instanceof Membership membership) {
            node.setStatus(RaftNodeStatus.UPDATING_RAFT_GROUP_MEMBER_LIST);
            node.updateGroupMembers(
                    getLastIndex(), toEndpoints(membership.getMembers()), toEndpoints(membership.voters()));
        }
    }

    Slice findNextSlice(long maxIndex, long fullBytes) {
        long index = getCommitIndex();
        long sliceBytes = 0;
        while (index < maxIndex && sliceBytes < fullBytes) {
            sliceBytes += getEntry(++index).operation().getSizeBytes();
        }
        return new Slice(index, sliceBytes >= fullBytes);
    }

    /** Commits and applies the entries up to {@code index}. */
    void commitEntries(long index) {
        state.commitIndex(index);
        host.callLibrary(node::applyLogEntries);
    }

    /** Sends entries from {@code nextIndex}, only a probe if {@code matchIndex == 0}, or else offers the snapshot. */
    void sendEntries(NodeId follower, long matchIndex, long nextIndex, RequestSender sender) {
        FollowerState followerState = resetRequestBackoff(follower);
        followerState.matchIndex(matchIndex);
        followerState.nextIndex(nextIndex);
        sendRequest(() -> node.sendAppendEntriesRequest(toEndpoint(follower)), sender);
    }

    /** Sends the part that is {@code needed}, or offers the snapshot that has superseded it. */
    void sendSnapshotPart(NodeId follower, RaftResponse.SnapshotPartNeeded needed, RequestSender sender) {
        resetRequestBackoff(follower);
        sendRequest(
                () -> node.sendSnapshotChunk(toEndpoint(follower), needed.snapshotIndex(), needed.partIndex()), sender);
    }

    /** Returns whether {@link #compactLog} must be called while the entry at {@code index} is being applied. */
    boolean isSnapshotRequired(long index) {
        return index % librarySnapshotPeriod == 0;
    }

    /** Saves {@code parts} as the state after {@code entry}, and drops the entries below {@code firstRetainedIndex}. */
    void compactLog(LogRecord.Entry entry, List<Supplier<byte[]>> parts, long firstRetainedIndex) {
        long membershipIndex = getCommittedMembershipIndex();
        var snapshot = new Snapshot(
                new Snapshot.Metadata(entry.index(), entry.term(), membershipIndex, committedMembership, parts.size()),
                parts);
        log.setSnapshot(MicroRaftModel.toSnapshotEntry(snapshot), firstRetainedIndex - 1);
        store.saveSnapshot(snapshot);
    }

    /** Hides the placeholder members of an empty log. */
    private List<NodeId> toMemberIds(Collection<RaftEndpoint> members) {
        return getLastIndex() == 0
                ? List.of()
                : members.stream().map(MicroRaftModel::toNodeId).toList();
    }

    private FollowerState resetRequestBackoff(NodeId follower) {
        FollowerState followerState = state.leaderState().getFollowerState(toEndpoint(follower));
        followerState.resetRequestBackoff();
        return followerState;
    }

    private void sendRequest(Runnable libraryCall, RequestSender sender) {
        RaftMessage message = host.callLibrary(libraryCall);
        if (message instanceof AppendEntriesRequest request) {
            sender.sendAppend(MicroRaftModel.toAppend(request));
        } else if (message instanceof InstallSnapshotRequest request) {
            var snapshot = log.snapshotEntry();
            sender.sendSnapshot(() -> MicroRaftModel.toInstallSnapshot(request, snapshot));
        }
    }

    private void applyEntry(long index) {
        LogRecord.Entry entry = getEntry(index);
        if (entry.operation() instanceof Membership membership) {
            committedMembership = membership;
        }
        store.recordCommit(index);
        listener.applyEntry(entry);
    }

    private void restoreSnapshot(Snapshot snapshot) {
        if (isStarted) {
            store.installSnapshot(snapshot);
        }
        committedMembership = snapshot.metadata().membership();
        listener.restoreSnapshot(snapshot);
    }
}
