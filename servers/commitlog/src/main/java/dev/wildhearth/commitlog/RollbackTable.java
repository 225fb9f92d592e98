package dev.wildhearth.commitlog;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import java.util.ArrayList;
import java.util.List;

/** Replicated: the positions that accepted rollbacks have removed from each partition's history. */
final class RollbackTable {

    private static final Codec<List<Rollback>> CODEC = Codecs.createListCodec(Codecs.derive(Rollback.class));

    /** Partition {@code index} has lost the positions after {@code copyPositions[index]}, up to {@code lastLostPosition}. */
    private record Rollback(long[] copyPositions, long lastLostPosition) {}

    private final List<Rollback> rollbacks = new ArrayList<>();

    void addRollback(LogCommand.AcceptRollback command) {
        rollbacks.add(new Rollback(command.copyPositions(), command.lastLostPosition()));
    }

    /** Returns whether a copy at {@code position} is ahead of the one from which {@code partition} has continued. */
    boolean isDiscardedPosition(int partition, long position) {
        for (Rollback rollback : rollbacks) {
            if (position > rollback.copyPositions()[partition] && position <= rollback.lastLostPosition()) {
                return true;
            }
        }
        return false;
    }

    byte[] takeSnapshot() {
        return CODEC.encode(rollbacks);
    }

    /** An empty {@code snapshot} holds no rollback. */
    void restoreSnapshot(byte[] snapshot) {
        rollbacks.clear();
        if (snapshot.length > 0) {
            rollbacks.addAll(CODEC.decode(snapshot));
        }
    }
}
