package dev.wildhearth.examples.chat;

import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.TransientMessage;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChatPluginTest {
    private static final Actor SENDER = new Actor(1, new BlockPosition(32, 200, 32), List.of());

    private final TestWorld world = new TestWorld(new ChatPlugin());

    @Test
    void sendsTextWithSenderToAreaOrRecipient() {
        assertThat(sendLine(0, "hello")).isEqualTo(SAVED);
        assertThat(sendLine(7, "hello")).isEqualTo(SAVED);

        List<TransientMessage> messages = world.takeMessages();
        assertThat(messages)
                .extracting(TransientMessage::audience)
                .containsExactly(Audience.ofArea(SENDER.position(), ChatPlugin.RADIUS_BLOCKS), Audience.ofPlayer(7));
        assertThat(messages)
                .allSatisfy(message -> assertThat(message.payload()).isEqualTo(encodeLine(SENDER.playerId(), "hello")));
    }

    @Test
    void rejectsLongTextAndNegativeRecipient() {
        assertThat(sendLine(0, "x".repeat(ChatPlugin.MAX_TEXT_BYTES + 1)).reason())
                .startsWith("invalid line");
        assertThat(sendLine(-1, "hello").reason()).startsWith("invalid line");
        assertThat(world.takeMessages()).isEmpty();
    }

    private Outcome sendLine(long recipientId, String text) {
        return world.runAction(SENDER, ChatPlugin.CHAT_ACTION_ID, encodeLine(recipientId, text));
    }

    private static byte[] encodeLine(long playerId, String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(Long.BYTES + bytes.length)
                .putLong(playerId)
                .put(bytes)
                .array();
    }
}
