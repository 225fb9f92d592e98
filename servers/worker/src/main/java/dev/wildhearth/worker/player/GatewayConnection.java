package dev.wildhearth.worker.player;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.WorkerTrace;
import dev.wildhearth.cluster.lock.DeadlineClock;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.GameContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The replies to one gateway. */
public final class GatewayConnection {
    private final Connection<EditProtocol.Replies> connection;
    private final DeadlineClock deadlineClock;
    private final Pacer replyPacer;
    private List<PlayerReply> replies = new ArrayList<>();
    private @Nullable GameContent announcedContent;
    private LongSupplier queueDelayNanos = () -> 0;
    private boolean isClosed;

    public GatewayConnection(EventLoop loop, DeadlineClock deadlineClock, Connection<EditProtocol.Replies> connection) {
        this.connection = connection;
        this.deadlineClock = deadlineClock;
        replyPacer = new Pacer(loop, Duration.ZERO, this::flushReplies);
    }

    public void markClosed() {
        isClosed = true;
    }

    /** Sends {@code content} unless the gateway has it. */
    @SuppressWarnings(
            "ReferenceEquality") // This runs for every message, and the instance changes only with the plug-ins.
    public void announceContent(GameContent content) {
        if (content != announcedContent) {
            announcedContent = content;
            connection.send(new EditProtocol.Replies(List.of(PlayerReply.Content.of(content))));
        }
    }

    public void answerPing(EditProtocol.Replies answer) {
        connection.send(
                answer.equals(EditProtocol.Replies.STALLED)
                        ? answer
                        : answer.withDeadlineClock(deadlineClock.getStampMillis()));
    }

    public boolean pollPartialMessage() {
        return connection.pollPartialMessage();
    }

    public boolean isClosed() {
        return isClosed;
    }

    public void sendReply(PlayerReply reply) {
        replies.add(reply);
        replyPacer.requestRun();
    }

    /** Each message of replies reports the current value of {@code source}. */
    void setQueueDelaySource(LongSupplier source) {
        queueDelayNanos = source;
    }

    private void flushReplies() {
        connection.send(new EditProtocol.Replies(
                replies, false, WorkerTrace.toMicros(queueDelayNanos.getAsLong()), deadlineClock.getStampMillis()));
        replies = new ArrayList<>();
    }
}
