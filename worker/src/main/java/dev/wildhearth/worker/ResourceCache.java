package dev.wildhearth.worker;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Chunk;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Bounds the loaded resources by idle time and bytes, least recently used first. Terrain is evicted separately and
 * earlier, because it is most of a chunk's size and a machine keeps its chunk in use without it.
 */
final class ResourceCache {
    private static final int LEASE_HEAP_BYTES = 256;
    private static final long TYPICAL_TERRAIN_BYTES = 10 << 10;

    /** Terrain keeps this part of a full cache, or else other contents would make every block edit read it again. */
    private static final double MIN_TERRAIN_FRACTION = 0.25;

    private final Services services;
    private final Consumer<Lease> leaseEvictor;
    private final RecencyList leasesByUse;
    private final RecencyList leasesByTerrainUse;
    private final long hardLimitBytes;
    private long totalBytes;

    ResourceCache(Services services, Consumer<Lease> leaseEvictor) {
        this.services = services;
        this.leaseEvictor = leaseEvictor;
        hardLimitBytes = services.settings().cacheBytes()
                + 2 * services.settings().limits().editBytes();
        Duration idleTimeout = services.settings().idleLeaseTimeout();
        leasesByUse = new RecencyList(idleTimeout, lease -> lease.lastUseNanos);
        leasesByTerrainUse = new RecencyList(idleTimeout, lease -> lease.lastTerrainUseNanos);
    }

    void recordUse(Lease lease, boolean usesTerrain, long nowNanos) {
        if (lease.recency == null) {
            lease.recency = leasesByUse.addLease(lease, nowNanos);
        }
        lease.lastUseNanos = nowNanos;
        if (usesTerrain) {
            if (lease.terrainRecency == null) {
                lease.terrainRecency = leasesByTerrainUse.addLease(lease, nowNanos);
            }
            lease.lastTerrainUseNanos = nowNanos;
        }
        updateSize(lease);
    }

    /** Forgets a lease whose copy has been discarded. */
    void removeLease(Lease lease) {
        if (lease.recency != null) {
            leasesByUse.removeNode(lease.recency);
            lease.recency = null;
        }
        removeTerrain(lease);
    }

    void evictResources(long nowNanos) {
        leasesByTerrainUse.evictLeases(nowNanos, () -> isFull() && hasExcessTerrain(), this::evictTerrain);
        leasesByUse.evictLeases(nowNanos, this::isFull, leaseEvictor);
        publishSize();
    }

    void publishSize() {
        services.metrics().cachedResources.set(leasesByUse.size());
        services.metrics().cacheBytes.set(totalBytes);
    }

    /**
     * Returns whether the cache is within its hard limit, after evicting at once if it was not. Only pins and
     * uncommitted edits can keep it above that limit, which leaves room for two edits beyond {@code cacheBytes}.
     */
    boolean tryMakeRoom() {
        if (totalBytes > hardLimitBytes) {
            evictResources(services.loop().getMonotonicNanos());
        }
        return totalBytes <= hardLimitBytes;
    }

    boolean isFull() {
        return totalBytes > services.settings().cacheBytes();
    }

    private boolean hasExcessTerrain() {
        return leasesByTerrainUse.size() * TYPICAL_TERRAIN_BYTES
                > MIN_TERRAIN_FRACTION * services.settings().cacheBytes();
    }

    private void evictTerrain(Lease lease) {
        lease.needsTerrain = false;
        ((Chunk) requireNonNull(lease.resource)).setTerrain(null);
        removeTerrain(lease);
    }

    private void removeTerrain(Lease lease) {
        if (lease.terrainRecency != null) {
            leasesByTerrainUse.removeNode(lease.terrainRecency);
            lease.terrainRecency = null;
        }
        updateSize(lease);
    }

    private void updateSize(Lease lease) {
        long heapBytes = lease.resource == null ? 0 : LEASE_HEAP_BYTES + lease.resource.estimateHeapBytes();
        totalBytes += heapBytes - lease.heapBytes;
        lease.heapBytes = heapBytes;
    }
}
