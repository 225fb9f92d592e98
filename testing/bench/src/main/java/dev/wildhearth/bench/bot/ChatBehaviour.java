package dev.wildhearth.bench.bot;

import com.google.protobuf.ByteString;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.protocol.GameMessage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * One bot's lines of {@code examples/chat}. Each line names one player who must receive it: the recipient of a private
 * line, or else the sender, who is in its own area. Only that delivery counts for loss, because no bot knows exactly
 * where the gateways place the others.
 */
record ChatBehaviour(BotSession session) {
    private static final int CHAT_ACTION_ID = 2700;
    private static final String TOPIC = "chat";
    private static final int TEXT_BYTES = 64;
    private static final long NEARBY_PLAYERS = 0;

    boolean sendToArea(ScheduledEdit edit) {
        sendLine(NEARBY_PLAYERS, session.player().getId(), edit);
        return true;
    }

    boolean sendToPlayer(Action action, ScheduledEdit edit) {
        Optional<Player> recipient =
                session.shard().targets().choosePartner(session.createChooser(edit), action.target(), _ -> true);
        recipient.ifPresent(player -> sendLine(player.getId(), player.getId(), edit));
        return recipient.isPresent();
    }

    void handleMessage(GameMessage message) {
        if (!message.getTopic().equals(TOPIC) || message.getPayload().size() != Long.BYTES + TEXT_BYTES) {
            return;
        }
        ByteBuffer text = message.getPayload().substring(Long.BYTES).asReadOnlyByteBuffer();
        long scheduledMicros = text.getLong();
        int senderGroupIndex = text.getInt();
        boolean isExpectedRecipient = text.getLong() == session.player().getId();
        SampleRecorder recorder = session.shard().recorder();
        if (isExpectedRecipient) {
            recorder.recordSample(new Sample.MessageEvent(scheduledMicros, senderGroupIndex, true));
        }
        if (isExpectedRecipient || VisibilitySampler.isSampledViewer(session.player())) {
            recorder.recordInterval(Metric.Latency.MESSAGE, session.player(), scheduledMicros);
        }
    }

    private void sendLine(long recipientId, long expectedRecipientId, ScheduledEdit edit) {
        byte[] payload = ByteBuffer.allocate(Long.BYTES + TEXT_BYTES)
                .putLong(recipientId)
                .putLong(edit.scheduledMicros())
                .putInt(edit.groupIndex())
                .putLong(expectedRecipientId)
                .array();
        session.submitEdit(
                edit.withChunks(List.of(session.locateChunk(edit))),
                new dev.wildhearth.client.Action(CHAT_ACTION_ID, ByteString.copyFrom(payload), null),
                result -> {
                    if (result.isSaved()) {
                        session.shard()
                                .recorder()
                                .recordSample(
                                        new Sample.MessageEvent(edit.scheduledMicros(), edit.groupIndex(), false));
                    }
                });
    }
}
