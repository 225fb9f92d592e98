package dev.wildhearth.cluster.log;

import java.util.List;

/**
 * A committed log position, and the incarnation of the log that assigned it. Each leader begins an incarnation with a
 * random id, so a log that has lost the position and assigned it again has another incarnation there.
 */
public record QualifiedPosition(long position, long incarnation) {
    /** Every log agrees with this witness. */
    public static final QualifiedPosition NONE = new QualifiedPosition(0, 0);

    /** Stands for the incarnation of a position that precedes the known incarnations. */
    public static final long UNKNOWN_INCARNATION = 0;

    /** Stands for the incarnations of positions that an accepted rollback has skipped. Stores may have some of them. */
    public static final long LOST_INCARNATION = 1;

    /**
     * The positions that an accepted rollback skips beyond those of all stores. Nodes that do not report, such as backups and
     * clients, may know some of them.
     */
    public static final long SKIPPED_POSITION_COUNT = 1L << 32;

    /** Returns whether an accepted rollback has skipped {@code position}, and no store had it then. */
    static boolean isDiscardedPosition(List<QualifiedPosition> incarnationStarts, long position) {
        return findIncarnation(incarnationStarts, position) == LOST_INCARNATION
                && incarnationStarts.stream()
                        .anyMatch(start -> start.position > position
                                && start.position - position <= SKIPPED_POSITION_COUNT
                                && start.incarnation != LOST_INCARNATION);
    }

    /** {@code incarnationStarts} has the first position of each known incarnation, in ascending order. */
    public static long findIncarnation(List<QualifiedPosition> incarnationStarts, long position) {
        for (int index = incarnationStarts.size() - 1; index >= 0; index--) {
            if (incarnationStarts.get(index).position <= position) {
                return incarnationStarts.get(index).incarnation;
            }
        }
        return UNKNOWN_INCARNATION;
    }

    public QualifiedPosition selectLater(QualifiedPosition other) {
        return other.position > position ? other : this;
    }
}
