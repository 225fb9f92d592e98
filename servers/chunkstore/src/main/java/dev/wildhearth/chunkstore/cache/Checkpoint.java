package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionHeader;
import dev.wildhearth.chunkstore.partition.PartitionMachines;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceImage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The changes that bring a partition's rows to {@link #position}. Creating one encodes no resource: each is encoded
 * later, or just before it changes again, so the feed never waits for a whole checkpoint.
 */
final class Checkpoint {
    private static final Comparator<RowChange.Update> ROW_ORDER = (left, right) -> left.table() == right.table()
            ? Long.compare(left.key(), right.key())
            : left.table().compareTo(right.table());

    /** Positive, and unique in the process. */
    final long number;

    final Partition partition;
    final long position;

    /** Each holds one pin until the checkpoint is durable. */
    final List<CacheEntry> entries;

    /** Those of {@link #entries} whose terrain this checkpoint writes. */
    final List<CacheEntry> terrainEntries = new ArrayList<>();

    /** The memory that this checkpoint pins. */
    final long heapBytes;

    /** If present, receives a database snapshot in which the partition is at exactly {@link #position}. */
    final @Nullable Consumer<RowStore.Snapshot> snapshotConsumer;

    private final List<RowChange> changes = new ArrayList<>();
    private final List<RowChange.Update> resourceRows = new ArrayList<>();
    private int nextEntryIndex;
    private long encodedBytes;

    Checkpoint(
            StoreContext context,
            long number,
            Partition partition,
            long heapBytes,
            @Nullable Consumer<RowStore.Snapshot> snapshotConsumer) {
        this.number = number;
        this.partition = partition;
        this.heapBytes = heapBytes;
        this.snapshotConsumer = snapshotConsumer;
        position = partition.getPosition();
        partition.checkpointPosition = position;
        entries = List.copyOf(partition.dirtyEntries);
        partition.dirtyEntries.clear();
        entries.forEach(entry -> entry.pendingCheckpointNumber = number);
        AuditTrail.Summary audit = partition.auditTrail.drainChanges(changes);
        changes.add(new PartitionHeader(position, audit).toChange(partition.index));
    }

    boolean isEncoded() {
        return nextEntryIndex == entries.size();
    }

    /** Returns the number of bytes encoded. */
    long encodeNextEntry(ResourceCache cache) {
        if (nextEntryIndex % Resource.PREFETCH_COUNT == 0) {
            cache.prefetchEntries(entries.subList(
                    nextEntryIndex, Math.min(entries.size(), nextEntryIndex + Resource.PREFETCH_COUNT)));
        }
        long startBytes = encodedBytes;
        CacheEntry entry = entries.get(nextEntryIndex++);
        if (entry.pendingCheckpointNumber == number) {
            encodeEntry(entry);
        }
        return encodedBytes - startBytes;
    }

    void encodeEntry(CacheEntry entry) {
        // A block compaction changes the state without a delta.
        Optional<byte[]> deltas = (entry.dirtyParts & CacheEntry.TERRAIN) != 0 ? Optional.empty() : entry.drainDeltas();
        if ((entry.dirtyParts & CacheEntry.TERRAIN) != 0) {
            addRow(Table.EDITED_TERRAIN, entry, entry.getTerrain());
            entry.terrainWriteCount++;
            terrainEntries.add(entry);
        }
        if ((entry.dirtyParts & CacheEntry.MACHINES) != 0) {
            partition.machines.refreshListing(entry.getId());
            addRow(Table.MACHINES, entry, PartitionMachines.encodeRow((Chunk) entry.getResource()));
        }
        if (deltas.isPresent()) {
            resourceRows.add(new RowChange.Append(
                    Table.CHANGES, partition.index, entry.getId().value(), deltas.get()));
            encodedBytes += deltas.get().length;
        } else {
            rewriteBaseRows(entry);
        }
        entry.dirtyParts = 0;
        entry.pendingCheckpointNumber = 0;
    }

    /** Lists an encoded checkpoint's changes. The database inserts rows much faster when their keys ascend. */
    List<RowChange> listChanges() {
        var sortedRows = new ArrayList<>(resourceRows);
        sortedRows.sort(ROW_ORDER);
        var allChanges = new ArrayList<RowChange>(sortedRows);
        allChanges.addAll(changes);
        return allChanges;
    }

    private void rewriteBaseRows(CacheEntry entry) {
        Resource resource = entry.getMutableResource();
        AppendedChanges previous = entry.appendedChanges;
        byte[] state = ResourceImage.encodeState(resource);
        addRow(Table.STATE, entry, state);
        int customDataBytes = previous == null ? 0 : previous.getCustomDataBytes();
        if ((entry.dirtyParts & CacheEntry.CUSTOM_DATA) != 0 || (previous != null && previous.changesCustomData())) {
            byte[] customData = ResourceImage.encodeCustomData(resource);
            addRow(Table.CUSTOM_DATA, entry, customData);
            customDataBytes = customData.length;
        }
        if (previous != null && previous.hasStoredRow()) {
            addRow(Table.CHANGES, entry, new byte[0]);
        }
        entry.appendedChanges = AppendedChanges.createIfLarge(resource, state.length, customDataBytes);
        entry.encodeIfSmall(state);
    }

    private void addRow(Table table, CacheEntry entry, byte[] value) {
        resourceRows.add(new RowChange.Put(table, partition.index, entry.getId().value(), value));
        encodedBytes += value.length;
    }
}
