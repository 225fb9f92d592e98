package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.cluster.log.ComparisonLog;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.RecordFeed;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.operations.PrometheusMetrics;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** A real store on RocksDB that holds all partitions, and whose feed a benchmark supplies. */
final class BenchmarkStore implements ComparisonLog, RecordFeed {
    static final WorldSettings WORLD = new WorldSettings(1, 1, 640, 256, 0, 1);
    static final NodeId NODE_ID = new NodeId(Role.CHUNKSTORE, 0);

    interface Message {
        /** Delivers records after {@code position}, and returns the new end of the log. */
        long deliverRecords(RecordFeed.Listener listener, long position);
    }

    private final NodeRuntime node;
    private final BitSet followedPartitions = new BitSet();
    private RecordFeed.Listener feedListener;
    private long position;
    private volatile boolean isPaused;

    BenchmarkStore(ClusterDirectory directory) throws IOException {
        node = startNode(directory, NODE_ID);
        Path dataDirectory = directory.getDataDirectory(NODE_ID);
        var settings = ChunkStoreSettings.detectDefaults(Files.createDirectories(dataDirectory));
        var rows = new RocksRowStore(dataDirectory, WORLD.partitionCount(), settings.databaseMemoryBytes());
        ChunkStoreServer server = node.submitTask(() -> new ChunkStoreServer(
                        node.getContext(), WORLD, settings, rows, new MutablePartitionView(0), listener -> {
                            feedListener = listener;
                            return this;
                        }))
                .join();
        node.bindPorts(server);
        while (node.submitTask(server::getState).join() != Server.State.SERVING) {
            submitMessage((_, lastPosition) -> lastPosition + 1).join();
        }
    }

    static NodeRuntime startNode(ClusterDirectory directory, NodeId nodeId) {
        return new NodeRuntime(directory, nodeId, failure -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
    }

    /** Blocks while the store has paused its feed. The result is the end of the log after {@code message}. */
    CompletableFuture<Long> submitMessage(Message message) {
        while (isPaused) {
            LockSupport.parkNanos(1_000_000);
        }
        return node.submitTask(() -> {
            position = message.deliverRecords(feedListener, position);
            followedPartitions.stream().forEach(partition -> feedListener.onWatermark(partition, position));
            return position;
        });
    }

    long getMetric(String name) {
        byte[] samples = ((PrometheusMetrics) node.getContext().metrics()).formatSamples();
        return new String(samples, StandardCharsets.UTF_8)
                .lines()
                .filter(line -> line.startsWith("wildhearth_" + name))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    @Override
    public void followPartition(int partition, long startPosition) {
        followedPartitions.set(partition);
    }

    @Override
    public void unfollowPartition(int partition) {
        followedPartitions.clear(partition);
    }

    @Override
    public long getLogPosition() {
        return position;
    }

    @Override
    public void setPaused(boolean newIsPaused) {
        isPaused = newIsPaused;
    }

    @Override
    public void reportFlushed(int partition, long flushedPosition) {}

    @Override
    public void reportUnverified(int partition, long flushedPosition) {}

    @Override
    public ComparisonLog getComparisonLog() {
        return this;
    }

    @Override
    public void appendPartitionMarker(int partition, boolean evictsFences, LongConsumer callback) {}

    @Override
    public void reportAssessment(
            int partition,
            long branchPosition,
            long markerPosition,
            Optional<PartitionHistory.StopReason> stopReason) {}

    @Override
    public void setMismatchListener(IntConsumer mismatchListener) {}

    @Override
    public void reportLost(int partition) {}
}
