package dev.wildhearth.console.map;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MapLayersTest {
    private static final WorldSettings WORLD = new WorldSettings(1, 1, 2, 4, 0, 0);

    @Test
    void showsEditsAndSharesReadsBetweenViewers() {
        var position = new BlockPosition(19, 230, 5);
        var chunk = Resource.createInitial(position.getChunkId());
        var edit = new Mutation.SetBlock(position.getBlockIndex(), 0x0102);
        chunk.apply(edit);
        chunk.advanceVersion(List.of(edit));
        var terrainReads = ConcurrentHashMap.<ResourceId>newKeySet();
        var readCount = new AtomicInteger();
        var isStoreReady = new CompletableFuture<Boolean>();
        var terrain = new CurrentTerrain(WORLD, Runnable::run, (chunkId, _, includesTerrain, callback) -> {
            readCount.incrementAndGet();
            if (includesTerrain) {
                terrainReads.add(chunkId);
            }
            var image = ResourceImage.of(chunkId.equals(chunk.getId()) ? chunk : Resource.createInitial(chunkId));
            var _ = isStoreReady.thenRun(() -> callback.onRead(image, 0));
        });

        var firstTile = terrain.fetchTile(0, 0);
        var secondTile = terrain.fetchTile(0, 0);
        isStoreReady.complete(true);

        int offset = 3 * (position.z() * CurrentTerrain.TILE_SIDE + position.x());
        assertThat(Arrays.copyOfRange(firstTile.join(), offset, offset + 3)).containsExactly(230, 2, 1);
        assertThat(secondTile.join()).isEqualTo(firstTile.join());
        assertThat(terrainReads).containsExactly(chunk.getId());
        assertThat(readCount).hasValue(5);
    }

    @Test
    void listsACrossingEntityOnceOrAsDeparted() {
        var resting = new EntityLayer.EncodedMotion(0, 0, 0, 0, List.of());
        var outdated = new EntityLayer.Entity("1", 2, "0", false, resting);
        var current =
                new EntityLayer.Entity("1", 2, "0", false, new EntityLayer.EncodedMotion(0, 0, 0, 190, List.of()));
        List<EntityLayer.Departure> departures = List.of(
                new EntityLayer.Departure("1", 190),
                new EntityLayer.Departure("2", 190),
                new EntityLayer.Departure("3", 100));
        var layer = new EntityLayer(
                chunkId -> CompletableFuture.completedFuture(new EntityLayer.ChunkEntities(
                        List.of(chunkId.getChunkX() == 1 ? current : outdated), departures)),
                () -> CompletableFuture.completedFuture(10_000L));

        assertThat(layer.fetchEntities(new ChunkRectangle(0, 0, 3, 1)).join())
                .isEqualTo(new EntityLayer.Entities(10_000, List.of(current), List.of("2")));
    }

    @Test
    void samplesEverySecondColumnAtNextLevel() {
        var terrain = new GeneratedTerrain(WorldSettings.DEFAULTS);
        byte[] fineTile = terrain.renderTile(3, 2, 4);
        byte[] coarseTile = terrain.renderTile(4, 1, 2);

        for (int x = 0; x < GeneratedTerrain.TILE_SIDE / 2; x++) {
            assertThat(coarseTile[3 * x]).isEqualTo(fineTile[6 * x]).isNotZero();
        }
    }

    @Test
    void listsOverlappingCellsUpToLimit() {
        assertThat(LeaseLayer.listCells(new ChunkRectangle(7, 9, 2, 7), 8, 2))
                .containsExactly(ResourceId.ofChunk(0, 8), ResourceId.ofChunk(8, 8));
        assertThat(LeaseLayer.listCells(new ChunkRectangle(0, 0, 1 << 20, 1 << 20), 1, 2048))
                .isEmpty();
    }
}
