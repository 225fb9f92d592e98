package dev.wildhearth.cluster.edit;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** An administrator's {@link PlayerRequest}, which is sent to random live workers until one answers or 30 s have passed. */
abstract class AdminRequest<T> implements ConnectionHandler<EditProtocol.Replies> {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final NodeContext context;
    private final PlacementView placement;
    private final Duration replyTimeout;
    private @Nullable Connection<EditProtocol.Requests> connection;
    private EventLoop.Timer retryTimer = () -> {};
    private long deadlineNanos;
    private long requestId;

    AdminRequest(NodeContext context, PlacementView placement, Duration replyTimeout) {
        this.context = context;
        this.placement = placement;
        this.replyTimeout = replyTimeout;
    }

    /** Any thread may call this. */
    CompletableFuture<T> startRequest() {
        context.loop().execute(() -> {
            deadlineNanos = context.loop().getMonotonicNanos() + TIMEOUT.toNanos();
            onStart();
            connectToWorker();
        });
        return result;
    }

    void onStart() {}

    /** Must call {@link #sendRequest} or {@link #failRequest}. */
    abstract void onConnected();

    /** Returns false if the request is to be repeated on another connection. */
    abstract boolean tryHandleReply(PlayerReply reply);

    @Override
    public void onMessage(EditProtocol.Replies message) {
        message.replies().stream()
                .filter(reply -> reply.requestId() == requestId)
                .findFirst()
                .ifPresent(reply -> {
                    if (!tryHandleReply(reply)) {
                        scheduleRetry(RETRY_DELAY);
                    }
                });
    }

    @Override
    public void onClose() {
        scheduleRetry(RETRY_DELAY);
    }

    /** {@code requestFactory} receives the request id. */
    void sendRequest(LongFunction<PlayerRequest> requestFactory) {
        requireNonNull(connection).send(new EditProtocol.Requests(List.of(requestFactory.apply(++requestId))));
        scheduleRetry(replyTimeout);
    }

    void completeRequest(T value) {
        disconnect();
        result.complete(value);
    }

    void failRequest(IOException failure) {
        disconnect();
        result.completeExceptionally(failure);
    }

    private void connectToWorker() {
        disconnect();
        List<NodeId> workers = placement.getLiveWorkers();
        if (context.loop().getMonotonicNanos() > deadlineNanos) {
            failRequest(
                    new IOException("no worker confirmed the request; check `cluster status` and repeat it: timeout_s="
                            + TIMEOUT.toSeconds()));
        } else if (workers.isEmpty()) {
            scheduleRetry(RETRY_DELAY);
        } else {
            connection = context.network()
                    .connect(workers.get(context.random().nextInt(workers.size())), EditProtocol.PROTOCOL, this);
            onConnected();
        }
    }

    private void scheduleRetry(Duration delay) {
        retryTimer.cancel();
        if (!result.isDone()) {
            retryTimer = context.loop().schedule(delay, this::connectToWorker);
        }
    }

    private void disconnect() {
        retryTimer.cancel();
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }
}
