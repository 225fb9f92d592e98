package dev.wildhearth.worker.lease;

import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One request for, and then one grant of, a resource. A later grant of the same resource is another object. */
public final class Lease {
    private static final long NOT_GRANTED = -1;

    final ResourceId resourceId;
    final int partition;
    /** Not a {@link FencingToken}, because each further object costs an edit a miss of the CPU cache. */
    private long tokenValue = NOT_GRANTED;

    /**
     * Null until the fence is committed and a current copy is read, unless the grant carried an image. It includes this
     * worker's uncommitted edits.
     */
    @Nullable
    Resource resource;

    /** Edits that stop the lease from being released. A pin excludes no other local edit. */
    int pinCount;
    /** The lease takes no pins of new edits, and is released once it has no pins and no uncommitted batch. */
    boolean isReleasePending;
    /** Another session waits for the lease. */
    boolean isContended;

    /** When {@link #isContended} became true. */
    private long revocationNanos;
    /** The resource is a player record, and another player's edit has used it. */
    boolean isUsedByOtherPlayer;
    /** The lease is released or its copy is invalid, so late answers for it are ignored. */
    boolean isAbandoned;
    /**
     * The newest unanswered batch that reads or writes the resource, or 0. With a reference instead of a number, each
     * young collection would scan every recently used lease.
     */
    long uncommittedBatchNumber;

    /** The index of this lease's guard in that batch. */
    int guardIndex;

    /** A stored copy is current if it was read at this position or later; -1 until the fence is committed. */
    long minReadPosition = -1;

    boolean needsTerrain;
    boolean needsCustomData;
    boolean isReading;

    /** Abandons the unanswered read. */
    @Nullable
    Runnable readCancellation;

    /** Present once a store has reported that the terrain cannot be generated. It is not read again under this lease. */
    Optional<String> terrainFailure = Optional.empty();
    /** A read that finished before the fence did, so that it is not yet known to be current. */
    ReadProtocol.@Nullable Image deferredImage;

    /** The loaded bytes that no edit has been charged for. */
    int unchargedBytes;

    // Null while the resource, or its terrain, is not in the cache.
    RecencyList.@Nullable Node<Lease> recency;
    RecencyList.@Nullable Node<Lease> terrainRecency;

    long lastUseNanos;
    long lastTerrainUseNanos;
    /** This lease's share of the cache size. */
    long heapBytes;

    Lease(ResourceId resourceId, int partition) {
        // The copy is adjacent to this object in memory.
        this.resourceId = new ResourceId(resourceId.value());
        this.partition = partition;
    }

    public ResourceId getResourceId() {
        return resourceId;
    }

    public int getPartition() {
        return partition;
    }

    /** Returns the cached copy, whether or not an edit may run on it. */
    public @Nullable Resource findResource() {
        return resource;
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    public boolean isLoading() {
        return resource == null || isReading;
    }

    public boolean needsTerrain() {
        return needsTerrain;
    }

    public Optional<String> getTerrainFailure() {
        return terrainFailure;
    }

    public boolean isReleasePending() {
        return isReleasePending;
    }

    public boolean isUsedByOtherPlayer() {
        return isUsedByOtherPlayer;
    }

    public void markUsedByOtherPlayer() {
        isUsedByOtherPlayer = true;
    }

    /** {@link SessionLeases#removePin} must follow. */
    public void addPin() {
        pinCount++;
    }

    public long getUncommittedBatchNumber() {
        return uncommittedBatchNumber;
    }

    public int getGuardIndex() {
        return guardIndex;
    }

    /** Records that the batch {@code batchNumber} has a guard for this lease at {@code newGuardIndex}. */
    public void recordGuard(long batchNumber, int newGuardIndex) {
        uncommittedBatchNumber = batchNumber;
        guardIndex = newGuardIndex;
    }

    boolean isGranted() {
        return tokenValue != NOT_GRANTED;
    }

    public boolean isFenced() {
        return minReadPosition >= 0;
    }

    void recordGrant(FencingToken token) {
        tokenValue = token.value();
    }

    public FencingToken getToken() {
        if (!isGranted()) {
            throw new IllegalStateException("lease is not granted: resourceId=" + resourceId);
        }
        return new FencingToken(tokenValue);
    }

    /** Only the edits that were waiting at a revocation may pin afterwards, so they cannot delay the release for good. */
    public boolean acceptsPin(long attemptStartNanos) {
        return isGranted()
                && (!isReleasePending || (isContended && !isAbandoned && attemptStartNanos - revocationNanos < 0));
    }

    void recordRevocation(long nowNanos) {
        if (!isContended) {
            revocationNanos = nowNanos;
        }
        isContended = true;
        isReleasePending = true;
    }

    /** Returns the resource if an edit may run on it now. While a pin delays the release, running costs nobody time. */
    @Nullable
    Resource findUsableResource() {
        return !isReleasePending || pinCount > 0 ? resource : null;
    }

    /** Returns whether an edit that has this resource at {@code index} of {@code resources} may run on it now. */
    public boolean isUsable(ResourceSet resources, int index) {
        return findUsableResource() != null && hasParts(resources.needsBlocks(index), resources.needsCustomData());
    }

    boolean hasParts(boolean withTerrain, boolean withCustomData) {
        return resource != null && (!withTerrain || hasTerrain()) && (!withCustomData || hasCustomData());
    }

    boolean hasTerrain() {
        return resource instanceof Chunk chunk && chunk.hasTerrain();
    }

    boolean hasCustomData() {
        return resource != null && resource.hasCustomData();
    }

    /** Returns the bytes that have been loaded since the previous call. */
    public int takeUnchargedBytes() {
        int byteCount = unchargedBytes;
        unchargedBytes = 0;
        return byteCount;
    }

    /** See {@link Resource#prefetchContents}. */
    long prefetchFields() {
        return resourceId.value() + tokenValue;
    }

    /**
     * Returns what the next holder may use instead of a read. Requires a lease that is not busy. Chunks are never carried:
     * stores fill them in bulk loads without a lease, and most edits on them also need a read of their terrain.
     */
    @Nullable
    CarriedImage captureImage() {
        if (resource == null
                || resourceId.isChunk()
                || !isContended
                || !isFenced()
                || resource.getContentBytes() > CarriedImage.MAX_BYTES) {
            return null;
        }
        ResourceImage image = ResourceImage.of(resource);
        return image.getByteCount() > CarriedImage.MAX_BYTES ? null : new CarriedImage(getToken(), image);
    }

    boolean isBusy() {
        return pinCount > 0 || uncommittedBatchNumber != 0;
    }
}
