package dev.wildhearth.worker.lease;

import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The leases of one session: requests, grants, pins, revocations and releases. */
public final class SessionLeases {
    /** Receives the events that let waiting edits continue. */
    public interface Listener {
        /** The lease's waiters may pin it now, even if its release is already pending. */
        void onLeaseGranted(Lease lease);

        /** The lease was loaded or released. */
        void onLeaseChanged(Lease lease);

        /** The cache has grown by {@code byteCount}. */
        void onBytesLoaded(long byteCount);

        /** The lease will never be usable, so all its pins must go. */
        void onLeaseInvalidated(Lease lease);
    }

    private final Long2ObjectMap<Lease> leases = new Long2ObjectOpenHashMap<>();
    private final WorkerContext worker;
    private final Listener listener;
    private final LeaseCache cache;
    private final ResourceLoader loader;

    public SessionLeases(WorkerContext worker, Listener listener) {
        this.worker = worker;
        this.listener = listener;
        cache = new LeaseCache(worker, this::evictLease);
        loader = new ResourceLoader(worker, this::onLoaded, this::invalidateLease);
    }

    public LeaseCache getCache() {
        return cache;
    }

    @Nullable
    public Lease findLease(ResourceId resourceId) {
        return findLease(resourceId.value());
    }

    @Nullable
    Lease findLease(long resourceIdValue) {
        return leases.get(resourceIdValue);
    }

    @Nullable
    public Resource findUsableResource(ResourceId resourceId) {
        Lease lease = findLease(resourceId);
        return lease == null ? null : lease.findUsableResource();
    }

    public boolean areResourcesUsable(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = findLease(resources.getResourceId(index));
            if (lease == null || !lease.isUsable(resources, index)) {
                return false;
            }
        }
        return true;
    }

    /** Releases those of {@code resources} that are still loading and that no edit waits for. */
    public void cancelLoads(ResourceSet resources, Predicate<Lease> hasWaiters) {
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = findLease(resources.getResourceId(index));
            if (lease != null
                    && lease.isGranted()
                    && lease.resource == null
                    && !lease.isBusy()
                    && !hasWaiters.test(lease)) {
                invalidateLease(lease);
            }
        }
    }

    /** Returns the lease at {@code index} of {@code resources}, and starts whatever it lacks: the grant or some contents. */
    public Lease requestLease(ResourceSet resources, int index) {
        Lease lease = requestLease(resources.getResourceId(index));
        loader.requestParts(lease, resources.needsBlocks(index), resources.needsCustomData());
        return lease;
    }

    public void requestChunkWithTerrain(ResourceId chunkId) {
        loader.requestParts(requestLease(chunkId), true, false);
    }

    public Lease requestLease(ResourceId resourceId) {
        Lease lease = findLease(resourceId);
        if (lease == null) {
            lease = new Lease(resourceId, worker.world().getPartition(resourceId));
            leases.put(resourceId.value(), lease);
            worker.lockSession().acquireLease(resourceId);
        }
        return lease;
    }

    public void onLeaseGranted(
            ResourceId resourceId, FencingToken token, boolean hasWaiters, @Nullable CarriedImage image) {
        Lease lease = findLease(resourceId);
        if (lease == null || lease.isGranted()) {
            throw new IllegalStateException(
                    "grant without a request: resourceId=%s token=%s".formatted(resourceId, token));
        }
        worker.metrics().leaseGrants.increment();
        lease.recordGrant(token);
        if (hasWaiters) {
            lease.recordRevocation(worker.loop().getMonotonicNanos());
        }
        listener.onLeaseGranted(lease);
        if (!releaseIfDue(lease)) {
            loader.startLoading(lease, image);
        }
    }

    public void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        Lease lease = findGrant(resourceId, token);
        if (lease != null) {
            lease.recordRevocation(worker.loop().getMonotonicNanos());
            releaseIfDue(lease);
        }
    }

    public void onFenced(ResourceId resourceId, FencingToken token, long minReadPosition) {
        loader.recordFenceAnswer();
        Lease lease = findGrant(resourceId, token);
        if (lease != null) {
            loader.onFenced(lease, minReadPosition);
        }
    }

    public void onFenceRefused(ResourceId resourceId, FencingToken token) {
        loader.recordFenceAnswer();
        Lease lease = findGrant(resourceId, token);
        if (lease != null) {
            invalidateLease(lease);
        }
    }

    /** Returns for how long fences have waited without an answer to any of them. */
    public long getFenceWaitNanos(long nowNanos) {
        return loader.getFenceWaitNanos(nowNanos);
    }

    public void removePin(Lease lease) {
        lease.pinCount--;
        releaseIfDue(lease);
    }

    /** The batch {@code batchNumber}, which has a guard for {@code lease}, is durable at or before {@code position}. */
    public void onBatchAccepted(Lease lease, long batchNumber, long position) {
        if (lease.needsTerrain) {
            // The batch may have set blocks, which a later read of evicted terrain must include.
            lease.minReadPosition = position;
        }
        if (lease.uncommittedBatchNumber == batchNumber) {
            lease.uncommittedBatchNumber = 0;
            releaseIfDue(lease);
        }
    }

    /** The cached copy may contain an edit that will not be committed. */
    public void onBatchAborted(Lease lease) {
        lease.uncommittedBatchNumber = 0;
        invalidateLease(lease);
    }

    /** Makes a damaged copy unusable at once. Its edits restart later, because one of them is running. */
    public void discardDamagedCopy(Lease lease) {
        discardCopy(lease);
        worker.loop().execute(() -> invalidateLease(lease));
    }

    /** Discards the cached copy and gives up the lease. Edits that need the resource then request a new grant. */
    private void invalidateLease(Lease lease) {
        discardCopy(lease);
        if (lease.pinCount > 0) {
            listener.onLeaseInvalidated(lease);
        }
        releaseIfDue(lease);
    }

    /** Releases a lease whose release is pending and that nothing uses any more, and returns whether it did. */
    private boolean releaseIfDue(Lease lease) {
        if (!lease.isReleasePending || lease.isBusy() || !leases.remove(lease.resourceId.value(), lease)) {
            return false;
        }
        CarriedImage image = lease.captureImage();
        discardCopy(lease);
        if (image == null) {
            worker.lockSession().releaseLease(lease.resourceId, lease.getToken());
        } else {
            worker.lockSession().handOverLease(image);
        }
        listener.onLeaseChanged(lease);
        return true;
    }

    /** Ignores all late answers, because the session has ended. */
    public void abandonLeases() {
        leases.values().forEach(loader::abandonLease);
        leases.clear();
    }

    private void discardCopy(Lease lease) {
        lease.isReleasePending = true;
        loader.abandonLease(lease);
        lease.resource = null;
        loader.takeDeferredImage(lease);
        cache.removeLease(lease);
    }

    private void evictLease(Lease lease) {
        lease.isReleasePending = true;
        if (releaseIfDue(lease)) {
            worker.commitStream().retireFence(lease.resourceId, lease.getToken());
        }
    }

    private void onLoaded(Lease lease) {
        long previousBytes = lease.heapBytes;
        cache.recordUse(lease, lease.hasTerrain(), worker.loop().getMonotonicNanos());
        int loadedBytes = Math.clamp(lease.heapBytes - previousBytes, 1, Integer.MAX_VALUE);
        lease.unchargedBytes = Math.clamp((long) lease.unchargedBytes + loadedBytes, 1, Integer.MAX_VALUE);
        cache.publishSize();
        listener.onLeaseChanged(lease);
        listener.onBytesLoaded(loadedBytes);
    }

    private @Nullable Lease findGrant(ResourceId resourceId, FencingToken token) {
        Lease lease = findLease(resourceId);
        return lease != null && lease.isGranted() && token.equals(lease.getToken()) ? lease : null;
    }
}
