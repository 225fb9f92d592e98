package dev.wildhearth.world;

import com.github.luben.zstd.util.Native;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Mutation.SetBlock;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * A chunk's blocks in the one encoding that stores, gateways and clients share: 16 length-prefixed {@link Section}s from
 * the bottom up, where length 0 means air. Sections are decoded on first use. Not thread-safe.
 */
public final class Terrain {
    public static final int SECTION_COUNT = 16;
    public static final int SECTION_BLOCK_COUNT = Section.BLOCK_COUNT;

    private static final int[] AIR_BLOCK_TYPES = new int[SECTION_BLOCK_COUNT];

    private static final ThreadLocal<ByteWriter> MERGE_BUFFER = ThreadLocal.withInitial(ByteWriter::new);

    private final byte[] encoding;
    private @Nullable Section @Nullable [] decodedSections;
    private int decodedSectionCount;

    private Terrain(byte[] encoding) {
        this.encoding = encoding;
    }

    /** Loads the native library that sections need, so that a process can fail at its start instead of at its first chunk. */
    public static void loadCompressionLibrary() throws IOException {
        try {
            Native.load();
        } catch (LinkageError e) {
            throw new IOException(
                    "cannot load the native zstd library; java.io.tmpdir must be writable and allow execution: cause="
                            + e.getMessage(),
                    e);
        }
    }

    /** Wraps {@code encoding} without copying it. If it is malformed, reading blocks throws {@code DecodingException}. */
    public static Terrain wrap(byte[] encoding) {
        return new Terrain(encoding);
    }

    /** {@code sectionReader} returns the block types of each section in turn, and may reuse its array. */
    public static Terrain ofSections(IntFunction<int[]> sectionReader) {
        return ofEncodedSections(sectionIndex -> encodeSection(sectionReader.apply(sectionIndex)));
    }

    static Terrain ofEncodedSections(IntFunction<byte[]> sectionEncoder) {
        var writer = new ByteWriter(8192);
        for (int sectionIndex = 0; sectionIndex < SECTION_COUNT; sectionIndex++) {
            writer.writeBytes(sectionEncoder.apply(sectionIndex));
        }
        return new Terrain(writer.toByteArray());
    }

    /** Returns the encoding, which callers must not modify. */
    public byte[] getEncoding() {
        return encoding;
    }

    /** Throws {@code DecodingException} unless the encoding consists of 16 sections. It decompresses none of them. */
    public void validateSectionLengths() {
        var reader = new ByteReader(encoding);
        for (int index = 0; index < SECTION_COUNT; index++) {
            reader.skipBytes(reader.readLength());
        }
        if (reader.hasRemaining()) {
            throw new DecodingException("terrain continues after its last section: offset=%d length=%d"
                    .formatted(reader.getOffset(), encoding.length));
        }
    }

    public int getBlock(int blockIndex) {
        return getSection(blockIndex / Section.BLOCK_COUNT).getBlock(blockIndex % Section.BLOCK_COUNT);
    }

    /** Stores the types of one section in {@code blockTypes}. Unlike {@link #getBlock}, it keeps no decoded copy. */
    public void readSection(int sectionIndex, int[] blockTypes) {
        byte[] encodedSection = readEncodedSection(sectionIndex);
        if (encodedSection.length == 0) {
            Arrays.fill(blockTypes, NaturalBlocks.AIR);
        } else {
            Section.decode(encodedSection).readBlockTypes(blockTypes);
        }
    }

    /**
     * Returns a terrain with the blocks of {@code source} in {@code box}, and elsewhere with these after {@code
     * blockChanges}. Only the sections that the box covers in part, or that have changes, are compressed again.
     */
    public Terrain withBox(int[] blockChanges, ChunkBox box, Terrain source) {
        Terrain base = blockChanges.length == 0 || box.equals(ChunkBox.WHOLE_CHUNK) ? this : withChanges(blockChanges);
        return ofEncodedSections(sectionIndex -> {
            int firstIndex = sectionIndex * SECTION_BLOCK_COUNT;
            int lastIndex = firstIndex + SECTION_BLOCK_COUNT - 1;
            if (box.contains(firstIndex) && box.contains(lastIndex)) {
                return source.readEncodedSection(sectionIndex);
            }
            if (box.maxBlockIndex() < firstIndex || box.minBlockIndex() > lastIndex) {
                return base.readEncodedSection(sectionIndex);
            }
            int[] blockTypes = new int[SECTION_BLOCK_COUNT];
            int[] sourceTypes = new int[SECTION_BLOCK_COUNT];
            base.readSection(sectionIndex, blockTypes);
            source.readSection(sectionIndex, sourceTypes);
            for (int index = 0; index < SECTION_BLOCK_COUNT; index++) {
                if (box.contains(firstIndex + index)) {
                    blockTypes[index] = sourceTypes[index];
                }
            }
            return encodeSection(blockTypes);
        });
    }

    /** Returns a terrain with {@code blockChanges} applied. Only the sections that they touch are compressed again. */
    public Terrain withChanges(int[] blockChanges) {
        var changesBySection = new Int2ObjectOpenHashMap<List<SetBlock>>();
        for (int blockChange : blockChanges) {
            SetBlock change = SetBlock.unpack(blockChange);
            changesBySection
                    .computeIfAbsent(change.blockIndex() / Section.BLOCK_COUNT, _ -> new ArrayList<>())
                    .add(change);
        }
        // The writer is reused, because a comparison of copies merges every edited chunk.
        ByteWriter writer = MERGE_BUFFER.get();
        writer.clear();
        var reader = new ByteReader(encoding);
        for (int sectionIndex = 0; sectionIndex < SECTION_COUNT; sectionIndex++) {
            int length = reader.readLength();
            int offset = reader.getOffset();
            reader.skipBytes(length);
            List<SetBlock> changes = changesBySection.get(sectionIndex);
            if (changes == null) {
                writer.writeInt(length);
                writer.writeRaw(encoding, offset, length);
            } else {
                writer.writeBytes(getSection(sectionIndex).withChanges(changes).encode());
            }
        }
        return new Terrain(writer.toByteArray());
    }

    /**
     * Returns the CRC-32 of all block types after {@code blockChanges}, which does not depend on the encoding, or 0 if
     * that is malformed.
     */
    public int computeBlockChecksum(int[] blockChanges) {
        try {
            var checksum = new CRC32();
            checksum.update(encodeBlockTypes(blockChanges));
            return (int) checksum.getValue();
        } catch (DecodingException _) {
            return 0;
        }
    }

    /** Returns all block types after {@code blockChanges}, by block index, as big-endian 16-bit integers. */
    public byte[] encodeBlockTypes(int[] blockChanges) {
        var blockTypes = ByteBuffer.allocate(SECTION_COUNT * Section.BLOCK_COUNT * Character.BYTES);
        for (int sectionIndex = 0; sectionIndex < SECTION_COUNT; sectionIndex++) {
            Section section = getSection(sectionIndex);
            if (!section.equals(Section.AIR)) {
                section.writeBlockTypes(blockTypes, sectionIndex * Section.BLOCK_COUNT * Character.BYTES);
            }
        }
        for (int change : blockChanges) {
            SetBlock block = SetBlock.unpack(change);
            blockTypes.putChar(block.blockIndex() * Character.BYTES, (char) block.blockType());
        }
        return blockTypes.array();
    }

    public long estimateHeapBytes() {
        return encoding.length + (long) decodedSectionCount * Section.BLOCK_COUNT;
    }

    private static byte[] encodeSection(int[] blockTypes) {
        return Arrays.equals(blockTypes, AIR_BLOCK_TYPES)
                ? new byte[0]
                : Section.ofBlockTypes(blockTypes).encode();
    }

    private Section getSection(int sectionIndex) {
        if (decodedSections == null) {
            decodedSections = new Section[SECTION_COUNT];
        }
        Section section = decodedSections[sectionIndex];
        if (section == null) {
            byte[] encodedSection = readEncodedSection(sectionIndex);
            section = encodedSection.length == 0 ? Section.AIR : Section.decode(encodedSection);
            decodedSectionCount += encodedSection.length == 0 ? 0 : 1;
            decodedSections[sectionIndex] = section;
        }
        return section;
    }

    private byte[] readEncodedSection(int sectionIndex) {
        var reader = new ByteReader(encoding);
        for (int index = 0; index < sectionIndex; index++) {
            reader.skipBytes(reader.readLength());
        }
        return reader.readBytes();
    }
}
