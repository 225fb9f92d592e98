package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.EncodedBy;
import java.util.List;

/**
 * A committed state of the lock service, with the values that must not decrease when most of its disks are rolled back.
 *
 * @param incarnations the end of the history that leads to this state, oldest first
 * @param worldMillis the last recorded {@linkplain WorldClock world time}, or 0
 */
@EncodedBy(LockWitnessCodec.class)
public record LockWitness(
        List<Incarnation> incarnations,
        long lastSessionId,
        long lastToken,
        long placementVersion,
        Rollout rollout,
        long worldMillis) {
    /** Every history includes this witness. */
    public static final LockWitness NONE = new LockWitness(List.of(), 0, 0, 0, Rollout.NONE, 0);

    /** The first {@code commandCount} commands of one leader, which has drawn {@code id} at random. */
    public record Incarnation(long id, long commandCount) {}

    /** The number and versions of the latest plug-in rollout. */
    public record Rollout(long number, String version, String previousVersion) {
        public static final Rollout NONE = new Rollout(0, "", "");
    }

    public boolean isIncludedIn(List<Incarnation> history) {
        if (incarnations.isEmpty()) {
            return true;
        }
        Incarnation last = incarnations.getLast();
        return history.stream()
                .anyMatch(other -> other.id() == last.id() && other.commandCount() >= last.commandCount());
    }

    public boolean includesWitness(LockWitness other) {
        return other.isIncludedIn(incarnations);
    }

    /** Is true for two histories, and for states so many leaders apart that only the lock service can compare them. */
    public boolean conflictsWith(LockWitness other) {
        return !includesWitness(other) && !other.includesWitness(this);
    }
}
