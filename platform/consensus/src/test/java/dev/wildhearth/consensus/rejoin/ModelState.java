package dev.wildhearth.consensus.rejoin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** One state of {@link RejoinModel}. All entries ever created form a tree, and a log is the path to one of them. */
@SuppressWarnings("EnumOrdinal") // Keys never leave the process.
final class ModelState {
    static final int NO_VOTE = -1;

    /**
     * An entry; entry 0 is the bootstrap entry.
     *
     * @param rejoinMask the replicas whose current process started before the entry was created. Treating every such
     *     entry as their rejoin entry allows more behaviours than a single entry with a nonce does.
     * @param membershipIndex the element of {@code voterMasks} that is in effect from this entry on
     */
    record Entry(int term, int parentId, int rejoinMask, int membershipIndex, boolean isCommitted) {
        Entry withRejoinMask(int newRejoinMask) {
            return new Entry(term, parentId, newRejoinMask, membershipIndex, isCommitted);
        }

        Entry withCommit() {
            return new Entry(term, parentId, rejoinMask, membershipIndex, true);
        }
    }

    /** A vote, or an acknowledgement of {@code entryId}, that a candidate or leader has received. */
    record Response(VoterStatus status, int entryId) {}

    enum RaftRole {
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    static final class Node {
        int term;
        int votedFor = NO_VOTE;
        int lastEntryId;
        VoterStatus status = VoterStatus.ACTIVE;
        RaftRole role = RaftRole.FOLLOWER;
        /** By sender. An element outlives a restart of its sender, as a message in flight would. */
        final Response[] responses;

        Node(Response[] responses) {
            this.responses = responses;
        }

        void changeRole(RaftRole newRole) {
            role = newRole;
            Arrays.fill(responses, null);
        }

        void enterTerm(int newTerm) {
            if (newTerm != term) {
                term = newTerm;
                votedFor = NO_VOTE;
                changeRole(RaftRole.FOLLOWER);
            }
        }

        private Node copyNode() {
            var copy = new Node(responses.clone());
            copy.term = term;
            copy.votedFor = votedFor;
            copy.lastEntryId = lastEntryId;
            copy.status = status;
            copy.role = role;
            return copy;
        }
    }

    /** The voters of each successive membership, with one bit per replica. */
    final List<Integer> voterMasks;

    final List<Node> nodes = new ArrayList<>();
    final List<Entry> entries = new ArrayList<>();
    /** Bit {@code t} is set once a replica has won term {@code t}. */
    int wonTermMask;

    int candidacyCount;
    int restartCount;
    int rollbackCount;
    boolean hasTermWithTwoLeaders;

    private ModelState(List<Integer> voterMasks) {
        this.voterMasks = voterMasks;
    }

    static ModelState createInitial(int replicaCount, List<Integer> voterMasks, VoterStatus status) {
        var state = new ModelState(voterMasks);
        state.entries.add(new Entry(0, 0, 0, 0, true));
        for (int index = 0; index < replicaCount; index++) {
            state.nodes.add(new Node(new Response[replicaCount]));
            state.nodes.getLast().status = status;
        }
        return state;
    }

    ModelState copyState() {
        var copy = new ModelState(voterMasks);
        nodes.forEach(node -> copy.nodes.add(node.copyNode()));
        copy.entries.addAll(entries);
        copy.wonTermMask = wonTermMask;
        copy.candidacyCount = candidacyCount;
        copy.restartCount = restartCount;
        copy.rollbackCount = rollbackCount;
        return copy;
    }

    /** Returns whether the log that ends at {@code lastEntryId} contains {@code entryId}. */
    boolean containsEntry(int lastEntryId, int entryId) {
        return lastEntryId == entryId
                || (lastEntryId > entryId
                        && containsEntry(entries.get(lastEntryId).parentId(), entryId));
    }

    /** Returns the voters of the last membership in the log of {@code node}. */
    int getVoterMask(Node node) {
        return voterMasks.get(entries.get(node.lastEntryId).membershipIndex());
    }

    /** Returns a number that orders logs by Raft's up-to-date rule; ids increase along a log. */
    int getLogRank(Node node) {
        return entries.get(node.lastEntryId).term() * entries.size() + node.lastEntryId;
    }

    /** Returns a lossless encoding with the replicas sorted, so that most symmetric states get the same key. */
    String encodeKey() {
        long[] signatures = IntStream.range(0, nodes.size())
                .mapToLong(this::computeSignature)
                .toArray();
        List<Integer> order = IntStream.range(0, nodes.size())
                .boxed()
                .sorted(Comparator.comparingLong(index -> signatures[index]))
                .toList();
        var key = new StringBuilder(80).append((char) wonTermMask).append((char)
                (candidacyCount * 32 + restartCount * 8 + rollbackCount));
        for (int index : order) {
            Node node = nodes.get(index);
            key.append((char) (node.term * 8 + node.lastEntryId)).append((char) encodeMemberships(index));
            key.append(
                    (char) ((order.indexOf(node.votedFor) + 1) * 16 + node.status.ordinal() * 4 + node.role.ordinal()));
            if (node.role != RaftRole.FOLLOWER) {
                order.forEach(sender -> key.append((char) encodeResponse(node.responses[sender])));
            }
            key.append((char) encodeRejoinEntries(index));
        }
        entries.forEach(entry -> key.append((char) (entry.membershipIndex() * 64
                + entry.term() * 16
                + entry.parentId() * 2
                + (entry.isCommitted() ? 1 : 0))));
        return key.toString();
    }

    /** Summarizes a replica without using any replica's index. */
    private long computeSignature(int index) {
        Node node = nodes.get(index);
        long signature = 0;
        for (Node receiver : nodes) {
            signature +=
                    (long) encodeResponse(receiver.responses[index]) << (6 * receiver.term + receiver.role.ordinal());
        }
        int vote = node.votedFor == NO_VOTE
                ? 0
                : node.votedFor == index ? 1 : 2 + nodes.get(node.votedFor).role.ordinal();
        return (signature << 24)
                + Objects.hash(
                        node.term,
                        node.lastEntryId,
                        vote,
                        encodeMemberships(index),
                        node.status.ordinal(),
                        node.role.ordinal(),
                        encodeRejoinEntries(index));
    }

    private int encodeMemberships(int index) {
        int bits = 0;
        for (int voterMask : voterMasks) {
            bits = bits * 2 + ((voterMask >> index) & 1);
        }
        return bits;
    }

    private int encodeRejoinEntries(int index) {
        int bits = 0;
        for (Entry entry : entries) {
            bits = bits * 2 + ((entry.rejoinMask() >> index) & 1);
        }
        return nodes.get(index).status == VoterStatus.ACTIVE ? 0 : bits;
    }

    private static int encodeResponse(Response response) {
        return response == null ? 0 : response.entryId() * 4 + response.status().ordinal() + 1;
    }
}
