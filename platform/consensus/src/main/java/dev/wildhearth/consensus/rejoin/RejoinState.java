package dev.wildhearth.consensus.rejoin;

import dev.wildhearth.consensus.storage.Operation;
import dev.wildhearth.runtime.NodeId;

/**
 * The rejoin state of one process. Nothing on a disk distinguishes a rollback from downtime, so every process starts as
 * recovering. It replicates and votes as usual, but {@link Quorum} discounts it until it applies a log entry with its
 * own random nonce. A majority of the other replicas stored that entry after this process started, so a candidate that
 * holds a forgotten vote can no longer win, and every committed entry with a forgotten acknowledgement precedes it.
 */
public final class RejoinState {
    private final Operation.Rejoin operation;
    private final boolean isOverridden;
    private boolean hasRejoined;

    /** With {@code isOverridden}, quorums trust the disk from the start, on an operator's responsibility. */
    public RejoinState(NodeId nodeId, long nonce, boolean isOverridden) {
        this.operation = new Operation.Rejoin(nodeId, nonce);
        this.isOverridden = isOverridden;
    }

    /** Returns the operation that ends this process's recovery. */
    public Operation.Rejoin getOperation() {
        return operation;
    }

    public void applyRejoin(Operation.Rejoin committedOperation) {
        hasRejoined |= committedOperation.equals(operation);
    }

    /** Returns whether this replica has applied everything that was committed before it started. */
    public boolean hasRejoined() {
        return hasRejoined;
    }

    public VoterStatus getStatus(long lastLogIndex) {
        if (hasRejoined || isOverridden) {
            return VoterStatus.ACTIVE;
        }
        return lastLogIndex == 0 ? VoterStatus.EMPTY : VoterStatus.RECOVERING;
    }
}
