package dev.wildhearth.lock;

import dev.wildhearth.consensus.decision.DecidingStateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Makes the lease journal durable before a snapshot, because a restart replays no event that precedes the snapshot. */
record JournaledStateMachine(LockState state, LeaseJournal journal) implements DecidingStateMachine {
    @Override
    public long getLastDecision() {
        return state.getLastDecision();
    }

    @Override
    public void apply(byte[] command) {
        state.apply(command);
    }

    @Override
    public List<Supplier<byte[]>> takeSnapshot() {
        BooleanSupplier writeJournal = journal.closeBlock();
        List<Supplier<byte[]>> parts = new ArrayList<>(state.takeSnapshot());
        Supplier<byte[]> firstPart = parts.getFirst();
        var isJournalWritten = new AtomicBoolean();
        parts.set(0, () -> {
            // The part is encoded again for each follower that needs it, which must not wait for newer blocks.
            if (!isJournalWritten.get()) {
                isJournalWritten.set(writeJournal.getAsBoolean());
            }
            return firstPart.get();
        });
        return parts;
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        state.restoreSnapshot(parts);
    }
}
