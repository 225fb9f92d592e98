package dev.wildhearth.schematic;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.DecodingException;

/** A schematic's validated palette indexes. They are varints, so it also has the offset of each row along x. */
final class BlockGrid {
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
        countsByIndex = new int[paletteSize];
        var reader = new ByteReader(data);
        try {
            for (int rowIndex = 0; rowIndex < rowOffsets.length; rowIndex++) {
                rowOffsets[rowIndex] = reader.getOffset();
                countRow(reader);
            }
        } catch (DecodingException e) {
            throw new SchematicException(
                    "the schematic's block data ends early, or has an index outside the palette: offset=%d cause=%s"
                            .formatted(reader.getOffset(), e.getMessage()),
                    e);
        }
        if (reader.hasRemaining()) {
            throw createSizeMismatch("more");
        }
    }

    int getBlockCount(int paletteIndex) {
        return countsByIndex[paletteIndex];
    }

    /** Returns a reader whose {@link ByteReader#readInt} yields the palette indexes of one row, from x = 0. */
    ByteReader openRow(int y, int z) {
        int offset = rowOffsets[y * length + z];
        return new ByteReader(data, offset, data.length - offset);
    }

    /** Counts runs, because incrementing one counter for each block would serialize the loop. */
    private void countRow(ByteReader reader) {
        int runIndex = reader.readIndex(countsByIndex.length);
        int runStart = 0;
        for (int x = 1; x < width; x++) {
            int index = reader.readIndex(countsByIndex.length);
            if (index != runIndex) {
                countsByIndex[runIndex] += x - runStart;
                runIndex = index;
                runStart = x;
            }
        }
        countsByIndex[runIndex] += width - runStart;
    }

    private SchematicException createSizeMismatch(String comparison) {
        return new SchematicException(
                "the schematic has %s blocks than its size says: width=%d height=%d length=%d data_bytes=%d"
                        .formatted(comparison, width, height, length, data.length));
    }
}
