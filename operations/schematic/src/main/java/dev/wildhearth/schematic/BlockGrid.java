package dev.wildhearth.schematic;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A schematic's validated palette indexes. They are varints, so it also has the offset of each row along x. */
final class BlockGrid {
    private static final long SIGN_BITS = 0x8080_8080_8080_8080L;

    final int width;
    final int height;
    final int length;
    private final byte[] data;
    private final int[] rowOffsets;
    private final int[] countsByIndex;

    /** Each dimension is from 1 to 65,535. {@code data} must have only indexes below {@code paletteSize}. */
    BlockGrid(int width, int height, int length, byte[] data, int paletteSize) {
        this.width = width;
        this.height = height;
        this.length = length;
        this.data = data;
        if ((long) width * height * length > data.length) {
            throw createSizeMismatch("fewer");
        }
        rowOffsets = new int[height * length];
        findRowOffsets();
        countsByIndex = new int[paletteSize];
        IntStream.range(0, height).parallel().forEach(this::countLayer);
    }

    int getBlockCount(int paletteIndex) {
        return countsByIndex[paletteIndex];
    }

    /** Returns a reader whose {@link ByteReader#readInt} yields the palette indexes of one row, from x = 0. */
    ByteReader openRow(int y, int z) {
        int offset = rowOffsets[y * length + z];
        return new ByteReader(data, offset, data.length - offset);
    }

    /** A varint ends with the only one of its bytes that is not negative. */
    private void findRowOffsets() {
        var words = ByteBuffer.wrap(data);
        int offset = 0;
        for (int rowIndex = 0; rowIndex < rowOffsets.length; rowIndex++) {
            rowOffsets[rowIndex] = offset;
            int remainingCount = width;
            for (; remainingCount >= Long.BYTES && offset <= data.length - Long.BYTES; offset += Long.BYTES) {
                remainingCount -= Long.bitCount(~words.getLong(offset) & SIGN_BITS);
            }
            for (; remainingCount > 0; offset++) {
                if (offset == data.length) {
                    throw createSizeMismatch("fewer");
                }
                remainingCount -= data[offset] >= 0 ? 1 : 0;
            }
        }
        if (offset < data.length) {
            throw createSizeMismatch("more");
        }
    }

    private void countLayer(int y) {
        int[] counts = new int[countsByIndex.length];
        try {
            for (int z = 0; z < length; z++) {
                countRow(openRow(y, z), counts);
            }
        } catch (DecodingException e) {
            throw new SchematicException(
                    "the schematic's block data has an index outside the palette: y=%d cause=%s"
                            .formatted(y, e.getMessage()),
                    e);
        }
        synchronized (countsByIndex) {
            Arrays.setAll(countsByIndex, index -> countsByIndex[index] + counts[index]);
        }
    }

    /** Counts runs, because incrementing one counter for each block would serialize the loop. */
    private void countRow(ByteReader reader, int[] counts) {
        int runIndex = reader.readIndex(counts.length);
        int runStart = 0;
        for (int x = 1; x < width; x++) {
            int index = reader.readIndex(counts.length);
            if (index != runIndex) {
                counts[runIndex] += x - runStart;
                runIndex = index;
                runStart = x;
            }
        }
        counts[runIndex] += width - runStart;
    }

    private SchematicException createSizeMismatch(String comparison) {
        return new SchematicException(
                "the schematic has %s blocks than its size says: width=%d height=%d length=%d data_bytes=%d"
                        .formatted(comparison, width, height, length, data.length));
    }
}
