package dev.wildhearth.chunkstore.storage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing of RocksDB's manifest and write-ahead logs (its {@code db/log_format.h}). A file consists of blocks, and a
 * record of one fragment in each block that it touches. A fragment is a checksum (4 bytes), a length (2), a type (1) and
 * the payload.
 */
final class LogFile {
    /** Receives the intact records in order. */
    interface RecordConsumer {
        void acceptRecord(int type, byte[] payload) throws IOException;
    }

    /**
     * @param intactBytes the end of the last record before any damage
     * @param hasGap whether an intact record follows the damage, which an interrupted append does not explain
     */
    record Condition(long intactBytes, long fileBytes, boolean hasGap) {
        boolean isIntact() {
            return intactBytes == fileBytes;
        }
    }

    static final int BLOCK_BYTES = 32 << 10;
    static final int FULL = 1;

    private static final int FIRST = 2;
    private static final int MIDDLE = 3;
    private static final int LAST = 4;

    /** Describes the previous write-ahead log. It is never fragmented. */
    private static final int PREDECESSOR = 130;

    private static final int HEADER_BYTES = 7;
    private static final int TYPE_OFFSET = 6;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

    private final RecordConsumer consumer;
    private final boolean skipsGaps;

    /** The fragments of the current record, unless none has begun or one was damaged. */
    private @Nullable ByteArrayOutputStream fragments;

    private long intactBytes;
    private boolean isDamaged;
    private boolean hasGap;

    private LogFile(boolean skipsGaps, RecordConsumer consumer) {
        this.skipsGaps = skipsGaps;
        this.consumer = consumer;
    }

    static Condition checkFile(Path file) throws IOException {
        return readRecords(file, false, (_, _) -> {});
    }

    /** Reads the intact records: all of them if {@code skipsGaps}, and otherwise those before the first damage. */
    static Condition readRecords(Path file, boolean skipsGaps, RecordConsumer consumer) throws IOException {
        var log = new LogFile(skipsGaps, consumer);
        try (var channel = FileChannel.open(file)) {
            long fileBytes = channel.size();
            for (long offset = 0; offset < fileBytes; offset += BLOCK_BYTES) {
                log.parseBlock(readBlock(channel, offset), offset);
            }
            return new Condition(log.intactBytes, fileBytes, log.hasGap);
        }
    }

    /** Reads up to one block. The file is open, so a failure is the medium's, and the unreadable bytes are zeros. */
    static byte[] readBlock(FileChannel channel, long offset) throws IOException {
        var block = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, BLOCK_BYTES));
        try {
            while (block.hasRemaining() && channel.read(block, offset + block.position()) >= 0) {}
        } catch (IOException _) {
            Arrays.fill(block.array(), block.position(), block.limit(), (byte) 0);
        }
        return block.array();
    }

    /** Writes a record to a file of {@code fileBytes}, and returns the new size. */
    static long appendRecord(OutputStream output, long fileBytes, int type, byte[] payload) throws IOException {
        long offset = fileBytes;
        int start = 0;
        for (boolean isFirst = true; isFirst || start < payload.length; ) {
            int freeBytes = BLOCK_BYTES - (int) (offset % BLOCK_BYTES);
            if (freeBytes < HEADER_BYTES) {
                output.write(new byte[freeBytes]);
                offset += freeBytes;
                continue;
            }
            int length = Math.min(payload.length - start, freeBytes - HEADER_BYTES);
            boolean isLast = start + length == payload.length;
            int fragmentType = isFirst ? (isLast ? type : FIRST) : (isLast ? LAST : MIDDLE);
            var fragment = ByteBuffer.allocate(HEADER_BYTES + length).order(ByteOrder.LITTLE_ENDIAN);
            fragment.putInt(0).putShort((short) length).put((byte) fragmentType).put(payload, start, length);
            output.write(fragment.putInt(0, computeChecksum(fragment.array(), 0, length))
                    .array());
            offset += fragment.capacity();
            start += length;
            isFirst = false;
        }
        return offset;
    }

    /**
     * After a damaged fragment, only its own length or the next block locates another. A search for a valid checksum
     * could find a record that a player has embedded in custom data.
     */
    private void parseBlock(byte[] block, long blockOffset) throws IOException {
        var buffer = ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN);
        boolean isAfterDamage = false;
        for (int start = 0; start + HEADER_BYTES <= block.length; ) {
            int length = Short.toUnsignedInt(buffer.getShort(start + Integer.BYTES));
            int end = start + HEADER_BYTES + length;
            if (end <= block.length && buffer.getInt(start) == computeChecksum(block, start, length)) {
                isAfterDamage = false;
                int type = Byte.toUnsignedInt(block[start + TYPE_OFFSET]);
                parseFragment(type, Arrays.copyOfRange(block, start + HEADER_BYTES, end), blockOffset + end);
            } else {
                markDamage();
                if (isAfterDamage || length == 0) {
                    return;
                }
                isAfterDamage = true;
            }
            start = end;
        }
    }

    private void parseFragment(int type, byte[] payload, long endOffset) throws IOException {
        boolean startsRecord = type == FULL || type == FIRST || type == PREDECESSOR;
        if (startsRecord) {
            if (fragments != null) {
                markDamage();
            }
            fragments = new ByteArrayOutputStream();
        }
        if (fragments == null || !(startsRecord || type == MIDDLE || type == LAST)) {
            markDamage();
            return;
        }
        fragments.writeBytes(payload);
        if (type != FIRST && type != MIDDLE) {
            hasGap = isDamaged;
            intactBytes = isDamaged ? intactBytes : endOffset;
            if (!isDamaged || skipsGaps) {
                consumer.acceptRecord(type == LAST ? FULL : type, fragments.toByteArray());
            }
            fragments = null;
        }
    }

    private void markDamage() {
        isDamaged = true;
        fragments = null;
    }

    /** The checksum covers the type and the payload. */
    private static int computeChecksum(byte[] bytes, int fragmentStart, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, fragmentStart + TYPE_OFFSET, length + 1);
        return Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA;
    }
}
