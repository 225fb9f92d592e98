package dev.wildhearth.engine;

import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.TransientMessage;
import java.util.ArrayList;
import java.util.List;

/** What a run tells players, apart from its changes. {@code reply} is empty if the rule has set none. */
public record RuleOutput(byte[] reply, List<TransientMessage> messages) {
    public static final int MAX_ACTION_REPLY_BYTES = 1 << 10;
    public static final int MAX_QUERY_REPLY_BYTES = 32 << 10;
    public static final int MAX_MESSAGE_COUNT = 64;
    public static final RuleOutput NONE = new RuleOutput(PlayerRecord.NO_REPLY, List.of());

    public long estimateBytes() {
        long byteCount = reply.length;
        for (TransientMessage message : messages) {
            byteCount += message.estimateBytes();
        }
        return byteCount;
    }

    RuleOutput withReply(byte[] payload, int maxBytes) {
        if (payload.length > maxBytes) {
            throw new RuleFaultException(
                    "reply is too large: sizeBytes=%d maxBytes=%d".formatted(payload.length, maxBytes));
        }
        return new RuleOutput(payload.clone(), messages);
    }

    RuleOutput withMessage(TransientMessage message) {
        if (messages.size() == MAX_MESSAGE_COUNT) {
            throw new RuleFaultException("too many messages: maxMessageCount=" + MAX_MESSAGE_COUNT);
        }
        var newMessages = new ArrayList<>(messages);
        newMessages.add(message);
        return new RuleOutput(reply, newMessages);
    }
}
