package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.chunkstore.cache.ChunkGenerator;
import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.GenerationProgress;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdminTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(3, 4);
    private static final GenerationPlan PLAN = new GenerationPlan(List.of(
            new GenerationPlan.Region(new ChunkRectangle(1, 2, 20, 10), 0),
            new GenerationPlan.Region(new ChunkRectangle(3, 4, 2, 2), 20_000),
            new GenerationPlan.Region(new ChunkRectangle(98, 98, 50, 50), 0)));
    private static final int PLANNED_CHUNK_COUNT = 20 * 10 + 2 * 2;

    private final StoreCluster cluster = new StoreCluster(4);
    private final StoreCluster.Store store = cluster.stores.getFirst();

    @Test
    void exportReflectsMarkerWhileEditsContinue() {
        cluster.commitRandomEdits(1000);
        long marker = cluster.log.appendMarker();
        var expectedWorld = cluster.describeExpectedWorld();
        IntStream.range(0, 90).forEach(_ -> RandomEdits.commitEdit(cluster.log, cluster.simulation.getRandom()));
        cluster.commitRandomEdits(1000);

        assertThat(cluster.stores.subList(0, 3))
                .allSatisfy(
                        copy -> assertThat(cluster.exportWorld(copy, marker)).isEqualTo(expectedWorld));
    }

    @Test
    void censusFindsDuplicateUniqueIdsWithOneStoreDown() {
        for (int playerId = 1; playerId <= 10; playerId++) {
            cluster.log.commitEdit(
                    ResourceId.ofPlayer(playerId),
                    new Mutation.SetSlot(0, 0, ItemStack.of(1, playerId)),
                    new Mutation.SetSlot(0, 2, new ItemStack(2, 1, 1 + playerId % 9)));
        }
        long marker = cluster.log.appendMarker();
        cluster.log.commitEdit(ResourceId.ofPlayer(1), new Mutation.SetSlot(0, 0, ItemStack.EMPTY));
        store.node.crash();

        assertThat(cluster.awaitResult(cluster.admin.takeCensus(marker)))
                .isEqualTo(new Census(marker, new TreeMap<>(Map.of(1, 55L, 2, 10L)), 10, List.of(2L), 10));
    }

    @Test
    void keepsOnlyRenewedMarkerBeyondIdleTimeout() {
        cluster.commitRandomEdits(100);
        long idleMarker = cluster.log.appendMarker();
        long renewedMarker = cluster.log.appendMarker();

        for (int minute = 0; minute < 11; minute++) {
            cluster.admin.renewMarker(renewedMarker);
            cluster.simulation.runFor(Duration.ofMinutes(1));
        }

        assertThat(cluster.exportWorld(store, renewedMarker)).isEqualTo(cluster.describeExpectedWorld());
        assertThatThrownBy(() -> cluster.exportWorld(store, idleMarker)).hasMessageContaining("has expired");
    }

    @Test
    void refusesPositionThatIsNoMarker() {
        cluster.commitRandomEdits(10);

        assertThatThrownBy(() -> cluster.awaitResult(cluster.admin.takeCensus(5)))
                .hasMessageContaining("marker is unknown");
        assertThatThrownBy(() -> cluster.exportWorld(store, 99)).hasMessageContaining("position is not applied");
    }

    @Test
    void filtersAuditTrail() {
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 2));
        cluster.log.commitEdit(ResourceId.ofPlayer(5), new Mutation.SetConnection(1, 1));
        cluster.log.commitEdit(ResourceId.ofChunk(4, 4), new Mutation.SetBlock(1, 2));
        AuditQuery query = AuditQuery.ofPositions(0, cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 3)));

        assertThat(cluster.readAuditPositions(store, query.withPlayer(5))).containsExactly(2L);
        assertThat(cluster.readAuditPositions(store, query.withRectangle(new ChunkRectangle(0, 0, 4, 5))))
                .containsExactly(1L, 4L);
        assertThat(cluster.readAuditPositions(store, query.withTimeRange(3, 4))).containsExactly(3L);
        assertThat(cluster.readAuditPositions(store, AuditQuery.ofPositions(1, 3)))
                .containsExactly(2L, 3L);
    }

    @Test
    void trimsAuditTrailBySizeAndAge() {
        var editPositions = new ArrayList<Long>();
        for (int index = 0; index < 100; index++) {
            editPositions.add(cluster.log.commitEdit(CHUNK_ID, new Mutation.SetCustomData("key", new byte[8192])));
            store.node.getClock().stepWallClock(Duration.ofDays(index % 20 < 10 ? -9 : 18));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
        cluster.simulation.runFor(Duration.ofSeconds(2));
        var positions = new ArrayList<Long>();

        long trimmedPosition = cluster.awaitResult(cluster.admin.readAuditTrail(
                store.node.getId(),
                StoreCluster.WORLD.getPartition(CHUNK_ID),
                AuditQuery.ALL,
                record -> positions.add(record.position())));

        assertThat(positions)
                .hasSizeBetween(16, 32)
                .isEqualTo(editPositions.stream()
                        .filter(position -> position > trimmedPosition)
                        .toList());
        // Two hours of monotonic time pass during the pause.
        store.node.pause();
        store.node.getClock().setRate(2 * 3600);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        store.node.getClock().setRate(1);
        store.node.resume();
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(cluster.readAuditPositions(store, AuditQuery.ofPositions(0, cluster.log.appendMarker())))
                .isEmpty();
    }

    @Test
    void generationKeepsEditsAndPadsWorkerReadsOnly() {
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 77), new Mutation.SetCustomData("key", new byte[3]));

        GenerationProgress progress = cluster.awaitResult(cluster.admin.generateWorld(PLAN, _ -> {}));

        assertThat(progress.chunkCount()).isEqualTo(3 * PLANNED_CHUNK_COUNT);
        var chunk = (Chunk) cluster.awaitResult(cluster.readLatest(CHUNK_ID)).toResource();
        assertThat(chunk.getBlock(1)).isEqualTo(77);
        assertThat(chunk.getTerrain().getEncoding()).isEqualTo(StoreCluster.generateTerrain(CHUNK_ID));
        assertThat(chunk.getCustomData()).containsKey("key");
        assertThat(chunk.getCustomData().get(GenerationPlan.PADDING_KEY))
                .hasSize(20_000 - chunk.getTerrain().getEncoding().length);
        assertThat(store.getMetric("store_computed_terrains_total")).isZero();
        cluster.viewer.subscribe(CHUNK_ID, 0);
        cluster.waitUntil(cluster.viewer::areAllCurrent);
        assertThat(cluster.viewer.resources.get(CHUNK_ID).getCustomData()).isEmpty();
        cluster.assertMatchesLog(store);
    }

    @Test
    void replayedAndCopiedPartitionsRegenerateTheirTerrain() {
        cluster.awaitResult(cluster.admin.generateWorld(PLAN, _ -> {}));

        assertEmptyDiskRegenerates();
        cluster.commitRandomEdits(10);
        cluster.flushAndTruncateLog();
        assertEmptyDiskRegenerates();
    }

    @Test
    void generationResumesAfterRestartWithoutPeers() throws IOException {
        var plan = new GenerationPlan(List.of(new GenerationPlan.Region(new ChunkRectangle(0, 0, 6, 3), 1 << 20)));
        int partition = StoreCluster.WORLD.getPartition(CHUNK_ID);
        ChunkGenerator.Batch firstBatch =
                new ChunkGenerator(StoreCluster.WORLD).generateBatch(partition, GenerationState.createInitial(plan));
        cluster.stores.forEach(other -> other.node.crash());
        store.rows.writeChanges(List.of(firstBatch.nextState().toChange(partition)));

        store.restartOn(store.rows);
        cluster.waitUntil(() -> store.getMetric("store_generated_chunks") == 18);

        assertThat(firstBatch.terrainRows()).hasSize(16);
        assertThat(store.rows.scanRows(Table.GENERATED_TERRAIN, partition, 0, Integer.MAX_VALUE))
                .hasSize(2);
    }

    private void assertEmptyDiskRegenerates() {
        store.restartOn(new MemoryRowStore());
        cluster.waitUntil(() -> store.getMetric("store_generated_chunks") == 0);
        cluster.waitUntil(() -> store.getMetric("store_generated_chunks") == PLANNED_CHUNK_COUNT);
    }
}
