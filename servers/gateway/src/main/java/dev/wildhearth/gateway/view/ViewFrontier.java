package dev.wildhearth.gateway.view;

import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The log position up to which all subscribed resources have arrived, apart from those of <em>lagging</em> partitions.
 * Nothing waits for a lagging partition, so its resources may lack an edit that others show. It is <em>stale</em> until
 * the frontier, with that partition counted again, has passed everything that was published without it.
 */
final class ViewFrontier {
    static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

    /**
     * A partition lags if it lacks a position that the gateway knew this many checks ago. Checks are counted instead of
     * time, so that a pause of the gateway makes nothing stale.
     */
    private static final int LAG_CHECK_COUNT = 5;

    private final WorldSettings world;
    private final ViewSource source;
    private final Metrics.Gauge staleGauge;
    private final Metrics.Counter lagCounter;
    private final BitSet laggingPartitions = new BitSet();
    private final BitSet stalePartitions = new BitSet();

    /** By partition, {@link #highestPosition} at the end of its lag. */
    private final long[] recoveryPositions;

    /** The value of {@link #highestPosition} at each recent check, oldest first. */
    private final LongArrayList recentPositions = new LongArrayList(new long[LAG_CHECK_COUNT]);

    private final Set<Runnable> listeners = new LinkedHashSet<>();

    private long highestPosition;

    /** The highest value that the frontier has had. */
    private long passedPosition;

    private long position;

    /** The partition that had the lowest watermark. The frontier cannot advance before it does. */
    private int slowestPartition;

    private long changeCount;

    ViewFrontier(WorldSettings world, ViewSource source, Metrics metrics) {
        this.world = world;
        this.source = source;
        recoveryPositions = new long[world.partitionCount()];
        staleGauge = metrics.getGauge("gateway_stale_partitions", "Partitions that views report as stale");
        lagCounter = metrics.getCounter("gateway_partition_lags_total", "Times that a partition became stale");
    }

    /** Records the position of an event, and returns the highest one so far. */
    long recordPosition(long eventPosition) {
        highestPosition = Math.max(highestPosition, eventPosition);
        return highestPosition;
    }

    long getHighestPosition() {
        return highestPosition;
    }

    boolean hasPassed(long logPosition) {
        return passedPosition >= logPosition;
    }

    boolean isLagging(ResourceId resourceId) {
        return laggingPartitions.get(world.getPartition(resourceId));
    }

    boolean hasStalePartitions() {
        return !stalePartitions.isEmpty();
    }

    boolean isStale(ResourceId resourceId) {
        return hasStalePartitions() && stalePartitions.get(world.getPartition(resourceId));
    }

    /** Returns a number that increases whenever {@link #isStale} changes. */
    long getChangeCount() {
        return changeCount;
    }

    /** {@code listener} runs whenever {@link #isStale} changes. */
    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    /** Determines the lagging partitions. Call it once per {@link #CHECK_INTERVAL}. */
    void checkPartitions() {
        long expectedPosition = recentPositions.removeLong(0);
        recentPositions.add(highestPosition);
        int staleCount = stalePartitions.cardinality();
        for (int partition = 0; partition < recoveryPositions.length; partition++) {
            if (source.getPartitionWatermark(partition) < expectedPosition) {
                laggingPartitions.set(partition);
                stalePartitions.set(partition);
            } else if (laggingPartitions.get(partition)) {
                laggingPartitions.clear(partition);
                recoveryPositions[partition] = highestPosition;
                position = Math.min(position, source.getPartitionWatermark(partition));
            }
        }
        lagCounter.add(stalePartitions.cardinality() - staleCount);
        reportChangeFrom(staleCount);
    }

    /** Returns the present frontier. The caller must publish all edits up to it before the next frame is built. */
    long advancePosition() {
        if (!laggingPartitions.get(slowestPartition) && source.getPartitionWatermark(slowestPartition) == position) {
            clearRecoveredPartitions();
            return position;
        }
        position = highestPosition;
        for (int partition = 0; partition < recoveryPositions.length; partition++) {
            long watermark = source.getPartitionWatermark(partition);
            if (watermark < position && !laggingPartitions.get(partition)) {
                position = watermark;
                slowestPartition = partition;
            }
        }
        passedPosition = Math.max(passedPosition, position);
        clearRecoveredPartitions();
        return position;
    }

    private void clearRecoveredPartitions() {
        int staleCount = stalePartitions.cardinality();
        for (int index = stalePartitions.nextSetBit(0); index >= 0; index = stalePartitions.nextSetBit(index + 1)) {
            if (!laggingPartitions.get(index) && position >= recoveryPositions[index]) {
                stalePartitions.clear(index);
            }
        }
        reportChangeFrom(staleCount);
    }

    private void reportChangeFrom(int previousStaleCount) {
        if (stalePartitions.cardinality() != previousStaleCount) {
            changeCount++;
            staleGauge.set(stalePartitions.cardinality());
            listeners.forEach(Runnable::run);
        }
    }
}
