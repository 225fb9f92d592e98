package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeId;
import java.util.List;

/** Exports a replica's role and progress. */
final class ReplicaGauges {
    private final RaftContext raft;
    private final Metrics.Gauge leader;
    private final Metrics.Gauge recovering;
    private final Metrics.Gauge term;
    private final Metrics.Gauge members;
    private final Metrics.Gauge commitIndex;
    private final Metrics.Gauge membershipMismatch;

    ReplicaGauges(RaftContext raft) {
        this.raft = raft;
        Metrics metrics = raft.node().metrics();
        leader = metrics.getGauge("raft_leader", "1 while this replica leads its group");
        recovering = metrics.getGauge("raft_recovering", "1 until this replica has rejoined its group");
        members = metrics.getGauge("raft_members", "Voters in the committed membership");
        term = metrics.getGauge("raft_term", "Current Raft term");
        commitIndex = metrics.getGauge("raft_commit_index", "Index of the last applied log entry");
        membershipMismatch =
                metrics.getGauge("raft_membership_mismatch", "1 while the voters differ from the cluster file");
    }

    void updateValues(boolean isLeader) {
        List<NodeId> listedNodes =
                raft.node().topology().getNodes(raft.node().nodeId().role());
        leader.set(isLeader ? 1 : 0);
        recovering.set(raft.rejoin().hasRejoined() ? 0 : 1);
        members.set(raft.core().getCommittedMembership().voters().size());
        term.set(raft.core().getTerm());
        commitIndex.set(raft.core().getCommitIndex());
        membershipMismatch.set(raft.core().getCommittedMembership().voters().equals(listedNodes) ? 0 : 1);
    }
}
