package dev.wildhearth.worker.lease;

import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fences a granted resource and reads it. The read overlaps the fence, but its copy is used only after the fence is
 * committed, and only if it includes the last write before the fence. A former holder can therefore never change a
 * resource behind this worker's copy.
 *
 * <p>An image from the previous holder is used at once. Its fence is conditional, so if the image is not current, the log
 * refuses the fence and every batch that uses the lease.
 */
final class ResourceLoader {
    private final WorkerContext worker;
    private final Consumer<Lease> onLoaded;
    private final Consumer<Lease> onSuperseded;

    /** The size of all {@link Lease#deferredImage}s. */
    private long deferredBytes;

    private int unansweredFenceCount;

    /** When a fence was last answered, or was sent while none was unanswered. */
    private long fenceProgressNanos;

    ResourceLoader(WorkerContext worker, Consumer<Lease> onLoaded, Consumer<Lease> onSuperseded) {
        this.worker = worker;
        this.onLoaded = onLoaded;
        this.onSuperseded = onSuperseded;
    }

    void startLoading(Lease lease, @Nullable CarriedImage carried) {
        if (unansweredFenceCount++ == 0) {
            fenceProgressNanos = worker.loop().getMonotonicNanos();
        }
        if (carried == null) {
            worker.commitStream().fenceResource(lease.resourceId, lease.getToken());
            readMissingParts(lease);
        } else {
            worker.metrics().carriedImages.increment();
            worker.commitStream().transferFence(lease.resourceId, lease.getToken(), carried.token());
            lease.resource = carried.image().toResource();
            onLoaded.accept(lease);
        }
    }

    /** Counts an answer to a fence, whether or not its lease is still held. */
    void recordFenceAnswer() {
        unansweredFenceCount--;
        fenceProgressNanos = worker.loop().getMonotonicNanos();
    }

    long getFenceWaitNanos(long nowNanos) {
        return unansweredFenceCount > 0 ? nowNanos - fenceProgressNanos : 0;
    }

    void requestParts(Lease lease, boolean needsTerrain, boolean needsCustomData) {
        lease.needsTerrain |= needsTerrain;
        lease.needsCustomData |= needsCustomData;
        if (lease.resource != null) {
            readMissingParts(lease);
        }
    }

    void onFenced(Lease lease, long minReadPosition) {
        lease.minReadPosition = Math.max(lease.minReadPosition, minReadPosition);
        ReadProtocol.Image image = takeDeferredImage(lease);
        if (image != null) {
            onRead(lease, image, false);
        } else if (!lease.isAbandoned) {
            readMissingParts(lease);
        }
    }

    /** Ignores late answers. While a partition is unavailable, the reads of released leases would otherwise accumulate. */
    void abandonLease(Lease lease) {
        lease.isAbandoned = true;
        if (lease.readCancellation != null) {
            lease.readCancellation.run();
            lease.readCancellation = null;
        }
    }

    ReadProtocol.@Nullable Image takeDeferredImage(Lease lease) {
        ReadProtocol.Image image = lease.deferredImage;
        lease.deferredImage = null;
        deferredBytes -= image == null ? 0 : image.image().getByteCount();
        return image;
    }

    private void readMissingParts(Lease lease) {
        boolean needsTerrain = lease.needsTerrain && lease.terrainFailure.isEmpty();
        if (!lease.isReading && !lease.hasParts(needsTerrain, lease.needsCustomData)) {
            lease.isReading = true;
            boolean lacksCustomData = lease.needsCustomData && !lease.hasCustomData();
            var query = new ReadProtocol.ReadResource(
                    lease.resourceId,
                    needsTerrain && !lease.hasTerrain(),
                    lacksCustomData,
                    lease.resource != null && !lacksCustomData);
            lease.readCancellation = worker.resourceReader()
                    .readImage(query, Math.max(0, lease.minReadPosition), image -> {
                        lease.readCancellation = null;
                        lease.terrainFailure = lease.terrainFailure.or(() -> image.findTerrainFailure(query));
                        onRead(lease, image, query.isBlocksOnly());
                    });
        }
    }

    private void onRead(Lease lease, ReadProtocol.Image image, boolean isBlocksOnly) {
        if (lease.isAbandoned) {
            return;
        }
        if (!lease.isFenced()) {
            deferImage(lease, image);
            return;
        }
        lease.isReading = false;
        // Only the first read can have been sent before its minimum position was known.
        if (lease.resource == null && image.position() < lease.minReadPosition) {
            worker.metrics().staleReads.increment();
            readMissingParts(lease);
        } else if (installCopy(lease, image.toResource(), isBlocksOnly)) {
            readMissingParts(lease);
            onLoaded.accept(lease);
        } else {
            onSuperseded.accept(lease);
        }
    }

    /** While the log is slow, images beyond the limit are dropped, and read again after their fences. */
    private void deferImage(Lease lease, ReadProtocol.Image image) {
        if (deferredBytes < worker.settings().limits().editBytes()) {
            deferredBytes += image.image().getByteCount();
            lease.deferredImage = image;
        } else {
            lease.isReading = false;
        }
    }

    /**
     * Adds the parts that the cached resource lacks. No uncommitted edit has changed such a part, so only a later holder
     * can have, and its fence then refuses every batch that uses this lease.
     *
     * @return false if the copy's blocks differ from the cached chunk's
     */
    private static boolean installCopy(Lease lease, Resource copy, boolean isBlocksOnly) {
        if (!(lease.resource instanceof Chunk cached && copy instanceof Chunk stored)) {
            lease.resource = copy;
            return true;
        }
        if (stored.hasTerrain()) {
            if (cached.getBlockVersion() != stored.getBlockVersion()) {
                return false;
            }
            cached.takeBlocks(stored);
        }
        if (!isBlocksOnly && !cached.hasCustomData() && stored.hasCustomData()) {
            cached.copyCustomData(stored);
        }
        return true;
    }
}
