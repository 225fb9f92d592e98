package dev.wildhearth.chunkstore.partition;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import org.jspecify.annotations.Nullable;

/** A resource in the {@link ResourceCache}. A part that is not loaded has no unflushed change. */
public final class CacheEntry {
    /** Bits of {@link #dirtyParts}. */
    public static final int STATE = 1;

    public static final int CUSTOM_DATA = 2;
    public static final int TERRAIN = 4;
    public static final int MACHINES = 8;

    private static final int OVERHEAD_BYTES = 160;
    private static final byte[] ABSENT = new byte[0];

    public final Partition partition;
    public final ResourceId id;

    /** The state, once loaded. A chunk's custom data may be omitted. Its terrain is held apart, and stays encoded. */
    public @Nullable Resource resource;

    public byte @Nullable [] terrain;

    /** Whether another load of {@link #terrain} would run the generator, instead of reading a row. */
    public boolean isTerrainComputed;

    /** Is set once the resource is loaded, unless its rows are known to be so small that each flush rewrites them. */
    public @Nullable AppendedChanges appendedChanges;

    /** The parts that changed since they were last encoded for a checkpoint. */
    public int dirtyParts;

    /**
     * The checkpoint that must encode the present contents before they change, or 0. With a reference instead of a
     * number, each young collection would scan every recently changed entry.
     */
    public long pendingCheckpointNumber;

    /** Loads, queued deltas and unflushed changes each pin the entry, which prevents its eviction. */
    public int pinCount;

    /** The pins that last until a flush completes. */
    public int unflushedPinCount;

    public long accountedBytes;

    /** The load that the feed has requested, if any. */
    public @Nullable CustomDataDemand feedDemand;

    public boolean isReferenced;

    /** Whether the entry stays once unpinned. Unedited chunks that were only viewed are left to the page cache. */
    public boolean isRetained;

    public CacheEntry(Partition partition, ResourceId id) {
        this.partition = partition;
        this.id = id;
    }

    public Resource getResource() {
        return requireNonNull(resource);
    }

    public boolean isLoaded(boolean includesTerrain, CustomDataDemand demand) {
        return resource != null && (terrain != null || !includesTerrain) && demand.isMetBy(resource);
    }

    /** Returns whether the parts that {@code delta} changes are loaded. */
    public boolean isLoadedFor(ResourceDelta delta) {
        return resource != null && (resource.hasCustomData() || !AppendedChanges.setsCustomData(delta));
    }

    /** Applies {@code delta}, whose encoding is a range of {@code bytes}. */
    public void applyDelta(ResourceDelta delta, byte[] bytes, int offset, int length) {
        getResource().apply(delta);
        if (appendedChanges != null) {
            appendedChanges.addDelta(getResource(), delta, bytes, offset, length);
        }
    }

    public long estimateHeapBytes() {
        return OVERHEAD_BYTES
                + (resource == null ? 0 : resource.estimateHeapBytes())
                + (terrain == null ? 0 : terrain.length);
    }

    /** Returns what a viewer gets, without a chunk's terrain if that is not loaded. */
    public ResourceImage encodeViewImage(boolean isBlocksOnly) {
        return isBlocksOnly && terrain != null ? encodeBlockImage() : encodeImage(terrain != null, !id.isChunk());
    }

    private ResourceImage encodeBlockImage() {
        return new ResourceImage(
                id, ResourceImage.encodeBlockState((Chunk) getResource()), requireNonNull(terrain), ABSENT);
    }

    public ResourceImage encodeImage(boolean includesTerrain, boolean includesCustomData) {
        return new ResourceImage(
                id,
                getResource().getVersion() == 0 ? ABSENT : ResourceImage.encodeState(getResource()),
                includesTerrain ? requireNonNull(terrain) : ABSENT,
                includesCustomData ? ResourceImage.encodeCustomData(getResource()) : ABSENT);
    }
}
