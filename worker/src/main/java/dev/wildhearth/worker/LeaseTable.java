package dev.wildhearth.worker;

import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The leases of one session: requests, grants, pins, revocations and releases. */
final class LeaseTable {
    /** Receives the events that let waiting edits continue. */
    interface Listener {
        /** The lease's waiters may pin it now, even if it is already surrendered. */
        void onLeaseGranted(Lease lease);

        /** The lease was loaded or released. */
        void onLeaseChanged(Lease lease);

        /** The cache has grown by {@code byteCount}. */
        void onBytesLoaded(long byteCount);

        /** The lease will never be usable, so all its pins must go. */
        void onLeaseInvalidated(Lease lease);
    }

    private final Long2ObjectMap<Lease> leases = new Long2ObjectOpenHashMap<>();
    private final Services services;
    private final Listener listener;
    private final ResourceCache cache;
    private final ResourceLoader loader;

    LeaseTable(Services services, Listener listener) {
        this.services = services;
        this.listener = listener;
        cache = new ResourceCache(services, this::evictLease);
        loader = new ResourceLoader(services, this::onLoaded, this::invalidateLease);
    }

    ResourceCache getCache() {
        return cache;
    }

    @Nullable
    Lease findLease(ResourceId resourceId) {
        return findLease(resourceId.value());
    }

    @Nullable
    Lease findLease(long resourceIdValue) {
        return leases.get(resourceIdValue);
    }

    @Nullable
    Resource findUsableResource(ResourceId resourceId) {
        Lease lease = findLease(resourceId);
        return lease == null ? null : lease.findUsableResource();
    }

    /** Releases those of {@code resources} that are still loading and that no edit waits for. */
    void cancelLoads(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            Lease lease = findLease(resources.getResourceId(index));
            if (lease != null
                    && lease.isGranted()
                    && lease.resource == null
                    && !lease.isBusy()
                    && lease.getWaiters().isEmpty()) {
                invalidateLease(lease);
            }
        }
    }

    /** Returns the lease at {@code index} of {@code resources}, and starts whatever it lacks: the grant or some contents. */
    Lease requestLease(ResourceSet resources, int index) {
        Lease lease = requestLease(resources.getResourceId(index));
        loader.requestParts(lease, resources.needsBlocks(index), resources.needsCustomData());
        return lease;
    }

    void requestChunkWithTerrain(ResourceId chunkId) {
        loader.requestParts(requestLease(chunkId), true, false);
    }

    Lease requestLease(ResourceId resourceId) {
        Lease lease = findLease(resourceId);
        if (lease == null) {
            lease = new Lease(resourceId, services.world().getPartition(resourceId));
            leases.put(resourceId.value(), lease);
            services.lockSession().acquireLease(resourceId);
        }
        return lease;
    }

    void onLeaseGranted(ResourceId resourceId, FencingToken token, boolean hasWaiters, @Nullable CarriedImage image) {
        Lease lease = findLease(resourceId);
        if (lease == null || lease.isGranted()) {
            throw new IllegalStateException(
                    "grant without a request: resourceId=%s token=%s".formatted(resourceId, token));
        }
        services.metrics().leaseGrants.increment();
        lease.recordGrant(token);
        lease.isContended = hasWaiters;
        lease.isSurrendered = hasWaiters;
        listener.onLeaseGranted(lease);
        if (!releaseIfDue(lease)) {
            loader.startLoading(lease, image);
        }
    }

    void onRevocationRequested(ResourceId resourceId, FencingToken token) {
        Lease lease = findGrant(resourceId, token);
        if (lease != null) {
            lease.isContended = true;
            lease.isSurrendered = true;
            releaseIfDue(lease);
        }
    }

    void onFenced(ResourceId resourceId, FencingToken token, long minReadPosition) {
        Lease lease = findGrant(resourceId, token);
        if (lease != null) {
            loader.onFenced(lease, minReadPosition);
        }
    }

    void onFenceRefused(ResourceId resourceId, FencingToken token) {
        Lease lease = findGrant(resourceId, token);
        if (lease != null) {
            invalidateLease(lease);
        }
    }

    /** Discards the cached copy and gives up the lease. Edits that need the resource then request a new grant. */
    void invalidateLease(Lease lease) {
        discardCopy(lease);
        if (lease.pinCount > 0) {
            listener.onLeaseInvalidated(lease);
        }
        releaseIfDue(lease);
    }

    /** Releases a surrendered lease that nothing uses any more, and returns whether it did. */
    boolean releaseIfDue(Lease lease) {
        if (!lease.isSurrendered || lease.isBusy() || !leases.remove(lease.resourceId.value(), lease)) {
            return false;
        }
        CarriedImage image = lease.captureImage();
        discardCopy(lease);
        if (image == null) {
            services.lockSession().releaseLease(lease.resourceId, lease.getToken());
        } else {
            services.lockSession().handOverLease(image);
        }
        listener.onLeaseChanged(lease);
        return true;
    }

    /** Ignores all late answers, because the session has ended. */
    void abandonLeases() {
        leases.values().forEach(lease -> lease.isAbandoned = true);
        leases.clear();
    }

    private void discardCopy(Lease lease) {
        lease.isSurrendered = true;
        lease.isAbandoned = true;
        lease.resource = null;
        loader.takeDeferredImage(lease);
        cache.removeLease(lease);
    }

    private void evictLease(Lease lease) {
        lease.isSurrendered = true;
        if (releaseIfDue(lease)) {
            services.commitStream().retireFence(lease.resourceId, lease.getToken());
        }
    }

    private void onLoaded(Lease lease) {
        long previousBytes = lease.heapBytes;
        cache.recordUse(lease, lease.hasTerrain(), services.loop().getMonotonicNanos());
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
