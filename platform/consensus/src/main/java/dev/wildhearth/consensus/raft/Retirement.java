package dev.wildhearth.consensus.raft;

import dev.wildhearth.runtime.NodeId;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a replica that it has been removed. A leader stops replicating to a voter as it appends the removal, so the
 * voter never applies that entry. Every replica without a leader therefore asks the others, also after a restart.
 */
final class Retirement {
    private static final Logger LOGGER = LoggerFactory.getLogger(Retirement.class);

    private final RaftContext raft;
    private int leaderlessTickCount;
    private boolean isRetired;

    Retirement(RaftContext raft) {
        this.raft = raft;
    }

    boolean isRetired() {
        return isRetired;
    }

    boolean hasPeerRetired(NodeId peer) {
        return raft.core().getCommittedMembership().retiredVoters().contains(peer);
    }

    /** Returns the other members, and the other listed replicas, which this replica's log may not have heard of. */
    List<NodeId> listPeers() {
        return Stream.concat(raft.core().getPeers().stream(), raft.getListedReplicas().stream())
                .filter(peer -> !peer.equals(raft.node().nodeId()) && !hasPeerRetired(peer))
                .distinct()
                .toList();
    }

    void handleTick() {
        leaderlessTickCount = raft.core().getLeader().isPresent() ? 0 : leaderlessTickCount + 1;
        if (leaderlessTickCount % RaftContext.TICKS_PER_TIMEOUT == 1) {
            var query = new RaftRequest(raft.core().getTerm(), new RaftRequest.RetirementQuery());
            listPeers().forEach(peer -> raft.peers().sendRequest(peer, query));
        }
    }

    void recordRetirement(NodeId informant) {
        LOGGER.info("Removed from the group; this replica can be stopped: informant={}", informant);
        isRetired = true;
    }
}
