package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.QualifiedPosition;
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

    /**
     * Returns whether a rollback that this table has lost may have discarded {@code position}. Each rollback skips
     * {@link QualifiedPosition#SKIPPED_POSITION_COUNT} positions, so a lost one lies only between a copy and a continuation that are
     * about that far apart. The limit is half of it, because a discarded copy can be inside the skipped range.
     */
    boolean isUnconfirmedPosition(int partition, long position) {
        for (Rollback rollback : rollbacks) {
            if (position <= rollback.lastLostPosition()) {
                return rollback.copyPositions()[partition] - position >= QualifiedPosition.SKIPPED_POSITION_COUNT / 2;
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
