package dev.wildhearth.worker.query;

import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Copies of resources that were read without leases. Each is known to be current for a range of log positions: those
 * between two reads that returned its version. The copies are consistent if all ranges include one position.
 */
final class QuerySnapshot {
    private record Copy(Resource resource, long firstPosition, long lastPosition) {}

    private final Map<ResourceId, Copy> copies = new LinkedHashMap<>();

    /** The highest {@code firstPosition}, or the query's minimum. */
    private long position;

    private long heapBytes;

    QuerySnapshot(long minPosition) {
        position = minPosition;
    }

    /** Returns the only position that a read needs to reach. */
    long getPosition() {
        return position;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** Adds a read that started at {@link #getPosition}. */
    void addCopy(Resource resource, long readPosition) {
        Copy previous = copies.get(resource.getId());
        long firstPosition = previous != null && previous.resource().getVersion() == resource.getVersion()
                ? previous.firstPosition()
                : readPosition;
        copies.put(resource.getId(), new Copy(resource, firstPosition, readPosition));
        position = Math.max(position, firstPosition);
        heapBytes += resource.estimateHeapBytes()
                - (previous == null ? 0 : previous.resource().estimateHeapBytes());
    }

    /** Returns the resource if its state at {@link #getPosition} is known. */
    @Nullable
    Resource findResource(ResourceId resourceId) {
        Copy copy = copies.get(resourceId);
        return copy == null || copy.lastPosition() < position ? null : copy.resource();
    }

    /** Frees the copies, which an unanswered read would otherwise keep reachable. */
    void removeCopies() {
        copies.clear();
        heapBytes = 0;
    }
}
