package dev.wildhearth.worker.machine;

import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Token buckets for the log bytes of steps. A step is charged after it has run, so a bucket can be overdrawn by one. */
final class StepBudgets {
    /** A payer may use the budget of this time at once. */
    private static final int BURST_SECONDS = 20;

    private static final double SECOND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int BYTES_PER_COST = 1 << 10;

    /** Each kind has separate buckets, so that an area's water or mobs cannot stop its machines. */
    enum Kind {
        PLAYER,
        AREA_MACHINES,
        AREA_ENTITIES,
        AREA_BLOCK_UPDATES
    }

    /** {@code id} is a player id or an area's Morton code. */
    record Payer(Kind kind, long id) {
        /** Returns the player {@code ownerId}, or the area of {@code chunkId} if that is 0. */
        static Payer of(long ownerId, Kind areaKind, ResourceId chunkId) {
            return ownerId != 0
                    ? new Payer(Kind.PLAYER, ownerId)
                    : new Payer(areaKind, AreaId.ofChunk(chunkId).mortonCode());
        }
    }

    private static final class Bucket {
        final RoundRobinGate gate = new RoundRobinGate();
        final long bytesPerSecond;
        double usedBytes;

        Bucket(long bytesPerSecond) {
            this.bytesPerSecond = bytesPerSecond;
        }

        long getRemainingBytes() {
            return BURST_SECONDS * bytesPerSecond - (long) usedBytes;
        }
    }

    /** A full bucket is absent. */
    private final Map<Payer, Bucket> bucketsByPayer = new HashMap<>();

    private final WorkerLimits limits;
    private long lastRefillNanos;

    StepBudgets(WorkerLimits limits, long nowNanos) {
        this.limits = limits;
        lastRefillNanos = nowNanos;
    }

    /** See {@link RoundRobinGate#tryAdmit} for {@code source}. */
    boolean tryAdmit(Payer payer, @Nullable Object source) {
        Bucket bucket = bucketsByPayer.get(payer);
        return bucket == null || bucket.gate.tryAdmit(source, bucket.getRemainingBytes(), bucket.bytesPerSecond);
    }

    /** Returns the bytes that a single source may use now. The result may be negative. */
    long getUnreservedBytes(Payer payer) {
        Bucket bucket = bucketsByPayer.get(payer);
        return bucket == null ? Long.MAX_VALUE : bucket.getRemainingBytes() - bucket.bytesPerSecond;
    }

    void chargeBytes(Payer payer, long byteCount) {
        bucketsByPayer.computeIfAbsent(payer, this::createBucket).usedBytes += byteCount;
    }

    /** Must be called once per tick. */
    void refillBuckets(long nowNanos) {
        double elapsedSeconds = (nowNanos - lastRefillNanos) / SECOND_NANOS;
        lastRefillNanos = nowNanos;
        for (Bucket bucket : bucketsByPayer.values()) {
            bucket.usedBytes -= elapsedSeconds * bucket.bytesPerSecond;
            bucket.gate.finishTick();
        }
        bucketsByPayer.values().removeIf(bucket -> bucket.usedBytes <= 0);
    }

    private Bucket createBucket(Payer payer) {
        return new Bucket(
                switch (payer.kind()) {
                    case PLAYER -> (long) BYTES_PER_COST * limits.playerCostPerSecond();
                    case AREA_MACHINES, AREA_ENTITIES -> (long) BYTES_PER_COST * limits.areaStepCostPerSecond();
                    case AREA_BLOCK_UPDATES -> (long) BYTES_PER_COST * limits.areaBlockUpdateCostPerSecond();
                });
    }
}
