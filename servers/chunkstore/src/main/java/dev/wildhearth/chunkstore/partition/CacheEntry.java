package dev.wildhearth.chunkstore.partition;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A resource in the {@link ResourceCache}. A part that is not loaded has no unflushed change. A small resource is kept as
 * an {@link EncodedState}, and is decoded only for a read, a checkpoint or a rare kind of change.
 */
public final class CacheEntry extends EncodedState {
    /** Bits of {@link #dirtyParts}. */
    public static final int STATE = 1;

    public static final int CUSTOM_DATA = 2;
    public static final int TERRAIN = 4;
    public static final int MACHINES = 8;

    private static final long OVERHEAD_BYTES = 224;
    private static final byte[] ABSENT = new byte[0];

    public final Partition partition;
    private final long key;

    /** Whether another load of the terrain would run the generator, instead of reading a row. */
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

    /** The unfinished checkpoints that have encoded the terrain. */
    public int terrainWriteCount;

    public long accountedBytes;

    /** The load that the feed has requested, if any. */
    public @Nullable CustomDataDemand feedDemand;

    public boolean isReferenced;

    /** Whether the entry has left the cache. */
    public boolean isRemoved;

    /** Whether the entry stays once unpinned. Unedited chunks that were only viewed are left to the page cache. */
    public boolean isRetained;

    /** If false, the resource has no such subscription. They save most deltas the lookups. */
    public boolean mayHaveFullSubscribers = true;

    public boolean mayHaveBlockSubscribers = true;

    /**
     * The state, once loaded. While it is encoded, this is null or a copy for readers. A chunk's
     * custom data may be omitted. Its terrain is held apart, and stays encoded.
     */
    private @Nullable Resource resource;

    private byte @Nullable [] terrain;

    /** The length of {@link #terrain}, which saves each delta a miss of the CPU cache. */
    private int terrainBytes;

    public CacheEntry(Partition partition, ResourceId id) {
        this.partition = partition;
        key = id.value();
    }

    /** Loads what a delta, or else a checkpoint, touches in {@code entries} into the CPU cache. See {@link Resource#prefetchContents}. */
    public static int prefetchContents(List<CacheEntry> entries, boolean isForDelta) {
        int sum = 0;
        for (int index = 0; index < entries.size(); index++) {
            sum += entries.get(index).prefetchFields();
        }
        var resources = new ArrayList<Resource>();
        for (int index = 0; index < entries.size(); index++) {
            CacheEntry entry = entries.get(index);
            if (entry.isEncoded()) {
                sum += entry.prefetchBytes(isForDelta);
            } else if (entry.resource != null) {
                resources.add(entry.resource);
            }
        }
        return resources.isEmpty() ? sum : sum + Resource.prefetchContents(resources);
    }

    /** Loads the first, middle and last fields of this object into the CPU cache. */
    public int prefetchFields() {
        return (int) getEncodedVersion() + pinCount + (terrain == null ? 0 : 1);
    }

    public ResourceId getId() {
        return new ResourceId(key);
    }

    public boolean hasState() {
        return isEncoded() || resource != null;
    }

    /** Requires that no state is loaded. */
    public void setResource(Resource loadedResource) {
        resource = loadedResource;
    }

    /** Returns the loaded state. The caller must not change it, and must hold a pin, whose release frees a decoded copy. */
    public Resource getResource() {
        if (resource == null) {
            resource = decodeResource(getId());
        }
        return resource;
    }

    /** Returns the loaded state for a change. It stays decoded until {@link #encodeIfSmall}. */
    public Resource getMutableResource() {
        Resource decoded = getResource();
        trackDeltas();
        discardEncoding();
        return decoded;
    }

    public long getVersion() {
        return isEncoded() ? getEncodedVersion() : getResource().getVersion();
    }

    /** Requires a chunk. */
    public long getBlockVersion() {
        return isEncoded() ? getEncodedBlockVersion() : ((Chunk) getResource()).getBlockVersion();
    }

    public boolean hasTerrain() {
        return terrain != null;
    }

    public byte[] getTerrain() {
        return requireNonNull(terrain);
    }

    public void setTerrain(byte @Nullable [] encoding) {
        terrain = encoding;
        terrainBytes = encoding == null ? 0 : encoding.length;
    }

    /** Returns whether the terrain is loaded and can be read again, and no load or callback relies on it. */
    public boolean canDropTerrain() {
        return terrain != null && pinCount == unflushedPinCount && !hasUnflushedTerrain();
    }

    public boolean isLoaded(boolean includesTerrain, CustomDataDemand demand) {
        if (includesTerrain && terrain == null) {
            return false;
        }
        return isEncoded()
                ? isMetByEncoding(demand)
                : resource != null && demand.isMetBy(resource.hasCustomData(), resource.getCustomDataBytes());
    }

    /** Returns whether the parts that {@code delta} changes are loaded. */
    public boolean isLoadedFor(DeltaOutline delta) {
        return isLoaded(false, CustomDataDemand.ofDelta(delta));
    }

    /** Requires {@link #canAppendDelta}. */
    public void appendDelta(DeltaOutline delta) {
        appendMutations(delta);
        releaseDecodedCopy();
    }

    /** Applies the valid {@code delta}, which is {@code outline} decoded. */
    public void applyDelta(DeltaOutline outline, ResourceDelta delta) {
        Resource decoded = getMutableResource();
        decoded.apply(delta);
        if (appendedChanges != null) {
            if (delta.cause().isErasure()) {
                appendedChanges.requireRewrite();
            }
            int offset = outline.getMutationOffset();
            appendedChanges.addDelta(
                    delta.resourceId(),
                    delta.version(),
                    outline.getBytes(),
                    offset,
                    outline.getEndOffset() - offset,
                    outline.setsCustomData(),
                    decoded.getCustomDataBytes());
        }
    }

    /** Removes the deltas that a checkpoint can append, or returns nothing if it must rewrite the base rows. */
    public Optional<byte[]> drainDeltas() {
        trackDeltas();
        return appendedChanges == null ? Optional.empty() : appendedChanges.drainDeltas();
    }

    public void releaseDecodedCopy() {
        if (isEncoded() && resource != null) {
            resource = null;
        }
    }

    /** Replaces a small decoded state with its encoding. The caller passes that as {@code state} if it has it. */
    public void encodeIfSmall(byte @Nullable [] state) {
        if (!isEncoded() && resource != null && resource.estimateHeapBytes() <= MAX_DECODED_BYTES) {
            encodeResource(resource, state != null ? state : ResourceImage.encodeState(resource));
            resource = null;
        }
    }

    public long estimateHeapBytes() {
        return estimateStateBytes() + terrainBytes;
    }

    /** Returns the part of {@link #estimateHeapBytes} that an unflushed change keeps in memory. */
    public long estimatePinnedBytes() {
        return estimateStateBytes() + (hasUnflushedTerrain() ? terrainBytes : 0);
    }

    /** Returns what a viewer gets, without a chunk's terrain if that is not loaded. */
    public ResourceImage encodeViewImage(boolean isBlocksOnly) {
        return isBlocksOnly && terrain != null ? encodeBlockImage() : encodeImage(terrain != null, !getId().isChunk());
    }

    private ResourceImage encodeBlockImage() {
        return new ResourceImage(getId(), ResourceImage.encodeBlockState((Chunk) getResource()), getTerrain(), ABSENT);
    }

    public ResourceImage encodeImage(boolean includesTerrain, boolean includesCustomData) {
        return new ResourceImage(
                getId(),
                getVersion() == 0 ? ABSENT : ResourceImage.encodeState(getResource()),
                includesTerrain ? getTerrain() : ABSENT,
                includesCustomData ? ResourceImage.encodeCustomData(getResource()) : ABSENT);
    }

    private long estimateStateBytes() {
        if (isEncoded()) {
            return OVERHEAD_BYTES + getEncodedBytes();
        }
        return OVERHEAD_BYTES + (resource == null ? 0 : resource.estimateHeapBytes());
    }

    private boolean hasUnflushedTerrain() {
        return (dirtyParts & TERRAIN) != 0 || terrainWriteCount > 0;
    }

    /** Brings {@link #appendedChanges} up to date. It is not touched for each delta, which would miss the CPU cache. */
    private void trackDeltas() {
        if (isEncoded() && appendedChanges != null) {
            trackDeltas(getId(), appendedChanges, (dirtyParts & CUSTOM_DATA) != 0);
        }
    }
}
