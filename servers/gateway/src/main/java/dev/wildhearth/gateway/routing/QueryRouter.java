package dev.wildhearth.gateway.routing;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.QueryProtocol;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.protocol.Query;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.Actor;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends queries to workers. Any worker can answer one, so a query without a response goes to one other worker. */
public final class QueryRouter {
    /** Longer than a worker's own timeout. */
    private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(1500);

    private record Attempt(
            QueryProtocol.Request request,
            NodeId workerId,
            EventLoop.Timer timer,
            Consumer<QueryProtocol.Response> callback) {}

    private final NodeContext context;
    private final PlacementView placement;
    private final Map<NodeId, Connection<QueryProtocol.Request>> connections = new HashMap<>();
    private final Map<Long, Attempt> attempts = new LinkedHashMap<>();
    private long lastRequestId;

    public QueryRouter(NodeContext context, PlacementView placement) {
        this.context = context;
        this.placement = placement;
    }

    /** {@code callback} runs exactly once, possibly inside this call. */
    public void sendQuery(Actor actor, Query query, long minPosition, Consumer<QueryProtocol.Response> callback) {
        sendRequest(
                new QueryProtocol.Request(
                        ++lastRequestId,
                        actor,
                        query.getQueryId(),
                        query.getPayload().toByteArray(),
                        minPosition,
                        false),
                placement.getLiveWorkers(),
                callback);
    }

    private void sendRequest(
            QueryProtocol.Request request, List<NodeId> workers, Consumer<QueryProtocol.Response> callback) {
        long requestId = request.requestId();
        if (workers.isEmpty()) {
            callback.accept(QueryProtocol.Response.createUnavailable(requestId, "no worker answered", 0));
            return;
        }
        // One player's queries go to one worker, so that a query that blocks it does not reach them all.
        NodeId workerId = workers.get(Math.floorMod(request.actor().playerId(), workers.size()));
        EventLoop.Timer timer = context.loop().schedule(RESPONSE_TIMEOUT, () -> resendRequest(requestId));
        attempts.put(requestId, new Attempt(request, workerId, timer, callback));
        connections.computeIfAbsent(workerId, this::connectToWorker).send(request);
    }

    private void resendRequest(long requestId) {
        Attempt attempt = requireNonNull(attempts.remove(requestId));
        attempt.timer().cancel();
        QueryProtocol.Request request = attempt.request();
        sendRequest(
                new QueryProtocol.Request(
                        requestId, request.actor(), request.queryId(), request.payload(), request.minPosition(), true),
                request.wasUnanswered()
                        ? List.of()
                        : placement.getLiveWorkers().stream()
                                .filter(workerId -> !workerId.equals(attempt.workerId()))
                                .toList(),
                attempt.callback());
    }

    private Connection<QueryProtocol.Request> connectToWorker(NodeId workerId) {
        return context.network().connect(workerId, QueryProtocol.PROTOCOL, new ConnectionHandler<>() {
            @Override
            public void onMessage(QueryProtocol.Response response) {
                Attempt attempt = attempts.remove(response.requestId());
                if (attempt != null) {
                    attempt.timer().cancel();
                    attempt.callback().accept(response);
                }
            }

            @Override
            public void onClose() {
                connections.remove(workerId);
                for (Attempt attempt : List.copyOf(attempts.values())) {
                    if (attempt.workerId().equals(workerId)) {
                        resendRequest(attempt.request().requestId());
                    }
                }
            }
        });
    }
}
