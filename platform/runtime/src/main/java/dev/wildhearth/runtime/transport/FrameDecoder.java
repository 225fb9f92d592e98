package dev.wildhearth.runtime.transport;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Splits a byte stream into frames. After a malformed header it discards all further input. */
final class FrameDecoder extends ByteToMessageDecoder {
    /** {@code payload} is part of the input. Whoever receives the frame from the pipeline releases it. */
    record Frame(FrameType type, ByteBuf payload) {
        /** A codec copies what it keeps, so one array for each thread serves all of its messages. */
        private static final ThreadLocal<byte[]> DECODING_BUFFER = ThreadLocal.withInitial(() -> new byte[256 << 10]);

        <T> T decodePayload(Codec<T> codec) {
            int length = payload.readableBytes();
            byte[] buffer = DECODING_BUFFER.get();
            if (length > buffer.length) {
                buffer = new byte[length];
            }
            payload.getBytes(payload.readerIndex(), buffer, 0, length);
            return codec.decode(buffer, length);
        }
    }

    private boolean isMalformed;

    /** Returns whether a frame's header has arrived without all of its payload. A ping has no payload. */
    boolean hasPartialFrame() {
        return actualReadableBytes() >= FrameType.HEADER_BYTES;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (isMalformed) {
            input.skipBytes(input.readableBytes());
        } else if (input.isReadable(FrameType.HEADER_BYTES)) {
            try {
                decodeFrame(input, output);
            } catch (DecodingException e) {
                isMalformed = true;
                throw e;
            }
        }
    }

    private static void decodeFrame(ByteBuf input, List<Object> output) {
        int length = input.getInt(input.readerIndex());
        if (length < 0 || length > Protocol.MAX_MESSAGE_BYTES) {
            throw new DecodingException("frame exceeds the limit: length=%d limit=%d"
                    .formatted(Integer.toUnsignedLong(length), Protocol.MAX_MESSAGE_BYTES));
        }
        FrameType type = FrameType.fromCode(input.getByte(input.readerIndex() + Integer.BYTES));
        if (input.isReadable(FrameType.HEADER_BYTES + length)) {
            output.add(new Frame(type, input.skipBytes(FrameType.HEADER_BYTES).readRetainedSlice(length)));
        }
    }
}
