package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.chunkstore.cache.Checkpointer;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.partition.PartitionMachines;
import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowReader;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.DeltaConflict;
import dev.wildhearth.cluster.store.DeltaValidator;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies records directly to one partition's rows, so that many partitions can catch up on several threads. It reads
 * custom data only for resources whose deltas change it, and leaves block compaction to a later edit. Any one thread at
 * a time may use it, and nothing else may write the partition's resources or header meanwhile.
 */
final class RowReplay {
    /** A record and the outlines of its deltas. */
    record DecodedRecord(AuditRecord record, List<DeltaOutline> deltas) {
        static DecodedRecord decode(AuditRecord record) {
            return new DecodedRecord(record, DeltaOutline.readAll(record.deltas()));
        }
    }

    /** A resource since the last {@link #drainChanges}. */
    private static final class Entry {
        final Resource resource;
        final boolean hasStoredState;
        final boolean hasAppendedChanges;
        boolean hasCustomData;
        boolean hasChangedMachines;
        boolean isChanged;

        Entry(Resource resource, boolean hasStoredState, boolean hasAppendedChanges) {
            this.resource = resource;
            this.hasStoredState = hasStoredState;
            this.hasAppendedChanges = hasAppendedChanges;
        }
    }

    private static final byte[] ABSENT = new byte[0];

    /** Not open: only its position, trail, audit status and conflicts are used. */
    private final Partition partition;

    private final Long2ObjectOpenHashMap<Entry> entries = new Long2ObjectOpenHashMap<>();
    private final List<RowChange> conflictChanges = new ArrayList<>();
    private final long startPosition;
    private long loadedBytes;

    /** The part of {@link #loadedBytes} that a forced record has needed. */
    private long forcedBytes;

    RowReplay(Partition partition) {
        this.partition = partition;
        startPosition = partition.getPosition();
    }

    long getPosition() {
        return partition.getPosition();
    }

    /** Omits the resources of a forced record. */
    long estimateHeapBytes() {
        return loadedBytes
                - forcedBytes
                + Checkpointer.DIRTY_BYTES_PER_RECORD_BYTE * partition.auditTrail.getUnflushedBytes();
    }

    /**
     * Applies the records after {@link #getPosition} up to {@code endPosition}, but stops once {@link #estimateHeapBytes}
     * exceeds {@code maxHeapBytes}. It may be repeated after an {@link IOException}, and throws a {@link RuntimeException}
     * if a stored row is malformed.
     *
     * @param forcesFirstRecord whether the first record is applied whatever the size of its resources
     */
    void applyRecords(
            RowReader rows, List<DecodedRecord> records, long endPosition, long maxHeapBytes, boolean forcesFirstRecord)
            throws IOException {
        long limitBytes = forcesFirstRecord ? Long.MAX_VALUE : maxHeapBytes;
        for (DecodedRecord record : records) {
            long position = record.record().position();
            if (position <= getPosition()) {
                continue;
            }
            if (!tryLoadResources(rows, record, limitBytes)) {
                return;
            }
            if (limitBytes > maxHeapBytes && forcedBytes == 0) {
                forcedBytes = loadedBytes;
            }
            limitBytes = maxHeapBytes;
            for (DeltaOutline delta : record.deltas()) {
                applyDelta(position, delta);
            }
            partition.auditTrail.appendRecord(record.record(), record.deltas());
            partition.advancePosition(position);
        }
        partition.advancePosition(endPosition);
    }

    /** Returns one atomic write, which must complete before the next records are applied. */
    List<RowChange> drainChanges() {
        var changes = new ArrayList<RowChange>();
        for (long key : new LongAVLTreeSet(entries.keySet())) {
            Entry entry = entries.get(key);
            if (entry.isChanged) {
                addRows(changes, key, entry);
            }
        }
        changes.addAll(conflictChanges);
        AuditTrail.Summary audit = partition.auditTrail.drainChanges(changes);
        changes.add(partition
                .auditStatus
                .withPendingRecords(startPosition, getPosition())
                .toChange(partition.index));
        changes.add(new PartitionHeader(getPosition(), audit).toChange(partition.index));
        entries.clear();
        conflictChanges.clear();
        loadedBytes = 0;
        forcedBytes = 0;
        return changes;
    }

    private void addRows(List<RowChange> changes, long key, Entry entry) {
        int index = partition.index;
        changes.add(new RowChange.Put(Table.STATE, index, key, ResourceImage.encodeState(entry.resource)));
        if (entry.hasAppendedChanges) {
            changes.add(new RowChange.Put(Table.CHANGES, index, key, ABSENT));
        }
        if (entry.hasCustomData) {
            changes.add(
                    new RowChange.Put(Table.CUSTOM_DATA, index, key, ResourceImage.encodeCustomData(entry.resource)));
        }
        // No terrain is read, so only a delta can have set it.
        if (entry.resource instanceof Chunk chunk && chunk.hasTerrain()) {
            changes.add(new RowChange.Put(
                    Table.EDITED_TERRAIN, index, key, chunk.getTerrain().getEncoding()));
        }
        if (entry.hasChangedMachines && entry.resource instanceof Chunk chunk) {
            changes.add(new RowChange.Put(Table.MACHINES, index, key, PartitionMachines.encodeRow(chunk)));
        }
    }

    private void applyDelta(long position, DeltaOutline outline) {
        if (!partition.conflicts.isEmpty() && partition.conflicts.trySkipDelta(position, outline)) {
            return;
        }
        ResourceDelta delta = outline.decodeDelta();
        Entry entry = entries.get(delta.resourceId().value());
        if (!DeltaValidator.canApply(entry.resource, delta)) {
            conflictChanges.add(partition.conflicts.addConflict(
                    new DeltaConflict(delta.resourceId(), position, entry.resource.getVersion(), delta.version())));
            return;
        }
        long previousBytes = entry.resource.getContentBytes();
        entry.resource.apply(delta);
        entry.isChanged = true;
        loadedBytes += Math.max(0, entry.resource.getContentBytes() - previousBytes);
        for (Mutation mutation : delta.mutations()) {
            entry.hasChangedMachines |= mutation instanceof Mutation.SetMachine
                    || mutation instanceof Mutation.SetBlockUpdate
                    || MachineIndex.Entry.affectsEntities(mutation);
        }
    }

    private boolean tryLoadResources(RowReader rows, DecodedRecord record, long maxHeapBytes) throws IOException {
        for (DeltaOutline delta : record.deltas()) {
            ResourceId id = delta.getResourceId();
            if (!entries.containsKey(id.value())) {
                byte[] state = rows.readValue(Table.STATE, partition.index, id.value());
                loadEntry(rows, id, state, rows.readValue(Table.CHANGES, partition.index, id.value()));
            }
            if (delta.setsCustomData()) {
                loadCustomData(rows, entries.get(id.value()));
            }
            if (estimateHeapBytes() > maxHeapBytes) {
                return false;
            }
        }
        return true;
    }

    private void loadEntry(RowReader rows, ResourceId id, byte[] state, byte[] changes) throws IOException {
        var entry = new Entry(
                new ResourceImage(id, state, ABSENT, ABSENT).toResource(), state.length > 0, changes.length > 0);
        List<ResourceDelta> deltas = AppendedChanges.decodeRow(changes);
        if (deltas.stream().anyMatch(AppendedChanges::setsCustomData)) {
            loadCustomData(rows, entry);
        }
        deltas.forEach(delta -> AppendedChanges.applyStoredDelta(entry.resource, delta));
        entries.put(id.value(), entry);
        loadedBytes += entry.resource.estimateHeapBytes();
    }

    private void loadCustomData(RowReader rows, Entry entry) throws IOException {
        if (!entry.hasCustomData && entry.hasStoredState) {
            ResourceId id = entry.resource.getId();
            byte[] customData = rows.readValue(Table.CUSTOM_DATA, partition.index, id.value());
            new ResourceImage(id, ABSENT, ABSENT, customData)
                    .toResource()
                    .getCustomData()
                    .forEach((key, value) -> entry.resource.apply(new Mutation.SetCustomData(key, value)));
            loadedBytes += customData.length;
        }
        entry.hasCustomData = true;
    }
}
