package dev.wildhearth.cluster.edit;

import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.Actor;

/** Gateways send players' read-only queries to workers. Each gets at most one response, in any order. */
public final class QueryProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("query", 1, Request.class, Response.class, Role.GATEWAY);

    /**
     * Runs a query on the state at one log position, which is {@code minPosition} or later.
     *
     * @param wasUnanswered whether a worker may have received the query and then stopped, perhaps because of its rule
     */
    public record Request(
            long requestId, Actor actor, int queryId, byte[] payload, long minPosition, boolean wasUnanswered) {}

    /** Only an {@code UNAVAILABLE} query is worth repeating. */
    public enum Status {
        ANSWERED,
        REJECTED,
        UNAVAILABLE
    }

    /**
     * The result of a query on the state at {@code position}.
     *
     * @param extraCost the reads, bytes and rule time that the query used, as a number of further plain queries
     */
    public record Response(long requestId, Status status, String reason, byte[] payload, long position, int extraCost) {
        public static Response createUnavailable(long requestId, String reason, int extraCost) {
            return new Response(requestId, Status.UNAVAILABLE, reason, new byte[0], 0, extraCost);
        }
    }

    private QueryProtocol() {}
}
