package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Query;
import dev.wildhearth.protocol.QueryReply;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.protocol.limit.RequestLimits;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends queries a few at a time, each after the moves that precede it, and sends the unanswered ones again after a reconnection. */
final class QueryQueue {
    private static final int MAX_QUERY_COUNT = 256;
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration PACING_INTERVAL = Duration.ofMillis(20);

    /** {@code origin} is null if the player had no position yet. */
    private record PendingQuery(Query query, PlayerPath.@Nullable Waypoint origin, Consumer<QueryReply> callback) {}

    private final Scheduler scheduler;
    private final GatewayConnector connector;
    private final PlayerPath path;
    private final RequestSender sender;
    private final Map<Long, PendingQuery> queries = new LinkedHashMap<>();

    /** The requests that the current connection has sent, and that have no reply. */
    private final Set<Long> sentIds = new HashSet<>();

    private long lastRequestId;
    private boolean isSupported;
    private boolean isPacing;

    QueryQueue(Scheduler scheduler, GatewayConnector connector, PlayerPath path, RequestSender sender) {
        this.scheduler = scheduler;
        this.connector = connector;
        this.path = path;
        this.sender = sender;
    }

    static QueryReply createFailure(QueryReply.Status status, String reason) {
        return QueryReply.newBuilder().setStatus(status).setReason(reason).build();
    }

    void addQuery(int queryId, ByteString payload, Consumer<QueryReply> callback) {
        Optional<String> exceededLimit = RequestLimits.findExceededLimit(payload, List.of());
        if (exceededLimit.isPresent()) {
            callback.accept(createFailure(QueryReply.Status.REJECTED, exceededLimit.get()));
        } else if (queries.size() == MAX_QUERY_COUNT) {
            callback.accept(
                    createFailure(QueryReply.Status.UNAVAILABLE, "queue is full: maxQueryCount=" + MAX_QUERY_COUNT));
        } else {
            long requestId = ++lastRequestId;
            queries.put(
                    requestId,
                    new PendingQuery(
                            Query.newBuilder()
                                    .setRequestId(requestId)
                                    .setQueryId(queryId)
                                    .setPayload(payload)
                                    .build(),
                            path.getCurrent(),
                            callback));
            scheduler.schedule(
                    TIMEOUT,
                    () -> completeQuery(requestId, createFailure(QueryReply.Status.UNAVAILABLE, "query timed out")));
            sendQueries();
        }
    }

    void startConnection(Welcome welcome) {
        isSupported = welcome.getFeaturesList().contains(Feature.QUERIES);
        sentIds.clear();
        sendQueries();
    }

    void handleReply(QueryReply reply) {
        sentIds.remove(reply.getRequestId());
        completeQuery(reply.getRequestId(), reply);
        sendQueries();
    }

    void failQueries(String reason) {
        List.copyOf(queries.keySet())
                .forEach(requestId -> completeQuery(requestId, createFailure(QueryReply.Status.UNAVAILABLE, reason)));
    }

    private void completeQuery(long requestId, QueryReply reply) {
        PendingQuery pending = queries.remove(requestId);
        if (pending != null) {
            pending.callback().accept(reply);
        }
    }

    private boolean awaitsMove(PendingQuery pending) {
        PlayerPath.Waypoint origin = pending.origin();
        return origin != null && !sentIds.contains(pending.query().getRequestId()) && !sender.hasSentMovesUpTo(origin);
    }

    private void sendQueries() {
        if (connector.isLoggedIn() && !isSupported) {
            failQueries("the gateway does not support queries");
        }
        for (PendingQuery pending : queries.values()) {
            if (isPacing || !connector.isLoggedIn() || sentIds.size() == RequestLimits.MAX_OUTSTANDING_QUERIES) {
                return;
            }
            if (!connector.prepareToSend() || awaitsMove(pending)) {
                isPacing = true;
                scheduler.schedule(PACING_INTERVAL, () -> {
                    isPacing = false;
                    sendQueries();
                });
            } else if (sentIds.add(pending.query().getRequestId())) {
                connector.sendFrame(
                        ClientFrame.newBuilder().addQueries(pending.query()).build());
            }
        }
    }
}
