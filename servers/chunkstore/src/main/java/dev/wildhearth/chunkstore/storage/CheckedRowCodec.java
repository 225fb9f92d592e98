package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.DecodingException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Appends a checksum to a row that no other copy can outvote. The database's checksums miss an alteration that precedes
 * them. Rows of formats 1 and 2 have only the fields, which must end with a varint.
 */
public record CheckedRowCodec<T>(Codec<T> fieldsCodec) {
    /** Follows the checksum. No varint ends with this byte. */
    private static final byte END_MARKER = (byte) 0xff;

    private static final int TRAILER_BYTES = Integer.BYTES + 1;

    public byte[] encode(T value) {
        return appendTrailer(fieldsCodec.encode(value));
    }

    public T decode(byte[] row) {
        if (row.length < TRAILER_BYTES || row[row.length - 1] != END_MARKER) {
            return fieldsCodec.decode(row);
        }
        byte[] fields = Arrays.copyOf(row, row.length - TRAILER_BYTES);
        if (!Arrays.equals(appendTrailer(fields), row)) {
            throw new DecodingException("row has a wrong checksum: length=" + row.length);
        }
        return fieldsCodec.decode(fields);
    }

    private static byte[] appendTrailer(byte[] fields) {
        var checksum = new CRC32C();
        checksum.update(fields);
        return ByteBuffer.allocate(fields.length + TRAILER_BYTES)
                .put(fields)
                .putInt((int) checksum.getValue())
                .put(END_MARKER)
                .array();
    }
}
