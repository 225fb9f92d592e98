package dev.wildhearth.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The encoding of {@code ServerFrame.packed_chunk_deltas}; see docs/protocol.md. A delta is the encoded changes of any
 * number of edits and then a trailer, so a gateway encodes each edit once for all players.
 */
public final class PackedChanges {
    private static final int TRAILER_TAG = 0;
    private static final int BOX_TAG = 1;

    /** The tag of a single change is its block type plus this. */
    private static final int FIRST_BLOCK_TAG = 2;

    private static final int MAX_BLOCK_TYPE = 0xFFFF;
    private static final int MAX_PALETTE_SIZE = 16;
    private static final int MAX_SINGLE_CHANGE_BYTES = 5;
    private static final int MIN_SINGLE_CHANGE_BYTES = 3;
    private static final int BOX_HEADER_BYTES = 6;

    /** The blocks from the index {@code corner} to that index plus {@code extent}, along each axis. */
    private record Box(int corner, int extent) {
        private static final int[] AXIS_MASKS = {0x000F, 0x00F0, 0xFF00};

        static Box enclose(int[] changes) {
            int corner = 0;
            int extent = 0;
            for (int mask : AXIS_MASKS) {
                int min = mask;
                int max = 0;
                for (int change : changes) {
                    min = Math.min(min, change & mask);
                    max = Math.max(max, change & mask);
                }
                corner |= min;
                extent |= max - min;
            }
            return new Box(corner, extent);
        }

        boolean isInsideChunk() {
            for (int mask : AXIS_MASKS) {
                if ((corner & mask) + (extent & mask) > mask) {
                    return false;
                }
            }
            return true;
        }

        int getCellCount() {
            return getCell(corner + extent) + 1;
        }

        /** Cells are numbered in the order of their block indexes. */
        int getCell(int blockIndex) {
            int offset = blockIndex - corner;
            return ((offset >> 8) * (((extent >> 4) & 15) + 1) + ((offset >> 4) & 15)) * ((extent & 15) + 1)
                    + (offset & 15);
        }

        int getBlockIndex(int cell) {
            int sizeX = (extent & 15) + 1;
            int sizeZ = ((extent >> 4) & 15) + 1;
            return corner + (((cell / sizeX / sizeZ) << 8) | ((cell / sizeX % sizeZ) << 4) | (cell % sizeX));
        }
    }

    private static final class BitReader {
        private final CodedInputStream input;
        private int bits;
        private int bitCount;

        BitReader(CodedInputStream input) {
            this.input = input;
        }

        int readBits(int count) throws IOException {
            if (bitCount < count) {
                bits |= Byte.toUnsignedInt(input.readRawByte()) << bitCount;
                bitCount += Byte.SIZE;
            }
            int value = bits & ((1 << count) - 1);
            bits >>= count;
            bitCount -= count;
            return value;
        }
    }

    private PackedChanges() {}

    /** Encodes the block changes of one edit. The result has the same effect, but may have another order. */
    public static byte[] encodeChanges(int[] changes) {
        byte[] buffer = new byte[MAX_SINGLE_CHANGE_BYTES * changes.length];
        CodedOutputStream output = CodedOutputStream.newInstance(buffer);
        try {
            if (!tryWriteBox(changes, output)) {
                for (int change : changes) {
                    output.writeUInt32NoTag(FIRST_BLOCK_TAG + (change >>> 16));
                    writeShort(change, output);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the buffer is too small: changeCount=" + changes.length, e);
        }
        return Arrays.copyOf(buffer, output.getTotalBytesWritten());
    }

    public static byte[] encodeTrailer(int chunkX, int chunkZ, long version) {
        byte[] trailer = new byte
                [1
                        + CodedOutputStream.computeUInt32SizeNoTag(chunkX)
                        + CodedOutputStream.computeUInt32SizeNoTag(chunkZ)
                        + CodedOutputStream.computeUInt64SizeNoTag(version)];
        CodedOutputStream output = CodedOutputStream.newInstance(trailer);
        try {
            output.writeUInt32NoTag(TRAILER_TAG);
            output.writeUInt32NoTag(chunkX);
            output.writeUInt32NoTag(chunkZ);
            output.writeUInt64NoTag(version);
        } catch (IOException e) {
            throw new UncheckedIOException("the buffer is too small: sizeBytes=" + trailer.length, e);
        }
        return trailer;
    }

    /** Passes a delta's block changes to {@code sink}. The varints of chunk x, chunk z and the version follow in {@code input}. */
    public static void decodeChanges(CodedInputStream input, IntConsumer sink) throws IOException {
        for (int tag = input.readUInt32(); tag != TRAILER_TAG; tag = input.readUInt32()) {
            if (tag == BOX_TAG) {
                readBox(input, sink);
            } else {
                sink.accept(checkBlockType(tag - FIRST_BLOCK_TAG) << 16 | readShort(input));
            }
        }
    }

    /** Writes nothing unless a box is smaller than single changes. */
    private static boolean tryWriteBox(int[] changes, CodedOutputStream output) throws IOException {
        int singleBytes = MIN_SINGLE_CHANGE_BYTES * changes.length;
        if (singleBytes <= BOX_HEADER_BYTES) {
            return false;
        }
        Box box = Box.enclose(changes);
        if (box.getCellCount() / Byte.SIZE >= singleBytes) {
            return false;
        }
        int[] palette = new int[MAX_PALETTE_SIZE];
        int paletteSize = 0;
        int headerBytes = BOX_HEADER_BYTES;
        // 0 for an unchanged block, and otherwise the palette index plus 1.
        byte[] cells = new byte[box.getCellCount()];
        for (int change : changes) {
            int index = 0;
            while (index < paletteSize && palette[index] != change >>> 16) {
                index++;
            }
            if (index == MAX_PALETTE_SIZE) {
                return false;
            } else if (index == paletteSize) {
                palette[paletteSize++] = change >>> 16;
                headerBytes += CodedOutputStream.computeUInt32SizeNoTag(change >>> 16);
            }
            cells[box.getCell(change & 0xFFFF)] = (byte) (index + 1);
        }
        int indexBits = computeIndexBits(paletteSize);
        if (headerBytes + Math.ceilDiv(cells.length + indexBits * changes.length, Byte.SIZE) >= singleBytes) {
            return false;
        }
        output.writeUInt32NoTag(BOX_TAG);
        writeShort(box.corner(), output);
        writeShort(box.extent(), output);
        output.writeUInt32NoTag(paletteSize);
        for (int index = 0; index < paletteSize; index++) {
            output.writeUInt32NoTag(palette[index]);
        }
        writeCells(cells, indexBits, output);
        return true;
    }

    private static void writeCells(byte[] cells, int indexBits, CodedOutputStream output) throws IOException {
        int bits = 0;
        int bitCount = 0;
        for (byte cell : cells) {
            if (cell != 0) {
                bits |= (1 | ((cell - 1) << 1)) << bitCount;
                bitCount += indexBits;
            }
            if (++bitCount >= Byte.SIZE) {
                output.write((byte) bits);
                bits >>= Byte.SIZE;
                bitCount -= Byte.SIZE;
            }
        }
        if (bitCount > 0) {
            output.write((byte) bits);
        }
    }

    private static void readBox(CodedInputStream input, IntConsumer sink) throws IOException {
        var box = new Box(readShort(input), readShort(input));
        int paletteSize = input.readUInt32();
        if (!box.isInsideChunk() || paletteSize < 1 || paletteSize > MAX_PALETTE_SIZE) {
            throw new InvalidProtocolBufferException("invalid box: box=%s paletteSize=%d".formatted(box, paletteSize));
        }
        int[] palette = new int[paletteSize];
        for (int index = 0; index < paletteSize; index++) {
            palette[index] = checkBlockType(input.readUInt32());
        }
        var bits = new BitReader(input);
        int cellCount = box.getCellCount();
        for (int cell = 0; cell < cellCount; cell++) {
            if (bits.readBits(1) != 0) {
                int index = bits.readBits(computeIndexBits(paletteSize));
                if (index >= paletteSize) {
                    throw new InvalidProtocolBufferException(
                            "invalid palette index: index=%d paletteSize=%d".formatted(index, paletteSize));
                }
                sink.accept(palette[index] << 16 | box.getBlockIndex(cell));
            }
        }
    }

    private static int computeIndexBits(int paletteSize) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(paletteSize - 1);
    }

    private static int checkBlockType(int blockType) throws IOException {
        if (blockType < 0 || blockType > MAX_BLOCK_TYPE) {
            throw new InvalidProtocolBufferException("invalid block type: blockType=" + blockType);
        }
        return blockType;
    }

    private static void writeShort(int value, CodedOutputStream output) throws IOException {
        output.write((byte) value);
        output.write((byte) (value >> Byte.SIZE));
    }

    private static int readShort(CodedInputStream input) throws IOException {
        return Byte.toUnsignedInt(input.readRawByte()) | Byte.toUnsignedInt(input.readRawByte()) << Byte.SIZE;
    }
}
