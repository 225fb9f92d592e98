package dev.wildhearth.examples.chat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Audience;
import java.nio.ByteBuffer;

/**
 * Chat. The action's payload is the recipient's id as a big-endian 64-bit integer, or 0 for all nearby players, followed
 * by the text. The message has the topic {@code chat}, and the sender's id instead of the recipient's.
 */
public final class ChatPlugin implements GamePlugin {
    static final int CHAT_ACTION_ID = 2700;
    static final int RADIUS_BLOCKS = 48;
    static final int MAX_TEXT_BYTES = 256;

    private record Line(long recipientId, byte[] text) {}

    private static final class SendLine implements Rule<Line, ActionTransaction> {
        @Override
        public Line decodePayload(byte[] payload) {
            ByteBuffer buffer = ByteBuffer.wrap(payload);
            var line = new Line(buffer.getLong(), new byte[buffer.remaining()]);
            buffer.get(line.text());
            return line;
        }

        @Override
        public void apply(Line line, ActionTransaction transaction) {
            if (line.recipientId() < 0 || line.text().length > MAX_TEXT_BYTES) {
                throw new RejectionException("invalid line: recipientId=%d textBytes=%d maxTextBytes=%d"
                        .formatted(line.recipientId(), line.text().length, MAX_TEXT_BYTES));
            }
            Actor sender = transaction.getActor();
            transaction.sendMessage(
                    line.recipientId() == 0
                            ? Audience.ofArea(sender.position(), RADIUS_BLOCKS)
                            : Audience.ofPlayer(line.recipientId()),
                    "chat",
                    ByteBuffer.allocate(Long.BYTES + line.text().length)
                            .putLong(sender.playerId())
                            .put(line.text())
                            .array());
        }
    }

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addAction(CHAT_ACTION_ID, new SendLine());
    }
}
