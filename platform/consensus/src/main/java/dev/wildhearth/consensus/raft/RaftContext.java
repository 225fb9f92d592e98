package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.rejoin.RejoinState;
import dev.wildhearth.consensus.rejoin.VoterStatus;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.List;

/** The components of one replica that all of its roles use. */
record RaftContext(
        NodeContext node,
        ConsensusSettings settings,
        RaftCore core,
        ReplicaStore store,
        PeerConnections peers,
        RejoinState rejoin,
        StealMeter stealMeter,
        BlockingExecutor snapshotEncoder) {
    /** Timeouts are counted in ticks instead of elapsed time, so a local pause does not count against a peer. */
    static final int TICKS_PER_TIMEOUT = 6;

    /** A follower is unhealthy after this many silent ticks, and a transfer of leadership is retried after as many. */
    static final int HEALTH_TIMEOUT_TICKS = 3 * TICKS_PER_TIMEOUT;

    /** Returns the period of ticks, and so of heartbeats. */
    Duration getTickPeriod() {
        return settings.electionTimeout().dividedBy(TICKS_PER_TIMEOUT);
    }

    /** Returns the replicas in this host's version of the cluster file, retiring ones included. */
    List<NodeId> getListedReplicas() {
        return node.topology().getNodes(node.nodeId().role());
    }

    MembershipPlanner.Listing readListing() {
        return new MembershipPlanner.Listing(
                getListedReplicas(),
                node.topology().getTargetNodes(node.nodeId().role()));
    }

    VoterStatus getLocalStatus() {
        return rejoin.getStatus(core.getLastIndex());
    }
}
