package dev.wildhearth.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A growable buffer of LEB128 varints and length-prefixed byte strings. It grows only when a write does not fit. */
public final class ByteWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private static final int MIN_REFERENCED_BYTES = 64 << 10;
    private static final int MAX_RETAINED_CAPACITY = 2 << 20;

    /** A byte string that precedes the byte at {@code bufferOffset}. */
    private record Reference(int bufferOffset, byte[] value) {}

    private final boolean isGathering;
    private final List<Reference> references;
    private byte[] buffer;
    private int size;
    private int referencedBytes;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        this(initialCapacity, false);
    }

    private ByteWriter(int initialCapacity, boolean isGathering) {
        this.isGathering = isGathering;
        references = isGathering ? new ArrayList<>() : List.of();
        buffer = new byte[initialCapacity];
    }

    /**
     * Returns a reusable writer that references the large arguments of {@link #writeBytes} instead of copying them. They
     * must not change until {@link #clear}, which also releases a large buffer. Such a writer supports neither
     * {@link #getBuffer} nor {@link #truncate}.
     */
    public static ByteWriter createGatheringWriter() {
        return new ByteWriter(64, true);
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

    /** Writes a two-byte varint with a leading zero, which no value has. {@code code} is below 128. */
    void writeMarker(int code) {
        ensureCapacity(2);
        buffer[size++] = (byte) (code | 0x80);
        buffer[size++] = 0;
    }

    public void writeBytes(byte[] value) {
        writeInt(value.length);
        if (isGathering && value.length >= MIN_REFERENCED_BYTES) {
            references.add(new Reference(size, value));
            referencedBytes = Math.addExact(referencedBytes, value.length);
        } else {
            writeRaw(value, 0, value.length);
        }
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
        return size + referencedBytes;
    }

    /** Discards the bytes from {@code newSize} on. */
    public void truncate(int newSize) {
        requireContiguous();
        size = Objects.checkIndex(newSize, size + 1);
    }

    public void clear() {
        size = 0;
        if (isGathering) {
            references.clear();
            referencedBytes = 0;
            if (buffer.length > MAX_RETAINED_CAPACITY) {
                buffer = new byte[MAX_RETAINED_CAPACITY];
            }
        }
    }

    /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
    public byte[] getBuffer() {
        requireContiguous();
        return buffer;
    }

    public byte[] toByteArray() {
        byte[] bytes = new byte[size()];
        copyRange(0, bytes, 0, bytes.length);
        return bytes;
    }

    /** Returns views of the written bytes in order, which are valid until the next write. There is at least one. */
    public List<ByteBuffer> listSegments() {
        var segments = new ArrayList<ByteBuffer>(2 * references.size() + 1);
        int offset = 0;
        for (Reference reference : references) {
            segments.add(ByteBuffer.wrap(buffer, offset, reference.bufferOffset() - offset));
            segments.add(ByteBuffer.wrap(reference.value()));
            offset = reference.bufferOffset();
        }
        segments.add(ByteBuffer.wrap(buffer, offset, size - offset));
        return segments;
    }

    /** Copies {@code length} written bytes, starting at {@code offset}, to {@code target}. */
    public void copyRange(int offset, byte[] target, int targetOffset, int length) {
        if (referencedBytes == 0) {
            System.arraycopy(buffer, offset, target, targetOffset, length);
            return;
        }
        int segmentOffset = 0;
        for (ByteBuffer segment : listSegments()) {
            int start = Math.max(offset, segmentOffset);
            int end = Math.min(offset + length, segmentOffset + segment.remaining());
            if (start < end) {
                segment.get(
                        segment.position() + start - segmentOffset, target, targetOffset + start - offset, end - start);
            }
            segmentOffset += segment.remaining();
        }
    }

    private void requireContiguous() {
        if (isGathering) {
            throw new IllegalStateException("a gathering writer has no contiguous buffer");
        }
    }

    private void ensureCapacity(int additionalBytes) {
        if (additionalBytes > buffer.length - size) {
            buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, Math.addExact(size, additionalBytes)));
        }
    }
}
