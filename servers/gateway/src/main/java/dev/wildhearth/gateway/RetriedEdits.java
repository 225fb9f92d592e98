package dev.wildhearth.gateway;

import dev.wildhearth.protocol.Edit;
import dev.wildhearth.world.Actor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;

/**
 * Where the player was when each edit that got {@code RETRY} first arrived. Its resend is judged there, although the
 * player has moved on. These are positions that the gateway accepted, never ones that the client states for an edit.
 * A resend with other contents is a new edit, or a player could reserve a position and decide later what to do there.
 */
final class RetriedEdits {
    /** Bounds how long a player can act at a position after leaving it. */
    private static final long RETENTION_NANOS = Duration.ofSeconds(30).toNanos();

    /** A digest stands for the edit, so a client that never resends cannot make the gateway retain its payloads. */
    private record FirstArrival(long editDigest, Actor actor, long arrivalNanos) {}

    /** By sequence number. Every key is in the edit window, and above the last admitted edit. */
    private final Long2ObjectMap<FirstArrival> firstArrivals = new Long2ObjectOpenHashMap<>(0);

    void recordArrival(Edit edit, Actor actor, long nowNanos) {
        if (!firstArrivals.containsKey(edit.getSequenceNumber())) {
            firstArrivals.put(edit.getSequenceNumber(), new FirstArrival(computeDigest(edit), actor, nowNanos));
        }
    }

    boolean hasEdit(long sequenceNumber) {
        return firstArrivals.containsKey(sequenceNumber);
    }

    boolean isEmpty() {
        return firstArrivals.isEmpty();
    }

    /** Returns the actor of the edit's first arrival if that was recent, and otherwise {@code currentActor}. */
    Actor takeActor(Edit edit, Actor currentActor, long nowNanos) {
        FirstArrival first = firstArrivals.isEmpty() ? null : firstArrivals.remove(edit.getSequenceNumber());
        return first != null
                        && nowNanos - first.arrivalNanos() <= RETENTION_NANOS
                        && first.editDigest() == computeDigest(edit)
                ? first.actor()
                : currentActor;
    }

    private static long computeDigest(Edit edit) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(edit.toByteArray()))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java platform has SHA-256", e);
        }
    }
}
