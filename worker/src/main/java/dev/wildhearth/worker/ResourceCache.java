package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Chunk;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Bounds the loaded resources by idle time and bytes, least recently used first. Terrain is evicted separately and
 * earlier, because it is most of a chunk's size and a machine keeps its chunk in use without it.
 */
final class ResourceCache {
    /** Recency is tracked at this resolution, so that a busy resource is not reordered for every edit. */
    private static final long RECENCY_RESOLUTION_NANOS = Duration.ofMillis(500).toNanos();

    private static final int MAX_EVICTIONS_PER_TICK = 4096;
    private static final int LEASE_HEAP_BYTES = 256;

    private final SequencedSet<Lease> leasesByUse = new LinkedHashSet<>();
    private final SequencedSet<Lease> leasesByTerrainUse = new LinkedHashSet<>();
    private final Services services;
    private final Consumer<Lease> leaseEvictor;
    private long totalBytes;

    ResourceCache(Services services, Consumer<Lease> leaseEvictor) {
        this.services = services;
        this.leaseEvictor = leaseEvictor;
    }

    void recordUse(Lease lease, boolean usesTerrain, long nowNanos) {
        if (lease.lastUseNanos == 0 || nowNanos - lease.lastUseNanos > RECENCY_RESOLUTION_NANOS) {
            lease.lastUseNanos = nowNanos;
            leasesByUse.addLast(lease);
        }
        if (usesTerrain
                && (lease.lastTerrainUseNanos == 0
                        || nowNanos - lease.lastTerrainUseNanos > RECENCY_RESOLUTION_NANOS)) {
            lease.lastTerrainUseNanos = nowNanos;
            leasesByTerrainUse.addLast(lease);
        }
        updateSize(lease);
    }

    /** Forgets a lease whose copy has been discarded. */
    void removeLease(Lease lease) {
        leasesByUse.remove(lease);
        leasesByTerrainUse.remove(lease);
        updateSize(lease);
    }

    void evictResources(long nowNanos) {
        long idleBeforeNanos =
                nowNanos - TimeUnit.SECONDS.toNanos(services.settings().idleLeaseTimeoutS());
        evictOldest(leasesByTerrainUse, lease -> lease.lastTerrainUseNanos < idleBeforeNanos, this::evictTerrain);
        evictOldest(leasesByUse, lease -> lease.lastUseNanos < idleBeforeNanos, leaseEvictor);
        services.metrics().cachedResources.set(leasesByUse.size());
        services.metrics().cacheBytes.set(totalBytes);
    }

    private void evictOldest(SequencedSet<Lease> leases, Predicate<Lease> isIdle, Consumer<Lease> evictor) {
        for (int count = Math.min(leases.size(), MAX_EVICTIONS_PER_TICK); count > 0; count--) {
            Lease oldest = leases.getFirst();
            if (totalBytes <= services.settings().cacheBytes() && !isIdle.test(oldest)) {
                return;
            }
            if (oldest.isBusy()) {
                leases.addLast(oldest);
            } else {
                evictor.accept(oldest);
            }
        }
    }

    private void evictTerrain(Lease lease) {
        leasesByTerrainUse.remove(lease);
        lease.lastTerrainUseNanos = 0;
        lease.needsTerrain = false;
        ((Chunk) requireNonNull(lease.resource)).setTerrain(null);
        updateSize(lease);
    }

    private void updateSize(Lease lease) {
        long heapBytes = lease.resource == null ? 0 : LEASE_HEAP_BYTES + lease.resource.estimateHeapBytes();
        totalBytes += heapBytes - lease.heapBytes;
        lease.heapBytes = heapBytes;
    }
}
