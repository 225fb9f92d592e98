package dev.wildhearth.lock;

import dev.wildhearth.consensus.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Makes the lease journal durable before a snapshot, because a restart replays no event that precedes the snapshot. */
record JournaledStateMachine(LockState state, LeaseJournal journal) implements StateMachine {
    @Override
    public void apply(byte[] command) {
        state.apply(command);
    }

    @Override
    public List<Supplier<byte[]>> takeSnapshot() {
        Runnable writeJournal = journal.closeBlock();
        List<Supplier<byte[]>> parts = new ArrayList<>(state.takeSnapshot());
        Supplier<byte[]> firstPart = parts.getFirst();
        parts.set(0, () -> {
            writeJournal.run();
            return firstPart.get();
        });
        return parts;
    }

    @Override
    public void restoreSnapshot(List<byte[]> parts) {
        state.restoreSnapshot(parts);
    }
}
