package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.DatabaseFiles;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the real database files of all three stores, when the log no longer has the records. */
class RocksDamageTest {
    private static final String TABLE_FILES = ".*\\.sst";
    private static final int CHUNKS_PER_PARTITION = 3;

    private final StoreCluster cluster = new StoreCluster(5);
    private final List<StoreCluster.Store> stores = cluster.stores.subList(0, 3);

    @TempDir
    private Path directory;

    @BeforeEach
    void populateStores() throws IOException {
        startStores();
        for (int partition = 0; partition < StoreCluster.WORLD.partitionCount(); partition++) {
            for (ResourceId chunkId : listChunks(partition)) {
                cluster.log.commitEdit(chunkId, new Mutation.SetCustomData("key", createValue(chunkId)));
            }
        }
        cluster.flushAndTruncateLog();
        // Recovery moves the rows from the write-ahead log into table and blob files.
        startStores();
        stores.forEach(StoreCluster.Store::waitUntilServing);
        stopStores();
    }

    @AfterEach
    void stopStores() throws IOException {
        for (StoreCluster.Store store : stores) {
            store.node.crash();
            store.rows.close();
        }
    }

    @Test
    void damagedTableFileOnEveryStoreCostsOneCopyEach() throws IOException {
        for (int index = 0; index < stores.size(); index++) {
            damagePartition(index, TABLE_FILES, index);
        }

        startStores();

        waitUntilRepaired();
        assertThat(stores).allMatch(store -> store.getMetric("store_damaged_copies_total") == 1);
        cluster.waitUntil(() -> stores.stream().noneMatch(store -> store.rows.hasQuarantine()));
    }

    @Test
    void damagedAuditFileOnEveryStoreCostsNoCopyAndNoRecord() throws IOException {
        for (int index = 0; index < stores.size(); index++) {
            damagePartition(index, ".*\\.blob", index);
        }

        startStores();

        waitUntilRepaired();
        for (StoreCluster.Store store : stores) {
            assertThat(store.getMetric("store_damaged_copies_total")).isZero();
            assertThat(store.getMetric("store_partial_losses_total")).isEqualTo(1);
            assertThat(cluster.readAuditPositions(store, AuditQuery.ALL)).hasSize(4 * CHUNKS_PER_PARTITION);
        }
    }

    @Test
    void filesThatPreventAnOpenOnEveryStoreCostNoCopy() throws IOException {
        Files.delete(getFiles(0).findNewestFile("CURRENT"));
        DatabaseFiles.modifyFile(getFiles(1).findNewestFile("MANIFEST-.*"), bytes -> Arrays.fill(bytes, (byte) 0));
        Files.delete(getFiles(2).findNewestFile("MANIFEST-.*"));

        startStores();

        waitUntilRepaired();
        assertThat(stores).allMatch(store -> store.getMetric("store_damaged_copies_total") == 0);
    }

    @Test
    void missingTableFileOnEveryStoreCostsOnlyThePartitionThatItCovers() throws IOException {
        startStores();
        stores.forEach(StoreCluster.Store::waitUntilServing);
        for (int index = 0; index < stores.size(); index++) {
            var rows = stores.get(index).rows;
            rows.ingestRows(Table.STATE, index, rows.scanRows(Table.STATE, index, 0, Integer.MAX_VALUE));
        }
        stopStores();
        for (int index = 0; index < stores.size(); index++) {
            Files.delete(getFiles(index).findNewestFile(TABLE_FILES));
        }

        startStores();

        waitUntilRepaired();
        assertThat(stores).allMatch(store -> store.getMetric("store_damaged_copies_total") == 1);
    }

    @Test
    void damagedTerrainIsGeneratedAgainAndCostsNoCopy() throws IOException {
        startStores();
        var plan = new GenerationPlan(List.of(new GenerationPlan.Region(new ChunkRectangle(0, 0, 2, 2), 0)));
        stores.forEach(StoreCluster.Store::waitUntilServing);
        cluster.awaitResult(cluster.admin.generateWorld(plan, _ -> {}));
        stopStores();
        ResourceId chunkId = ResourceId.ofChunk(1, 1);
        byte[] terrain = StoreCluster.generateTerrain(chunkId);
        for (int index = 0; index < stores.size(); index++) {
            getFiles(index).flipBitIn(TABLE_FILES, terrain);
        }

        startStores();

        assertThat(cluster.awaitResult(cluster.readLatest(chunkId)).terrain()).isEqualTo(terrain);
        assertThat(stores).allMatch(store -> store.getMetric("store_damaged_copies_total") == 0);
        cluster.awaitResult(cluster.admin.generateWorld(plan, _ -> {}));
        StoreCluster.Store repairedStore = stores.stream()
                .filter(store -> store.getMetric("store_partial_losses_total") > 0)
                .findFirst()
                .orElseThrow();
        int partition = StoreCluster.WORLD.getPartition(chunkId);
        assertThat(repairedStore.rows.readValue(Table.GENERATED_TERRAIN, partition, chunkId.value()))
                .isEqualTo(terrain);
    }

    @Test
    void twoDamagedCopiesStayOnDiskAndStopNothingElse() throws IOException {
        damagePartition(0, TABLE_FILES, 1);
        damagePartition(1, TABLE_FILES, 1);
        startStores();
        List<StoreCluster.Store> damagedStores = stores.subList(0, 2);
        damagedStores.forEach(store -> cluster.waitUntil(() -> store.getMetric("store_damaged_partitions") == 1));

        startStores();
        cluster.simulation.runFor(Duration.ofMinutes(1));

        for (StoreCluster.Store store : damagedStores) {
            assertThat(store.getMetric("store_damaged_partitions")).isEqualTo(1);
            assertThat(store.getMetric("store_unserved_partitions")).isEqualTo(1);
            assertThat(store.rows.scanRows(Table.STATE, 1, 0, Integer.MAX_VALUE))
                    .hasSize(CHUNKS_PER_PARTITION);
            assertThat(DurableFiles.listDirectory(
                            getFiles(stores.indexOf(store)).directory().resolve("rocksdb-corrupt")))
                    .isNotEmpty();
        }
        cluster.clientView.setStores(2);
        for (ResourceId chunkId : listChunks(1)) {
            assertThat(cluster.awaitResult(cluster.readLatest(chunkId)).readVersion())
                    .isEqualTo(cluster.log.copyResource(chunkId).getVersion());
        }
    }

    private void waitUntilRepaired() {
        for (StoreCluster.Store store : stores) {
            cluster.waitUntil(() -> store.getMetric("store_repairs_total") > 0);
        }
        cluster.simulation.runFor(Duration.ofSeconds(5));
        stores.forEach(cluster::assertMatchesLog);
    }

    private void startStores() throws IOException {
        stopStores();
        for (int index = 0; index < stores.size(); index++) {
            stores.get(index)
                    .restartOn(new RocksRowStore(
                            getFiles(index).directory(),
                            StoreCluster.WORLD.partitionCount(),
                            StoreCluster.SETTINGS.databaseMemoryBytes()));
        }
    }

    private DatabaseFiles getFiles(int storeIndex) {
        return new DatabaseFiles(directory.resolve("store-" + storeIndex));
    }

    /** The middle chunk's value shares no block with another partition. */
    private void damagePartition(int storeIndex, String namePattern, int partition) throws IOException {
        byte[] value = createValue(listChunks(partition).get(1));
        getFiles(storeIndex).flipBitIn(namePattern, Arrays.copyOfRange(value, 1000, 1016));
    }

    private static List<ResourceId> listChunks(int partition) {
        return IntStream.range(0, 100 * 100)
                .mapToObj(index -> ResourceId.ofChunk(index % 100, index / 100))
                .filter(chunkId -> StoreCluster.WORLD.getPartition(chunkId) == partition)
                .limit(CHUNKS_PER_PARTITION)
                .sorted()
                .toList();
    }

    private static byte[] createValue(ResourceId chunkId) {
        byte[] value = new byte[8 << 10];
        new SplittableRandom(chunkId.value()).nextBytes(value);
        return value;
    }
}
