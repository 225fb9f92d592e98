package dev.wildhearth.world;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Mutation.SetBlock;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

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

    /** Holds one section during its compression or decompression. */
    private static final ThreadLocal<byte[]> BUFFER =
            ThreadLocal.withInitial(() -> new byte[(int) Zstd.compressBound(MAX_UNCOMPRESSED_BYTES)]);

    private static final ThreadLocal<ByteWriter> WRITER = ThreadLocal.withInitial(ByteWriter::new);

    private final int[] palette;
    private final byte[] blocks;

    Section(int[] palette, byte[] blocks) {
        this.palette = palette;
        this.blocks = blocks;
    }

    static Section ofBlockTypes(int[] blockTypes) {
        int maxBlockType = 0;
        for (int blockType : blockTypes) {
            maxBlockType = Math.max(maxBlockType, blockType);
        }
        boolean[] isPresent = new boolean[maxBlockType + 1];
        for (int blockType : blockTypes) {
            isPresent[blockType] = true;
        }
        var presentTypes = new IntArrayList();
        for (int blockType = 0; blockType <= maxBlockType; blockType++) {
            if (isPresent[blockType]) {
                presentTypes.add(blockType);
            }
        }
        int[] palette = presentTypes.toIntArray();
        if (palette.length > MAX_PALETTE_SIZE) {
            var blocks = ByteBuffer.allocate(2 * BLOCK_COUNT).order(ByteOrder.LITTLE_ENDIAN);
            for (int blockType : blockTypes) {
                blocks.putChar((char) blockType);
            }
            return new Section(new int[0], blocks.array());
        }
        byte[] paletteIndexes = new byte[maxBlockType + 1];
        for (int index = 0; index < palette.length; index++) {
            paletteIndexes[palette[index]] = (byte) index;
        }
        byte[] blocks = new byte[BLOCK_COUNT];
        for (int index = 0; index < BLOCK_COUNT; index++) {
            blocks[index] = paletteIndexes[blockTypes[index]];
        }
        return new Section(palette, blocks);
    }

    static Section decode(byte[] encoding) {
        byte[] uncompressed = BUFFER.get();
        int length;
        try {
            length = DECOMPRESSOR
                    .get()
                    .decompressByteArray(uncompressed, 0, MAX_UNCOMPRESSED_BYTES, encoding, 0, encoding.length);
        } catch (ZstdException e) {
            throw new DecodingException("invalid section: " + e.getMessage(), e);
        }
        var reader = new ByteReader(uncompressed, 0, length);
        int[] palette = new int[reader.readIndex(MAX_PALETTE_SIZE + 1)];
        Arrays.setAll(palette, _ -> reader.readIndex(1 << 16));
        byte[] blocks = Arrays.copyOfRange(uncompressed, reader.getOffset(), length);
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
        ByteWriter writer = WRITER.get();
        writer.clear();
        writer.writeInt(palette.length);
        for (int blockType : palette) {
            writer.writeInt(blockType);
        }
        writer.writeRaw(blocks, 0, blocks.length);
        byte[] buffer = BUFFER.get();
        return Arrays.copyOf(
                buffer,
                COMPRESSOR.get().compressByteArray(buffer, 0, buffer.length, writer.getBuffer(), 0, writer.size()));
    }

    /** Returns the section with {@code changes}. Its palette has exactly the present block types, in ascending order. */
    Section withChanges(List<SetBlock> changes) {
        var possibleTypes = new IntAVLTreeSet(palette);
        changes.forEach(change -> possibleTypes.add(change.blockType()));
        if (palette.length == 0 || possibleTypes.size() > MAX_PALETTE_SIZE) {
            int[] blockTypes = new int[BLOCK_COUNT];
            Arrays.setAll(blockTypes, this::getBlock);
            changes.forEach(change -> blockTypes[change.blockIndex() % BLOCK_COUNT] = change.blockType());
            return ofBlockTypes(blockTypes);
        }
        int[] widePalette = possibleTypes.toIntArray();
        byte[] newBlocks = blocks.clone();
        translateBlocks(newBlocks, palette, widePalette);
        for (SetBlock change : changes) {
            newBlocks[change.blockIndex() % BLOCK_COUNT] = (byte) Arrays.binarySearch(widePalette, change.blockType());
        }
        boolean[] isPresent = new boolean[MAX_PALETTE_SIZE];
        for (byte paletteIndex : newBlocks) {
            isPresent[paletteIndex & 0xFF] = true;
        }
        int[] newPalette = IntStream.range(0, widePalette.length)
                .filter(index -> isPresent[index])
                .map(index -> widePalette[index])
                .toArray();
        translateBlocks(newBlocks, widePalette, newPalette);
        return new Section(newPalette, newBlocks);
    }

    /** {@code newPalette} ascends, and has every type that {@code blocks} uses. */
    private static void translateBlocks(byte[] blocks, int[] oldPalette, int[] newPalette) {
        if (Arrays.equals(oldPalette, newPalette)) {
            return;
        }
        byte[] newIndexes = new byte[MAX_PALETTE_SIZE];
        for (int index = 0; index < oldPalette.length; index++) {
            newIndexes[index] = (byte) Arrays.binarySearch(newPalette, oldPalette[index]);
        }
        for (int index = 0; index < blocks.length; index++) {
            blocks[index] = newIndexes[blocks[index] & 0xFF];
        }
    }

    /** Writes each block's type as a 16-bit integer, starting at {@code byteOffset}. */
    void writeBlockTypes(ByteBuffer target, int byteOffset) {
        for (int index = 0; index < BLOCK_COUNT; index++) {
            target.putChar(byteOffset + index * Character.BYTES, (char) getBlock(index));
        }
    }

    void readBlockTypes(int[] blockTypes) {
        for (int index = 0; index < BLOCK_COUNT; index++) {
            blockTypes[index] = getBlock(index);
        }
    }

    int getBlock(int index) {
        return palette.length == 0
                ? (blocks[2 * index] & 0xFF) | ((blocks[2 * index + 1] & 0xFF) << 8)
                : palette[blocks[index] & 0xFF];
    }
}
