package dev.wildhearth.cluster.log;

import java.util.List;
import java.util.Optional;

/**
 * The state of all of a store's copies. It replaces the store's earlier reports, so a restarted store withdraws
 * whatever it no longer has.
 *
 * @param epoch the leader ignores a report of another epoch, which a later report may have overtaken
 * @param witness the last position that the store has received
 * @param isFlushed whether no copy has received a position beyond that of its entry
 * @param branches the operator's choices that the copies reflect
 */
public record ProgressReport(
        long epoch,
        QualifiedPosition witness,
        RecoveryState recoveryState,
        boolean isFlushed,
        List<Entry> entries,
        List<Branch> branches) {
    /** The copy of {@code partition} has the branch that was chosen at {@code position}. */
    public record Branch(int partition, long position) {}

    /** What a store says about one copy. */
    public enum Kind {
        /** The copy is complete and durable up to the entry's position. */
        FLUSHED,
        /** The store is about to copy from a peer, so it needs no record that all peers have flushed. */
        COPY_STARTED,
        /** The store still has no complete copy. */
        COPYING,
        /** Like {@code FLUSHED}, but the copy has not matched another yet, so it does not count. */
        UNVERIFIED;

        boolean hasPosition() {
            return this == FLUSHED || this == UNVERIFIED;
        }
    }

    /** One copy. {@code position} is 0 unless {@code kind} is {@code FLUSHED} or {@code UNVERIFIED}. */
    public record Entry(int partition, Kind kind, long position) {}

    /** Returns the store's history up to {@code position} at most, unless the store no longer knows that incarnation. */
    public Optional<QualifiedPosition> findWitnessAt(long position) {
        if (witness.position() <= position) {
            // A witness file that is lost or lags says nothing about copies that are ahead of it.
            return Optional.of(witness).filter(_ -> getLastPosition() <= position);
        }
        List<QualifiedPosition> starts = recoveryState.incarnationStarts();
        boolean isTruncated = starts.isEmpty()
                || (starts.size() == RecoveryState.MAX_INCARNATION_COUNT
                        && starts.getFirst().position() > position);
        long incarnation = QualifiedPosition.findIncarnation(starts, position);
        return isTruncated || incarnation == QualifiedPosition.LOST_INCARNATION
                ? Optional.empty()
                : Optional.of(new QualifiedPosition(position, incarnation));
    }

    /** Returns the highest position that the store knows to be committed. */
    public long getLastPosition() {
        return entries.stream().mapToLong(Entry::position).reduce(witness.position(), Math::max);
    }
}
