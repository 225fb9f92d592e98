package dev.wildhearth.worker.lease;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.world.Chunk;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Bounds the loaded resources by idle time and bytes, least recently used first. Terrain is evicted separately and
 * earlier, because it is most of a chunk's size and a machine keeps its chunk in use without it.
 */
public final class LeaseCache {
    private static final int LEASE_HEAP_BYTES = 256;
    private static final long TYPICAL_TERRAIN_BYTES = 10 << 10;

    /** Terrain keeps this part of a full cache, or else other contents would make every block edit read it again. */
    private static final double MIN_TERRAIN_FRACTION = 0.25;

    private final WorkerContext worker;
    private final Consumer<Lease> leaseEvictor;
    private final RecencyList<Lease> leasesByUse;
    private final RecencyList<Lease> leasesByTerrainUse;
    private final long hardLimitBytes;
    private long totalBytes;

    LeaseCache(WorkerContext worker, Consumer<Lease> leaseEvictor) {
        this.worker = worker;
        this.leaseEvictor = leaseEvictor;
        hardLimitBytes =
                worker.settings().cacheBytes() + 2 * worker.settings().limits().editBytes();
        Duration idleTimeout = worker.settings().idleLeaseTimeout();
        leasesByUse = new RecencyList<>(idleTimeout, lease -> lease.lastUseNanos, Lease::isBusy);
        leasesByTerrainUse = new RecencyList<>(idleTimeout, lease -> lease.lastTerrainUseNanos, Lease::isBusy);
    }

    public void recordUse(Lease lease, boolean usesTerrain, long nowNanos) {
        if (lease.recency == null) {
            lease.recency = leasesByUse.addElement(lease, nowNanos);
        }
        lease.lastUseNanos = nowNanos;
        if (usesTerrain) {
            if (lease.terrainRecency == null) {
                lease.terrainRecency = leasesByTerrainUse.addElement(lease, nowNanos);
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

    public void evictResources(long nowNanos) {
        leasesByTerrainUse.evictElements(nowNanos, () -> isFull() && hasExcessTerrain(), this::evictTerrain);
        leasesByUse.evictElements(nowNanos, this::isFull, leaseEvictor);
        publishSize();
    }

    void publishSize() {
        worker.metrics().cachedResources.set(leasesByUse.size());
        worker.metrics().cacheBytes.set(totalBytes);
    }

    /**
     * Returns whether the cache is within its hard limit, after evicting at once if it was not. Only pins and
     * uncommitted edits can keep it above that limit, which leaves room for two edits beyond {@code cacheBytes}.
     */
    public boolean tryFreeCapacity() {
        if (totalBytes > hardLimitBytes) {
            evictResources(worker.loop().getMonotonicNanos());
        }
        return totalBytes <= hardLimitBytes;
    }

    public boolean isFull() {
        return totalBytes > worker.settings().cacheBytes();
    }

    private boolean hasExcessTerrain() {
        return leasesByTerrainUse.size() * TYPICAL_TERRAIN_BYTES
                > MIN_TERRAIN_FRACTION * worker.settings().cacheBytes();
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
