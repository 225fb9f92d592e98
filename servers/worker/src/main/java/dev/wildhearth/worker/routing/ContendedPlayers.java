package dev.wildhearth.worker.routing;

import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers where players are whose records several workers compete for, such as a popular merchant. Other players'
 * edits on such a record go to its worker, so that it stops moving.
 */
final class ContendedPlayers {
    private static final int MAX_PLAYER_COUNT = 1024;

    /** Bounds the time for which edits follow an outdated position. */
    private static final long RETENTION_NANOS = Duration.ofSeconds(20).toNanos();

    private record Entry(ResourceId chunkId, long expirationNanos) {}

    private final SequencedMap<ResourceId, Entry> entries = new LinkedHashMap<>();

    void addPlayer(ResourceId recordId, ResourceId chunkId, long nowNanos) {
        entries.putLast(recordId, new Entry(chunkId, nowNanos + RETENTION_NANOS));
        if (entries.size() > MAX_PLAYER_COUNT) {
            entries.pollFirstEntry();
        }
    }

    /** Returns the player's chunk, if the record was contended recently. */
    @Nullable
    ResourceId findChunk(ResourceId recordId, long nowNanos) {
        Entry entry = entries.get(recordId);
        return entry == null || nowNanos > entry.expirationNanos() ? null : entry.chunkId();
    }
}
