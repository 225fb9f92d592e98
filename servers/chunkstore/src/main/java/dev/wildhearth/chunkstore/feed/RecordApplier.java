package dev.wildhearth.chunkstore.feed;

import dev.wildhearth.chunkstore.audit.AuditTrail;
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
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a record whose resources are all loaded, and passes its deltas to everything that depends on them. A delta
 * that does not fit becomes a conflict: the copy is no longer served, but follows the log for its other resources, so
 * that it can be compared.
 */
public final class RecordApplier {
    /** A delta, its pinned cache entry, and the end of its encoding in the record. */
    record Step(ResourceDelta delta, CacheEntry entry, int endOffset) implements AuditTrail.EncodedDelta {
        boolean isLoaded() {
            return entry.isLoadedFor(delta);
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(RecordApplier.class);

    private final StoreContext context;
    private final Checkpointer checkpointer;
    private final BlockCompactor compactor;
    private final ViewService views;
    private final ReadService reads;
    private final Metrics.Counter appliedDeltas;
    private final Metrics.Counter conflicts;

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
        appliedDeltas = metrics.getCounter("store_applied_deltas_total", "Deltas applied from the commit log");
    }

    void applyRecord(Partition partition, AuditRecord record, List<Step> steps) {
        // Copies that wait for one position must all answer before the next record.
        advancePosition(partition, record.position() - 1);
        int offset = 0;
        for (Step step : steps) {
            if (acceptDelta(partition, record.position(), step)) {
                applyStep(step, record, offset);
                views.publishDelta(step.entry(), record, offset, step.endOffset() - offset);
            }
            offset = step.endOffset();
        }
        appliedDeltas.add(steps.size());

        checkpointer.addDirtyBytes(
                partition, Checkpointer.DIRTY_BYTES_PER_RECORD_BYTE * partition.auditTrail.appendRecord(record, steps));
        advancePosition(partition, record.position());
    }

    void advancePosition(Partition partition, long position) {
        if (position > partition.getPosition()) {
            partition.advancePosition(position);
            views.publishPosition();
        }
    }

    /** Returns whether the step's delta is to be applied, and records a conflict if it is the first that does not fit. */
    private boolean acceptDelta(Partition partition, long position, Step step) {
        if (!partition.conflicts.isEmpty() && partition.conflicts.trySkipDelta(position, step.delta())) {
            return false;
        }
        Resource resource = step.entry().getResource();
        if (DeltaValidator.canApply(resource, step.delta())) {
            return true;
        }
        var conflict = new DeltaConflict(
                resource.getId(), position, resource.getVersion(), step.delta().version());
        if (partition.conflicts.isEmpty()) {
            LOGGER.error(
                    "A delta does not fit; comparing the copies: partition={} conflict={}", partition.index, conflict);
        }
        conflicts.increment();
        context.partitions().applyChange(partition, () -> {
            RowChange change = partition.conflicts.addConflict(conflict);
            context.storage().submitCommand(rows -> rows.writeChanges(List.of(change)), () -> {});
        });
        return false;
    }

    private void applyStep(Step step, AuditRecord record, int offset) {
        CacheEntry entry = step.entry();
        ResourceDelta delta = step.delta();
        checkpointer.prepareChange(entry);
        long previousContentBytes = entry.getResource().getContentBytes();
        Optional<MachineIndex.Entry> previousUpdates =
                entry.resource instanceof Chunk chunk ? MachineIndex.Entry.ofBlockUpdates(chunk) : Optional.empty();
        entry.applyDelta(delta, record.deltas(), offset, step.endOffset() - offset);
        boolean setsMachine = false;
        boolean setsContainer = false;
        for (Mutation mutation : delta.mutations()) {
            setsMachine |= mutation instanceof Mutation.SetMachine;
            setsContainer |= mutation instanceof Mutation.SetContainer;
            if (mutation instanceof Mutation.SetCustomData) {
                entry.dirtyParts |= CacheEntry.CUSTOM_DATA;
            }
        }
        if (setsContainer) {
            // Only a container can grow a resource by far more than the bytes of its delta.
            checkpointer.addDirtyBytes(
                    entry.partition, Math.max(0, entry.getResource().getContentBytes() - previousContentBytes));
        }
        if (entry.resource instanceof Chunk chunk) {
            compactor.checkChunk(chunk);
            boolean changesIndex = setsMachine || !previousUpdates.equals(MachineIndex.Entry.ofBlockUpdates(chunk));
            if (changesIndex && entry.partition.machines.updateChunk(chunk)) {
                entry.dirtyParts |= CacheEntry.MACHINES;
                reads.publishAreaChange(entry.partition, AreaId.ofChunk(entry.id));
            }
        }
    }
}
