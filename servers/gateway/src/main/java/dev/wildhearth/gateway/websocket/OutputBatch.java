package dev.wildhearth.gateway.websocket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The WebSocket messages that the event loop passes to one I/O thread in one step. */
final class OutputBatch {
    /** A batch is larger only if it has a single message. */
    static final int CAPACITY_BYTES = 128 << 10;

    /** About a millisecond of work, which input and replies may have to wait for. */
    private static final int MAX_WRITE_COUNT = 64;

    /** Encrypting and copying this much takes about as long as a small write. */
    private static final int BYTES_PER_WRITE = 16 << 10;

    static final int BINARY_OPCODE = 0x2;
    static final int PING_OPCODE = 0x9;

    private static final int FINAL_FRAME_BIT = 0x80;
    private static final int LENGTH_IN_16_BITS = 126;
    private static final int LENGTH_IN_64_BITS = 127;
    private static final int MAX_HEADER_BYTES = 2 + Long.BYTES;

    private ByteBuf buffer;

    /** Each socket write has an element in {@code connections}, and its end in the buffer in {@code endOffsets}. */
    private final List<WebSocketConnection> connections = new ArrayList<>(MAX_WRITE_COUNT);

    private final IntArrayList endOffsets = new IntArrayList(MAX_WRITE_COUNT);

    OutputBatch(int firstPayloadBytes) {
        buffer = ByteBufAllocator.DEFAULT.directBuffer(Math.max(CAPACITY_BYTES, MAX_HEADER_BYTES + firstPayloadBytes));
    }

    /** Returns the size of a frame's header without a mask. */
    static int computeHeaderBytes(int payloadBytes) {
        return payloadBytes < LENGTH_IN_16_BITS
                ? 2
                : payloadBytes <= Character.MAX_VALUE ? 2 + Short.BYTES : MAX_HEADER_BYTES;
    }

    /** Returns the work of writing the batch, as a number of small writes. */
    int estimateCost() {
        return connections.size() + buffer.writerIndex() / BYTES_PER_WRITE;
    }

    boolean hasCapacity(int payloadBytes) {
        return connections.size() < MAX_WRITE_COUNT && buffer.isWritable(MAX_HEADER_BYTES + payloadBytes);
    }

    /**
     * Appends a message in the format of RFC 6455, section 5.2, and returns its size in bytes. Consecutive
     * messages of one connection share a socket write.
     */
    int appendMessage(WebSocketConnection connection, int opcode, byte[] payload, int length) {
        int startOffset = buffer.writerIndex();
        buffer.writeByte(FINAL_FRAME_BIT | opcode);
        if (length < LENGTH_IN_16_BITS) {
            buffer.writeByte(length);
        } else if (length <= Character.MAX_VALUE) {
            buffer.writeByte(LENGTH_IN_16_BITS).writeShort(length);
        } else {
            buffer.writeByte(LENGTH_IN_64_BITS).writeLong(length);
        }
        buffer.writeBytes(payload, 0, length);
        if (connections.isEmpty() || !connection.equals(connections.getLast())) {
            connections.add(connection);
        } else {
            endOffsets.popInt();
        }
        endOffsets.add(buffer.writerIndex());
        return buffer.writerIndex() - startOffset;
    }

    /** Frees the unused capacity of a mostly empty batch. Reducing a pooled buffer's capacity would free nothing. */
    void trimBuffer() {
        if (buffer.writerIndex() < CAPACITY_BYTES / 8) {
            ByteBuf original = buffer;
            buffer = original.copy();
            original.release();
        }
    }

    /** Performs the writes, and releases the batch. */
    void writeToSockets(ByteBuffer ciphertext) {
        try {
            ByteBuffer plaintext = buffer.nioBuffer();
            int startOffset = 0;
            for (int index = 0; index < connections.size(); index++) {
                int endOffset = endOffsets.getInt(index);
                connections.get(index).writeOutput(plaintext.limit(endOffset).position(startOffset), ciphertext);
                startOffset = endOffset;
            }
        } finally {
            buffer.release();
        }
    }
}
