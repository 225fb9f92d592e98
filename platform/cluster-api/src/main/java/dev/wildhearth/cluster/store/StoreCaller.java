package dev.wildhearth.cluster.store;

import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends requests to one chunk store, over a protocol that answers each request once and in order. */
public final class StoreCaller<Q, R> implements ConnectionHandler<R> {
    private record Call<R>(Consumer<R> onResponse, Consumer<String> onFailure) {}

    private final NodeContext context;
    private final NodeId store;
    private final Protocol<Q, R> protocol;
    private final Duration timeout;
    private final ArrayDeque<Call<R>> calls = new ArrayDeque<>();

    private @Nullable Connection<Q> connection;
    private EventLoop.Timer timeoutTimer = () -> {};

    /** All unanswered calls fail if the connection closes, or if the oldest gets no byte of its response within {@code timeout}. */
    public StoreCaller(NodeContext context, NodeId store, Protocol<Q, R> protocol, Duration timeout) {
        this.context = context;
        this.store = store;
        this.protocol = protocol;
        this.timeout = timeout;
    }

    public void sendRequest(Q request, Consumer<R> onResponse, Consumer<String> onFailure) {
        if (connection == null) {
            connection = context.network().connect(store, protocol, this);
        }
        connection.send(request);
        calls.add(new Call<>(onResponse, onFailure));
        if (calls.size() == 1) {
            restartTimer();
        }
    }

    /** Disconnects and abandons the unanswered calls. */
    public void close() {
        calls.clear();
        timeoutTimer.cancel();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    @Override
    public void onMessage(R message) {
        Call<R> call = calls.remove();
        restartTimer();
        call.onResponse().accept(message);
    }

    @Override
    public void onClose() {
        failCalls("connection closed: store=" + store);
    }

    private void restartTimer() {
        timeoutTimer.cancel();
        if (!calls.isEmpty()) {
            timeoutTimer = context.loop().schedule(timeout, this::handleTimeout);
        }
    }

    private void handleTimeout() {
        if (connection != null && connection.pollPartialMessage()) {
            restartTimer();
        } else {
            failCalls("no response: store=%s timeout=%s".formatted(store, timeout));
        }
    }

    private void failCalls(String reason) {
        List<Call<R>> failedCalls = List.copyOf(calls);
        close();
        failedCalls.forEach(call -> call.onFailure().accept(reason));
    }
}
