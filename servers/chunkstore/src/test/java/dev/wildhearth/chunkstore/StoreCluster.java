package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.cluster.store.StoreReadClient;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Simulated chunk stores on a {@link ModelLog}, with one of each client. Stores 0 to 2 hold all partitions at first. */
final class StoreCluster {
    static final WorldSettings WORLD = new WorldSettings(7, 1, 100, 4, 0, 1);
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** A small cache and a low compaction threshold, so that short tests evict and compact. */
    static final ChunkStoreSettings SETTINGS = new ChunkStoreSettings(
            128 << 10, 32 << 20, Duration.ofMillis(600), 8, 256 << 10, Duration.ofHours(1), 1 << 20, 2);

    private static final Map<ResourceId, byte[]> GENERATED_TERRAIN = new ConcurrentHashMap<>();

    final Simulation simulation;
    final ModelLog log = new ModelLog(WORLD);
    final List<Store> stores = new ArrayList<>();
    final MutablePartitionView clientView = new MutablePartitionView(0, 1, 2);
    final MutablePartitionView adminView = new MutablePartitionView(0, 1, 2);
    final StoreReadClient reader;
    final CheckedViewer viewer;
    final StoreAdminClient admin;

    /** A store node. The clients are in the zone of store 0, and so prefer it. */
    final class Store {
        final SimulatedNode node = simulation.addNode(new NodeId(Role.CHUNKSTORE, stores.size()));
        RowStore rows;
        MutablePartitionView view;
        ModelLog.Feed feed;
        ChunkStoreServer server;
        ChunkStoreSettings settings = SETTINGS;
        UnaryOperator<EventLoop> loopDecorator = UnaryOperator.identity();

        void restartOn(RowStore newRows) {
            node.crash();
            NodeContext started = node.start();
            var context = new NodeContext(
                    started.nodeId(),
                    loopDecorator.apply(started.loop()),
                    started.network(),
                    started.topology(),
                    started.disk(),
                    started.random(),
                    started.metrics(),
                    started.slowNodes());
            rows = newRows;
            view = new MutablePartitionView(0, 1, 2);
            try {
                server = new ChunkStoreServer(
                        context,
                        WORLD,
                        settings,
                        rows,
                        view,
                        listener -> feed = log.new Feed(context.loop(), listener));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        MemoryRowStore getMemoryRows() {
            return (MemoryRowStore) rows;
        }

        long getMetric(String name) {
            return node.getMetrics().getValue(name);
        }

        long getFlushedPosition() {
            return feed.flushedPositions.size() < WORLD.partitionCount()
                    ? -1
                    : Collections.min(feed.flushedPositions.values());
        }

        void waitUntilServing() {
            waitUntil(() -> server.getState() == Server.State.SERVING);
        }
    }

    StoreCluster(long seed) {
        simulation = new Simulation(seed);
        for (int index = 0; index < 4; index++) {
            stores.add(new Store());
            stores.getLast().restartOn(new MemoryRowStore());
        }
        NodeContext client = simulation.addNode(new NodeId(Role.GATEWAY, 0)).start();
        reader = new StoreReadClient(client, WORLD, clientView);
        viewer = new CheckedViewer(client, clientView, log);
        admin = new StoreAdminClient(
                simulation.addNode(new NodeId(Role.ADMIN, 0)).start(), WORLD, adminView);
        stores.forEach(Store::waitUntilServing);
        simulation.runFor(Duration.ofMillis(200));
    }

    /** Returns a value that is equal for equal resources, however their blocks were compacted. */
    static List<ByteBuffer> describeContents(Resource resource) {
        Resource copy = ResourceImage.of(resource).toResource();
        var blocks = ByteBuffer.allocate(RandomEdits.BLOCK_COUNT * Integer.BYTES);
        if (copy instanceof Chunk chunk) {
            if (!chunk.hasTerrain()) {
                chunk.setTerrain(Terrain.wrap(generateTerrain(chunk.getId())));
            }
            IntStream.range(0, RandomEdits.BLOCK_COUNT).forEach(index -> blocks.putInt(chunk.getBlock(index)));
            chunk.compactBlocks();
        }
        return List.of(
                ByteBuffer.wrap(ResourceImage.encodeState(copy)),
                blocks.flip(),
                ByteBuffer.wrap(ResourceImage.encodeCustomData(copy)));
    }

    static byte[] generateTerrain(ResourceId chunkId) {
        return GENERATED_TERRAIN.computeIfAbsent(
                chunkId, id -> new TerrainGenerator(WORLD).generateTerrain(id).getEncoding());
    }

    void waitUntil(BooleanSupplier condition) {
        simulation.waitUntil(condition, TIMEOUT);
    }

    <T> T awaitResult(CompletableFuture<T> future) {
        waitUntil(future::isDone);
        return future.join();
    }

    void commitRandomEdits(int editCount) {
        for (int index = 0; index < editCount; index++) {
            RandomEdits.commitEdit(log, simulation.getRandom());
            simulation.runFor(Duration.ofMillis(1));
        }
    }

    /** Reads at the end of the log, and checks the version against the position of the reply. */
    CompletableFuture<ResourceImage> readLatest(ResourceId id) {
        var result = new CompletableFuture<ResourceImage>();
        long minPosition = log.getPosition();
        reader.readResource(id, minPosition, true, (image, position) -> {
            assertThat(position).isGreaterThanOrEqualTo(minPosition);
            assertThat(image.readVersion()).isEqualTo(log.getVersionAt(id, position));
            assertThat(result.complete(image)).as("first reply").isTrue();
        });
        return result;
    }

    void flushAndTruncateLog() {
        stores.subList(0, 3).forEach(store -> waitUntil(() -> store.getFlushedPosition() == log.getPosition()));
        log.truncateTo(log.getPosition());
    }

    Map<ResourceId, List<ByteBuffer>> describeExpectedWorld() {
        var contents = new TreeMap<ResourceId, List<ByteBuffer>>();
        log.getWrittenIds().forEach(id -> contents.put(id, describeContents(log.copyResource(id))));
        return contents;
    }

    Map<ResourceId, List<ByteBuffer>> exportWorld(Store store, long marker) {
        var contents = new TreeMap<ResourceId, List<ByteBuffer>>();
        for (int partition = 0; partition < WORLD.partitionCount(); partition++) {
            awaitResult(admin.exportPartition(
                    store.node.getId(),
                    partition,
                    marker,
                    image -> contents.put(image.resourceId(), describeContents(image.toResource()))));
        }
        return contents;
    }

    List<Long> readAuditPositions(Store store, AuditQuery query) {
        var positions = new ArrayList<Long>();
        for (int partition = 0; partition < WORLD.partitionCount(); partition++) {
            awaitResult(admin.readAuditTrail(
                    store.node.getId(), partition, query, record -> positions.add(record.position())));
        }
        Collections.sort(positions);
        return positions;
    }

    void assertMatchesLog(Store store) {
        store.waitUntilServing();
        assertThat(exportWorld(store, log.appendMarker())).isNotEmpty().isEqualTo(describeExpectedWorld());
    }
}
