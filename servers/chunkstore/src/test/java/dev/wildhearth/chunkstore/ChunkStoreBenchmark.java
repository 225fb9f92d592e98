package dev.wildhearth.chunkstore;

import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.cluster.store.StoreViewClient;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Measures one store on RocksDB with a synthetic feed, and four gateway clients over TLS, in one process. Arguments: a
 * new directory and a base port. CPU figures include the load generator.
 */
final class ChunkStoreBenchmark implements ViewSource.Listener {
    private static final WorldSettings WORLD = BenchmarkStore.WORLD;
    private static final int GATEWAY_COUNT = 4;
    private static final int RESOURCE_COUNT = 120_000;
    private static final int MESSAGES_PER_SECOND = 500;

    private final BenchmarkStore store;
    private final AtomicLong snapshotCount = new AtomicLong();
    private final long[] versions = new long[RESOURCE_COUNT];
    private final SplittableRandom random = new SplittableRandom(1);

    private ChunkStoreBenchmark(ClusterDirectory directory) throws IOException {
        store = new BenchmarkStore(directory);
    }

    static void main(String[] arguments) throws IOException {
        var spec = new ClusterSpec(3, 3, 1, GATEWAY_COUNT, 3, Integer.parseInt(arguments[1]), false, Map.of());
        ClusterDirectory directory = ClusterInitializer.initializeCluster(Path.of(arguments[0]), spec);
        var benchmark = new ChunkStoreBenchmark(directory);
        var admin = new StoreAdminClient(
                BenchmarkStore.startNode(directory, NodeRuntime.ADMIN_ID).getContext(),
                WORLD,
                new MutablePartitionView(0));
        var plan = new GenerationPlan(List.of(new GenerationPlan.Region(ChunkRectangle.ofWorld(WORLD), 0)));
        measureRate(
                "generated chunks",
                () -> admin.generateWorld(plan, _ -> {}).join().chunkCount());
        for (int deltasPerSecond : new int[] {90_000, 90_000, 90_000, 800_000, 800_000, 2_000_000, 2_000_000}) {
            measureRate("deltas offered at " + deltasPerSecond, () -> benchmark.applyDeltas(deltasPerSecond));
        }
        List<NodeRuntime> gateways = IntStream.range(0, GATEWAY_COUNT)
                .mapToObj(index -> BenchmarkStore.startNode(directory, new NodeId(Role.GATEWAY, index)))
                .toList();
        for (int run = 0; run < 3; run++) {
            measureRate("snapshots", () -> benchmark.subscribeToWorld(gateways));
        }
        System.exit(0);
    }

    private static void measureRate(String name, LongSupplier work) {
        long startCpuNanos = getCpuNanos();
        long startNanos = System.nanoTime();
        long count = work.getAsLong();
        double elapsedNanos = (double) (System.nanoTime() - startNanos);
        System.out.printf(
                "%s: %.0f/s, %.2f cores%n",
                name, count * 1e9 / elapsedNanos, (getCpuNanos() - startCpuNanos) / elapsedNanos);
    }

    private static long getCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private long applyDeltas(int deltasPerSecond) {
        long[] latencies = new long[6 * MESSAGES_PER_SECOND];
        long startNanos = System.nanoTime();
        CompletableFuture<Long> previousMessage = CompletableFuture.completedFuture(0L);
        for (int index = 0; index < latencies.length; index++) {
            LockSupport.parkNanos(startNanos + index * 1_000_000_000L / MESSAGES_PER_SECOND - System.nanoTime());
            CompletableFuture<Long> message = submitMessage(deltasPerSecond / MESSAGES_PER_SECOND);
            latencies[index] = previousMessage.join();
            previousMessage = message;
        }
        Arrays.sort(latencies);
        System.out.printf(
                "message latency p99 %.1f ms, max %.1f ms; ",
                latencies[latencies.length * 99 / 100] / 1e6, latencies[latencies.length - 1] / 1e6);
        return (long) latencies.length * (deltasPerSecond / MESSAGES_PER_SECOND);
    }

    /** Returns the nanoseconds until the event loop has processed the message. */
    private CompletableFuture<Long> submitMessage(int deltaCount) {
        var records = new Int2ObjectOpenHashMap<ByteWriter>();
        for (int index = 0; index < deltaCount; index++) {
            ResourceDelta delta = createDelta();
            ResourceDelta.CODEC.write(
                    records.computeIfAbsent(WORLD.getPartition(delta.resourceId()), _ -> new ByteWriter()), delta);
        }
        long submitNanos = System.nanoTime();
        return store.submitMessage((listener, position) -> {
                    records.forEach((partition, deltas) ->
                            listener.onRecord(partition, position + 1, position + 1, deltas.toByteArray()));
                    return position + 1;
                })
                .thenApply(_ -> System.nanoTime() - submitNanos);
    }

    /** Half of the deltas set a player's slot and half a block. The busiest 1% of resources get 10% of them. */
    private ResourceDelta createDelta() {
        int index = (int) (RESOURCE_COUNT * Math.pow(random.nextDouble(), 2));
        boolean isPlayer = index % 2 == 0;
        ResourceId id = isPlayer
                ? ResourceId.ofPlayer(index + 1L)
                : ResourceId.ofChunk(index % WORLD.sideChunks(), index / WORLD.sideChunks());
        long version = ++versions[index];
        List<Mutation> mutations = isPlayer
                ? List.of(
                        new Mutation.SetSlot(0, random.nextInt(36), ItemStack.of(1, 1 + random.nextInt(64))),
                        new Mutation.RecordOutcome(version, Outcome.SAVED))
                : List.of(new Mutation.SetBlock(45_056 + random.nextInt(4096), random.nextInt(20)));
        return new ResourceDelta(
                id, version, new FencingToken(1_000_000), new ResourceDelta.Cause(index, version, 1, 2), mutations);
    }

    /** Subscribes to every chunk once. Most are not in the store's cache, although they may be in the page cache. */
    private long subscribeToWorld(List<NodeRuntime> gateways) {
        int chunkCount = WORLD.sideChunks() * WORLD.sideChunks();
        snapshotCount.set(0);
        var closeTasks = new ArrayList<Runnable>();
        for (NodeRuntime gateway : gateways) {
            NodeContext context = gateway.getContext();
            StoreViewClient client = gateway.submitTask(
                            () -> new StoreViewClient(context, WORLD, new MutablePartitionView(0), this))
                    .join();
            context.loop().execute(() -> {
                for (int index = context.nodeId().index(); index < chunkCount; index += GATEWAY_COUNT) {
                    client.subscribe(ResourceId.ofChunk(index % WORLD.sideChunks(), index / WORLD.sideChunks()), 0);
                }
            });
            closeTasks.add(() -> context.loop().execute(client::close));
        }
        while (snapshotCount.get() < chunkCount) {
            LockSupport.parkNanos(5_000_000);
        }
        closeTasks.forEach(Runnable::run);
        return chunkCount;
    }

    @Override
    public void onSnapshot(ResourceImage image, long snapshotPosition) {
        snapshotCount.incrementAndGet();
    }

    @Override
    public void onDelta(ResourceDelta delta, long deltaPosition) {}

    @Override
    public void onWatermarkAdvanced() {}
}
