package dev.wildhearth.chunkstore;

import com.sun.management.ThreadMXBean;
import dev.wildhearth.cluster.store.ViewProtocol;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of one store's threads under a {@link DenseLoad}, with subscriptions to a third of the players and
 * chunks, and without reads. Arguments: a new directory, a base port, and a file for the feed. A run that finds no such
 * file only writes it, so that the generator's garbage is not measured.
 */
final class SteadyCostBenchmark {
    private static final int BATCHES_PER_MESSAGE = 9;
    private static final int MESSAGES_PER_SECOND = DenseLoad.BATCHES_PER_SECOND / BATCHES_PER_MESSAGE;
    private static final int WARM_UP_SECONDS = 40;
    private static final int MEASURED_SECONDS = 40;
    private static final int END_OF_BATCH = 0;

    private SteadyCostBenchmark() {}

    static void main(String[] arguments) throws IOException {
        Path feedFile = Path.of(arguments[2]);
        if (Files.notExists(feedFile)) {
            writeFeed(feedFile);
            return;
        }
        var spec = new ClusterSpec(3, 3, 1, 1, 3, Integer.parseInt(arguments[1]), false, Map.of());
        ClusterDirectory directory = ClusterInitializer.initializeCluster(Path.of(arguments[0]), spec);
        var store = new BenchmarkStore(directory);
        try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(feedFile), 1 << 20))) {
            for (int length = input.readInt(); length > 0; length = input.readInt()) {
                submitMessage(store, input.readNBytes(length)).join();
            }
            subscribeToResources(BenchmarkStore.startNode(directory, new NodeId(Role.GATEWAY, 0)));
            replayFeed(store, input, WARM_UP_SECONDS);
            Map<String, Long> startNanos = readThreadNanos();
            long startDeltaCount = store.getMetric("store_applied_deltas_total");
            long startBytes = store.getMetric("store_written_bytes_total");
            long startAllocatedBytes = getAllocatedBytes();
            replayFeed(store, input, MEASURED_SECONDS);
            readThreadNanos().forEach((name, nanos) -> {
                long millicores = (nanos - startNanos.getOrDefault(name, 0L)) / MEASURED_SECONDS / 1_000_000;
                System.out.print(millicores > 1 ? "%s: %d millicores%n".formatted(name, millicores) : "");
            });
            long allocatedBytes = getAllocatedBytes() - startAllocatedBytes;
            System.gc();
            System.out.printf(
                    "deltas_per_s=%d written_kb_per_s=%d allocated_mb_per_s=%d cache_mb=%d live_mb=%d%n",
                    (store.getMetric("store_applied_deltas_total") - startDeltaCount) / MEASURED_SECONDS,
                    (store.getMetric("store_written_bytes_total") - startBytes) / MEASURED_SECONDS / 1000,
                    allocatedBytes / MEASURED_SECONDS / 1_000_000,
                    store.getMetric("store_cache_bytes") / 1_000_000,
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1_000_000);
        }
        Runtime.getRuntime().halt(0);
    }

    /** Writes length-prefixed messages. An empty one follows those of the installation. */
    private static void writeFeed(Path file) throws IOException {
        var load = new DenseLoad();
        var messages = new ArrayList<byte[]>();
        load.generateInstallation(batch -> messages.add(encodeBatch(batch)));
        messages.add(new byte[0]);
        for (int count = 0; count < (WARM_UP_SECONDS + MEASURED_SECONDS) * MESSAGES_PER_SECOND; count++) {
            var message = new ByteArrayOutputStream();
            for (int index = 0; index < BATCHES_PER_MESSAGE; index++) {
                message.writeBytes(encodeBatch(load.generateBatch()));
            }
            messages.add(message.toByteArray());
        }
        try (var output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
            for (byte[] message : messages) {
                output.writeInt(message.length);
                output.write(message);
            }
        }
    }

    private static byte[] encodeBatch(Int2ObjectMap<ByteWriter> records) {
        var writer = new ByteWriter();
        records.forEach((partition, deltas) -> {
            writer.writeInt(partition + 1);
            writer.writeBytes(deltas.toByteArray());
        });
        writer.writeInt(END_OF_BATCH);
        return writer.toByteArray();
    }

    private static void replayFeed(BenchmarkStore store, DataInputStream input, int seconds) throws IOException {
        long startNanos = System.nanoTime();
        for (long index = 0; index < (long) seconds * MESSAGES_PER_SECOND; index++) {
            LockSupport.parkNanos(startNanos + index * 1_000_000_000 / MESSAGES_PER_SECOND - System.nanoTime());
            byte[] message = new byte[input.readInt()];
            input.readFully(message);
            submitMessage(store, message).join();
        }
    }

    private static CompletableFuture<Long> submitMessage(BenchmarkStore store, byte[] message) {
        return store.submitMessage((listener, startPosition) -> {
            long position = startPosition;
            for (var reader = new ByteReader(message); reader.hasRemaining(); ) {
                position++;
                for (int key = reader.readInt(); key != END_OF_BATCH; key = reader.readInt()) {
                    listener.onRecord(key - 1, position, 1_800_000_000_000L + position, reader.readBytes());
                }
            }
            return position;
        });
    }

    /** A subscription with {@code nextVersion} 1 needs no snapshot if its resource has no block change, so no terrain is read. */
    private static void subscribeToResources(NodeRuntime gateway) {
        int sideChunks = BenchmarkStore.WORLD.sideChunks();
        Stream<ResourceId> chunkIds = IntStream.range(0, sideChunks * sideChunks / 3)
                .mapToObj(index -> ResourceId.ofChunk(index % sideChunks, index / sideChunks));
        List<ViewProtocol.Command> commands = Stream.concat(
                        LongStream.rangeClosed(1, 8000).mapToObj(ResourceId::ofPlayer), chunkIds)
                .<ViewProtocol.Command>map(id -> new ViewProtocol.Subscribe(id, 1, 0, 1, id.isChunk()))
                .toList();
        var handler = new ConnectionHandler<ViewProtocol.Update>() {
            @Override
            public void onMessage(ViewProtocol.Update update) {}

            @Override
            public void onClose() {
                throw new IllegalStateException("the view connection has closed");
            }
        };
        gateway.submitTask(() -> {
                    Connection<ViewProtocol.Commands> connection = gateway.getContext()
                            .network()
                            .connect(BenchmarkStore.NODE_ID, ViewProtocol.PROTOCOL, handler);
                    connection.send(new ViewProtocol.Commands(commands));
                    return connection;
                })
                .join();
    }

    /** Returns the CPU time by thread name without numbers. It includes the native threads, so it needs Linux. */
    private static Map<String, Long> readThreadNanos() throws IOException {
        var nanosByName = new TreeMap<String, Long>();
        for (Path task : DurableFiles.listDirectory(Path.of("/proc/self/task"))) {
            try {
                String name = Files.readString(task.resolve("comm")).replaceAll("-?#?\\d+|\n", "");
                String statistics = Files.readString(task.resolve("schedstat"));
                nanosByName.merge(name, Long.parseLong(statistics.substring(0, statistics.indexOf(' '))), Long::sum);
            } catch (NoSuchFileException _) {
                // The thread has ended.
            }
        }
        return nanosByName;
    }

    private static long getAllocatedBytes() {
        return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
    }
}
