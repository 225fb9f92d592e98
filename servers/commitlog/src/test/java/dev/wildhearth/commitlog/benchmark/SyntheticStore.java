package dev.wildhearth.commitlog.benchmark;

import dev.wildhearth.cluster.log.LoadStep;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.log.RecordFeed;
import dev.wildhearth.cluster.log.RecordFeedClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Follows its partitions of the initial map, discards their records and reports them as flushed. */
final class SyntheticStore implements RecordFeed.Listener {
    // The schedule of a real store, so that the log retains as many records.
    private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(8);
    private static final int FLUSH_GROUP_COUNT = 12;

    private final Map<Integer, Long> watermarks = new HashMap<>();
    private long receivedBytes;
    private int flushGroup;

    SyntheticStore(NodeContext context, WorldSettings world) {
        var feed = new RecordFeedClient(context, this);
        PartitionMap map = PartitionMap.createInitial(context.topology(), world.partitionCount());
        for (int partition = 0; partition < world.partitionCount(); partition++) {
            if (map.assignments().get(partition).servingStores().contains(context.nodeId())) {
                feed.followPartition(partition, world.getInitialCounter());
            }
        }
        context.loop().scheduleRepeating(FLUSH_INTERVAL.dividedBy(FLUSH_GROUP_COUNT), () -> flushNextGroup(feed));
    }

    long getReceivedBytes() {
        return receivedBytes;
    }

    @Override
    public void onRecord(int partition, long position, long wallClockMillis, byte[] deltas) {
        receivedBytes += deltas.length;
    }

    @Override
    public void onLoadStep(int partition, long position, LoadStep step) {
        throw new AssertionError("unexpected load step: position=" + position);
    }

    @Override
    public void onMarker(int partition, long position) {}

    @Override
    public void onWatermark(int partition, long position) {
        watermarks.put(partition, position);
    }

    @Override
    public void onTruncated(int partition) {
        throw new IllegalStateException("the feed fell behind the log's retention: partition=" + partition);
    }

    private void flushNextGroup(RecordFeed feed) {
        flushGroup = (flushGroup + 1) % FLUSH_GROUP_COUNT;
        watermarks.forEach((partition, position) -> {
            if (partition % FLUSH_GROUP_COUNT == flushGroup) {
                feed.reportFlushed(partition, position);
            }
        });
    }
}
