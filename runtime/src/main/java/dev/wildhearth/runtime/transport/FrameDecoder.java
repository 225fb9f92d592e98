package dev.wildhearth.runtime.transport;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/** Splits a byte stream into frames. After a malformed header it discards all further input. */
final class FrameDecoder extends ByteToMessageDecoder {
    record Frame(FrameType type, byte[] payload) {}

    private boolean isMalformed;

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
            byte[] payload = new byte[length];
            input.skipBytes(FrameType.HEADER_BYTES).readBytes(payload);
            output.add(new Frame(type, payload));
        }
    }
}
