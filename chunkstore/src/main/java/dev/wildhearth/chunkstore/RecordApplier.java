package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.audit.AuditTrail;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;

/** Applies a record whose resources are all loaded, and passes its deltas to everything that depends on them. */
final class RecordApplier {
    /** A delta, its pinned cache entry, and the end of its encoding in the record. */
    record Step(ResourceDelta delta, CacheEntry entry, int endOffset) implements AuditTrail.EncodedDelta {}

    /** A record's bytes count once in the audit trail, and once as possible growth of its resources. */
    static final long DIRTY_BYTES_PER_RECORD_BYTE = 2;

    private final Checkpointer checkpointer;
    private final BlockCompactor compactor;
    private final ViewService views;
    private final ReadService reads;
    private final Metrics.Counter appliedDeltas;

    RecordApplier(
            Metrics metrics,
            Checkpointer checkpointer,
            BlockCompactor compactor,
            ViewService views,
            ReadService reads) {
        this.checkpointer = checkpointer;
        this.compactor = compactor;
        this.views = views;
        this.reads = reads;
        appliedDeltas = metrics.getCounter("store_applied_deltas_total", "Deltas applied from the commit log");
    }

    void applyRecord(Partition partition, AuditRecord record, List<Step> steps) {
        int offset = 0;
        for (Step step : steps) {
            applyDelta(step.entry(), step.delta());
            views.publishDelta(step.entry(), record, offset, step.endOffset() - offset);
            offset = step.endOffset();
        }
        appliedDeltas.add(steps.size());

        checkpointer.addDirtyBytes(
                partition, DIRTY_BYTES_PER_RECORD_BYTE * partition.auditTrail.appendRecord(record, steps));
        advancePosition(partition, record.position());
    }

    void advancePosition(Partition partition, long position) {
        if (position > partition.getPosition()) {
            partition.advancePosition(position);
            views.publishPosition();
        }
    }

    private void applyDelta(CacheEntry entry, ResourceDelta delta) {
        checkpointer.prepareChange(entry);
        entry.getResource().apply(delta);
        boolean setsMachine = false;
        for (Mutation mutation : delta.mutations()) {
            setsMachine |= mutation instanceof Mutation.SetMachine;
            if (mutation instanceof Mutation.SetCustomData) {
                entry.dirtyParts |= CacheEntry.CUSTOM_DATA;
            }
        }
        if (entry.resource instanceof Chunk chunk) {
            compactor.checkChunk(chunk);
            if (setsMachine && entry.partition.machines.updateChunk(chunk)) {
                entry.dirtyParts |= CacheEntry.MACHINES;
                reads.publishAreaChange(entry.partition, AreaId.ofChunk(entry.id));
            }
        }
    }
}
