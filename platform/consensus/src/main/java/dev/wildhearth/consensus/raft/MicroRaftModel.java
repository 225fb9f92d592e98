package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.LogRecord;
import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.consensus.storage.Snapshot;
import dev.wildhearth.consensus.storage.StoredState;
import dev.wildhearth.runtime.NodeId;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Converts between the versioned disk and wire records and MicroRaft's model objects. */
final class MicroRaftModel {
    static final String GROUP_ID = "wildhearth";

    /** The library limits a request only by entry count. A single larger entry is still sent. */
    private static final int MAX_APPEND_BYTES = 256 << 10;

    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private record Endpoint(NodeId nodeId) implements RaftEndpoint {
        @Override
        public Object getId() {
            return nodeId;
        }
    }

    /** Never reports a removal, on which the library would terminate. A removed replica just stops campaigning. */
    private record MembershipOperation(Membership membership) implements UpdateRaftGroupMembersOp {
        @Override
        public List<RaftEndpoint> getMembers() {
            return toEndpoints(membership.getMembers());
        }

        @Override
        public List<RaftEndpoint> getVotingMembers() {
            return toEndpoints(membership.voters());
        }

        @Override
        public RaftEndpoint getEndpoint() {
            return getVotingMembers().getFirst();
        }

        @Override
        public MembershipChangeMode getMode() {
            return MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
        }
    }

    private MicroRaftModel() {}

    static RaftEndpoint toEndpoint(NodeId nodeId) {
        return new Endpoint(nodeId);
    }

    static List<RaftEndpoint> toEndpoints(List<NodeId> nodeIds) {
        return nodeIds.stream().map(MicroRaftModel::toEndpoint).toList();
    }

    static NodeId toNodeId(RaftEndpoint endpoint) {
        return (NodeId) endpoint.getId();
    }

    static LogEntry toLibraryEntry(LogRecord.Entry entry) {
        Object operation = entry.operation() instanceof Membership membership
                ? new MembershipOperation(membership)
                : entry.operation();
        return FACTORY.createLogEntryBuilder()
                .setIndex(entry.index())
                .setTerm(entry.term())
                .setOperation(operation)
                .build();
    }

    static LogRecord.Entry toEntry(LogEntry entry) {
        Operation operation = entry.getOperation() instanceof MembershipOperation(var membership)
                ? membership
                : (Operation) entry.getOperation();
        return new LogRecord.Entry(entry.getIndex(), entry.getTerm(), operation);
    }

    /** The library requires initial members. Without a snapshot they are a placeholder, which entry 1 replaces. */
    static RestoredRaftState toRestoredState(NodeId nodeId, StoredState state) {
        var placeholder = new Membership(List.of(new NodeId(nodeId.role(), -1)), List.of(), List.of());
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(toEndpoint(nodeId))
                        .setVoting(true)
                        .build(),
                toMembersView(
                        0,
                        state.snapshot()
                                .map(snapshot -> snapshot.metadata().membership())
                                .orElse(placeholder)),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(state.termVote().term())
                        .setVotedFor(state.termVote()
                                .votedFor()
                                .map(MicroRaftModel::toEndpoint)
                                .orElse(null))
                        .build(),
                state.snapshot().map(MicroRaftModel::toSnapshotEntry).orElse(null),
                state.entries().stream().map(MicroRaftModel::toLibraryEntry).toList());
    }

    static SnapshotEntry toSnapshotEntry(Snapshot snapshot) {
        Snapshot.Metadata metadata = snapshot.metadata();
        List<Supplier<byte[]>> parts = snapshot.parts().isEmpty() ? List.of(() -> new byte[0]) : snapshot.parts();
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(metadata.index())
                .setTerm(metadata.term())
                .setGroupMembersView(toMembersView(metadata.membershipIndex(), metadata.membership()))
                .setSnapshotChunks(IntStream.range(0, parts.size())
                        .mapToObj(index -> toChunk(metadata, index, parts.get(index)))
                        .toList())
                .build();
    }

    /** Reassembles a snapshot from the operations of all its chunks. */
    static Snapshot toSnapshot(List<Object> chunkOperations) {
        Snapshot.Metadata metadata = ((ChunkOperation) chunkOperations.getFirst()).metadata();
        return new Snapshot(
                metadata,
                chunkOperations.stream()
                        .limit(metadata.partCount())
                        .map(operation -> ((ChunkOperation) operation).part())
                        .toList());
    }

    static VoteRequest toLibraryRequest(NodeId sender, int term, RaftRequest.Vote vote) {
        return FACTORY.createVoteRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(toEndpoint(sender))
                .setTerm(term)
                .setLastLogIndex(vote.lastEntry().index())
                .setLastLogTerm(vote.lastEntry().term())
                .setSticky(false)
                .build();
    }

    static AppendEntriesRequest toLibraryRequest(NodeId sender, int term, RaftRequest.Append append) {
        return FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(toEndpoint(sender))
                .setTerm(term)
                .setFlowControlSequenceNumber(append.sequence())
                .setPreviousLogIndex(append.previousEntry().index())
                .setPreviousLogTerm(append.previousEntry().term())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(append.entries().stream()
                        .map(MicroRaftModel::toLibraryEntry)
                        .toList())
                .build();
    }

    static InstallSnapshotRequest toLibraryRequest(NodeId sender, int term, RaftRequest.InstallSnapshot install) {
        Snapshot.Metadata metadata = install.metadata();
        return FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(toEndpoint(sender))
                .setTerm(term)
                .setFlowControlSequenceNumber(install.sequence())
                .setSenderLeader(true)
                .setSnapshottedMembers(List.of(toEndpoint(sender)))
                .setSnapshotIndex(metadata.index())
                .setSnapshotTerm(metadata.term())
                .setGroupMembersView(toMembersView(metadata.membershipIndex(), metadata.membership()))
                .setTotalSnapshotChunkCount(getChunkCount(metadata))
                .setSnapshotChunk(install.part()
                        .map(part -> toChunk(metadata, part.index(), part::bytes))
                        .orElse(null))
                .build();
    }

    static RaftRequest.Append toAppend(AppendEntriesRequest request) {
        List<LogRecord.Entry> entries = new ArrayList<>();
        long sizeBytes = 0;
        while (entries.size() < request.getLogEntries().size() && sizeBytes < MAX_APPEND_BYTES) {
            entries.add(toEntry(request.getLogEntries().get(entries.size())));
            sizeBytes += entries.getLast().operation().getSizeBytes();
        }
        var previousEntry = new EntryId(request.getPreviousLogIndex(), request.getPreviousLogTerm());
        return new RaftRequest.Append(
                request.getFlowControlSequenceNumber(), previousEntry, request.getCommitIndex(), entries);
    }

    /** Encodes the part of {@code snapshot} that {@code request} carries, so it belongs on a blocking executor. */
    static RaftRequest.InstallSnapshot toInstallSnapshot(InstallSnapshotRequest request, SnapshotEntry snapshot) {
        var firstChunk = (SnapshotChunk) ((List<?>) snapshot.getOperation()).getFirst();
        return new RaftRequest.InstallSnapshot(
                request.getFlowControlSequenceNumber(),
                getOperation(firstChunk).metadata(),
                Optional.ofNullable(request.getSnapshotChunk())
                        .map(chunk -> new RaftRequest.SnapshotPart(
                                chunk.getSnapshotChunkIndex(),
                                getOperation(chunk).part().get())));
    }

    private static ChunkOperation getOperation(SnapshotChunk chunk) {
        return (ChunkOperation) chunk.getOperation();
    }

    private static SnapshotChunk toChunk(Snapshot.Metadata metadata, int partIndex, Supplier<byte[]> part) {
        return FACTORY.createSnapshotChunkBuilder()
                .setIndex(metadata.index())
                .setTerm(metadata.term())
                .setGroupMembersView(toMembersView(metadata.membershipIndex(), metadata.membership()))
                .setSnapshotChunkIndex(partIndex)
                .setSnapshotChunkCount(getChunkCount(metadata))
                .setOperation(new ChunkOperation(metadata, part))
                .build();
    }

    /** A snapshot without parts still needs one chunk to carry its metadata. */
    private static int getChunkCount(Snapshot.Metadata metadata) {
        return Math.max(1, metadata.partCount());
    }

    private static RaftGroupMembersView toMembersView(long index, Membership membership) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(toEndpoints(membership.getMembers()))
                .setVotingMembers(toEndpoints(membership.voters()))
                .build();
    }

    private record ChunkOperation(Snapshot.Metadata metadata, Supplier<byte[]> part) {}
}
