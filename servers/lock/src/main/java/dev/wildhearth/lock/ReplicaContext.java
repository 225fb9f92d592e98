package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.WorldSettings;
import java.util.List;

/** The parts of a lock replica that outlive a leadership term. */
record ReplicaContext(
        NodeContext node,
        WorldSettings world,
        LockSettings settings,
        LockState state,
        Replica replica,
        LeaseJournal journal,
        LockMetrics metrics,
        BlockingExecutor plannerExecutor) {
    void proposeCommand(LockCommand command) {
        replica.propose(LockCommand.Proposal.CODEC.encode(
                new LockCommand.Proposal(node.loop().getWallClockMillis(), command)));
    }

    /**
     * Handles a client that is ahead of this leader, which is then either deposed, so that its proposal cannot commit, or
     * has lost a state that no witness describes. {@code placementVersion} is the client's, or 0.
     */
    void reportLostState(long placementVersion) {
        var lostIncarnation = new LockWitness.Incarnation(node.random().nextLong(), 0);
        proposeCommand(new LockCommand.RestoreWitness(
                new LockWitness(List.of(lostIncarnation), 0, 0, placementVersion, LockWitness.Rollout.NONE, 0)));
    }

    long getMonotonicNanos() {
        return node.loop().getMonotonicNanos();
    }
}
