package dev.wildhearth.chunkstore.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Checksums that stand for rows in comparisons: the length and two CRCs with coprime polynomials, which together
 * act as one of 64 bits. They detect faults, not forgery, at ten times the speed of SHA-256.
 */
public final class RowChecksums {
    private RowChecksums() {}

    /** Returns an empty array for an empty {@code value}, which is an absent row. */
    public static byte[] computeChecksum(byte[] value) {
        return value.length == 0 ? value : computeChecksum(value, value.length);
    }

    /** Returns the length of the value that {@code checksum} stands for. */
    public static int getValueBytes(byte[] checksum) {
        return checksum.length == 0 ? 0 : ByteBuffer.wrap(checksum).getInt();
    }

    static byte[] computeChecksum(byte[] buffer, int length) {
        var firstCrc = new CRC32C();
        firstCrc.update(buffer, 0, length);
        var secondCrc = new CRC32();
        secondCrc.update(buffer, 0, length);
        return ByteBuffer.allocate(3 * Integer.BYTES)
                .putInt(length)
                .putInt((int) firstCrc.getValue())
                .putInt((int) secondCrc.getValue())
                .array();
    }
}
