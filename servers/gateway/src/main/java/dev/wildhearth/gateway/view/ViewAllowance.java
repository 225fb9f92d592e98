package dev.wildhearth.gateway.view;

import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Actor;
import org.jspecify.annotations.Nullable;

/**
 * Charges one connection's snapshots, subscriptions and fetches to its player's sustained rate, in bytes. Above that
 * rate they wait. Deltas are free, because other players' limits bound them.
 */
public final class ViewAllowance {
    /** At the default rate, two cold views of radius 16. */
    private static final int BURST_SECONDS = 32;

    private static final int SUBSCRIPTION_COST_BYTES = 1 << 10;
    private static final int FETCH_COST_BYTES = 4 << 10;

    /** A player who may teleport needs a whole view for each move. */
    private static final int TELEPORT_RATE_FACTOR = 8;

    private final @Nullable TokenBucket bucket;
    private final double tokensPerByte;
    private final EventLoop loop;

    /** {@code bucket} is the player's, or null for no limit. */
    public ViewAllowance(@Nullable TokenBucket bucket, Actor actor, EventLoop loop) {
        this.bucket = bucket;
        this.loop = loop;
        tokensPerByte = actor.hasPermission(Actor.TELEPORT_PERMISSION) ? 1.0 / TELEPORT_RATE_FACTOR : 1;
    }

    public static TokenBucket createBucket(ViewSettings settings) {
        double bytesPerSecond = (double) settings.sustainedSnapshotBytesPerSecond();
        return new TokenBucket(bytesPerSecond, BURST_SECONDS * bytesPerSecond);
    }

    boolean hasRemaining() {
        return bucket == null || bucket.getBalance(loop.getMonotonicNanos()) > 0;
    }

    void chargeBytes(int byteCount) {
        if (bucket != null) {
            bucket.consume(byteCount * tokensPerByte);
        }
    }

    void chargeSubscription() {
        chargeBytes(SUBSCRIPTION_COST_BYTES);
    }

    void chargeFetch() {
        chargeBytes(FETCH_COST_BYTES);
    }
}
