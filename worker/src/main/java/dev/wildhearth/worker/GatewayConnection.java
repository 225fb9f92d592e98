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
        long nowNanos = loop.getMonotonicNanos();
        if (requests.isEmpty()) {
            boolean isStalled = session == null || session.pipeline.isStalled(nowNanos);
            connection.send(isStalled ? EditProtocol.Replies.STALLED : EditProtocol.Replies.READY);
            return;
        }
        if (session == null) {
            requests.forEach(request -> sendReply(new PlayerReply.Retry(request.requestId())));
            return;
        }
        var tasks = new ArrayList<PlayerTask>();
        var firstTasks = new ArrayList<PlayerTask>();
        for (PlayerRequest request : requests) {
            PlayerTask task = session.createTask(request, this, nowNanos);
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
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    void sendReply(PlayerReply reply) {
        replies.add(reply);
        replyPacer.requestRun();
    }

    private static void admitTasks(Session session, List<PlayerTask> tasks, List<PlayerTask> firstTasks) {
        session.leases.prefetchLeases(firstTasks);
        tasks.forEach(session.players::admitRequest);
        firstTasks.clear();
        tasks.clear();
    }

    private void flushReplies() {
        connection.send(new EditProtocol.Replies(replies));
        replies = new ArrayList<>();
    }
}
