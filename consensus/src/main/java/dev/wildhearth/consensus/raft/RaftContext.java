package dev.wildhearth.consensus.raft;

import dev.wildhearth.consensus.ConsensusSettings;
import dev.wildhearth.consensus.rejoin.RejoinState;
import dev.wildhearth.consensus.rejoin.VoterStatus;
import dev.wildhearth.consensus.storage.ReplicaStore;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import java.time.Duration;

/** The components of one replica that all of its roles use. */
record RaftContext(
        NodeContext node,
        ConsensusSettings settings,
        RaftCore core,
        ReplicaStore store,
        PeerConnections peers,
        RejoinState rejoin,
        BlockingExecutor snapshotEncoder) {
    /** Timeouts are counted in ticks instead of elapsed time, so a local pause does not count against a peer. */
    static final int TICKS_PER_TIMEOUT = 6;

    /** Returns the period of ticks, and so of heartbeats. */
    Duration getTickPeriod() {
        return settings.electionTimeout().dividedBy(TICKS_PER_TIMEOUT);
    }

    VoterStatus getLocalStatus() {
        return rejoin.getStatus(core.getLastIndex());
    }
}
