package dev.wildhearth.commitlog;

import dev.wildhearth.consensus.Replica;

/**
 * Whether this replica accepts requests, which it does from the moment that its {@link LogCommand.StartEpoch} applies.
 *
 * <p>Clients resend in each epoch, so epochs also implement backpressure: an overloaded leader drops requests and starts
 * another epoch. That command applies once the backlog has been answered, and clients resend only what was dropped.
 *
 * <p>A new leader also drops requests until the {@link HistoryCheck} of its term has passed.
 */
final class Leadership {
    private final Replica replica;
    private final long retentionBudgetBytes;
    private boolean isLeader;
    private boolean isAccepting;
    private boolean isHistoryConfirmed;
    private boolean hasDroppedRequest;

    Leadership(Replica replica, long retentionBudgetBytes) {
        this.replica = replica;
        this.retentionBudgetBytes = retentionBudgetBytes;
    }

    /** Returns whether this replica leads and has finished replaying earlier terms. */
    boolean isLeader() {
        return isLeader;
    }

    int getTerm() {
        return replica.getTerm();
    }

    boolean isAccepting() {
        return isAccepting;
    }

    boolean isHistoryConfirmed() {
        return isHistoryConfirmed;
    }

    void setHistoryConfirmed(boolean isConfirmed) {
        isHistoryConfirmed = isConfirmed;
        if (isConfirmed && hasDroppedRequest) {
            proposeEpoch();
        }
    }

    /** {@code incarnation} is random, and precedes every position that this leader assigns. */
    void onLeadershipGained(long incarnation) {
        isLeader = true;
        proposeCommand(new LogCommand.StartIncarnation(incarnation));
        proposeEpoch();
    }

    void onLeadershipLost() {
        isLeader = false;
        isHistoryConfirmed = false;
        isAccepting = false;
    }

    void onEpochStarted() {
        isAccepting = isLeader;
    }

    /** Proposes a client's command, or drops it until the client resends it in the next epoch. */
    void proposeRequest(byte[] command) {
        if (!isHistoryConfirmed) {
            hasDroppedRequest = true;
            return;
        }
        if (isAccepting && replica.isOverloaded()) {
            proposeEpoch();
        }
        if (isAccepting) {
            replica.propose(command);
        }
    }

    /** Proposes one of the leader's own commands, whose rate is bounded. */
    void proposeCommand(LogCommand command) {
        replica.propose(LogCommand.CODEC.encode(command));
    }

    void confirmLeadership(Runnable onConfirmed) {
        if (isAccepting) {
            replica.confirmLeadership(onConfirmed);
        }
    }

    /** Like {@link #confirmLeadership}, for a client's request whose answer a rollback would make wrong. */
    void confirmHistory(Runnable onConfirmed) {
        if (isHistoryConfirmed) {
            confirmLeadership(onConfirmed);
        } else {
            hasDroppedRequest = true;
        }
    }

    private void proposeEpoch() {
        hasDroppedRequest = false;
        isAccepting = false;
        proposeCommand(new LogCommand.StartEpoch(retentionBudgetBytes));
    }
}
