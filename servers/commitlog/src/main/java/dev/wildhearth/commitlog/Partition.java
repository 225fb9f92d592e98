package dev.wildhearth.commitlog;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.PartitionMap.Assignment;
import dev.wildhearth.cluster.log.PartitionMap.Move;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.runtime.NodeId;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replicated: one partition's stores, their progress and the records retained for them.
 *
 * <p>Invariant: a record is dropped only while a majority of the serving stores confirm having flushed it, and a store
 * stops serving only in exchange for one that confirms having every dropped record.
 */
final class Partition {
    /** A truncation limit that drops nothing. */
    private static final long NO_POSITION = -1;

    enum CopyState {
        /** The store is silent or restarted. It probably still has its position, but that permits no truncation. */
        UNCONFIRMED,
        /** The store is copying from a peer, and will need the records after its position. */
        COPYING,
        FLUSHED,
        /** The copy is durable up to its position, but does not count until it has matched another copy. */
        UNVERIFIED
    }

    /** Whose records a truncation keeps, besides those that a majority has not flushed. */
    enum Retention {
        ALL_COPIES,
        CONFIRMED_COPIES,
        MAJORITY_ONLY
    }

    record Copy(NodeId store, CopyState state, long position) {}

    record Snapshot(Assignment assignment, List<Copy> copies, long truncatedPosition) {}

    private final RecordPages records;

    /** One for each serving or joining store. */
    private final Map<NodeId, Copy> copies = new LinkedHashMap<>();

    private Assignment assignment;

    /** Creates a partition without records. */
    Partition(Snapshot snapshot) {
        records = new RecordPages(snapshot.truncatedPosition());
        assignment = snapshot.assignment();
        snapshot.copies().forEach(copy -> copies.put(copy.store(), copy));
    }

    Snapshot takeSnapshot() {
        return new Snapshot(assignment, List.copyOf(copies.values()), records.getTruncatedPosition());
    }

    RecordPages getRecords() {
        return records;
    }

    long getRetainedBytes() {
        return records.getRetainedBytes();
    }

    Assignment getAssignment() {
        return assignment;
    }

    Collection<Copy> getCopies() {
        return copies.values();
    }

    Copy getCopy(NodeId store) {
        return requireNonNull(copies.get(store));
    }

    /** Returns whether {@code copy} is confirmed and can catch up from the retained records. */
    boolean isComplete(Copy copy) {
        return copy.state() == CopyState.FLUSHED && copy.position() >= records.getTruncatedPosition();
    }

    int countCompleteServingCopies() {
        int copyCount = 0;
        for (NodeId store : assignment.servingStores()) {
            if (isComplete(getCopy(store))) {
                copyCount++;
            }
        }
        return copyCount;
    }

    /** Returns whether too few copies are complete to permit any truncation. */
    boolean isStalled() {
        return countCompleteServingCopies() < getMajorityCount();
    }

    boolean hasIntactCopy(NodeId store) {
        Copy copy = copies.get(store);
        return copy != null && (copy.state() == CopyState.FLUSHED || copy.state() == CopyState.UNVERIFIED);
    }

    /** Returns whether a store waits for a copy, and no store reports one. */
    boolean lacksCopy() {
        List<CopyState> states = copies.values().stream().map(Copy::state).toList();
        return states.contains(CopyState.COPYING)
                && !states.contains(CopyState.FLUSHED)
                && !states.contains(CopyState.UNVERIFIED);
    }

    /** Replaces the progress of {@code store}, which may decrease. A null {@code entry} withdraws it. */
    void recordProgress(NodeId store, ProgressReport.@Nullable Entry entry) {
        Copy copy = copies.get(store);
        if (copy == null) {
            return;
        }
        if (entry == null) {
            copies.put(store, new Copy(store, CopyState.UNCONFIRMED, copy.position()));
        } else if (entry.kind() == ProgressReport.Kind.FLUSHED) {
            copies.put(store, new Copy(store, CopyState.FLUSHED, entry.position()));
        } else if (entry.kind() == ProgressReport.Kind.UNVERIFIED) {
            copies.put(store, new Copy(store, CopyState.UNVERIFIED, entry.position()));
        } else if (entry.kind() == ProgressReport.Kind.COPY_STARTED) {
            copies.put(store, new Copy(store, CopyState.COPYING, getOldestSourcePosition()));
        } else {
            long position = Math.min(copy.position(), getOldestSourcePosition());
            copies.put(store, new Copy(store, CopyState.COPYING, position));
        }
    }

    void truncateRecords(Retention retention) {
        long limit = getMajorityPosition();
        for (Copy copy : copies.values()) {
            boolean isCopying = copy.state() == CopyState.COPYING;
            boolean isRetained = switch (retention) {
                case ALL_COPIES -> isCopying || copy.position() >= records.getTruncatedPosition();
                case CONFIRMED_COPIES ->
                    isCopying
                            || (copy.state() != CopyState.UNCONFIRMED
                                    && copy.position() >= records.getTruncatedPosition());
                case MAJORITY_ONLY -> false;
            };
            if (isRetained) {
                limit = Math.min(limit, copy.position());
            }
        }
        records.truncateThrough(limit);
    }

    void initializeStores(List<NodeId> servingStores) {
        if (copies.isEmpty()) {
            assignment = new Assignment(servingStores, Optional.empty());
            servingStores.forEach(this::addCopy);
        }
    }

    void startMove(Move move) {
        if (assignment.move().isEmpty()
                && !copies.containsKey(move.joiningStore())
                && move.replacedStore().map(copies::containsKey).orElse(copies.size() < PartitionMap.COPY_COUNT)) {
            assignment = new Assignment(assignment.servingStores(), Optional.of(move));
            addCopy(move.joiningStore());
        }
    }

    void finishMove(Move move) {
        if (assignment.move().equals(Optional.of(move)) && isComplete(getCopy(move.joiningStore()))) {
            move.replacedStore().ifPresent(copies::remove);
            assignment = new Assignment(List.copyOf(copies.keySet()), Optional.empty());
        }
    }

    void cancelMove(Move move) {
        if (assignment.move().equals(Optional.of(move))) {
            copies.remove(move.joiningStore());
            assignment = new Assignment(assignment.servingStores(), Optional.empty());
        }
    }

    private void addCopy(NodeId store) {
        copies.put(store, new Copy(store, CopyState.UNCONFIRMED, records.getTruncatedPosition()));
    }

    private int getMajorityCount() {
        return assignment.servingStores().size() / 2 + 1;
    }

    private long getMajorityPosition() {
        long[] positions = getCompletePositions();
        return positions.length < getMajorityCount() ? NO_POSITION : positions[positions.length - getMajorityCount()];
    }

    /** Returns the lowest position that a copy taken from a peer from now on can have. */
    private long getOldestSourcePosition() {
        long[] positions = getCompletePositions();
        return positions.length == 0 ? records.getTruncatedPosition() : positions[0];
    }

    /** Returns the positions of the complete serving copies in ascending order. */
    private long[] getCompletePositions() {
        long[] positions = new long[assignment.servingStores().size()];
        int copyCount = 0;
        for (NodeId store : assignment.servingStores()) {
            Copy copy = getCopy(store);
            if (isComplete(copy)) {
                positions[copyCount++] = copy.position();
            }
        }
        Arrays.sort(positions, 0, copyCount);
        return Arrays.copyOf(positions, copyCount);
    }
}
