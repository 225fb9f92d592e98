package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.worker.player.GatewayConnection;
import dev.wildhearth.world.GameContent;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Admits one gateway's requests to the current session. */
final class RequestHandler implements ConnectionHandler<EditProtocol.Requests> {
    private static final Duration RECEIPT_CHECK_PERIOD = Duration.ofMillis(500);

    private final EventLoop loop;
    private final EventLoop.Timer receiptTimer;
    private final GatewayConnection gateway;
    private final Supplier<GameContent> activeContent;
    private final Supplier<Optional<WorkerSession>> servingSession;

    /** Whether an earlier check has seen part of the next message. */
    private boolean hasPartialMessage;

    RequestHandler(
            EventLoop loop,
            GatewayConnection gateway,
            Supplier<Optional<WorkerSession>> servingSession,
            Supplier<GameContent> activeContent) {
        this.activeContent = activeContent;
        this.loop = loop;
        this.gateway = gateway;
        this.servingSession = servingSession;
        receiptTimer = loop.scheduleRepeating(RECEIPT_CHECK_PERIOD, this::checkReceipt);
    }

    @Override
    public void onMessage(EditProtocol.Requests message) {
        hasPartialMessage = false;
        gateway.announceContent(activeContent.get());
        WorkerSession session = servingSession.get().orElse(null);
        List<PlayerRequest> requests = message.requests();
        if (requests.isEmpty()) {
            answerPing();
        } else if (session == null) {
            requests.forEach(request -> gateway.sendReply(new PlayerReply.Retry(request.requestId())));
        } else {
            session.players.admitRequests(requests, gateway);
        }
    }

    @Override
    public void onClose() {
        receiptTimer.cancel();
        gateway.markClosed();
    }

    /** The gateway's pings wait behind a message that arrives slowly, so they are answered in advance. */
    private void checkReceipt() {
        if (gateway.pollPartialMessage()) {
            if (hasPartialMessage) {
                answerPing();
            }
            hasPartialMessage = true;
        }
    }

    private void answerPing() {
        gateway.answerPing(servingSession
                .get()
                .map(session -> session.selectPingAnswer(loop.getMonotonicNanos()))
                .orElse(EditProtocol.Replies.STALLED));
    }
}
