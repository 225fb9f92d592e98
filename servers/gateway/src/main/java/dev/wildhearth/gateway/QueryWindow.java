package dev.wildhearth.gateway;

import com.google.protobuf.ByteString;
import dev.wildhearth.cluster.edit.QueryProtocol;
import dev.wildhearth.gateway.routing.QueryRouter;
import dev.wildhearth.protocol.Query;
import dev.wildhearth.protocol.QueryReply;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.world.Actor;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Admits one connection's queries within the player's limits, and sends their replies. */
final class QueryWindow {
    private final QueryRouter router;
    private final FrameSender sender;

    /** Null if the player is exempt from rate limits. */
    private final @Nullable TokenBucket allowance;

    private int outstandingCount;

    QueryWindow(QueryRouter router, FrameSender sender, @Nullable PlayerLimits limits) {
        this.router = router;
        this.sender = sender;
        allowance = limits == null ? null : limits.getQueryBucket();
    }

    void handleQuery(Query query, Actor actor, long nowNanos) throws RefusalException {
        Optional<String> exceededLimit = RequestLimits.findExceededLimit(query.getPayload(), List.of());
        if (exceededLimit.isPresent()) {
            throw RefusalException.createLimitExceeded(exceededLimit.get());
        }
        if (outstandingCount == RequestLimits.MAX_OUTSTANDING_QUERIES
                || (allowance != null && !allowance.tryConsume(1, nowNanos))) {
            String reason = "too many queries: max_outstanding=" + RequestLimits.MAX_OUTSTANDING_QUERIES
                    + " limit_per_second=" + PlayerLimits.QUERIES_PER_SECOND;
            sendReply(query, QueryProtocol.Response.createUnavailable(0, reason, 0));
            return;
        }
        outstandingCount++;
        router.sendQuery(actor, query, sender.getSeenPosition(), response -> {
            outstandingCount--;
            if (allowance != null) {
                allowance.consume(response.extraCost());
            }
            sendReply(query, response);
        });
    }

    private void sendReply(Query query, QueryProtocol.Response response) {
        sender.startReply(response.position())
                .addQueryReplies(QueryReply.newBuilder()
                        .setRequestId(query.getRequestId())
                        .setReason(response.reason())
                        .setPayload(ByteString.copyFrom(response.payload()))
                        .setStatus(
                                switch (response.status()) {
                                    case ANSWERED -> QueryReply.Status.ANSWERED;
                                    case REJECTED -> QueryReply.Status.REJECTED;
                                    case UNAVAILABLE -> QueryReply.Status.UNAVAILABLE;
                                }));
    }
}
