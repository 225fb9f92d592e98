package dev.wildhearth.consensus.rejoin;

import dev.wildhearth.consensus.rejoin.ModelState.Entry;
import dev.wildhearth.consensus.rejoin.ModelState.Node;
import dev.wildhearth.consensus.rejoin.ModelState.RaftRole;
import dev.wildhearth.consensus.rejoin.ModelState.Response;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A bounded model of Raft with restarts, disk rollback and membership changes, searched breadth first, on the production {@link Quorum}.
 *
 * <p>Any step may be delayed for ever, and any entry ever created may reach any replica at any later time, which covers
 * loss, duplication and reordering. A rollback may produce any term and log that are not newer than the replica's own.
 * Pre-votes only remove behaviours and are left out; snapshots are not modelled.
 *
 * @param memberships the successive sets of voters, as in {@code "012 0123 013"}; any leader may append the next one
 * @param initialStatus {@code RECOVERING} starts the model after a power loss of the whole group
 * @param maxCandidacyCount candidacies of all replicas together, or 0 for any number
 * @param maxRestartCount restarts that keep the disk intact
 */
record RejoinModel(
        String memberships,
        VoterStatus initialStatus,
        int maxTerm,
        int maxCandidacyCount,
        int maxEntryCount,
        int maxRestartCount,
        int maxRollbackCount,
        Mutation mutation) {
    /** A rule to remove. */
    enum Mutation {
        NONE,
        ELECTION_TRUSTS_RECOVERING_VOTERS,
        COMMIT_TRUSTS_RECOVERING_VOTERS,
        REJOIN_BEFORE_COMMIT,
        REJOIN_WITHOUT_NONCE,
        VOTE_IS_REPEATED,
        MAJORITY_PLUS_ONE_IS_A_QUORUM,
        CHANGE_BEFORE_PREVIOUS_COMMITS
    }

    /** The number of states visited, and a shortest trace to a violation, which is empty if there is none. */
    record Result(int stateCount, List<String> counterexample) {}

    private record Trace(Trace previous, String action, int replica, int argument) {
        List<String> listSteps() {
            List<String> steps = previous == null ? new ArrayList<>() : previous.listSteps();
            steps.add("replica=%d %s=%d".formatted(replica, action, argument));
            return steps;
        }
    }

    private record Visit(ModelState state, Trace trace) {}

    /** Receives an enabled step of one replica, whose {@code effect} changes a copy of the state and of that replica. */
    private interface StepSink {
        void addStep(String action, int argument, BiConsumer<ModelState, Node> effect);
    }

    Result exploreStates() {
        List<Integer> voterMasks = Stream.of(memberships.split(" "))
                .map(voters -> voters.chars().map(digit -> 1 << (digit - '0')).sum())
                .toList();
        int replicaCount = memberships.chars().max().orElseThrow() - '0' + 1;
        Set<String> visitedKeys = new HashSet<>();
        Queue<Visit> queue = new ArrayDeque<>(
                List.of(new Visit(ModelState.createInitial(replicaCount, voterMasks, initialStatus), null)));
        List<Trace> violations = new ArrayList<>();
        while (!queue.isEmpty() && violations.isEmpty()) {
            Visit visit = queue.remove();
            IntStream.range(0, replicaCount)
                    .forEach(replica -> addSteps(visit.state(), replica, (action, argument, effect) -> {
                        ModelState next = visit.state().copyState();
                        effect.accept(next, next.nodes.get(replica));
                        var trace = new Trace(visit.trace(), action, replica, argument);
                        if (!isSafe(next)) {
                            violations.add(trace);
                        } else if (visitedKeys.add(next.encodeKey())) {
                            queue.add(new Visit(next, trace));
                        }
                    }));
        }
        return new Result(
                visitedKeys.size(),
                violations.isEmpty() ? List.of() : violations.getFirst().listSteps());
    }

    /** Election safety and leader completeness: a term is won once, and later terms build on every committed entry. */
    private static boolean isSafe(ModelState state) {
        for (int entryId = 0; entryId < state.entries.size(); entryId++) {
            Entry entry = state.entries.get(entryId);
            for (Node node : state.nodes) {
                if (entry.isCommitted()
                        && node.role == RaftRole.LEADER
                        && node.term > entry.term()
                        && !state.containsEntry(node.lastEntryId, entryId)) {
                    return false;
                }
            }
            for (int otherId = 0; entry.isCommitted() && otherId < state.entries.size(); otherId++) {
                if (state.entries.get(otherId).term() > entry.term() && !state.containsEntry(otherId, entryId)) {
                    return false;
                }
            }
        }
        return !state.hasTermWithTwoLeaders;
    }

    private void addSteps(ModelState state, int replica, StepSink sink) {
        addElectionSteps(state, replica, sink);
        addRestartSteps(state, replica, sink);
        Node node = state.nodes.get(replica);
        if (node.role == RaftRole.LEADER && state.entries.size() <= maxEntryCount) {
            int membershipIndex = state.entries.get(node.lastEntryId).membershipIndex();
            sink.addStep(
                    "appends entry",
                    state.entries.size(),
                    (next, leader) -> appendEntry(next, leader, membershipIndex));
            if (canChangeMembership(state, replica, membershipIndex)) {
                sink.addStep(
                        "appends membership",
                        membershipIndex + 1,
                        (next, leader) -> appendEntry(next, leader, membershipIndex + 1));
            }
        }
        for (int entryId = 1; entryId < state.entries.size(); entryId++) {
            addEntrySteps(state, replica, entryId, sink);
        }
    }

    private static void appendEntry(ModelState state, Node leader, int membershipIndex) {
        state.entries.add(new Entry(leader.term, leader.lastEntryId, -1, membershipIndex, false));
        leader.lastEntryId = state.entries.size() - 1;
    }

    /** The leader of term 1 skips its first entry, which allows more behaviours within {@code maxEntryCount}. */
    private boolean canChangeMembership(ModelState state, int replica, int membershipIndex) {
        int term = state.nodes.get(replica).term;
        boolean isMembershipCommitted = state.entries.stream()
                .anyMatch(entry -> entry.isCommitted()
                        && entry.membershipIndex() == membershipIndex
                        && Math.max(1, entry.term()) == term);
        return membershipIndex + 1 < state.voterMasks.size()
                && containsReplica(state.voterMasks.get(membershipIndex + 1), replica)
                && (isMembershipCommitted || mutation == Mutation.CHANGE_BEFORE_PREVIOUS_COMMITS);
    }

    private static boolean containsReplica(int mask, int replica) {
        return (mask & (1 << replica)) != 0;
    }

    private void addElectionSteps(ModelState state, int replica, StepSink sink) {
        Node node = state.nodes.get(replica);
        boolean isCandidacyAllowed = maxCandidacyCount == 0 || state.candidacyCount < maxCandidacyCount;
        if (isCandidacyAllowed
                && node.status != VoterStatus.EMPTY
                && containsReplica(state.getVoterMask(node), replica)) {
            IntStream.rangeClosed(node.term + 1, maxTerm)
                    .forEach(term -> sink.addStep("campaigns in term", term, (next, candidate) -> {
                        next.candidacyCount = Math.min(maxCandidacyCount, next.candidacyCount + 1);
                        candidate.enterTerm(term);
                        candidate.changeRole(RaftRole.CANDIDATE);
                        candidate.votedFor = replica;
                    }));
        }
        IntStream.range(0, state.nodes.size())
                .filter(peer -> peer != replica && canVote(state, node, peer))
                .forEach(peer -> sink.addStep("votes for replica", peer, (next, voter) -> {
                    voter.enterTerm(next.nodes.get(peer).term);
                    voter.votedFor = peer;
                    next.nodes.get(peer).responses[replica] = new Response(voter.status, 0);
                }));
        if (node.role == RaftRole.CANDIDATE && hasQuorum(state, node, 0, Mutation.ELECTION_TRUSTS_RECOVERING_VOTERS)) {
            sink.addStep("wins term", node.term, (next, leader) -> {
                leader.changeRole(RaftRole.LEADER);
                next.wonTermMask |= 1 << leader.term;
                next.hasTermWithTwoLeaders = next.wonTermMask == state.wonTermMask;
            });
        }
    }

    private boolean canVote(ModelState state, Node voter, int candidateIndex) {
        Node candidate = state.nodes.get(candidateIndex);
        boolean isVoteUnspent = voter.votedFor == ModelState.NO_VOTE
                || (mutation == Mutation.VOTE_IS_REPEATED && voter.votedFor == candidateIndex);
        return candidate.role == RaftRole.CANDIDATE
                && (voter.term < candidate.term || (voter.term == candidate.term && isVoteUnspent))
                && state.getLogRank(candidate) >= state.getLogRank(voter);
    }

    private void addEntrySteps(ModelState state, int replica, int entryId, StepSink sink) {
        Node node = state.nodes.get(replica);
        Entry entry = state.entries.get(entryId);
        if (node.role == RaftRole.LEADER && entry.term() == node.term) {
            if (!entry.isCommitted() && hasQuorum(state, node, entryId, Mutation.COMMIT_TRUSTS_RECOVERING_VOTERS)) {
                sink.addStep("commits entry", entryId, (next, _) -> next.entries.set(entryId, entry.withCommit()));
            }
        } else if (entry.term() >= node.term) {
            sink.addStep("stores entry", entryId, (next, _) -> storeEntry(next, replica, entryId));
        }
        if (node.status == VoterStatus.RECOVERING
                && state.containsEntry(node.lastEntryId, entryId)
                && (entry.isCommitted() || mutation == Mutation.REJOIN_BEFORE_COMMIT)
                && (containsReplica(entry.rejoinMask(), replica) || mutation == Mutation.REJOIN_WITHOUT_NONCE)) {
            sink.addStep("rejoins by entry", entryId, (_, rejoined) -> rejoined.status = VoterStatus.ACTIVE);
        }
    }

    private static void storeEntry(ModelState state, int replica, int entryId) {
        Node follower = state.nodes.get(replica);
        follower.enterTerm(state.entries.get(entryId).term());
        follower.changeRole(RaftRole.FOLLOWER);
        if (!state.containsEntry(follower.lastEntryId, entryId)) {
            follower.lastEntryId = entryId;
        }
        if (follower.status == VoterStatus.EMPTY) {
            follower.status = VoterStatus.RECOVERING;
        }
        for (Node leader : state.nodes) {
            if (leader.role == RaftRole.LEADER && leader.term == follower.term) {
                // Like FollowerProgress, the leader may combine an earlier process's match index with the new status.
                Response previous = leader.responses[replica];
                leader.responses[replica] =
                        new Response(follower.status, Math.max(entryId, previous == null ? 0 : previous.entryId()));
            }
        }
    }

    private void addRestartSteps(ModelState state, int replica, StepSink sink) {
        if (state.restartCount < maxRestartCount) {
            sink.addStep("restarts in term", state.nodes.get(replica).term, (next, _) -> {
                next.restartCount++;
                restartReplica(next, replica, VoterStatus.RECOVERING);
            });
        }
        if (state.rollbackCount == maxRollbackCount) {
            return;
        }
        sink.addStep("restarts empty in term", 0, (next, _) -> rollBackReplica(next, replica, 0, 0, VoterStatus.EMPTY));
        IntStream.rangeClosed(0, state.nodes.get(replica).term)
                .forEach(term -> IntStream.range(0, state.entries.size())
                        .filter(entryId -> state.entries.get(entryId).term() <= term)
                        .forEach(entryId -> sink.addStep(
                                "rolls back to entry",
                                entryId,
                                (next, _) -> rollBackReplica(next, replica, term, entryId, VoterStatus.RECOVERING))));
    }

    private static void rollBackReplica(ModelState state, int replica, int term, int entryId, VoterStatus status) {
        Node node = state.nodes.get(replica);
        node.term = term;
        node.votedFor = ModelState.NO_VOTE;
        node.lastEntryId = entryId;
        state.rollbackCount++;
        restartReplica(state, replica, status);
    }

    private static void restartReplica(ModelState state, int replica, VoterStatus status) {
        state.nodes.get(replica).changeRole(RaftRole.FOLLOWER);
        state.nodes.get(replica).status = status;
        state.entries.replaceAll(entry -> entry.withRejoinMask(entry.rejoinMask() & ~(1 << replica)));
    }

    private boolean hasQuorum(ModelState state, Node node, int entryId, Mutation trustingMutation) {
        List<VoterStatus> statuses = new ArrayList<>(List.of(node.status));
        int voterMask = state.getVoterMask(node);
        for (int sender = 0; sender < node.responses.length; sender++) {
            Response response = node.responses[sender];
            if (containsReplica(voterMask, sender) && response != null && response.entryId() >= entryId) {
                statuses.add(response.status());
            }
        }
        if (mutation == trustingMutation) {
            Collections.fill(statuses, VoterStatus.ACTIVE);
        }
        int voterCount = Integer.bitCount(voterMask);
        return Quorum.isReached(statuses, voterCount)
                || (mutation == Mutation.MAJORITY_PLUS_ONE_IS_A_QUORUM && statuses.size() > voterCount / 2 + 1);
    }
}
