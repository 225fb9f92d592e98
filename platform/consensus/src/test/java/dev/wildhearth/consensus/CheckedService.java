package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.consensus.CommandHistory.Command;
import dev.wildhearth.runtime.Server;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/** A service on one replica process that checks every promise of {@link Replica} against the shared history. */
final class CheckedService implements StateMachine, Replica.LeadershipListener {
    private final CommandHistory history;
    private final int historySizeAtStart;
    private final Replica replica;
    private int appliedCount;
    private Command lastCommand = new Command(0, 0);
    /** 0 unless this replica leads. */
    private int leadershipId;

    private int proposedCount;
    private int confirmationCount;
    private int restoreCount;
    private Runnable applyAction = () -> {};

    CheckedService(CommandHistory history, Replica.Factory factory) {
        this.history = history;
        historySizeAtStart = history.getSize();
        replica = factory.startReplica(this, this);
    }

    Replica getReplica() {
        return replica;
    }

    /** Runs {@code action} with each applied command. */
    void setApplyAction(Runnable action) {
        applyAction = action;
    }

    int getAppliedCount() {
        return appliedCount;
    }

    int getConfirmationCount() {
        return confirmationCount;
    }

    int getRestoreCount() {
        return restoreCount;
    }

    boolean isServing() {
        boolean isServing = replica.getState() == Server.State.SERVING;
        if (isServing && appliedCount < historySizeAtStart) {
            throw new AssertionError("serving stale state: appliedCount=%d historySizeAtStart=%d"
                    .formatted(appliedCount, historySizeAtStart));
        }
        return isServing;
    }

    void proposeCommand(int paddingBytes) {
        replica.propose(new Command(leadershipId, proposedCount++).encode(paddingBytes));
    }

    void confirmLeadership() {
        int historySize = history.getSize();
        replica.confirmLeadership(() -> {
            assertThat(leadershipId).as("leadershipId at confirmation").isPositive();
            assertThat(appliedCount).as("appliedCount of a confirmed leader").isGreaterThanOrEqualTo(historySize);
            confirmationCount++;
        });
    }

    @Override
    public void onLeadershipGained() {
        assertThat(leadershipId).isZero();
        leadershipId = history.allocateLeadershipId();
        proposedCount = 0;
    }

    @Override
    public void onLeadershipLost() {
        assertThat(leadershipId).isPositive();
        leadershipId = 0;
    }

    @Override
    public void apply(byte[] command) {
        applyAction.run();
        lastCommand = Command.decode(command);
        if (lastCommand.leadershipId() == 0 || (leadershipId != 0 && lastCommand.leadershipId() != leadershipId)) {
            throw new AssertionError("command applied outside its term: command=%s leadershipId=%d"
                    .formatted(lastCommand, leadershipId));
        }
        history.recordCommand(appliedCount++, lastCommand);
    }

    @Override
    public List<Supplier<byte[]>> takeSnapshot() {
        byte[] count = ByteBuffer.allocate(Integer.BYTES).putInt(appliedCount).array();
        byte[] command = lastCommand.encode(100);
        return appliedCount == 0 ? List.of() : List.of(() -> count, () -> new byte[0], () -> command);
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        restoreCount++;
        appliedCount = 0;
        if (!parts.isEmpty()) {
            appliedCount = ByteBuffer.wrap(parts.get(0)).getInt();
            lastCommand = Command.decode(parts.get(2));
            history.recordCommand(appliedCount - 1, lastCommand);
        }
    }
}
