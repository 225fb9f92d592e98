package dev.wildhearth.cluster.log;

/**
 * A committed log position, and the incarnation of the log that assigned it. Each leader begins an incarnation with a
 * random id, so a log that has lost the position and assigned it again has another incarnation there.
 */
public record LogWitness(long position, long incarnation) {
    /** Every log agrees with this witness. */
    public static final LogWitness NONE = new LogWitness(0, 0);

    /** Stands for the incarnation of a position that precedes the known incarnations. */
    public static final long UNKNOWN_INCARNATION = 0;

    /** Stands for the incarnations of positions that an accepted rollback has skipped. Stores may have some of them. */
    public static final long LOST_INCARNATION = 1;

    public LogWitness selectLater(LogWitness other) {
        return other.position > position ? other : this;
    }
}
