package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.random.RandomGenerator;

/**
 * Measures what one store writes to disk for each small edit of a large chunk, with compaction and the audit trail. Few
 * edits share a chunk and a flush. Arguments: a new directory, {@code chests} or {@code custom}, and the edit count.
 */
final class WriteCostBenchmark {
    private static final int SIDE_CHUNKS = 40;
    private static final int EDITS_PER_FLUSH = 400;

    private WriteCostBenchmark() {}

    static void main(String[] arguments) throws IOException {
        boolean hasChests = arguments[1].equals("chests");
        int editCount = Integer.parseInt(arguments[2]);
        var cluster = new StoreCluster(1);
        RandomGenerator random = cluster.simulation.getRandom();
        StoreCluster.Store store = cluster.stores.getFirst();
        store.settings = ChunkStoreSettings.createDefaults(1L << 30, 100L << 30, 2);
        long memoryBytes = store.settings.databaseMemoryBytes();
        try (var rows = new RocksRowStore(Path.of(arguments[0]), StoreCluster.WORLD.partitionCount(), memoryBytes)) {
            store.restartOn(rows);
            store.waitUntilServing();
            cluster.stores.subList(1, cluster.stores.size()).forEach(peer -> peer.node.crash());
            for (int index = 0; index < SIDE_CHUNKS * SIDE_CHUNKS; index++) {
                cluster.log.commitEdit(
                        ResourceId.ofChunk(index % SIDE_CHUNKS, index / SIDE_CHUNKS),
                        hasChests ? LargeChunks.createChests(random) : LargeChunks.createCustomData(random));
            }
            awaitFlush(cluster, store);

            long startDiskBytes = readDiskBytes();
            long startRowBytes = store.getMetric("store_written_bytes_total");
            for (int index = 1; index <= editCount; index++) {
                var value = new byte[16];
                random.nextBytes(value);
                cluster.log.commitEdit(
                        ResourceId.ofChunk(random.nextInt(SIDE_CHUNKS), random.nextInt(SIDE_CHUNKS)),
                        hasChests
                                ? new Mutation.SetBlock(random.nextInt(1 << 16), random.nextInt(64))
                                : new Mutation.SetCustomData("key-" + random.nextInt(8), value));
                if (index % EDITS_PER_FLUSH == 0) {
                    awaitFlush(cluster, store);
                }
            }
            System.out.printf(
                    "row_bytes_per_edit=%d disk_bytes_per_edit=%d %s%n",
                    (store.getMetric("store_written_bytes_total") - startRowBytes) / editCount,
                    (readDiskBytes() - startDiskBytes) / editCount,
                    rows.readStatistics());
        }
    }

    private static void awaitFlush(StoreCluster cluster, StoreCluster.Store store) {
        cluster.waitUntil(() -> store.getFlushedPosition() == cluster.log.getPosition());
    }

    /** Returns the bytes that the process passed to write calls. It opens no socket. */
    private static long readDiskBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
                .sum();
    }
}
