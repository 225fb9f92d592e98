package dev.wildhearth.cluster.log;

import java.time.Instant;
import java.util.List;

/**
 * The end of the commit log, and the history that leads to it.
 *
 * @param wallClockMillis by the leader's clock; every edit that was saved before it is at or below {@code position}
 * @param incarnationStarts the first position of each of the latest incarnations, in ascending order
 * @param rolloutStarts those of the latest plug-in rollouts, in log order; empty until a worker has reported its rollout
 * @param worldMillis the last world time that the lock service has recorded and a worker has reported, or 0
 * @param clockId identifies the clock of {@code wallClockMillis}, as in {@link ArrivalTime}
 */
public record LogHead(
        long position,
        long wallClockMillis,
        List<QualifiedPosition> incarnationStarts,
        List<RolloutStart> rolloutStarts,
        long worldMillis,
        long clockId) {
    public Instant getTime() {
        return Instant.ofEpochMilli(wallClockMillis);
    }

    /** Requires that the log has reached {@code witnessPosition}. The incarnation is 0 if it is unknown. */
    public QualifiedPosition createWitness(long witnessPosition) {
        return new QualifiedPosition(
                witnessPosition, QualifiedPosition.findIncarnation(incarnationStarts, witnessPosition));
    }

    /** Returns {@code candidate}, or the first position after an accepted rollback that has skipped it. */
    public long skipLostPositions(long candidate) {
        if (createWitness(candidate).incarnation() != QualifiedPosition.LOST_INCARNATION) {
            return candidate;
        }
        return incarnationStarts.stream()
                .filter(start ->
                        start.position() > candidate && start.incarnation() != QualifiedPosition.LOST_INCARNATION)
                .mapToLong(QualifiedPosition::position)
                .findFirst()
                .orElse(candidate);
    }

    /** Returns whether {@code witness} is part of this history. With an incarnation of 0, only its position is compared. */
    public boolean containsWitness(QualifiedPosition witness) {
        return witness.position() <= position
                && (witness.incarnation() == 0 || witness.equals(createWitness(witness.position())));
    }
}
