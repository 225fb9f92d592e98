package dev.wildhearth.chunkstore;

import static dev.wildhearth.chunkstore.ComparisonTest.CHUNK_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.ComparisonTest.WrongRow;
import dev.wildhearth.chunkstore.StoreCluster.Store;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads of only a chunk's blocks, and their effect on a store's cache. */
class TerrainReadTest {
    private final StoreCluster cluster = new StoreCluster(1);
    private final Store preferredStore = cluster.stores.getFirst();
    private final Store thirdStore = cluster.stores.get(2);

    @Test
    void readsBlocksFromLaggingCopyWhileOtherContentsChange() {
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 777));
        long minPosition = cluster.log.getPosition();
        runMillis(100);
        thirdStore.node.crash();
        cluster.stores.get(1).feed.isStalled = true;
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetCustomData("key", new byte[1]));
        runMillis(100);

        CompletableFuture<Resource> read = readBlocks(CHUNK_ID, minPosition);
        runMillis(100);

        assertThat(read).isDone();
        assertHasBlocksOfLog(read.join());
        assertThat(preferredStore.getMetric("store_reads_total")).isOne();
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING_STATE", "WRONG_BLOCK_CHANGE", "WRONG_TERRAIN", "MISSING_TERRAIN"})
    void waitsForSecondCopyWithIntactBlocks(WrongRow kind) throws IOException {
        ComparisonTest.writeResources(cluster);
        thirdStore.node.crash();
        ComparisonTest.writeWrongRow(preferredStore, kind);
        runMillis(1000);

        CompletableFuture<Resource> read = readBlocks(CHUNK_ID, cluster.log.getPosition());
        runMillis(5000);

        assertThat(read).isNotDone();
        thirdStore.restartOn(thirdStore.rows);
        assertHasBlocksOfLog(cluster.awaitResult(read));
        cluster.waitUntil(() -> preferredStore.getMetric("store_damaged_copies_total") > 0);
    }

    /** The states take about half of the cache, and the terrain several times its size. */
    @Test
    void storedTerrainEvictsNoState() {
        var plan = new GenerationPlan(List.of(new GenerationPlan.Region(new ChunkRectangle(0, 0, 10, 8), 0)));
        cluster.awaitResult(cluster.admin.generateWorld(plan, _ -> {}));
        List<ResourceId> chunkIds = IntStream.range(0, 80)
                .mapToObj(index -> ResourceId.ofChunk(index % 10, index / 10))
                .toList();
        editChunks(chunkIds);
        chunkIds.forEach(chunkId -> cluster.awaitResult(readBlocks(chunkId, 0)));
        long diskReadCount = preferredStore.getMetric("store_disk_chunk_reads_total");

        editChunks(chunkIds);

        assertThat(preferredStore.getMetric("store_disk_chunk_reads_total")).isEqualTo(diskReadCount);
    }

    /** A vote from an outdated checksum or version would differ, and the client would ask again. */
    @Test
    void votesAgainWithoutReadingTerrainUntilItChanges() {
        thirdStore.node.crash();
        cluster.clientView.setStores(0, 1);
        cluster.adminView.setStores(0, 1);
        cluster.awaitResult(cluster.admin.generateWorld(
                new GenerationPlan(List.of(new GenerationPlan.Region(new ChunkRectangle(0, 0, 8, 8), 0))), _ -> {}));
        Store voter = cluster.stores.get(1);
        ResourceId chunkId = ResourceId.ofChunk(1, 1);
        assertViewNeedsOneVote(chunkId, voter);
        assertThat(voter.getMetric("store_disk_chunk_reads_total")).isOne();

        assertViewNeedsOneVote(chunkId, voter);

        assertThat(voter.getMetric("store_disk_chunk_reads_total")).isOne();
        for (int blockIndex = 0; blockIndex < 2 * StoreCluster.SETTINGS.compactionBlockCount(); blockIndex++) {
            cluster.log.commitEdit(chunkId, new Mutation.SetBlock(blockIndex, 777));
            runMillis(100);
            assertViewNeedsOneVote(chunkId, voter);
        }
        assertThat(voter.getMetric("store_block_compactions_total")).isPositive();
    }

    private void assertViewNeedsOneVote(ResourceId chunkId, Store voter) {
        long readCount = voter.getMetric("store_reads_total");
        cluster.viewer.subscribe(chunkId, cluster.log.getPosition());
        cluster.waitUntil(cluster.viewer::areAllCurrent);
        cluster.viewer.unsubscribe(chunkId);
        runMillis(100);
        assertThat(voter.getMetric("store_reads_total")).isEqualTo(readCount + 1);
    }

    private void editChunks(List<ResourceId> chunkIds) {
        chunkIds.forEach(chunkId -> cluster.log.commitEdit(chunkId, new Mutation.SetBlock(1, 2)));
        cluster.flushAndTruncateLog();
    }

    private CompletableFuture<Resource> readBlocks(ResourceId chunkId, long minPosition) {
        var result = new CompletableFuture<Resource>();
        cluster.reader.readImage(
                new ReadProtocol.ReadResource(chunkId, true, false, true),
                minPosition,
                image -> result.complete(image.toResource()));
        return result;
    }

    private void assertHasBlocksOfLog(Resource chunk) {
        assertThat(encodeBlocks(chunk)).isEqualTo(encodeBlocks(cluster.log.copyResource(CHUNK_ID)));
    }

    private static ByteBuffer encodeBlocks(Resource chunk) {
        return StoreCluster.describeContents(chunk).get(1);
    }

    private void runMillis(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }
}
