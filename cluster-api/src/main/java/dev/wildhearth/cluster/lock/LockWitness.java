package dev.wildhearth.cluster.lock;

import dev.wildhearth.cluster.placement.PluginRollout;
import java.util.List;

/**
 * A committed state of the lock service, with the values that must not decrease when most of its disks are rolled back.
 *
 * @param incarnations the end of the history that leads to this state, oldest first
 */
public record LockWitness(
        List<Incarnation> incarnations,
        long lastSessionId,
        long lastToken,
        long placementVersion,
        PluginRollout rollout) {
    /** Every history includes this witness. */
    public static final LockWitness NONE = new LockWitness(List.of(), 0, 0, 0, PluginRollout.NONE);

    /** The first {@code commandCount} commands of one leader, which has drawn {@code id} at random. */
    public record Incarnation(long id, long commandCount) {}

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
