package dev.wildhearth.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.checker.Invariant;
import dev.wildhearth.checker.Verdict;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.cache.ChunkCache;
import dev.wildhearth.protocol.ChunkSnapshot;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.SimulatedChunkCache;
import dev.wildhearth.simulator.workload.Town;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The checker must pass what a client is shown from its cache, and fail a cache that loses changes. */
class ChunkCacheTest {
    private final SimulatedChunkCache cache = new SimulatedChunkCache();

    @Test
    void showsSavedVersionsFromCache() {
        assertThat(restartClient(cache).violations()).isEmpty();
    }

    @Test
    void detectsCacheThatLosesChanges() {
        var brokenCache = new ChunkCache() {
            @Override
            public CompletableFuture<List<ChunkSnapshot>> loadChunks(ByteString worldId, List<Coordinates> chunks) {
                return cache.loadChunks(worldId, chunks);
            }

            @Override
            public void storeChunk(ByteString worldId, ChunkSnapshot chunk) {
                cache.storeChunk(worldId, chunk.toBuilder().clearBlockChanges().build());
            }
        };

        assertThat(restartClient(brokenCache).violationCounts()).containsKey(Invariant.NO_UNSAVED_VIEWS);
    }

    private static Verdict restartClient(ChunkCache cache) {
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
