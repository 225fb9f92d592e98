package dev.wildhearth.gateway;

import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.gateway.routing.PendingRequest;
import dev.wildhearth.world.ResourceId;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * A position save or a logout. It is idempotent, has no effect after a later login, and keeps no connection in memory.
 *
 * @param requestFactory takes the request id
 */
record PlayerUpdate(long playerId, ResourceId anchorChunk, LongFunction<PlayerRequest> requestFactory) {
    PendingRequest createPendingRequest(Consumer<PlayerReply> onAnswered) {
        return new PendingRequest(anchorChunk) {
            @Override
            protected PlayerRequest createRequest(long requestId, ResourceId routingChunk, boolean wasRedirected) {
                return requestFactory.apply(requestId);
            }

            @Override
            protected void onFinalReply(PlayerReply reply) {
                onAnswered.accept(reply);
            }
        };
    }
}
