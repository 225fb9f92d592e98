package dev.wildhearth.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Every method throws {@link DecodingException} on malformed input. */
public final class ByteReader {
    private final byte[] buffer;
    private final int limit;
    private int offset;

    public ByteReader(byte[] buffer) {
        this(buffer, 0, buffer.length);
    }

    public ByteReader(byte[] buffer, int offset, int length) {
        this.buffer = buffer;
        this.offset = Objects.checkFromIndexSize(offset, length, buffer.length);
        this.limit = offset + length;
    }

    public long readLong() {
        if (offset < limit && buffer[offset] >= 0) {
            return buffer[offset++];
        }
        return readMultiByteVarint();
    }

    /** Refuses a leading zero, so that the marker of an unknown extension is never read as a value. */
    private long readMultiByteVarint() {
        long value = 0;
        int index = offset;
        for (int shift = 0; shift < Long.SIZE && index < limit; shift += 7) {
            byte next = buffer[index++];
            value |= (next & 0x7FL) << shift;
            if (next > 0) {
                offset = index;
                return value;
            }
            if (next == 0) {
                break;
            }
        }
        throw new DecodingException("truncated or overlong varint: offset=" + index);
    }

    /** Skips the marker with {@code code} if it is next, and returns whether it was. */
    boolean skipMarker(int code) {
        boolean isPresent = limit - offset >= 2 && buffer[offset + 1] == 0 && buffer[offset] == (byte) (code | 0x80);
        offset += isPresent ? 2 : 0;
        return isPresent;
    }

    public int readInt() {
        long value = readLong();
        if (value >>> Integer.SIZE != 0) {
            throw new DecodingException("varint exceeds 32 bits: value=" + value);
        }
        return (int) value;
    }

    /** Reads a value from 0 to {@code bound - 1}. */
    public int readIndex(int bound) {
        long value = readLong();
        if (value < 0 || value >= bound) {
            throw new DecodingException("index out of range: value=%d bound=%d".formatted(value, bound));
        }
        return (int) value;
    }

    public boolean readBoolean() {
        return readIndex(2) == 1;
    }

    /** Reads a byte or element count. It cannot exceed the remaining input, which bounds allocation. */
    public int readLength() {
        long length = readLong();
        requireRemaining(length);
        return (int) length;
    }

    public byte[] readBytes() {
        int length = readLength();
        offset += length;
        return Arrays.copyOfRange(buffer, offset - length, offset);
    }

    public String readString() {
        int length = readLength();
        offset += length;
        return length == 0 ? "" : new String(buffer, offset - length, length, StandardCharsets.UTF_8);
    }

    public void skipBytes(int length) {
        requireRemaining(length);
        offset += length;
    }

    /** Returns the index of the next byte in the underlying array. */
    public int getOffset() {
        return offset;
    }

    public boolean hasRemaining() {
        return offset < limit;
    }

    private void requireRemaining(long length) {
        if (length < 0 || length > limit - offset) {
            throw new DecodingException(
                    "length exceeds the input: length=%d remainingBytes=%d".formatted(length, limit - offset));
        }
    }
}
