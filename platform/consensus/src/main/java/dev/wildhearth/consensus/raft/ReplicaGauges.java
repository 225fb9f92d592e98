package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.storage.Membership;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;

/** Exports a replica's role and progress. */
final class ReplicaGauges {
    private final RaftContext raft;
    private final Metrics.Gauge leader;
    private final Metrics.Gauge recovering;
    private final Metrics.Gauge term;
    private final Metrics.Gauge members;
    private final Metrics.Gauge commitIndex;
    private final Metrics.Gauge membershipMismatch;
    private int reportedRetiredCount;

    ReplicaGauges(RaftContext raft) {
        this.raft = raft;
        Metrics metrics = raft.node().metrics();
        leader = metrics.getGauge("raft_leader", "1 while this replica leads its group");
        recovering = metrics.getGauge("raft_recovering", "1 until this replica has rejoined its group");
        members = metrics.getGauge("raft_members", "Voters in the committed membership");
        term = metrics.getGauge("raft_term", "Current Raft term");
        commitIndex = metrics.getGauge("raft_commit_index", "Index of the last applied log entry");
        membershipMismatch =
                metrics.getGauge("raft_membership_mismatch", "1 while the members differ from the cluster file");
    }

    void updateValues(boolean isLeader) {
        Membership membership = raft.core().getCommittedMembership();
        leader.set(isLeader ? 1 : 0);
        recovering.set(raft.rejoin().hasRejoined() ? 0 : 1);
        members.set(membership.voters().size());
        term.set(raft.core().getTerm());
        commitIndex.set(raft.core().getCommitIndex());
        membershipMismatch.set(MembershipPlanner.isComplete(membership, raft.readListing()) ? 0 : 1);
        if (membership.retiredVoters().size() > reportedRetiredCount) {
            reportedRetiredCount = membership.retiredVoters().size();
            membership.retiredVoters().forEach(this::reportRetirement);
        }
    }

    private void reportRetirement(NodeId nodeId) {
        raft.node()
                .metrics()
                .getGauge(
                        "raft_retired", "1 once the removal of the replica has committed", "replica", nodeId.toString())
                .set(1);
    }
}
