package dev.wildhearth.checker.format;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.DecodingException;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.util.Arrays;

/** Reads the player protocol's terrain encoding, independently of the servers' implementation. Not thread-safe. */
public final class TerrainDecoder implements TerrainBlocks {
    private static final int SECTION_COUNT = 16;
    private static final int SECTION_BLOCKS = 4096;
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);
    private static final ThreadLocal<byte[]> SECTION_BUFFER =
            ThreadLocal.withInitial(() -> new byte[1 + 2 * SECTION_BLOCKS]);

    private static final ThreadLocal<int[]> TYPE_BUFFER = ThreadLocal.withInitial(() -> new int[SECTION_BLOCKS]);

    private final byte[] encoding;
    private final Int2ObjectMap<char[]> cachedSections = new Int2ObjectArrayMap<>();

    public TerrainDecoder(byte[] encoding) {
        this.encoding = encoding;
    }

    @Override
    public int getBlock(int blockIndex) {
        char[] blockTypes = cachedSections.computeIfAbsent(blockIndex / SECTION_BLOCKS, (int sectionIndex) -> {
            char[] section = new char[SECTION_BLOCKS];
            int[] decodedTypes = decodeSection(sectionIndex);
            for (int index = 0; index < decodedTypes.length; index++) {
                section[index] = (char) decodedTypes[index];
            }
            return section;
        });
        return blockTypes[blockIndex % SECTION_BLOCKS];
    }

    @Override
    public int computeDigest() {
        int digest = 0;
        for (int sectionIndex = 0; sectionIndex < SECTION_COUNT; sectionIndex++) {
            digest += Digests.digestBlocks(sectionIndex * SECTION_BLOCKS, decodeSection(sectionIndex));
        }
        return digest;
    }

    /** Returns the block types, which are valid until this thread's next call, or none if all are air. */
    private int[] decodeSection(int sectionIndex) {
        var sections = new ByteReader(encoding);
        for (int index = 0; index < sectionIndex; index++) {
            sections.skipBytes(sections.readLength());
        }
        int compressedBytes = sections.readLength();
        if (compressedBytes == 0) {
            return new int[0];
        }
        byte[] buffer = SECTION_BUFFER.get();
        int byteCount = DECOMPRESSOR
                .get()
                .decompressByteArray(buffer, 0, buffer.length, encoding, sections.getOffset(), compressedBytes);
        var reader = new ByteReader(buffer, 0, byteCount);
        int[] palette = new int[reader.readLength()];
        Arrays.setAll(palette, _ -> reader.readInt());
        int offset = reader.getOffset();
        if (byteCount - offset != (palette.length == 0 ? 2 : 1) * SECTION_BLOCKS) {
            throw new DecodingException(
                    "invalid section: paletteSize=%d byteCount=%d".formatted(palette.length, byteCount));
        }
        int[] blockTypes = TYPE_BUFFER.get();
        if (palette.length == 0) {
            CharBuffer directTypes = ByteBuffer.wrap(buffer, offset, 2 * SECTION_BLOCKS)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asCharBuffer();
            Arrays.setAll(blockTypes, directTypes::get);
        } else {
            for (int index = 0; index < SECTION_BLOCKS; index++) {
                blockTypes[index] = palette[buffer[offset + index] & 0xFF];
            }
        }
        return blockTypes;
    }
}
