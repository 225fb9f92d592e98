package dev.wildhearth.gateway;

import dev.wildhearth.world.Actor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;

/**
 * Where the player was when each edit that got {@code RETRY} first arrived. Its resend is judged there, although the
 * player has moved on. These are positions that the gateway accepted, never ones that the client states for an edit.
 */
final class RetriedEdits {
    /** Bounds how long a player can act at a position after leaving it. */
    private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

    private record FirstArrival(Actor actor, long arrivalNanos) {}

    /** By sequence number. Every key is in the edit window, and above the last admitted edit. */
    private final Long2ObjectMap<FirstArrival> firstArrivals = new Long2ObjectOpenHashMap<>(0);

    void recordArrival(long sequenceNumber, Actor actor, long nowNanos) {
        if (!firstArrivals.containsKey(sequenceNumber)) {
            firstArrivals.put(sequenceNumber, new FirstArrival(actor, nowNanos));
        }
    }

    /** Returns the actor of the edit's first arrival if that was recent, and otherwise {@code currentActor}. */
    Actor takeActor(long sequenceNumber, Actor currentActor, long nowNanos) {
        FirstArrival first = firstArrivals.isEmpty() ? null : firstArrivals.remove(sequenceNumber);
        return first != null && nowNanos - first.arrivalNanos() <= RETENTION_NANOS ? first.actor() : currentActor;
    }
}
