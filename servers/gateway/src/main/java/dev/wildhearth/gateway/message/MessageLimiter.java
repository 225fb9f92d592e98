package dev.wildhearth.gateway.message;

import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.ResourceId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Limits the rate of transient messages. Every gateway sees all messages, so its limits hold for the whole cluster. */
final class MessageLimiter {
    // A source's allowance, in messages to one player.
    private static final int SOURCE_COST_PER_SECOND = 200;
    private static final int SOURCE_BURST = 500;
    private static final int AREA_COST = 10;
    private static final int BROADCAST_COST = 100;

    private static final int BROADCASTS_PER_SECOND = 10;
    private static final int MAX_SOURCE_COUNT = 65_536;

    private final TokenBucket broadcasts = new TokenBucket(BROADCASTS_PER_SECOND, 2 * BROADCASTS_PER_SECOND);

    /** In the order of their last use. */
    private final SequencedMap<ResourceId, TokenBucket> sources = new LinkedHashMap<>();

    boolean tryAdmit(ResourceId source, Audience audience, long nowNanos) {
        TokenBucket allowance =
                sources.computeIfAbsent(source, _ -> new TokenBucket(SOURCE_COST_PER_SECOND, SOURCE_BURST));
        sources.putLast(source, allowance);
        if (sources.size() > MAX_SOURCE_COUNT) {
            sources.pollFirstEntry();
        }
        return switch (audience) {
            case Audience.Player _ -> allowance.tryConsume(1, nowNanos);
            case Audience.Area _ -> allowance.tryConsume(AREA_COST, nowNanos);
            case Audience.Everyone _ ->
                allowance.tryConsume(BROADCAST_COST, nowNanos) && broadcasts.tryConsume(1, nowNanos);
        };
    }
}
