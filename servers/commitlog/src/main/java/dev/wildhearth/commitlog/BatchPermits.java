package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.config.HeapBudget;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Admission control for large batches, in the order of the requests. Receiving a batch already takes several times its
 * size, so it waits on its worker until the group has memory for it. No decision depends on a permit.
 */
final class BatchPermits {
    /** After this time, the holder of an unused permit no longer delays the others. */
    private static final long PERMIT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** A slow follower or store delays each permit by at most this time. */
    private static final long MEMORY_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

    /** Limit on the total of concurrent permits. A single permit may exceed it. */
    private static final long MAX_GRANTED_BYTES = HeapBudget.limitBytes(32 << 20, 32);

    private record Permit(int byteCount, long grantNanos) {}

    private final EventLoop loop;
    private final Replica replica;
    private final Leadership leadership;
    private final PartitionTable partitions;
    private final SequencedMap<Connection<LeaderMessage>, Integer> requestedBytes = new LinkedHashMap<>();
    private final Map<Connection<LeaderMessage>, Permit> permits = new LinkedHashMap<>();

    /** When the oldest request became the first of {@code requestedBytes}. */
    private long waitStartNanos;

    BatchPermits(EventLoop loop, Replica replica, Leadership leadership, PartitionTable partitions) {
        this.loop = loop;
        this.replica = replica;
        this.leadership = leadership;
        this.partitions = partitions;
    }

    void requestPermit(Connection<LeaderMessage> connection, int byteCount) {
        if (requestedBytes.isEmpty()) {
            waitStartNanos = loop.getMonotonicNanos();
        }
        permits.remove(connection);
        requestedBytes.put(connection, byteCount);
        grantPermits();
    }

    /** Removes the permit and the request of {@code connection}. */
    void releasePermit(Connection<LeaderMessage> connection) {
        permits.remove(connection);
        requestedBytes.remove(connection);
        grantPermits();
    }

    /** Must also be called periodically, because memory becomes free without a notification. */
    void grantPermits() {
        long nowNanos = loop.getMonotonicNanos();
        permits.values().removeIf(permit -> nowNanos - permit.grantNanos() > PERMIT_TIMEOUT_NANOS);
        if (!leadership.isLeader()) {
            // Workers repeat their requests in each epoch.
            requestedBytes.clear();
        }
        while (!requestedBytes.isEmpty() && canGrant(requestedBytes.firstEntry().getValue(), nowNanos)) {
            var request = requestedBytes.pollFirstEntry();
            permits.put(request.getKey(), new Permit(request.getValue(), nowNanos));
            waitStartNanos = nowNanos;
            request.getKey().send(new LeaderMessage.PermitGranted());
        }
    }

    private boolean canGrant(int byteCount, long nowNanos) {
        long totalBytes = byteCount
                + permits.values().stream().mapToLong(Permit::byteCount).sum();
        if (!leadership.isAccepting()
                || replica.isOverloaded()
                || (!permits.isEmpty() && totalBytes > MAX_GRANTED_BYTES)) {
            return false;
        }
        return (replica.hasMemoryFor(totalBytes) && partitions.hasBudgetFor(totalBytes))
                || nowNanos - waitStartNanos > MEMORY_TIMEOUT_NANOS;
    }
}
