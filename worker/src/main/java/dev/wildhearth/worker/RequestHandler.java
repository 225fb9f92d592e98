package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.worker.player.GatewayConnection;
import dev.wildhearth.world.GameContent;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Admits one gateway's requests to the current session. */
final class RequestHandler implements ConnectionHandler<EditProtocol.Requests> {
    private final EventLoop loop;
    private final GatewayConnection gateway;
    private final Supplier<GameContent> activeContent;
    private final Supplier<Optional<WorkerSession>> servingSession;

    RequestHandler(
            EventLoop loop,
            GatewayConnection gateway,
            Supplier<Optional<WorkerSession>> servingSession,
            Supplier<GameContent> activeContent) {
        this.activeContent = activeContent;
        this.loop = loop;
        this.gateway = gateway;
        this.servingSession = servingSession;
    }

    @Override
    public void onMessage(EditProtocol.Requests message) {
        gateway.announceContent(activeContent.get());
        WorkerSession session = servingSession.get().orElse(null);
        List<PlayerRequest> requests = message.requests();
        if (requests.isEmpty()) {
            gateway.answerPing(session == null || !session.canCommit(loop.getMonotonicNanos()));
        } else if (session == null) {
            requests.forEach(request -> gateway.sendReply(new PlayerReply.Retry(request.requestId())));
        } else {
            session.players.admitRequests(requests, gateway);
        }
    }

    @Override
    public void onClose() {
        gateway.markClosed();
    }
}
