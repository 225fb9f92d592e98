package dev.wildhearth.world;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.DecodingException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * An immutable cube of 16x16x16 blocks. Its encoding is one Zstandard frame of: the palette size, the palette (both
 * varints), and one byte per block. A section with more than 256 block types has palette size 0, and two bytes per
 * block that hold the type, low byte first.
 */
final class Section {
    static final int BLOCK_COUNT = 4096;
    static final Section AIR = new Section(new int[] {0}, new byte[BLOCK_COUNT]);

    private static final int MAX_PALETTE_SIZE = 256;
    private static final int MAX_UNCOMPRESSED_BYTES = 1 + 2 * BLOCK_COUNT;
    private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private final int[] palette;
    private final byte[] blocks;

    Section(int[] palette, byte[] blocks) {
        this.palette = palette;
        this.blocks = blocks;
    }

    static Section ofBlockTypes(int[] blockTypes) {
        // Block types range up to 65,535, so a table with an element for each would cost more than the blocks.
        var presentTypes = new BitSet();
        for (int index = 0; index < BLOCK_COUNT; index++) {
            if (index == 0 || blockTypes[index] != blockTypes[index - 1]) {
                presentTypes.set(blockTypes[index]);
            }
        }
        int[] palette = presentTypes.stream().toArray();
        if (palette.length > MAX_PALETTE_SIZE) {
            var blocks = ByteBuffer.allocate(2 * BLOCK_COUNT).order(ByteOrder.LITTLE_ENDIAN);
            for (int blockType : blockTypes) {
                blocks.putChar((char) blockType);
            }
            return new Section(new int[0], blocks.array());
        }
        byte[] blocks = new byte[BLOCK_COUNT];
        for (int index = 0; index < BLOCK_COUNT; index++) {
            blocks[index] = index > 0 && blockTypes[index] == blockTypes[index - 1]
                    ? blocks[index - 1]
                    : (byte) Arrays.binarySearch(palette, blockTypes[index]);
        }
        return new Section(palette, blocks);
    }

    static Section decode(byte[] encoding) {
        byte[] uncompressed;
        try {
            uncompressed = DECOMPRESSOR.get().decompress(encoding, MAX_UNCOMPRESSED_BYTES);
        } catch (ZstdException e) {
            throw new DecodingException("invalid section: " + e.getMessage(), e);
        }
        var reader = new ByteReader(uncompressed);
        int[] palette = new int[reader.readIndex(MAX_PALETTE_SIZE + 1)];
        Arrays.setAll(palette, _ -> reader.readIndex(1 << 16));
        byte[] blocks = Arrays.copyOfRange(uncompressed, reader.getOffset(), uncompressed.length);
        int maxPaletteIndex = 0;
        for (byte paletteIndex : blocks) {
            maxPaletteIndex = Math.max(maxPaletteIndex, paletteIndex & 0xFF);
        }
        boolean isValid = palette.length == 0
                ? blocks.length == 2 * BLOCK_COUNT
                : blocks.length == BLOCK_COUNT && maxPaletteIndex < palette.length;
        if (!isValid) {
            throw new DecodingException("invalid section: paletteSize=%d blockBytes=%d maxPaletteIndex=%d"
                    .formatted(palette.length, blocks.length, maxPaletteIndex));
        }
        return new Section(palette, blocks);
    }

    byte[] encode() {
        var writer = new ByteWriter(blocks.length + 3 * palette.length + 16);
        writer.writeInt(palette.length);
        for (int blockType : palette) {
            writer.writeInt(blockType);
        }
        writer.writeRaw(blocks, 0, blocks.length);
        return COMPRESSOR.get().compress(writer.toByteArray());
    }

    int getBlock(int index) {
        return palette.length == 0
                ? (blocks[2 * index] & 0xFF) | ((blocks[2 * index + 1] & 0xFF) << 8)
                : palette[blocks[index] & 0xFF];
    }

    int[] toBlockTypes() {
        int[] blockTypes = new int[BLOCK_COUNT];
        for (int index = 0; index < BLOCK_COUNT; index++) {
            blockTypes[index] = getBlock(index);
        }
        return blockTypes;
    }
}
