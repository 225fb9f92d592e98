package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** One gateway's requests and the replies to them. */
final class GatewayConnection implements ConnectionHandler<EditProtocol.Requests> {
    private static final int REQUESTS_PER_PREFETCH = 24;

    private final EventLoop loop;
    private final Connection<EditProtocol.Replies> connection;
    private final Supplier<Optional<Session>> servingSession;
    private final Pacer replyPacer;
    private List<PlayerReply> replies = new ArrayList<>();
    private boolean isClosed;

    GatewayConnection(
            EventLoop loop, Connection<EditProtocol.Replies> connection, Supplier<Optional<Session>> servingSession) {
        this.loop = loop;
        this.connection = connection;
        this.servingSession = servingSession;
        replyPacer = new Pacer(loop, Duration.ZERO, this::flushReplies);
    }

    @Override
    public void onMessage(EditProtocol.Requests message) {

        Session session = servingSession.get().orElse(null);
        List<PlayerRequest> requests = message.requests();
        if (session == null) {
            requests.forEach(request -> sendReply(new PlayerReply.Retry(request.requestId())));
            return;
        }
        long nowNanos = loop.getMonotonicNanos();
        if (requests.isEmpty() && !session.pipeline.isStalled(nowNanos)) {
            connection.send(new EditProtocol.Replies(List.of()));
        }
        for (int start = 0; start < requests.size(); start += REQUESTS_PER_PREFETCH) {
            admitRequests(
                    session,
                    requests.subList(start, Math.min(requests.size(), start + REQUESTS_PER_PREFETCH)),
                    nowNanos);
        }
    }

    @Override
    public void onClose() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    void sendReply(PlayerReply reply) {
        replies.add(reply);
        replyPacer.requestRun();
    }

    private void admitRequests(Session session, List<PlayerRequest> requests, long nowNanos) {
        var tasks = new ArrayList<PlayerTask>(requests.size());
        for (PlayerRequest request : requests) {
            if (request instanceof PlayerRequest.Edit edit) {
                var task = new ActionTask(session, edit, this, nowNanos);
                if (!task.tryRedirect()) {
                    tasks.add(task);
                }
            } else {
                tasks.add(new ConnectionTask(session, request, this));
            }
        }
        session.leases.prefetchLeases(tasks);
        tasks.forEach(session.players::admitRequest);
    }

    private void flushReplies() {
        connection.send(new EditProtocol.Replies(replies));
        replies = new ArrayList<>();
    }
}
