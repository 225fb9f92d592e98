package dev.wildhearth.chunkstore.feed;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.cache.BlockCompactor;
import dev.wildhearth.chunkstore.cache.Checkpointer;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.read.ReadService;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.view.ViewService;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.DeltaConflict;
import dev.wildhearth.cluster.store.DeltaValidator;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a record whose resources are all loaded, and passes its deltas to everything that depends on them. A delta
 * that does not fit becomes a conflict: the copy is no longer served, but follows the log for its other resources, so
 * that it can be compared.
 */
public final class RecordApplier {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecordApplier.class);

    private final StoreContext context;
    private final Checkpointer checkpointer;
    private final BlockCompactor compactor;
    private final ViewService views;
    private final ReadService reads;
    private final Metrics.Counter appliedDeltas;
    private final Metrics.Counter conflicts;
    private final int compactionBlockCount;
    private long uncountedDeltaCount;

    public RecordApplier(
            StoreContext context,
            Checkpointer checkpointer,
            BlockCompactor compactor,
            ViewService views,
            ReadService reads) {
        Metrics metrics = context.getMetrics();
        this.context = context;
        this.checkpointer = checkpointer;
        conflicts = metrics.getCounter("store_delta_conflicts_total", "Resources that a delta did not fit");
        this.compactor = compactor;
        this.views = views;
        this.reads = reads;
        compactionBlockCount = context.settings().compactionBlockCount();
        appliedDeltas = metrics.getCounter("store_applied_deltas_total", "Deltas applied from the commit log");
    }

    /** {@code entries} has the pinned and loaded entry of each of the record's {@code deltas}. */
    void applyRecord(
            Partition partition, AuditRecord record, List<DeltaOutline> deltas, @Nullable CacheEntry[] entries) {
        // Copies that wait for one position must all answer before the next record.
        advancePosition(partition, record.position() - 1);
        for (int index = 0; index < deltas.size(); index++) {
            CacheEntry entry = requireNonNull(entries[index]);
            if (tryApplyDelta(entry, deltas.get(index), record.position())) {
                views.publishDelta(entry, deltas.get(index), record.position());
            }
        }
        uncountedDeltaCount += deltas.size();
        checkpointer.addDirtyBytes(
                partition,
                Checkpointer.DIRTY_BYTES_PER_RECORD_BYTE * partition.auditTrail.appendRecord(record, deltas));
        advancePosition(partition, record.position());
    }

    /** An atomic update for each record would wait for all of its writes that miss the CPU cache. */
    void updateMetrics() {
        if (uncountedDeltaCount > 0) {
            appliedDeltas.add(uncountedDeltaCount);
            uncountedDeltaCount = 0;
        }
    }

    void advancePosition(Partition partition, long position) {
        if (position > partition.getPosition()) {
            partition.advancePosition(position);
            views.publishPosition();
        }
    }

    /** Returns false if {@code outline} follows a conflict of its resource, or is one. */
    private boolean tryApplyDelta(CacheEntry entry, DeltaOutline outline, long position) {
        Partition partition = entry.partition;
        if (!partition.conflicts.isEmpty() && partition.conflicts.trySkipDelta(position, outline)) {
            return false;
        }

        if (entry.canAppendDelta(outline, compactionBlockCount)) {
            prepareChange(entry, outline);
            // A pending checkpoint has run, and has left the resource decoded if it is no longer small.
            if (entry.isEncoded()) {
                entry.appendDelta(outline);
                return true;
            }
        }
        ResourceDelta delta = outline.decodeDelta();
        if (!DeltaValidator.canApply(entry.getResource(), delta)) {
            recordConflict(partition, new DeltaConflict(entry.getId(), position, entry.getVersion(), delta.version()));
            return false;
        }
        prepareChange(entry, outline);
        applyToDecodedResource(entry, outline, delta);
        return true;
    }

    private void recordConflict(Partition partition, DeltaConflict conflict) {
        if (partition.conflicts.isEmpty()) {
            LOGGER.error(
                    "A delta does not fit; comparing the copies: partition={} conflict={}", partition.index, conflict);
        }
        conflicts.increment();
        context.partitions().applyChange(partition, () -> {
            RowChange change = partition.conflicts.addConflict(conflict);
            context.storage().submitCommand(rows -> rows.writeChanges(List.of(change)), () -> {});
        });
    }

    private void prepareChange(CacheEntry entry, DeltaOutline delta) {
        checkpointer.prepareChange(entry);
        if (delta.setsCustomData()) {
            entry.dirtyParts |= CacheEntry.CUSTOM_DATA;
        }
    }

    private void applyToDecodedResource(CacheEntry entry, DeltaOutline outline, ResourceDelta delta) {
        long previousBytes = entry.estimatePinnedBytes();
        Resource resource = entry.getMutableResource();
        long growthBytes = entry.estimatePinnedBytes() - previousBytes;
        long previousContentBytes = resource.getContentBytes();
        Optional<MachineIndex.Entry> previousUpdates =
                resource instanceof Chunk chunk ? MachineIndex.Entry.ofBlockUpdates(chunk) : Optional.empty();
        Optional<MachineIndex.Entry> previousEntities =
                resource instanceof Chunk chunk ? MachineIndex.Entry.ofEntities(chunk) : Optional.empty();
        boolean changesSchedule = false;
        boolean setsContainer = false;
        for (Mutation mutation : delta.mutations()) {
            changesSchedule |= mutation instanceof Mutation.SetMachine set
                    && resource instanceof Chunk chunk
                    && !set.machine()
                            .map(Machine::schedule)
                            .equals(Optional.ofNullable(chunk.getMachine(set.blockIndex()))
                                    .map(Machine::schedule));
            setsContainer |= mutation instanceof Mutation.SetContainer;
        }
        entry.applyDelta(outline, delta);
        if (resource instanceof Chunk chunk && chunk.hasTerrain()) {
            // The delta has replaced the blocks.
            compactor.moveTerrain(chunk, entry);
            entry.isTerrainComputed = false;
            growthBytes += entry.getTerrain().length;
        }
        if (setsContainer) {
            // Only a container can grow a resource by far more than the bytes of its delta.
            growthBytes += resource.getContentBytes() - previousContentBytes;
        }
        if (growthBytes > 0) {
            checkpointer.addDirtyBytes(entry.partition, growthBytes);
        }
        if (resource instanceof Chunk chunk) {
            compactor.checkChunk(chunk);
            boolean changesMachines =
                    changesSchedule || !previousUpdates.equals(MachineIndex.Entry.ofBlockUpdates(chunk));
            if (changesMachines || !previousEntities.equals(MachineIndex.Entry.ofEntities(chunk))) {
                entry.partition.machines.markChunkChanged(chunk);
                entry.dirtyParts |= CacheEntry.MACHINES;
                reads.publishAreaChange(entry.partition, AreaId.ofChunk(entry.getId()), !changesMachines);
            }
        }
    }
}
