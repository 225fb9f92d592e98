package dev.wildhearth.lock;

import dev.wildhearth.consensus.Replica;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.WorldSettings;

/** The parts of a lock replica that outlive a leadership term. */
record ReplicaContext(
        NodeContext node,
        WorldSettings world,
        LockSettings settings,
        LockState state,
        Replica replica,
        LeaseJournal journal,
        LockMetrics metrics) {
    void proposeCommand(LockCommand command) {
        replica.propose(LockCommand.Proposal.CODEC.encode(
                new LockCommand.Proposal(node.loop().getWallClockMillis(), command)));
    }

    long getMonotonicNanos() {
        return node.loop().getMonotonicNanos();
    }
}
