package dev.wildhearth.gateway;

import dev.wildhearth.gateway.link.LinkPacer;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.protocol.ServerFrame;
import java.util.ArrayDeque;

/** One connection's game messages, which wait in their order for the link's {@linkplain LinkPacer#getSharedCapacity shared capacity}. */
final class MessageQueue {
    /** At least the burst of a recipient's allowance, so that a fast link loses no message. */
    private static final int MAX_QUEUED_BYTES = 128 << 10;

    /** Counts the tag, the length and the objects of a message. */
    private static final int MESSAGE_OVERHEAD_BYTES = 16;

    private final ArrayDeque<GameMessage> messages = new ArrayDeque<>();
    private int queuedBytes;

    boolean isEmpty() {
        return messages.isEmpty();
    }

    /** Returns false if the queue is full. */
    boolean tryAddMessage(GameMessage message) {
        if (queuedBytes >= MAX_QUEUED_BYTES) {
            return false;
        }
        messages.addLast(message);
        queuedBytes += computeCost(message);
        return true;
    }

    /** Writes the oldest messages until they reach {@code maxBytes}, and returns their size. */
    int writeMessages(FrameBuilder frame, long maxBytes) {
        int startBytes = frame.getSizeBytes();
        while (!messages.isEmpty() && frame.getSizeBytes() - startBytes < maxBytes) {
            GameMessage message = messages.removeFirst();
            queuedBytes -= computeCost(message);
            byte[] encoding = message.toByteArray();
            frame.appendField(ServerFrame.GAME_MESSAGES_FIELD_NUMBER, encoding, 0, encoding.length);
        }
        return frame.getSizeBytes() - startBytes;
    }

    private static int computeCost(GameMessage message) {
        return MESSAGE_OVERHEAD_BYTES + message.getSerializedSize();
    }
}
