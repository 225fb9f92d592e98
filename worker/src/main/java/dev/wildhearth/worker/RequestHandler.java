package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Admits one gateway's requests to the current session. */
final class RequestHandler implements ConnectionHandler<EditProtocol.Requests> {
    private static final int REQUESTS_PER_PREFETCH = 24;

    private final EventLoop loop;
    private final GatewayConnection gateway;
    private final Supplier<Optional<Session>> servingSession;

    RequestHandler(EventLoop loop, GatewayConnection gateway, Supplier<Optional<Session>> servingSession) {
        this.loop = loop;
        this.gateway = gateway;
        this.servingSession = servingSession;
    }

    @Override
    public void onMessage(EditProtocol.Requests message) {
        Session session = servingSession.get().orElse(null);
        List<PlayerRequest> requests = message.requests();
        long nowNanos = loop.getMonotonicNanos();
        if (requests.isEmpty()) {
            boolean isStalled = session == null || session.pipeline.isStalled(nowNanos);
            gateway.answerPing(isStalled);
            return;
        }
        if (session == null) {
            requests.forEach(request -> gateway.sendReply(new PlayerReply.Retry(request.requestId())));
            return;
        }
        var tasks = new ArrayList<PlayerTask>();
        var firstTasks = new ArrayList<PlayerTask>();
        for (PlayerRequest request : requests) {
            PlayerTask task = session.createTask(request, gateway, nowNanos);
            // A crowd's edits stay undecoded until they are admitted, and a player's later edits until dispatch.
            if (!task.isInHotArea() && (tasks.isEmpty() || tasks.getLast().getPlayerId() != task.getPlayerId())) {
                firstTasks.add(task);
            }
            tasks.add(task);
            if (firstTasks.size() == REQUESTS_PER_PREFETCH) {
                admitTasks(session, tasks, firstTasks);
            }
        }
        admitTasks(session, tasks, firstTasks);
    }

    @Override
    public void onClose() {
        gateway.markClosed();
    }

    private static void admitTasks(Session session, List<PlayerTask> tasks, List<PlayerTask> firstTasks) {
        session.prefetcher.prefetchLeases(firstTasks);
        tasks.forEach(session.players::admitRequest);
        firstTasks.clear();
        tasks.clear();
    }
}
