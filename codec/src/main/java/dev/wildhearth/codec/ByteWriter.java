package dev.wildhearth.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** A growable buffer of LEB128 varints and length-prefixed byte strings. It grows only when a write does not fit. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] buffer;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** Returns the number of bytes that {@link #writeLong} writes for {@code value}. */
    public static int computeVarintBytes(long value) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
    }

    /** Returns the number of bytes that {@link #writeBytes} writes for {@code value}. */
    public static int computePrefixedBytes(byte[] value) {
        return computeVarintBytes(value.length) + value.length;
    }

    /** Writes {@code value} as an unsigned varint. A negative value takes ten bytes. */
    public void writeLong(long value) {
        if (buffer.length - size < MAX_VARINT_BYTES) {
            ensureCapacity(computeVarintBytes(value));
        }
        byte[] bytes = buffer;
        int offset = size;
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            bytes[offset++] = (byte) (remainder | 0x80);
            remainder >>>= 7;
        }
        bytes[offset] = (byte) remainder;
        size = offset + 1;
    }

    /** Writes {@code value} as an unsigned varint. A negative value takes five bytes. */
    public void writeInt(int value) {
        writeLong(Integer.toUnsignedLong(value));
    }

    public void writeBoolean(boolean value) {
        writeLong(value ? 1 : 0);
    }

    public void writeBytes(byte[] value) {
        writeInt(value.length);
        writeRaw(value, 0, value.length);
    }

    public void writeString(String value) {
        if (value.isEmpty()) {
            writeInt(0);
        } else {
            writeBytes(value.getBytes(StandardCharsets.UTF_8));
        }
    }

    /** Appends bytes without a length prefix. */
    public void writeRaw(byte[] source, int offset, int length) {
        ensureCapacity(length);
        System.arraycopy(source, offset, buffer, size, length);
        size += length;
    }

    public int size() {
        return size;
    }

    /** Discards the bytes from {@code newSize} on. */
    public void truncate(int newSize) {
        size = Objects.checkIndex(newSize, size + 1);
    }

    public void clear() {
        size = 0;
    }

    /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
    public byte[] getBuffer() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    private void ensureCapacity(int additionalBytes) {
        if (additionalBytes > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, additionalBytes)));
        }
    }
}
