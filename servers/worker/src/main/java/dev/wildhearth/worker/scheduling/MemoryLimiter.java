package dev.wildhearth.worker.scheduling;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.Resource;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that waiting edits hold. A resource's size is known only once it is loaded, so the limits are
 * checked after every few megabytes of loads.
 */
final class MemoryLimiter {
    /** Takes an edit's pins away. */
    interface Preemption {
        /** With a {@code refusal} the edit does not run. Without one it starts again. */
        void preemptEdit(PendingEdit edit, @Nullable Outcome refusal);
    }

    private static final long CHECK_INTERVAL_BYTES = Resource.MAX_CONTENT_BYTES;

    /** So many resources always fit {@link WorkerLimits#MIN_EDIT_BYTES}. */
    private static final int MAX_UNCHECKED_RESOURCE_COUNT = 3;

    /** If memory is short, an edit that pins this much is refused, because it would only load the same again. */
    private static final long MIN_REFUSED_BYTES = 1 << 20;

    private final SessionLeases leases;
    private final SequencedSet<PendingEdit> waitingEdits;
    private final Preemption preemption;
    private final long maxEditBytes;
    private long uncheckedBytes;

    MemoryLimiter(
            SessionLeases leases, SequencedSet<PendingEdit> waitingEdits, long maxEditBytes, Preemption preemption) {
        this.leases = leases;
        this.waitingEdits = waitingEdits;
        this.maxEditBytes = maxEditBytes;
        this.preemption = preemption;
    }

    /** Returns the outcome of an edit with {@code resources}, if the parts of them that are loaded exceed the limit. */
    @Nullable
    Outcome findRefusal(ResourceSet resources) {
        if (resources.size() <= MAX_UNCHECKED_RESOURCE_COUNT) {
            return null;
        }
        long byteCount = 0;
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = leases.findLease(resources.getResourceId(index));
            Resource resource = lease == null ? null : lease.findResource();
            if (resource != null) {
                byteCount += computeNeededBytes(resource, resources, index);
            }
        }
        return byteCount > maxEditBytes ? Refusals.createTooLarge(maxEditBytes) : null;
    }

    void onBytesLoaded(long byteCount) {
        uncheckedBytes += byteCount;
        if (uncheckedBytes >= CHECK_INTERVAL_BYTES) {
            uncheckedBytes = 0;
            for (PendingEdit edit : List.copyOf(waitingEdits)) {
                Outcome refusal = edit.pendingRefusal == null ? findRefusal(edit.getResources()) : null;
                if (refusal != null) {
                    preemption.preemptEdit(edit, refusal);
                }
            }
            releaseExcessPins();
        }
    }

    /** Preempts edits until the cache has room: large ones first, and the youngest first, so that the oldest finish. */
    void releaseExcessPins() {
        if (leases.getCache().tryFreeCapacity()) {
            return;
        }
        List<PendingEdit> edits = waitingEdits.reversed().stream()
                .filter(edit -> !edit.pins.isEmpty())
                .sorted(Comparator.comparing(edit -> !isLarge(edit)))
                .toList();
        for (PendingEdit edit : edits) {
            boolean isLarge = isLarge(edit);
            preemption.preemptEdit(edit, isLarge ? EditProtocol.OVERLOADED : null);
            if (isLarge && leases.getCache().tryFreeCapacity()) {
                return;
            }
        }
    }

    private static boolean isLarge(PendingEdit edit) {
        return edit.pins.stream().mapToLong(Lease::getHeapBytes).sum() >= MIN_REFUSED_BYTES;
    }

    /** Omits the parts that only other edits need, so that the result does not depend on them. */
    private static long computeNeededBytes(Resource resource, ResourceSet resources, int index) {
        long byteCount = resource.getContentBytes();
        if (resource instanceof Chunk chunk) {
            byteCount -= resources.needsCustomData() ? 0 : chunk.getCustomDataBytes();
            byteCount += resources.needsBlocks(index) && chunk.hasTerrain()
                    ? chunk.getTerrain().estimateHeapBytes()
                    : 0;
            byteCount += (long) Integer.BYTES * chunk.getBlockChangeCount();
        }
        return byteCount;
    }
}
