package dev.wildhearth.chunkstore.partition;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.chunkstore.storage.AppendedChanges;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.DeltaOutline;
import dev.wildhearth.world.EncodedMutations;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A small resource as one array: its containers' sizes, its encoded state and custom data, and the encoded mutations of the
 * deltas since. It keeps all that {@link DeltaValidator} checks, so a delta is appended only if it fits, and {@link
 * #decodeResource} cannot fail. {@link CacheEntry} inherits it, because a reference would cost each delta a CPU cache miss.
 */
abstract class EncodedState {
    /** Bounds the time of a decoding, as a {@link Resource#estimateHeapBytes}. */
    static final int MAX_DECODED_BYTES = 16 << 10;

    /** A resource with more mutations is busy, and so in the CPU cache even when decoded. */
    static final int MAX_MUTATION_BYTES = 4 << 10;

    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int CONTAINER_BYTES = 2 * Integer.BYTES;
    private static final int MIN_SPARE_BYTES = 24;
    private static final int CACHE_LINE_BYTES = 64;
    private static final byte[] EMPTY = new byte[0];

    /** Null unless the resource is encoded. Each container has its key and slot count, and each delta's mutations follow their length. */
    private byte @Nullable [] bytes;

    // The parts of bytes. Its capacity is kept here too, since its header is in another cache line than its end.
    private int stateOffset;
    private int customDataOffset;
    private int mutationOffset;
    private int endOffset;
    private int capacity;

    /** The end of the mutations that {@link #trackDeltas} has passed on, and the version there. */
    private int trackedOffset;

    private long trackedVersion;
    private long version;

    /** A chunk's block version, or a player's last sequence number. */
    private long editNumber;

    /** An upper bound, because a delta may set a block that has changed before. */
    private int maxBlockChangeCount;

    /** Ignores the mutations, and so is exact only while the custom data is omitted. */
    private int customDataBytes;

    private boolean hasCustomData;

    public final boolean isEncoded() {
        return bytes != null;
    }

    /** Stores {@code resource}, for which {@link ResourceImage#encodeState} has returned {@code state}. */
    final void encodeResource(Resource resource, byte[] state) {
        // The next flush interval will probably bring as many mutations as the last.
        int spareBytes = Math.clamp((endOffset - mutationOffset) * 5L / 4, MIN_SPARE_BYTES, MAX_MUTATION_BYTES);
        hasCustomData = resource.hasCustomData();
        customDataBytes = resource.getCustomDataBytes();
        byte[] customData = hasCustomData ? ResourceImage.encodeCustomData(resource) : EMPTY;
        int[] slotCounts = resource.listSlotCounts();
        stateOffset = Integer.BYTES * slotCounts.length;
        customDataOffset = stateOffset + state.length;
        mutationOffset = customDataOffset + customData.length;
        endOffset = mutationOffset;
        trackedOffset = mutationOffset;
        capacity = mutationOffset + spareBytes;
        bytes = new byte[capacity];
        for (int index = 0; index < slotCounts.length; index++) {
            INT_VIEW.set(bytes, Integer.BYTES * index, slotCounts[index]);
        }
        System.arraycopy(state, 0, bytes, stateOffset, state.length);
        System.arraycopy(customData, 0, bytes, customDataOffset, customData.length);
        version = resource.getVersion();
        trackedVersion = version;
        editNumber = switch (resource) {
            case Chunk chunk -> chunk.getBlockVersion();
            case PlayerRecord player -> player.getLastSequenceNumber();
            case NamedResource _ -> 0;
        };
        maxBlockChangeCount = resource instanceof Chunk chunk ? chunk.getBlockChangeCount() : 0;
    }

    /** Returns a new copy with all deltas applied. */
    final Resource decodeResource(ResourceId id) {
        byte[] array = requireNonNull(bytes);
        byte[] state = Arrays.copyOfRange(array, stateOffset, customDataOffset);
        byte[] customData = Arrays.copyOfRange(array, customDataOffset, mutationOffset);
        Resource resource = new ResourceImage(id, state, EMPTY, customData).toResource();
        if (!hasCustomData) {
            resource.markCustomDataOmitted(customDataBytes);
        }
        var buffer = new ArrayList<Mutation>();
        for (var reader = new ByteReader(array, mutationOffset, endOffset - mutationOffset); reader.hasRemaining(); ) {
            reader.readLength();
            EncodedMutations.applyEdit(reader, resource, buffer);
        }
        return resource;
    }

    final void discardEncoding() {
        bytes = null;
        capacity = 0;
    }

    final long getEncodedVersion() {
        return version;
    }

    /** Requires a chunk. */
    final long getEncodedBlockVersion() {
        return editNumber;
    }

    final boolean isMetByEncoding(CustomDataDemand demand) {
        return demand.isMetBy(hasCustomData, customDataBytes);
    }

    final int getEncodedBytes() {
        return capacity;
    }

    /**
     * Returns whether {@code delta} fits, and needs no decoded resource. It does if it may change a container's size or the
     * machine index, or bring a chunk to {@code compactionBlockCount} changed blocks.
     */
    public final boolean canAppendDelta(DeltaOutline delta, int compactionBlockCount) {
        return bytes != null
                && delta.isSimple()
                && delta.getVersion() == version + 1
                && (delta.getSequenceNumber() == 0 || delta.getSequenceNumber() == editNumber + 1)
                && (hasCustomData || !delta.setsCustomData())
                && maxBlockChangeCount + delta.getBlockCount() < compactionBlockCount
                && delta.getEndOffset() - delta.getMutationOffset() < MAX_MUTATION_BYTES - (endOffset - mutationOffset)
                && delta.fitsSlots(this::getSlotCount);
    }

    /** Requires {@link #canAppendDelta}. */
    final void appendMutations(DeltaOutline delta) {
        int length = delta.getEndOffset() - delta.getMutationOffset();
        // The length is below MAX_MUTATION_BYTES, so its varint has at most two bytes.
        if (capacity - endOffset < length + 2) {
            capacity = endOffset + 2 * (length + 2) + (endOffset - mutationOffset);
            bytes = Arrays.copyOf(requireNonNull(bytes), capacity);
        }
        byte[] array = requireNonNull(bytes);
        if (length >= 0x80) {
            array[endOffset++] = (byte) (length | 0x80);
        }
        array[endOffset++] = (byte) (length >= 0x80 ? length >>> 7 : length);
        System.arraycopy(delta.getBytes(), delta.getMutationOffset(), array, endOffset, length);
        endOffset += length;
        version = delta.getVersion();
        maxBlockChangeCount += delta.getBlockCount();
        if (delta.getBlockCount() > 0) {
            editNumber = version;
        } else if (delta.getSequenceNumber() != 0) {
            editNumber = delta.getSequenceNumber();
        }
    }

    /** Adds the deltas since the previous call to {@code changes}. */
    final void trackDeltas(ResourceId id, AppendedChanges changes, boolean setsCustomData) {
        byte[] array = requireNonNull(bytes);
        for (var reader = new ByteReader(array, trackedOffset, endOffset - trackedOffset); reader.hasRemaining(); ) {
            int length = reader.readLength();
            changes.addDelta(id, ++trackedVersion, array, reader.getOffset(), length, setsCustomData, customDataBytes);
            reader.skipBytes(length);
        }
        trackedOffset = endOffset;
    }

    /** Loads what the next delta touches, or else all that a decoding does. */
    final int prefetchBytes(boolean isForDelta) {
        byte[] array = requireNonNull(bytes);
        int sum = array[0] + array[Math.min(endOffset, capacity - 1)];
        for (int offset = CACHE_LINE_BYTES; !isForDelta && offset < endOffset; offset += CACHE_LINE_BYTES) {
            sum += array[offset];
        }
        return sum;
    }

    private int getSlotCount(int containerKey) {
        for (int offset = 0; offset < stateOffset; offset += CONTAINER_BYTES) {
            if ((int) INT_VIEW.get(bytes, offset) == containerKey) {
                return (int) INT_VIEW.get(bytes, offset + Integer.BYTES);
            }
        }
        return 0;
    }
}
