package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.DeltaConflict;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The resources of one copy that a delta did not fit. Each has a row, which is written before the delta is flushed. */
public final class ConflictSet {
    private static final long FIRST_ROW_KEY = CopyStatus.ROW_KEY + 1;

    private final int partition;

    /** In the order of their rows. */
    private final Map<ResourceId, DeltaConflict> conflictsByResource = new LinkedHashMap<>();

    private long lastSkippedPosition;

    public ConflictSet(int partition) {
        this.partition = partition;
    }

    /** Adds the stored conflicts of a copy that is flushed up to {@code flushedPosition}. */
    public void restoreRows(RowReader rows, long flushedPosition) throws IOException {
        for (Row row : rows.scanRows(Table.HEADER, partition, FIRST_ROW_KEY, Integer.MAX_VALUE)) {
            DeltaConflict conflict = DeltaConflict.CODEC.decode(row.value());
            conflictsByResource.put(conflict.resourceId(), conflict);
            lastSkippedPosition = Math.max(lastSkippedPosition, Math.max(flushedPosition, conflict.position()));
        }
    }

    public boolean isEmpty() {
        return conflictsByResource.isEmpty();
    }

    /** Returns the conflicts that a snapshot at {@code position} reflects. */
    public List<DeltaConflict> listConflicts(long position) {
        return conflictsByResource.values().stream()
                .filter(conflict -> conflict.position() <= position)
                .toList();
    }

    /** Returns whether a delta after {@code position} may have been skipped. */
    public boolean hasSkippedAfter(long position) {
        return lastSkippedPosition > position;
    }

    /** Returns whether {@code delta}, in the record at {@code position}, follows a conflict and must be skipped. */
    public boolean trySkipDelta(long position, DeltaOutline delta) {
        DeltaConflict conflict = conflictsByResource.get(delta.getResourceId());
        if (conflict == null || !conflict.skipsDelta(position, delta.getVersion())) {
            return false;
        }
        lastSkippedPosition = Math.max(lastSkippedPosition, position);
        return true;
    }

    /** Adds {@code conflict}, which replaces a later one of its resource, and returns the change that stores it. */
    public RowChange addConflict(DeltaConflict conflict) {
        int rowIndex = conflictsByResource.put(conflict.resourceId(), conflict) == null
                ? conflictsByResource.size() - 1
                : List.copyOf(conflictsByResource.keySet()).indexOf(conflict.resourceId());
        lastSkippedPosition = Math.max(lastSkippedPosition, conflict.position());
        return createChange(rowIndex, DeltaConflict.CODEC.encode(conflict));
    }

    /** Removes all conflicts, and returns the changes that delete their rows. */
    public List<RowChange> clearConflicts() {
        List<RowChange> changes = IntStream.range(0, conflictsByResource.size())
                .mapToObj(rowIndex -> createChange(rowIndex, new byte[0]))
                .toList();
        conflictsByResource.clear();
        lastSkippedPosition = 0;
        return changes;
    }

    private RowChange createChange(int rowIndex, byte[] value) {
        return new RowChange.Put(Table.HEADER, partition, FIRST_ROW_KEY + rowIndex, value);
    }
}
