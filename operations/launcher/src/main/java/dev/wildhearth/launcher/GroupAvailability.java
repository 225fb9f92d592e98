package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Answers whether the lock service or the commit log can commit, now or without some nodes. */
final class GroupAvailability {
    private final StatusIndex statuses;
    private final Role role;
    private final List<NodeId> voters;
    private final Optional<NodeStatus> leader;

    GroupAvailability(StatusIndex statuses, Role role) {
        this.statuses = statuses;
        this.role = role;
        voters = listVoters();
        leader = statuses.findServingLeader(role);
    }

    List<NodeId> getVoters() {
        return voters;
    }

    /** A group commits if one voter that serves has links to enough others that do, and can take over the clients. */
    Verdict judgeCommits(Set<NodeId> stoppedNodes) {
        List<NodeId> remainingVoters =
                voters.stream().filter(voter -> !stoppedNodes.contains(voter)).toList();
        if (Collections.disjoint(voters, stoppedNodes) && leader.isPresent()) {
            // A leader without a majority steps down, so it vouches for the voters that did not answer.
            return Verdict.of(judgeMajority(voters.stream().map(statuses::judgeServing)) != Verdict.NO);
        }
        Verdict verdict = Verdict.requireCount(
                remainingVoters.stream()
                        .map(candidate -> statuses.judgeServing(candidate)
                                .and(judgeTakeover(candidate, stoppedNodes))
                                .and(judgeMajority(remainingVoters.stream()
                                        .filter(voter -> !lacksLink(candidate, voter))
                                        .map(statuses::judgeServing)))),
                1);
        return verdict == Verdict.UNKNOWN && reportsOutage() ? Verdict.NO : verdict;
    }

    /**
     * Returns whether the group has lost its majority until an operator acts. A majority that runs and has rejoined may
     * commit again at any time, such as after an election on a starved machine.
     */
    boolean hasLostMajority() {
        Stream<Verdict> runningVoters = voters.stream()
                .map(voter -> Verdict.of(
                        statuses.judgeServing(voter) == Verdict.UNKNOWN
                                ? statuses.isConnected(voter)
                                : statuses.judgeServing(voter) == Verdict.YES || statuses.isFailing(voter)));
        return judgeCommits(Set.of()) == Verdict.NO && judgeMajority(runningVoters) == Verdict.NO;
    }

    /** Returns whether {@code worker} has the connections that it needs to the current leader and its group. */
    Verdict judgeWorker(NodeId worker) {
        return leader.map(status -> judgeClient(worker, status.id(), Set.of())).orElse(Verdict.UNKNOWN);
    }

    /** Returns each pair of answering voters of which one has no connection from the other. */
    List<String> listMissingLinks() {
        List<NodeId> answeringVoters = streamAnswers().map(NodeStatus::id).toList();
        return answeringVoters.stream()
                .flatMap(first -> answeringVoters.stream()
                        .filter(second -> first.compareTo(second) < 0 && lacksLink(first, second))
                        .map(second -> first + "/" + second))
                .toList();
    }

    /** Names the replicas that do not serve, and the links that are missing. */
    String describeDefects() {
        List<String> missingLinks = listMissingLinks();
        return (statuses.describeUnsettledNodes(role)
                        + (missingLinks.isEmpty() ? "" : " missing_links=" + missingLinks))
                .strip();
    }

    /** Explains a group without a majority that has a restarted and a missing voter. Returns "" for any other. */
    String describeAwaitedVoters() {
        var awaitedIds = new ArrayList<>(voters);
        streamAnswers().forEach(status -> awaitedIds.remove(status.id()));
        return awaitedIds.isEmpty()
                        || statuses.streamStatuses(role)
                                .noneMatch(status -> status.state() == NodeStatus.State.RECOVERING)
                ? ""
                : "; after a restart it waits for all its replicas, so start the missing ones, or see `cluster force-rejoin` in the runbook if they cannot return: awaited_ids="
                        + awaitedIds;
    }

    private Verdict judgeMajority(Stream<Verdict> verdicts) {
        return Verdict.requireCount(verdicts, voters.size() / 2 + 1);
    }

    /** Before each batch, a worker probes a majority of the lock replicas. */
    private Verdict judgeClient(NodeId client, NodeId leaderId, Set<NodeId> stoppedNodes) {
        Verdict leaderLink = statuses.judgeLink(leaderId, client);
        return role == Role.LOCK && client.role() == Role.WORKER
                ? leaderLink.and(judgeMajority(voters.stream()
                        .filter(voter -> !stoppedNodes.contains(voter))
                        .map(voter -> statuses.judgeLink(voter, client))))
                : leaderLink;
    }

    private boolean lacksLink(NodeId first, NodeId second) {
        return !first.equals(second) && (statuses.deniesLink(first, second) || statuses.deniesLink(second, first));
    }

    /** Of the leader's remaining clients, a successor needs every store, half of the workers and one gateway. */
    private Verdict judgeTakeover(NodeId candidate, Set<NodeId> stoppedNodes) {
        Verdict verdict = Verdict.YES;
        for (Role clientRole : List.of(Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY)) {
            List<NodeId> clients = leader.flatMap(NodeStatus::reachability).stream()
                    .flatMap(reachability -> reachability.connectedNodes().stream())
                    .filter(client -> client.role() == clientRole && !stoppedNodes.contains(client))
                    .toList();
            int minCount = switch (clientRole) {
                case CHUNKSTORE -> clients.size();
                case WORKER -> Math.ceilDiv(clients.size(), 2);
                default -> Math.min(1, clients.size());
            };
            verdict = verdict.and(Verdict.requireCount(
                    clients.stream().map(client -> judgeClient(client, candidate, stoppedNodes)), minCount));
        }
        return verdict;
    }

    /** Returns whether some voters answer, and none of them sees the group commit. */
    private boolean reportsOutage() {
        return streamAnswers().findAny().isPresent()
                && streamAnswers()
                        .noneMatch(status -> status.state() == NodeStatus.State.SERVING
                                || status.state() == NodeStatus.State.STOPPING);
    }

    private Stream<NodeStatus> streamAnswers() {
        return statuses.streamStatuses(role).filter(status -> status.hasAnswered() && voters.contains(status.id()));
    }

    /** Prefers the leader's report, and then a serving replica's. Without any, every listed replica that may vote counts. */
    private List<NodeId> listVoters() {
        return statuses.streamStatuses(role)
                .filter(status -> !status.voters().isEmpty())
                .max(Comparator.comparing(NodeStatus::leader)
                        .thenComparing(status -> status.state() == NodeStatus.State.SERVING))
                .map(NodeStatus::voters)
                .orElseGet(() -> statuses.streamStatuses(role)
                        .filter(status -> status.state() != NodeStatus.State.STANDBY
                                && status.state() != NodeStatus.State.RETIRED)
                        .map(NodeStatus::id)
                        .toList());
    }
}
