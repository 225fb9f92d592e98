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

    /** Returns the reply to a query that is refused. Otherwise {@code callback} gets the reply, never inside this call. */
    Optional<QueryReply> enqueueQuery(int queryId, ByteString payload, Consumer<QueryReply> callback) {
        Optional<String> exceededLimit = RequestLimits.findExceededLimit(payload, List.of());
        if (exceededLimit.isPresent()) {
            return Optional.of(createFailure(QueryReply.Status.REJECTED, exceededLimit.get()));
        }
        if (queries.size() == MAX_QUERY_COUNT) {
            return Optional.of(
                    createFailure(QueryReply.Status.UNAVAILABLE, "queue is full: maxQueryCount=" + MAX_QUERY_COUNT));
        }
        long requestId = ++lastRequestId;
        Query query = Query.newBuilder()
                .setRequestId(requestId)
                .setQueryId(queryId)
                .setPayload(payload)
                .build();
        queries.put(requestId, new PendingQuery(query, path.getCurrent(), callback));
        scheduler.schedule(
                TIMEOUT,
                () -> completeQuery(requestId, createFailure(QueryReply.Status.UNAVAILABLE, "query timed out")));
        scheduler.execute(this::sendQueries);
        return Optional.empty();
    }

    void startConnection(Welcome welcome) {
        isSupported = welcome.getFeaturesList().contains(Feature.QUERIES);
        sentIds.clear();
        if (!queries.isEmpty()) {
            scheduler.execute(this::sendQueries);
        }
    }

    /** Sends the waiting queries, as far as the limits allow, because a flush after the move would omit their positions. */
    void flushBeforeMove() {
        if (isSupported && !sentIds.containsAll(queries.keySet())) {
            sender.flushRequests();
            sendQueries();
        }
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
            if (!connector.isLoggedIn() || sentIds.size() == RequestLimits.MAX_OUTSTANDING_QUERIES) {
                return;
            }
            if (!connector.prepareToSend() || awaitsMove(pending)) {
                schedulePacingTimer();
                return;
            }
            if (sentIds.add(pending.query().getRequestId())) {
                connector.sendFrame(
                        ClientFrame.newBuilder().addQueries(pending.query()).build());
            }
        }
    }

    private void schedulePacingTimer() {
        if (!isPacing) {
            isPacing = true;
            scheduler.schedule(PACING_INTERVAL, () -> {
                isPacing = false;
                sendQueries();
            });
        }
    }
}
