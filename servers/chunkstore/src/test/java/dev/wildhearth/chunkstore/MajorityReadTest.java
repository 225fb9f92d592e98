package dev.wildhearth.chunkstore;

import static dev.wildhearth.chunkstore.ComparisonTest.CHUNK_ID;
import static dev.wildhearth.chunkstore.ComparisonTest.writeWrongRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.ComparisonTest.WrongRow;
import dev.wildhearth.chunkstore.StoreCluster.Store;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.MachineIndex;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.transport.TransportLimits;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store that the clients prefer has a wrong row with valid checksums. */
class MajorityReadTest {
    private static final int EDIT_INTERVAL_MILLIS = 10;

    private final StoreCluster cluster = new StoreCluster(1);
    private final Store preferredStore = cluster.stores.getFirst();
    private final Store thirdStore = cluster.stores.get(2);

    @BeforeEach
    void writeWorld() {
        ComparisonTest.writeResources(cluster);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "MISSING_MACHINE_INDEX")
    void readWaitsForSecondIntactCopyAndStartsRepair(WrongRow kind) throws IOException {
        leaveOneIntactCopy(kind);

        CompletableFuture<ResourceImage> read = cluster.readLatest(CHUNK_ID);
        runMillis(5000);

        assertThat(read).isNotDone();
        thirdStore.restartOn(thirdStore.rows);
        assertMatchesLog(read);
        assertRepairEnds();
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "MISSING_STATE",
                "WRONG_SLOT",
                "WRONG_BLOCK_CHANGE",
                "WRONG_TERRAIN",
                "MISSING_TERRAIN",
                "HIGHER_VERSION"
            })
    void viewWaitsForSecondIntactCopyAndStartsRepair(WrongRow kind) throws IOException {
        leaveOneIntactCopy(kind);

        cluster.viewer.subscribe(CHUNK_ID, 0);

        assertViewWaitsForThirdStore();
        assertThat(StoreCluster.describeContents(cluster.viewer.resources.get(CHUNK_ID))
                        .subList(0, 2))
                .isEqualTo(StoreCluster.describeContents(cluster.log.copyResource(CHUNK_ID))
                        .subList(0, 2));
        assertRepairEnds();
    }

    @Test
    void readsNoTerrainWithMalformedSection() throws IOException {
        int partition = StoreCluster.WORLD.getPartition(CHUNK_ID);
        preferredStore.node.crash();
        var sections = new ByteReader(preferredStore.rows.readValue(Table.EDITED_TERRAIN, partition, CHUNK_ID.value()));
        var terrain = new ByteWriter();
        while (sections.hasRemaining()) {
            byte[] section = sections.readBytes();
            terrain.writeBytes(Arrays.copyOf(section, section.length / 2));
        }
        preferredStore.rows.writeChanges(
                List.of(new RowChange.Put(Table.EDITED_TERRAIN, partition, CHUNK_ID.value(), terrain.toByteArray())));
        preferredStore.restartOn(preferredStore.rows);
        runMillis(45_000);

        assertMatchesLog(cluster.readLatest(CHUNK_ID));
        assertRepairEnds();
    }

    @Test
    void missingRowConfirmsNoChunkAsUnedited() throws IOException {
        leaveOneIntactCopy(WrongRow.MISSING_STATE);

        cluster.viewer.subscribeToEditedBlocks(CHUNK_ID, 0);

        assertViewWaitsForThirdStore();
    }

    /** No comparison runs, because the other stores' disks are full. */
    @Test
    void viewThatResumesAtOldRowGetsMissedEdit() throws IOException {
        ResourceId playerId = ResourceId.ofPlayer(5000);
        cluster.viewer.subscribe(playerId, 0);
        cluster.waitUntil(cluster.viewer::areAllCurrent);
        cluster.clientView.setStores();
        cluster.log.commitEdit(playerId, new Mutation.SetConnection(1, 1));
        deleteStateRow(playerId);
        cluster.stores.subList(1, 3).forEach(store -> store.getMemoryRows().setFull(true));
        preferredStore.waitUntilServing();

        cluster.clientView.setStores(0, 1, 2);
        runMillis(300);

        assertThat(cluster.viewer.resources.get(playerId).getVersion()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewsChunkThatChangesFasterThanStoresAnswer(boolean isBlocksOnly) {
        cluster.simulation.getNetwork().setDelay(Duration.ofMillis(20), Duration.ofMillis(80));

        if (isBlocksOnly) {
            cluster.viewer.subscribeToBlocks(CHUNK_ID, 0);
        } else {
            cluster.viewer.subscribe(CHUNK_ID, 0);
        }
        for (int index = 0; index < 2000; index++) {
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(index, 777));
            runMillis(1);
        }

        assertThat(cluster.viewer.snapshotCount).isPositive();
        cluster.waitUntil(cluster.viewer::areAllCurrent);
        assertThat(IntStream.range(0, 2000).map(((Chunk) cluster.viewer.resources.get(CHUNK_ID))::getBlock))
                .containsOnly(777);
    }

    @Test
    void listsMachinesThatOneIndexLacks() throws IOException {
        leaveOneIntactCopy(WrongRow.MISSING_MACHINE_INDEX);
        var listing = new CompletableFuture<MachineIndex.Listing>();

        cluster.reader.listMachines(AreaId.ofChunk(CHUNK_ID), List.of(), 0, listing::complete);
        runMillis(1000);

        assertThat(listing).isNotDone();
        thirdStore.restartOn(thirdStore.rows);
        assertThat(cluster.awaitResult(listing).changedChunks())
                .anyMatch(chunk -> chunk.chunkId().equals(CHUNK_ID));
        assertRepairEnds();
    }

    @Test
    void disputedResourceDelaysNoOtherOfItsPartitionForLong() throws IOException {
        leaveOneIntactCopy(WrongRow.WRONG_SLOT);
        List<CompletableFuture<ResourceImage>> disputedReads = IntStream.range(0, 70)
                .mapToObj(_ -> cluster.readLatest(CHUNK_ID))
                .toList();

        CompletableFuture<ResourceImage> otherRead = cluster.readLatest(ResourceId.ofChunk(90, 91));
        runMillis(2000);

        assertThat(otherRead).isDone();
        assertThat(disputedReads).noneMatch(CompletableFuture::isDone);
        assertThat(cluster.log.stopReasons).isEmpty();
    }

    @Test
    void reportsPositionOfLaggingCopyThatMatchesOldRow() throws IOException {
        ResourceId playerId = ResourceId.ofPlayer(5000);
        cluster.stores.get(1).feed.isStalled = true;
        cluster.log.commitEdit(playerId, new Mutation.SetCustomData("key", new byte[1]));
        thirdStore.node.crash();
        deleteStateRow(playerId);
        runMillis(45_000);
        var position = new CompletableFuture<Long>();

        cluster.reader.readResource(playerId, 0, false, (_, readPosition) -> position.complete(readPosition));

        assertThat(cluster.log.getVersionAt(playerId, cluster.awaitResult(position)))
                .isZero();
    }

    @Test
    void readsResourceThatChangesFasterThanStoresAnswer() {
        thirdStore.node.crash();
        cluster.simulation.getNetwork().setDelay(Duration.ofMillis(20), Duration.ofMillis(80));

        CompletableFuture<ResourceImage> read = cluster.readLatest(CHUNK_ID);
        for (int index = 0; index < 1500 && !read.isDone(); index++) {
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, index));
            runMillis(1);
        }

        assertThat(read).isDone();
        assertThat(preferredStore.getMetric("store_comparisons_total")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1100, 0", "1700, 0", "2400, 0", "4000, 0", "0, 450", "0, 600", "1100, 200"})
    void readsChangingResourceWhileOneCopyIsDownAndOneIsSlow(int lagMillis, int linkDelayMillis) {
        delaySecondStore(lagMillis, linkDelayMillis);

        assertReadEndsDuringEdits(7000);
    }

    /** Only the lagging copy can confirm the intact one. */
    @ParameterizedTest
    @ValueSource(ints = {300, 700, 1700, 4300, 7900})
    void readsChangingResourceWhileOneCopyIsWrongAndOneLags(int lagMillis) throws IOException {
        writeWrongRow(preferredStore, WrongRow.WRONG_SLOT);
        thirdStore.feed.lagPositionCount = lagMillis / EDIT_INTERVAL_MILLIS + 3L;
        editUntil(() -> false, 10_000);
        var image = new CompletableFuture<ResourceImage>();

        cluster.reader.readResource(CHUNK_ID, 0, true, (result, _) -> image.complete(result));
        editUntil(image::isDone, 5000 + 2 * lagMillis);

        assertThat(image).isDone();
        assertThat(((Chunk) image.join().toResource()).getContainer(5).getSlots())
                .isEqualTo(((Chunk) cluster.log.copyResource(CHUNK_ID))
                        .getContainer(5)
                        .getSlots());
    }

    /** Only a round that starts after the first answer of both copies has exact hashes. */
    @ParameterizedTest
    @ValueSource(ints = {1100, 1700, 2400})
    void readsChangingResourceFromLaggingCopyThatCompactsDifferently(int lagMillis) {
        preferredStore.settings = ChunkStoreSettings.createDefaults(64 << 20, 1L << 30, 2);
        preferredStore.restartOn(preferredStore.rows);
        IntStream.range(0, 20).forEach(index -> cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(index, 11)));
        runMillis(1000);
        delaySecondStore(lagMillis, 0);

        assertReadEndsDuringEdits(30_000);
    }

    @Test
    void restartedStoreServesAlthoughItsLagIsConstant() {
        preferredStore.restartOn(preferredStore.rows);
        preferredStore.feed.lagPositionCount = 600 / EDIT_INTERVAL_MILLIS;
        preferredStore.feed.isStalled = true;
        editUntil(() -> false, 1000);
        preferredStore.feed.isStalled = false;

        editUntil(() -> preferredStore.server.getState() == Server.State.SERVING, 20_000);

        assertThat(preferredStore.server.getState()).isEqualTo(Server.State.SERVING);
    }

    @Test
    void copiesThatCompactDifferentlyAgreeWithoutComparison() {
        thirdStore.node.crash();
        preferredStore.settings = ChunkStoreSettings.createDefaults(64 << 20, 1L << 30, 2);
        preferredStore.restartOn(preferredStore.rows);
        IntStream.range(0, 20).forEach(index -> cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(index, 11)));
        runMillis(1000);

        assertMatchesLog(cluster.readLatest(CHUNK_ID));
        runMillis(2000);

        assertThat(preferredStore.getMetric("store_comparisons_total")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsOneOfTwoCopiesWhileTheOtherDoesNotAnswer(boolean isPaused) {
        cluster.clientView.setStores(0, 1);
        if (isPaused) {
            preferredStore.node.pause();
        } else {
            preferredStore.node.crash();
        }

        CompletableFuture<ResourceImage> read = cluster.readLatest(CHUNK_ID);
        // Only the keepalive tells a paused store from a slow one.
        runMillis(300
                + (isPaused
                        ? TransportLimits.KEEPALIVE_PERIOD.toMillis() * (TransportLimits.MAX_SILENT_PERIODS + 1)
                        : 0));

        assertThat(read).isDone();
        assertMatchesLog(read);
    }

    @Test
    void readsNoWrongRowWhileOtherOfTwoCopiesIsSlow() throws IOException {
        cluster.clientView.setStores(0, 1);
        leaveOneIntactCopy(WrongRow.WRONG_SLOT);
        cluster.simulation
                .getNetwork()
                .getUplink(cluster.stores.get(1).node.getId())
                .setDelay(Duration.ofMillis(400));

        CompletableFuture<ResourceImage> read = cluster.readLatest(CHUNK_ID);
        runMillis(10_000);

        assertThat(read).isNotDone();
    }

    @Test
    void readsNeitherOfTwoCopiesThatDiffer() throws IOException {
        cluster.clientView.setStores(0, 1);
        leaveOneIntactCopy(WrongRow.WRONG_SLOT);

        CompletableFuture<ResourceImage> read = cluster.readLatest(CHUNK_ID);
        runMillis(10_000);

        assertThat(read).isNotDone();
    }

    private void delaySecondStore(int lagMillis, int linkDelayMillis) {
        Store store = cluster.stores.get(1);
        thirdStore.node.crash();
        store.feed.lagPositionCount = lagMillis / EDIT_INTERVAL_MILLIS;
        cluster.simulation.getNetwork().getUplink(store.node.getId()).setDelay(Duration.ofMillis(linkDelayMillis));
        cluster.simulation.getNetwork().setIngressDelay(store.node.getId(), Duration.ofMillis(linkDelayMillis));
        editUntil(() -> false, 5000);
    }

    private void assertReadEndsDuringEdits(int timeoutMillis) {
        var isCorrect = new CompletableFuture<Boolean>();
        cluster.reader.readResource(
                CHUNK_ID,
                0,
                true,
                (image, position) ->
                        isCorrect.complete(image.readVersion() == cluster.log.getVersionAt(CHUNK_ID, position)));

        editUntil(isCorrect::isDone, timeoutMillis);

        assertThat(isCorrect).isCompletedWithValue(true);
    }

    private void editUntil(BooleanSupplier condition, int timeoutMillis) {
        for (int index = 0; index < timeoutMillis / EDIT_INTERVAL_MILLIS && !condition.getAsBoolean(); index++) {
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, index));
            runMillis(EDIT_INTERVAL_MILLIS);
        }
    }

    private void deleteStateRow(ResourceId id) throws IOException {
        cluster.waitUntil(() -> preferredStore.getFlushedPosition() == cluster.log.getPosition());
        preferredStore.rows.writeChanges(
                List.of(new RowChange.Put(Table.STATE, StoreCluster.WORLD.getPartition(id), id.value(), new byte[0])));
        preferredStore.restartOn(preferredStore.rows);
    }

    private void assertViewWaitsForThirdStore() {
        runMillis(5000);
        assertThat(cluster.viewer.resources).isEmpty();
        thirdStore.restartOn(thirdStore.rows);
        cluster.waitUntil(() -> !cluster.viewer.resources.isEmpty());
        assertThat(cluster.viewer.resources.get(CHUNK_ID).getVersion()).isEqualTo(2);
    }

    private void leaveOneIntactCopy(WrongRow kind) throws IOException {
        thirdStore.node.crash();
        writeWrongRow(preferredStore, kind);
        runMillis(1000);
    }

    private void assertMatchesLog(CompletableFuture<ResourceImage> read) {
        assertThat(StoreCluster.describeContents(cluster.awaitResult(read).toResource()))
                .isEqualTo(StoreCluster.describeContents(cluster.log.copyResource(CHUNK_ID)));
    }

    private void assertRepairEnds() {
        cluster.waitUntil(() -> preferredStore.getMetric("store_damaged_copies_total") > 0);
        cluster.assertMatchesLog(preferredStore);
        assertThat(cluster.log.stopReasons).isEmpty();
    }

    private void runMillis(long millis) {
        cluster.simulation.runFor(Duration.ofMillis(millis));
    }
}
