package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.storage.RowChecksums;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The {@link RowChecksums checksums} of the terrain that this store has read from its own rows, so that it can vote on a chunk
 * again without reading the terrain. It is one array, a four-way set-associative cache that the collector need not scan.
 */
public final class TerrainChecksums implements PartitionTable.Listener {
    /** A slot holds the chunk's id, the two CRCs, and a word with the length, the partition's epoch and a flag. */
    private static final int SLOT_LONGS = 3;

    private static final int SET_SLOT_COUNT = 4;
    private static final int MAX_SET_COUNT = 1 << 22;

    /** Is set while the chunk has version 0. */
    private static final long UNEDITED_FLAG = 1;

    private static final byte[] ABSENT = new byte[0];

    private final long[] slots;
    private final int setCount;

    /** By partition: a positive number that changes when its copy closes, which invalidates that copy's slots. */
    private final int[] epochs;

    private int evictionCount;

    public TerrainChecksums(long capacityBytes, int partitionCount) {
        setCount = Math.clamp(capacityBytes / (SET_SLOT_COUNT * SLOT_LONGS * Long.BYTES), 1, MAX_SET_COUNT);
        slots = new long[setCount * SET_SLOT_COUNT * SLOT_LONGS];
        epochs = new int[partitionCount];
        Arrays.fill(epochs, 1);
    }

    /** Returns the checksum of a chunk's present terrain, or an empty array if it is unknown. */
    public byte[] findChecksum(Partition partition, ResourceId chunkId) {
        int offset = findSlot(partition, chunkId);
        return offset < 0
                ? ABSENT
                : ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                        .putInt((int) (slots[offset + 2] >>> Integer.SIZE))
                        .putLong(slots[offset + 1])
                        .array();
    }

    /** Returns whether the chunk's checksum is known, and the chunk has version 0. */
    public boolean isUnedited(Partition partition, ResourceId chunkId) {
        int offset = findSlot(partition, chunkId);
        return offset >= 0 && (slots[offset + 2] & UNEDITED_FLAG) != 0;
    }

    /** Computes, stores and returns the checksum of {@code entry}, which has its state and terrain. */
    public byte[] addChecksum(CacheEntry entry) {
        byte[] checksum = RowChecksums.computeChecksum(entry.getTerrain());
        if (!entry.partition.isClosed()) {
            int offset = findSlot(entry.partition, entry.getId());
            offset = offset < 0 ? selectVictim(entry.getId()) : offset;
            slots[offset] = entry.getId().value();
            slots[offset + 1] = ByteBuffer.wrap(checksum).getLong(Integer.BYTES);
            slots[offset + 2] = (long) entry.getTerrain().length << Integer.SIZE
                    | Integer.toUnsignedLong(epochs[entry.partition.index] << 1)
                    | (entry.getVersion() == 0 ? UNEDITED_FLAG : 0);
        }
        return checksum;
    }

    /** Must precede a chunk's first delta, and each change of its terrain. */
    public void removeChecksum(CacheEntry entry) {
        int offset = findSlot(entry.partition, entry.getId());
        if (offset >= 0) {
            slots[offset + 2] = 0;
        }
    }

    @Override
    public void onClosed(Partition partition) {
        epochs[partition.index]++;
    }

    private int findSlot(Partition partition, ResourceId chunkId) {
        int setOffset = getSetOffset(chunkId);
        for (int offset = setOffset; offset < setOffset + SET_SLOT_COUNT * SLOT_LONGS; offset += SLOT_LONGS) {
            if (slots[offset] == chunkId.value() && (int) slots[offset + 2] >>> 1 == epochs[partition.index]) {
                return partition.isClosed() ? -1 : offset;
            }
        }
        return -1;
    }

    private int selectVictim(ResourceId chunkId) {
        int setOffset = getSetOffset(chunkId);
        for (int offset = setOffset; offset < setOffset + SET_SLOT_COUNT * SLOT_LONGS; offset += SLOT_LONGS) {
            if (slots[offset + 2] == 0 || slots[offset] == chunkId.value()) {
                return offset;
            }
        }
        return setOffset + Math.floorMod(evictionCount++, SET_SLOT_COUNT) * SLOT_LONGS;
    }

    private int getSetOffset(ResourceId chunkId) {
        return Math.floorMod(HashCommon.murmurHash3(chunkId.value()), setCount) * SET_SLOT_COUNT * SLOT_LONGS;
    }
}
