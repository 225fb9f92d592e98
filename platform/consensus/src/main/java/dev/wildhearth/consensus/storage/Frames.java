package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The checksummed unit of segment and snapshot files: an 8-byte marker, a CRC-32C of all else, a 4-byte length and the
 * payload. The marker encodes the file's number and the frame's offset, so the frames left in a recycled file, or
 * written to the wrong location, are invalid.
 */
final class Frames {
    static final int HEADER_BYTES = 16;

    private static final int CHECKSUM_OFFSET = 8;
    private static final int LENGTH_OFFSET = 12;
    private static final long MARKER_MASK = 0xD7A3_91C5_6E2B_48F1L;

    private Frames() {}

    /** Writes {@code value} as one frame, and returns the frame's size. {@code writer} is left empty. */
    static <T> int writeFrame(
            Disk.File file, ByteWriter writer, long fileNumber, long fileOffset, Codec<T> codec, T value)
            throws IOException {
        int frameBytes = 0;
        for (ByteBuffer segment : encodeFrame(writer, fileNumber, fileOffset, codec, value)) {
            int segmentBytes = segment.remaining();
            file.write(fileOffset + frameBytes, segment);
            frameBytes += segmentBytes;
        }
        writer.clear();
        return frameBytes;
    }

    /** Encodes {@code value} as one frame. The result is the segments of {@code writer}, which is cleared first. */
    static <T> List<ByteBuffer> encodeFrame(
            ByteWriter writer, long fileNumber, long fileOffset, Codec<T> codec, T value) {
        writer.clear();
        writer.writeRaw(new byte[HEADER_BYTES], 0, HEADER_BYTES);
        codec.write(writer, value);
        List<ByteBuffer> segments = writer.listSegments();
        ByteBuffer first = segments.getFirst();
        first.putLong(0, computeMarker(fileNumber, fileOffset)).putInt(LENGTH_OFFSET, writer.size() - HEADER_BYTES);
        CRC32C checksum = computeChecksum(first, 0, first.remaining());
        segments.subList(1, segments.size()).forEach(segment -> checksum.update(segment.duplicate()));
        first.putInt(CHECKSUM_OFFSET, (int) checksum.getValue());
        return segments;
    }

    /** Returns whether {@code bytes} has an intact frame at {@code index}, which was read from {@code fileOffset}. */
    static boolean isValidFrame(ByteBuffer bytes, int index, long fileNumber, long fileOffset) {
        int availableBytes = bytes.limit() - index;
        if (availableBytes < HEADER_BYTES || bytes.getLong(index) != computeMarker(fileNumber, fileOffset)) {
            return false;
        }
        int frameBytes = getFrameBytes(bytes, index);
        return frameBytes >= HEADER_BYTES
                && frameBytes <= availableBytes
                && bytes.getInt(index + CHECKSUM_OFFSET)
                        == (int) computeChecksum(bytes, index, frameBytes).getValue();
    }

    /** Returns the size, header included, that the frame at {@code index} declares. */
    static int getFrameBytes(ByteBuffer bytes, int index) {
        return HEADER_BYTES + bytes.getInt(index + LENGTH_OFFSET);
    }

    static ByteReader readPayload(byte[] bytes, int index) {
        return new ByteReader(bytes, index + HEADER_BYTES, getFrameBytes(ByteBuffer.wrap(bytes), index) - HEADER_BYTES);
    }

    /** Returns the intact frame at {@code offset} of {@code file}. */
    static byte[] readFrame(Disk.File file, long fileNumber, long offset) throws IOException {
        long maxFrameBytes = Math.min(file.getSize() - offset, Integer.MAX_VALUE);
        if (maxFrameBytes >= HEADER_BYTES) {
            int frameBytes = getFrameBytes(ByteBuffer.wrap(file.read(offset, HEADER_BYTES)), 0);
            byte[] frame = file.read(offset, Math.clamp(frameBytes, 0, (int) maxFrameBytes));
            if (isValidFrame(ByteBuffer.wrap(frame), 0, fileNumber, offset)) {
                return frame;
            }
        }
        throw new CorruptStorageException("invalid frame: fileNumber=%d offset=%d".formatted(fileNumber, offset));
    }

    private static long computeMarker(long fileNumber, long fileOffset) {
        return Long.rotateLeft(fileNumber, Integer.SIZE) ^ fileOffset ^ MARKER_MASK;
    }

    private static CRC32C computeChecksum(ByteBuffer bytes, int index, int frameBytes) {
        var checksum = new CRC32C();
        // Covering the marker keeps a torn write of only a new marker from reviving the old frame behind it.
        checksum.update(bytes.slice(index, CHECKSUM_OFFSET));
        checksum.update(bytes.slice(index + LENGTH_OFFSET, frameBytes - LENGTH_OFFSET));
        return checksum;
    }
}
