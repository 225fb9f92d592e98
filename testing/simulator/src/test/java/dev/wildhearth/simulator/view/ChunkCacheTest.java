package dev.wildhearth.simulator.view;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.Invariant;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.cache.ChunkCache;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.SimulatedChunkCache;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.Terrain;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The checker must pass what a client is shown from its cache, and fail a wrong chunk from it. */
class ChunkCacheTest {
    private final SimulatedChunkCache cache = new SimulatedChunkCache();

    @Test
    void showsSavedVersionsFromCache() {
        assertThat(restartClient(cache).violations()).isEmpty();
    }

    @Test
    void replacesChunkWhoseChangesCacheHasLost() {
        assertThat(restartClient(createBrokenCache(ChunkSnapshot.Builder::clearBlockChanges))
                        .violations())
                .isEmpty();
    }

    /** A gateway compares no checksum of a chunk that was never edited. */
    @Test
    void detectsCacheThatAltersUneditedChunks() {
        assertThat(restartClient(createBrokenCache(chunk -> chunk.addBlockChanges(0x1_FFFF)))
                        .violationCounts())
                .containsKey(Invariant.NO_UNSAVED_VIEWS);
    }

    @Test
    void downloadsNoChunkThatDiffersOnlyInItsCompaction() {
        var changeCountsByChunk = new HashMap<ChunkCache.Coordinates, Integer>();
        ClientSettings settings = ClientSettings.DEFAULTS
                .withViewRadiusChunks(1)
                .withChunkCache(createBrokenCache(chunk -> {
                    changeCountsByChunk.put(
                            new ChunkCache.Coordinates(chunk.getChunkX(), chunk.getChunkZ()),
                            chunk.getBlockChangesCount());
                    return compactChunk(chunk);
                }));
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.startClient(1, settings);
            cluster.runMillis(2000);
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(500);
            player.getSdk().close();
            assertThat(changeCountsByChunk.values())
                    .as("cached chunks whose compaction differs from the gateway's encoding")
                    .filteredOn(changeCount -> changeCount > 0)
                    .hasSameSizeAs(Town.listCorners(0));
            long snapshotCount = cluster.servers.sumMetric("gateway_chunk_snapshots_total");

            PlayerClient successor = cluster.startClient(1, settings);
            cluster.runMillis(2000);

            assertThat(successor.getView().getLoadedChunkCount()).isEqualTo(9);
            assertThat(cluster.servers.sumMetric("gateway_chunk_snapshots_total"))
                    .isEqualTo(snapshotCount);
            cluster.assertInvariantsHold();
        }
    }

    private static ChunkSnapshot.Builder compactChunk(ChunkSnapshot.Builder chunk) {
        int[] changes =
                chunk.getBlockChangesList().stream().mapToInt(Integer::intValue).toArray();
        Terrain terrain = Terrain.wrap(chunk.getTerrain().toByteArray()).withChanges(changes);
        return chunk.clearBlockChanges().setTerrain(ByteString.copyFrom(terrain.getEncoding()));
    }

    private ChunkCache createBrokenCache(UnaryOperator<ChunkSnapshot.Builder> damage) {
        return new ChunkCache() {
            @Override
            public CompletableFuture<List<ChunkSnapshot>> loadChunks(ByteString worldId, List<Coordinates> chunks) {
                return cache.loadChunks(worldId, chunks);
            }

            @Override
            public void storeChunk(ByteString worldId, ChunkSnapshot chunk) {
                cache.storeChunk(worldId, damage.apply(chunk.toBuilder()).build());
            }
        };
    }

    private static CheckResult restartClient(ChunkCache cache) {
        ClientSettings settings =
                ClientSettings.DEFAULTS.withViewRadiusChunks(1).withChunkCache(cache);
        try (var cluster = new TestCluster()) {
            PlayerClient player = cluster.startClient(1, settings);
            cluster.runMillis(2000);
            cluster.saveEdit(player, Town.changeAllChunks());
            cluster.runMillis(500);
            player.getSdk().close();
            cluster.startClient(1, settings);
            cluster.runMillis(2000);
            return cluster.verifyRun();
        }
    }
}
