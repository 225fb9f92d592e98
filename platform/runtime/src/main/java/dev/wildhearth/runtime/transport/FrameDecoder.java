package dev.wildhearth.runtime.transport;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Splits a byte stream into frames. After a malformed header, or once it is closed, it discards all input. */
final class FrameDecoder {
    /** The first {@code length} bytes of {@code payload} are valid until the event loop decodes its next frame. */
    @SuppressWarnings("ArrayRecordComponent")
    record Frame(FrameType type, byte[] payload, int length) {
        <T> T decodePayload(Codec<T> codec) {
            return codec.decode(payload, length);
        }
    }

    private final PayloadBuffer sharedPayload;

    /** The first {@link #headerByteCount} bytes of the current frame's header. */
    private long header;

    private int headerByteCount;

    /** Present while a payload is incomplete. It is outside the heap, since many peers can send large ones at once. */
    private @Nullable ByteBuf partialPayload;

    private boolean isClosed;

    FrameDecoder(PayloadBuffer sharedPayload) {
        this.sharedPayload = sharedPayload;
    }

    /** Returns whether a frame's header has arrived without all of its payload. A ping has no payload. */
    boolean hasPartialFrame() {
        return partialPayload != null;
    }

    /**
     * Consumes {@code input} up to the end of a frame, and returns that frame, or null if {@code input} ends first.
     *
     * @throws DecodingException for a malformed header
     */
    @Nullable
    Frame decodeFrame(ByteBuffer input) {
        while (headerByteCount < FrameType.HEADER_BYTES && input.hasRemaining()) {
            header = (header << Byte.SIZE) | Byte.toUnsignedInt(input.get());
            headerByteCount++;
        }
        if (isClosed || headerByteCount < FrameType.HEADER_BYTES) {
            return null;
        }
        int length = (int) (header >>> Byte.SIZE);
        FrameType type = validateHeader(length, (byte) header);
        byte[] payload;
        if (partialPayload == null && input.remaining() >= length) {
            payload = sharedPayload.selectArray(length);
            input.get(payload, 0, length);
        } else if (accumulatePayload(input, length)) {
            payload = sharedPayload.selectArray(length);
            requireNonNull(partialPayload).getBytes(0, payload, 0, length);
            releasePartialPayload();
        } else {
            return null;
        }
        headerByteCount = 0;
        return new Frame(type, payload, length);
    }

    void close() {
        isClosed = true;
        releasePartialPayload();
    }

    private FrameType validateHeader(int length, int typeCode) {
        try {
            if (length < 0 || length > Protocol.MAX_MESSAGE_BYTES) {
                throw new DecodingException("frame exceeds the limit: length=%d limit=%d"
                        .formatted(Integer.toUnsignedLong(length), Protocol.MAX_MESSAGE_BYTES));
            }
            return FrameType.fromCode(typeCode);
        } catch (DecodingException e) {
            close();
            throw e;
        }
    }

    /** Returns whether the payload of {@code length} bytes is now complete. */
    private boolean accumulatePayload(ByteBuffer input, int length) {
        if (partialPayload == null) {
            partialPayload =
                    ByteBufAllocator.DEFAULT.directBuffer(Math.min(length, sharedPayload.getInitialBytes()), length);
        }
        int inputLimit = input.limit();
        input.limit(Math.min(inputLimit, input.position() + length - partialPayload.writerIndex()));
        partialPayload.writeBytes(input);
        input.limit(inputLimit);
        return partialPayload.writerIndex() == length;
    }

    private void releasePartialPayload() {
        ReferenceCountUtil.release(partialPayload);
        partialPayload = null;
    }
}
