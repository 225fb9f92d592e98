package dev.wildhearth.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContentCacheTest {
    private static final int CACHE_BYTES = 64 << 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ContentCache cache = new ContentCache(
            CACHE_BYTES,
            new Simulation(1).addNode(new NodeId(Role.GATEWAY, 0)).start().metrics());

    @Test
    void evictsLeastRecentlyUsedContents() {
        List<ChunkEntry> entries =
                Stream.of(0, 1, 2, 3).map(ContentCacheTest::createEntry).toList();
        entries.subList(0, 3).forEach(entry -> putTerrain(entry, 20_000));

        cache.findContents(entries.getFirst());
        putTerrain(entries.getLast(), 20_000);

        assertThat(entries).map(entry -> entry.contents != null).containsExactly(true, false, true, true);
    }

    @Test
    void keepsEachTerrainIntactWhilePagesAreReused() throws Exception {
        var entries = new ArrayList<ChunkEntry>();
        var terrains = new byte[30][];
        while (entries.size() < terrains.length) {
            entries.add(createEntry(entries.size()));
        }
        int hitCount = 0;

        for (int step = 0; step < 3000; step++) {
            int index = random.nextInt(terrains.length);
            ChunkEntry entry = entries.get(index);
            if (random.nextInt(8) == 0) {
                cache.evictContents(entry);
            } else if (random.nextBoolean()) {
                terrains[index] = putTerrain(entry, 512 * random.nextInt(20) + random.nextInt(2));
            } else if (cache.findContents(entry) != null) {
                assertThat(readSnapshot(entry).getTerrain().toByteArray()).isEqualTo(terrains[index]);
                hitCount++;
            }
        }

        assertThat(hitCount).isGreaterThan(100);
    }

    @Test
    void returnsMemoryOfLowerLimitAndKeepsNewestTerrainsIntact() throws Exception {
        List<ChunkEntry> entries =
                IntStream.range(0, 600).mapToObj(ContentCacheTest::createEntry).toList();
        var terrains = new byte[entries.size()][];

        for (int round = 0; round < 20; round++) {
            cache.setMaxBytes(4 << 20);
            for (int step = 0; step < 1000; step++) {
                int index = random.nextInt(terrains.length);
                terrains[index] = putTerrain(entries.get(index), random.nextInt(10_000));
            }
            assertThat(cache.getFootprintBytes()).isGreaterThan(2 << 20);
            int maxBytes = random.nextInt(64 << 10, 2 << 20);

            cache.setMaxBytes(maxBytes);

            assertThat(cache.getFootprintBytes()).isBetween(maxBytes - 12_000L, maxBytes + (128L << 10));
            for (int index = 0; index < terrains.length; index++) {
                if (entries.get(index).contents != null) {
                    assertThat(readSnapshot(entries.get(index)).getTerrain().toByteArray())
                            .isEqualTo(terrains[index]);
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50, 2000, 65_536})
    void listsSameChangesAsChunk(int blockCount) throws Exception {
        ChunkEntry entry = createEntry(300);
        var chunk = (Chunk) Resource.createInitial(entry.chunkId);
        int fetchCount = 0;

        for (int step = 1; step <= 400; step++) {
            if (entry.contents == null) {
                ResourceImage image = ResourceImage.of(chunk);
                cache.putContents(entry, image, image.readBlockState().blockChanges());
                fetchCount++;
            }
            List<Mutation> mutations = Stream.<Mutation>generate(
                            () -> new Mutation.SetBlock(random.nextInt(blockCount), random.nextInt(65_536)))
                    .limit(1 + random.nextInt(40))
                    .toList();
            var delta = new ResourceDelta(
                    entry.chunkId, step, new FencingToken(1), new ResourceDelta.Cause(1, step, 1, 1), mutations);
            chunk.apply(delta);
            entry.applyDelta(delta, step);
            cache.applyDelta(entry, delta);

            if (entry.contents != null && random.nextInt(4) == 0) {
                ChunkSnapshot snapshot = readSnapshot(entry);
                assertThat(List.of(snapshot.getChunkX(), snapshot.getChunkZ())).containsExactly(300, 7);
                assertThat(snapshot.getVersion()).isEqualTo(step);
                assertThat(snapshot.getBlockChangesList().stream().sorted())
                        .containsExactlyElementsOf(Arrays.stream(chunk.getBlockChanges())
                                .sorted()
                                .boxed()
                                .toList());
            }
        }

        assertThat(fetchCount > 1).as("evicted for compaction").isEqualTo(blockCount > 2048);
    }

    @Test
    void keepsBlocksOfMovementCheckAtEviction() {
        ChunkEntry entry = createEntry(0);
        entry.blockUserCount = 1;
        putTerrain(entry, 40_000);
        putTerrain(entry, 40_000);
        assertThat(entry.blocks).as("blocks of replaced contents").isNull();

        putTerrain(createEntry(1), 40_000);

        assertThat(entry.contents).isNull();
        assertThat(entry.blocks).isNotNull();
    }

    private static ChunkEntry createEntry(int chunkX) {
        var entry = new ChunkEntry(ResourceId.ofChunk(chunkX, 7));
        entry.confirmUnedited(0);
        return entry;
    }

    private byte[] putTerrain(ChunkEntry entry, int length) {
        var terrain = new byte[length];
        random.nextBytes(terrain);
        cache.putContents(entry, new ResourceImage(entry.chunkId, new byte[0], terrain, new byte[0]), new int[0]);
        return terrain;
    }

    private static ChunkSnapshot readSnapshot(ChunkEntry entry) throws InvalidProtocolBufferException {
        var frame = new FrameBuilder();
        int sizeBytes = entry.contents.writeSnapshot(frame);
        assertThat(sizeBytes).isEqualTo(frame.getSizeBytes());
        return ServerFrame.parser().parseFrom(frame.getBuffer(), 0, sizeBytes).getChunkSnapshots(0);
    }
}
