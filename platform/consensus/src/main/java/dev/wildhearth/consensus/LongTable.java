package dev.wildhearth.consensus;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A hash table for replicated state, from any {@code long} key to a row of {@code long} columns.
 *
 * <p>Rows are spread over a fixed number of buckets. Each bucket is an open-addressing array that resizes on its own,
 * so no operation rehashes the whole table, and is copied on its first write after a snapshot, so a snapshot costs one
 * reference per bucket. Iteration order and snapshot bytes depend only on the contents, never on the insertion history.
 * A restored bucket is decoded on its first use, so a restore does no work per row either.
 *
 * <p>Random writes reach all buckets within milliseconds, so those copies would stop a busy table's thread for as long as it
 * takes to copy the table. {@link #prepareSnapshot} makes them beforehand instead, a few at a time.
 *
 * <p>A row handle is valid until the next {@link #insertRow}, {@link #removeRow} or {@link #restoreSnapshot}. Its value
 * differs between replicas, so it must not be stored in replicated state.
 */
public final class LongTable {
    /** The result of {@link #findRow} for an absent key. */
    public static final long NO_ROW = -1;

    private static final int MIN_SLOT_COUNT = 4;
    private static final int TARGET_PART_BYTES = 1 << 20;

    private static final int PREFETCH_COUNT = 32;
    private static final long EMPTY_TAG = 0;
    private static final long[] EMPTY_BUCKET = new long[0];

    /** Longs per slot: the tag, then the columns. */
    private final int slotLength;

    private final int bucketBits;
    private final long[][] buckets;
    private final int[] rowCounts;

    /** Each bucket's slot count minus 1. The array's length would cost {@link #prefetchRows} a dependent cache miss. */
    private final int[] slotMasks;

    /** Whether a snapshot may reference the bucket's array, which is then immutable. */
    private final boolean[] isShared;

    /** A copy of an unshared bucket for the next snapshot, or null. Every write goes to both, so they are always equal. */
    private final long[] @Nullable [] mirrors;

    /** The buckets below this index have been prepared for the next snapshot. */
    private int preparedBucketCount;

    /** The snapshot bytes of each bucket that is not decoded yet. Its array is empty meanwhile. */
    private final @Nullable ByteBuffer[] encodedBuckets;

    private int rowCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    /** {@code bucketCount} is a power of two; a few hundred rows per bucket at the largest expected size is best. */
    public LongTable(int columnCount, int bucketCount) {
        if (columnCount < 0 || bucketCount < 2 || Integer.bitCount(bucketCount) != 1) {
            throw new IllegalArgumentException(
                    "columnCount must not be negative, and bucketCount must be a power of two above 1: columnCount=%d bucketCount=%d"
                            .formatted(columnCount, bucketCount));
        }
        slotLength = columnCount + 1;
        bucketBits = Integer.numberOfTrailingZeros(bucketCount);
        buckets = new long[bucketCount][];
        rowCounts = new int[bucketCount];
        slotMasks = new int[bucketCount];
        mirrors = new long[bucketCount][];
        isShared = new boolean[bucketCount];
        encodedBuckets = new ByteBuffer[bucketCount];
        Arrays.fill(buckets, EMPTY_BUCKET);
    }

    public int getRowCount() {
        return rowCount;
    }

    public int getBucketCount() {
        return buckets.length;
    }

    public int getBucketIndex(long key) {
        return (int) (HashCommon.mix(key) >>> (Long.SIZE - bucketBits));
    }

    /** Returns the handle of the row with {@code key}, or {@link #NO_ROW}. */
    public long findRow(long key) {
        int bucketIndex = getBucketIndex(key);
        long[] slots = getBucket(bucketIndex);
        if (slots.length == 0) {
            return NO_ROW;
        }
        int offset = findSlotOffset(slots, toTag(key));
        return slots[offset] == EMPTY_TAG ? NO_ROW : toRow(bucketIndex, offset);
    }

    /** Loads the home slots of {@code keys} into the CPU cache. No branch depends on a load, so the misses overlap. */
    public void prefetchRows(long[] keys) {
        prefetchRows(keys, 0, keys.length);
    }

    /** Returns {@link #findRow} of each key. The keys are prefetched in groups whose pages fit the first-level TLB. */
    public long[] findRows(long[] keys) {
        long[] rows = new long[keys.length];
        for (int index = 0; index < keys.length; index++) {
            if (index % PREFETCH_COUNT == 0) {
                prefetchRows(keys, index, Math.min(keys.length, index + PREFETCH_COUNT));
            }
            rows[index] = findRow(keys[index]);
        }
        return rows;
    }

    private void prefetchRows(long[] keys, int startIndex, int endIndex) {
        long sum = 0;
        for (int index = startIndex; index < endIndex; index++) {
            long key = keys[index];
            int bucketIndex = getBucketIndex(key);
            long[] slots = buckets[bucketIndex];
            if (slots.length > 0) {
                int offset = ((int) HashCommon.mix(key) & slotMasks[bucketIndex]) * slotLength;
                sum += slots[offset] + slots[offset + slotLength - 1];
            }
        }
        prefetchSum = sum;
    }

    /** Returns the handle of the row with {@code key}, adding a row of zeros if there is none. */
    public long insertRow(long key) {
        long existingRow = findRow(key);
        if (existingRow != NO_ROW) {
            return existingRow;
        }
        int bucketIndex = getBucketIndex(key);
        int slotCount = buckets[bucketIndex].length / slotLength;
        if (rowCounts[bucketIndex] * 4 >= slotCount * 3) {
            resizeBucket(bucketIndex, Math.max(MIN_SLOT_COUNT, slotCount * 2));
        }
        long tag = toTag(key);
        int offset = findSlotOffset(buckets[bucketIndex], tag);
        writeSlot(bucketIndex, offset, tag);
        rowCounts[bucketIndex]++;
        rowCount++;
        return toRow(bucketIndex, offset);
    }

    public long getValue(long row, int columnIndex) {
        return buckets[(int) (row >>> Integer.SIZE)][getValueOffset(row, columnIndex)];
    }

    public void setValue(long row, int columnIndex, long value) {
        writeSlot((int) (row >>> Integer.SIZE), getValueOffset(row, columnIndex), value);
    }

    /** Removes the row with {@code key}, and returns whether there was one. */
    public boolean removeRow(long key) {
        long row = findRow(key);
        if (row == NO_ROW) {
            return false;
        }
        int bucketIndex = getBucketIndex(key);
        long[] slots = getWritableBucket(bucketIndex);
        clearSlot(slots, (int) row);
        long[] mirror = mirrors[bucketIndex];
        if (mirror != null) {
            clearSlot(mirror, (int) row);
        }
        rowCounts[bucketIndex]--;
        rowCount--;
        int slotCount = slots.length / slotLength;
        if (slotCount > MIN_SLOT_COUNT && rowCounts[bucketIndex] * 8 < slotCount) {
            resizeBucket(bucketIndex, slotCount / 2);
        }
        return true;
    }

    /** Returns a copy of a bucket's keys in ascending order, so the table may change while the caller iterates. */
    public long[] getKeys(int bucketIndex) {
        return getSortedKeys(bucketIndex, getBucket(bucketIndex));
    }

    /** See {@link StateMachine#prepareSnapshot}. A bucket that is unchanged since the last snapshot needs no copy. */
    public void prepareSnapshot(double progress) {
        for (; preparedBucketCount < progress * buckets.length; preparedBucketCount++) {
            if (!isShared[preparedBucketCount]) {
                mirrors[preparedBucketCount] = buckets[preparedBucketCount].clone();
            }
        }
    }

    /** Captures the contents as in {@link StateMachine#takeSnapshot}. An empty table has no parts. */
    public List<Supplier<byte[]>> takeSnapshot() {
        long[][] capturedBuckets = new long[buckets.length][];
        for (int index = 0; index < buckets.length; index++) {
            isShared[index] = mirrors[index] == null;
            capturedBuckets[index] = Objects.requireNonNullElse(mirrors[index], buckets[index]);
        }
        discardMirrors();
        @Nullable ByteBuffer[] capturedEncodings = encodedBuckets.clone();
        List<Supplier<byte[]>> parts = new ArrayList<>();
        int bucketIndex = 0;
        while (bucketIndex < buckets.length) {
            int startIndex = bucketIndex;
            int byteCount = 0;
            while (bucketIndex < buckets.length && byteCount < TARGET_PART_BYTES) {
                byteCount += rowCounts[bucketIndex++] * slotLength * Long.BYTES;
            }
            int partBytes = byteCount;
            if (partBytes > 0) {
                parts.add(() -> encodePart(capturedBuckets, capturedEncodings, startIndex, partBytes));
            }
        }
        return parts;
    }

    /** Replaces the contents with the {@code parts} of a snapshot of a table with the same column and bucket counts. */
    public void restoreSnapshot(List<byte[]> parts) {
        discardMirrors();
        Arrays.fill(buckets, EMPTY_BUCKET);
        Arrays.fill(encodedBuckets, null);
        Arrays.fill(rowCounts, 0);
        rowCount = 0;
        int rowBytes = slotLength * Long.BYTES;
        for (byte[] part : parts) {
            ByteBuffer input = ByteBuffer.wrap(part);
            while (input.hasRemaining()) {
                int bucketIndex = getBucketIndex(input.getLong(input.position()));
                int bucketRowCount = countLeadingRows(input, rowBytes, bucketIndex);
                encodedBuckets[bucketIndex] = input.slice(input.position(), bucketRowCount * rowBytes);
                input.position(input.position() + bucketRowCount * rowBytes);
                rowCounts[bucketIndex] = bucketRowCount;
                rowCount += bucketRowCount;
            }
        }
    }

    /** A part holds whole buckets in ascending order, so a binary search finds the end of one. */
    private int countLeadingRows(ByteBuffer input, int rowBytes, int bucketIndex) {
        int minCount = 1;
        int maxCount = input.remaining() / rowBytes;
        while (minCount < maxCount) {
            int rowIndex = (minCount + maxCount) >>> 1;
            if (getBucketIndex(input.getLong(input.position() + rowIndex * rowBytes)) == bucketIndex) {
                minCount = rowIndex + 1;
            } else {
                maxCount = rowIndex;
            }
        }
        return minCount;
    }

    private long[] getBucket(int bucketIndex) {
        ByteBuffer encoding = buckets[bucketIndex].length == 0 ? encodedBuckets[bucketIndex] : null;
        if (encoding != null) {
            encodedBuckets[bucketIndex] = null;
            decodeBucket(bucketIndex, encoding.duplicate());
        }
        return buckets[bucketIndex];
    }

    private void decodeBucket(int bucketIndex, ByteBuffer input) {
        resizeBucket(bucketIndex, Math.max(MIN_SLOT_COUNT, HashCommon.arraySize(rowCounts[bucketIndex], 0.75f)));
        long[] slots = buckets[bucketIndex];
        while (input.hasRemaining()) {
            long key = input.getLong();
            if (getBucketIndex(key) != bucketIndex) {
                throw new IllegalStateException(
                        "snapshot has another bucket count: key=%d bucketCount=%d".formatted(key, buckets.length));
            }
            int offset = findSlotOffset(slots, toTag(key));
            slots[offset] = toTag(key);
            for (int index = 1; index < slotLength; index++) {
                slots[offset + index] = input.getLong();
            }
        }
    }

    private byte[] encodePart(
            long[][] capturedBuckets, @Nullable ByteBuffer[] capturedEncodings, int startIndex, int partBytes) {
        ByteBuffer output = ByteBuffer.allocate(partBytes);
        for (int bucketIndex = startIndex; output.hasRemaining(); bucketIndex++) {
            ByteBuffer encoding = capturedEncodings[bucketIndex];
            if (encoding != null) {
                output.put(encoding.duplicate());
            }
            long[] slots = capturedBuckets[bucketIndex];
            for (long key : getSortedKeys(bucketIndex, slots)) {
                int offset = findSlotOffset(slots, toTag(key));
                output.putLong(key);
                for (int index = 1; index < slotLength; index++) {
                    output.putLong(slots[offset + index]);
                }
            }
        }
        return output.array();
    }

    private long[] getSortedKeys(int bucketIndex, long[] slots) {
        LongArrayList keys = new LongArrayList();
        long hashPrefix = (long) bucketIndex << (Long.SIZE - bucketBits);
        for (int offset = 0; offset < slots.length; offset += slotLength) {
            if (slots[offset] != EMPTY_TAG) {
                keys.add(HashCommon.invMix(hashPrefix | (slots[offset] >>> bucketBits)));
            }
        }
        long[] sortedKeys = keys.toLongArray();
        Arrays.sort(sortedKeys);
        return sortedKeys;
    }

    /** A tag is the key's invertible hash without its bucket index, plus a set bit that marks the slot as used. */
    private long toTag(long key) {
        return (HashCommon.mix(key) << bucketBits) | 1;
    }

    private static long toRow(int bucketIndex, int offset) {
        return ((long) bucketIndex << Integer.SIZE) | offset;
    }

    private int getValueOffset(long row, int columnIndex) {
        return (int) row + 1 + Objects.checkIndex(columnIndex, slotLength - 1);
    }

    private int getHomeOffset(long[] slots, long tag) {
        return ((int) (tag >>> bucketBits) & (slots.length / slotLength - 1)) * slotLength;
    }

    private int getNextOffset(long[] slots, int offset) {
        return offset + slotLength == slots.length ? 0 : offset + slotLength;
    }

    /** Returns the offset of the slot with {@code tag}, or else of the empty slot that ends its probe sequence. */
    private int findSlotOffset(long[] slots, long tag) {
        int offset = getHomeOffset(slots, tag);
        while (slots[offset] != tag && slots[offset] != EMPTY_TAG) {
            offset = getNextOffset(slots, offset);
        }
        return offset;
    }

    /** Backward-shift deletion: moves each later row whose probe sequence crosses the gap, so needs no tombstones. */
    private void clearSlot(long[] slots, int clearedOffset) {
        int gapOffset = clearedOffset;
        for (int offset = getNextOffset(slots, gapOffset);
                slots[offset] != EMPTY_TAG;
                offset = getNextOffset(slots, offset)) {
            int homeDistance = Math.floorMod(offset - getHomeOffset(slots, slots[offset]), slots.length);
            if (homeDistance >= Math.floorMod(offset - gapOffset, slots.length)) {
                System.arraycopy(slots, offset, slots, gapOffset, slotLength);
                gapOffset = offset;
            }
        }
        Arrays.fill(slots, gapOffset, gapOffset + slotLength, EMPTY_TAG);
    }

    private void writeSlot(int bucketIndex, int offset, long value) {
        getWritableBucket(bucketIndex)[offset] = value;
        long[] mirror = mirrors[bucketIndex];
        if (mirror != null) {
            mirror[offset] = value;
        }
    }

    private void discardMirrors() {
        Arrays.fill(mirrors, null);
        preparedBucketCount = 0;
    }

    private long[] getWritableBucket(int bucketIndex) {
        if (isShared[bucketIndex]) {
            buckets[bucketIndex] = buckets[bucketIndex].clone();
            isShared[bucketIndex] = false;
        }
        return buckets[bucketIndex];
    }

    private void resizeBucket(int bucketIndex, int slotCount) {
        long[] oldSlots = buckets[bucketIndex];
        long[] newSlots = new long[slotCount * slotLength];
        for (int offset = 0; offset < oldSlots.length; offset += slotLength) {
            if (oldSlots[offset] != EMPTY_TAG) {
                System.arraycopy(oldSlots, offset, newSlots, findSlotOffset(newSlots, oldSlots[offset]), slotLength);
            }
        }
        buckets[bucketIndex] = newSlots;
        mirrors[bucketIndex] = null;
        slotMasks[bucketIndex] = slotCount - 1;
        isShared[bucketIndex] = false;
    }
}
