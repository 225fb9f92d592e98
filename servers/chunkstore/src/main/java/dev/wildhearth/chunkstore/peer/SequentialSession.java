package dev.wildhearth.chunkstore.peer;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Answers a connection's requests one at a time, in order, and only while the connection takes responses. */
public final class SequentialSession<Q, R> implements ConnectionHandler<Q> {
    /** Computes the one response to a request. */
    public interface Handler<Q, R> {
        void handleRequest(NodeId peer, Q request, Consumer<R> responder);
    }

    private static final int MAX_QUEUED_REQUESTS = 16_384;

    private final EventLoop loop;
    private final Connection<R> connection;
    private final Handler<Q, R> handler;
    private final ArrayDeque<Q> requests = new ArrayDeque<>();
    private boolean isBusy;

    private SequentialSession(EventLoop loop, Connection<R> connection, Handler<Q, R> handler) {
        this.loop = loop;
        this.connection = connection;
        this.handler = handler;
    }

    public static <Q, R> void listen(NodeContext context, Protocol<Q, R> protocol, Handler<Q, R> handler) {
        context.network().listen(protocol, connection -> new SequentialSession<>(context.loop(), connection, handler));
    }

    @Override
    public void onMessage(Q message) {
        requests.add(message);
        if (requests.size() > MAX_QUEUED_REQUESTS) {
            connection.close();
            onClose();
        }
        startNextRequest();
    }

    @Override
    public void onWritable() {
        startNextRequest();
    }

    @Override
    public void onClose() {
        requests.clear();
    }

    private void startNextRequest() {
        if (isBusy || requests.isEmpty() || !connection.isWritable()) {
            return;
        }
        isBusy = true;
        handler.handleRequest(connection.getPeer(), requests.remove(), response -> {
            connection.send(response);
            isBusy = false;
            loop.execute(this::startNextRequest);
        });
    }
}
