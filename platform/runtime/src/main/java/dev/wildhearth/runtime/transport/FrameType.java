package dev.wildhearth.runtime.transport;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.ClusterVersion;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;

/** A frame on the wire is a 4-byte big-endian payload length, a 1-byte type code, and the payload. */
enum FrameType {
    /** A {@link Handshake}: the first frame of the connecting side. */
    HANDSHAKE(0),
    MESSAGE(1),
    PING(2),
    /** The reason for which the listening side closes the connection. */
    REFUSAL(3),
    /** A {@link ClusterVersion.Announcement}. It precedes each side's first message, and the first after it changes. */
    VERSION(4);

    static final int HEADER_BYTES = Integer.BYTES + 1;
    private static final FrameType[] TYPES = values();

    private final int code;

    FrameType(int code) {
        this.code = code;
    }

    static FrameType fromCode(int code) {
        for (FrameType type : TYPES) {
            if (type.code == code) {
                return type;
            }
        }
        throw new DecodingException("unknown frame type: code=" + code);
    }

    /** Returns as many pings as fill at least {@code minBytes}. */
    static ByteBuffer encodePings(int minBytes) {
        ByteBuffer frames = ByteBuffer.allocate(Math.ceilDiv(minBytes, HEADER_BYTES) * HEADER_BYTES);
        while (frames.hasRemaining()) {
            frames.putInt(0).put((byte) PING.code);
        }
        return frames.flip();
    }

    void writeFrame(ByteBuf output, List<ByteBuffer> payload, int length) {
        output.ensureWritable(HEADER_BYTES + length).writeInt(length).writeByte(code);
        for (ByteBuffer segment : payload) {
            output.writeBytes(segment);
        }
    }
}
