package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.chunkstore.storage.CorruptionException;
import dev.wildhearth.chunkstore.storage.DatabaseFiles;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs store 0 on real database files. */
class RocksRecoveryTest {
    private static final GenerationPlan PLAN = createPlan(20);

    private final StoreCluster cluster = new StoreCluster(5);
    private final StoreCluster.Store store = cluster.stores.getFirst();

    @TempDir
    private Path directory;

    @BeforeEach
    void populateStore() throws IOException {
        cluster.commitRandomEdits(500);
        cluster.flushAndTruncateLog();
        startStore();
        cluster.awaitResult(cluster.admin.generateWorld(PLAN, _ -> {}));
        cluster.commitRandomEdits(500);
        cluster.flushAndTruncateLog();
        cluster.commitRandomEdits(100);
        stopStore();
    }

    @AfterEach
    void stopStore() throws IOException {
        store.node.crash();
        store.rows.close();
    }

    @Test
    void restartsFromOwnDiskWithoutPeers() throws IOException {
        cluster.clientView.setStores(store.node.getId().index());
        cluster.stores.forEach(other -> other.node.crash());
        startStore();

        cluster.assertMatchesLog(store);
        assertThat(cluster.readAuditPositions(store, AuditQuery.ALL)).hasSize(1100);
        long computedCount = store.getMetric("store_computed_terrains_total");
        assertReadsGeneratedTerrain();
        assertThat(store.getMetric("store_computed_terrains_total")).isEqualTo(computedCount);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(store.getMetric("store_distinct_chunks_read_estimate")).isBetween(20L, 60L);
    }

    @Test
    void stopsWithOpenSnapshotsAndLoads() throws IOException {
        startStore();
        cluster.assertMatchesLog(store);
        cluster.commitRandomEdits(100);
        var isStopped = new AtomicBoolean();

        store.server.stop(() -> isStopped.set(true));

        cluster.waitUntil(isStopped::get);
        cluster.commitRandomEdits(100);
        startStore();
        cluster.assertMatchesLog(store);
    }

    @Test
    void refusesMarkerFromBeforeFailedWriteAndKeepsServing() throws IOException {
        startStore();
        long marker = cluster.log.appendMarker();
        assertThat(cluster.exportWorld(store, marker)).isNotEmpty();
        new DatabaseFiles(directory).failWrite(store.rows);

        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();

        assertThatThrownBy(() -> cluster.exportWorld(store, marker)).hasMessageContaining("marker is unknown");
        cluster.assertMatchesLog(store);
    }

    @Test
    void readsWaitWhileReopenFails() throws IOException {
        startStore();
        Path lockFile = directory.resolve("rocksdb/LOCK");
        Files.delete(lockFile);
        Files.createDirectory(lockFile);
        new DatabaseFiles(directory).failWrite(store.rows);
        cluster.commitRandomEdits(100);
        cluster.waitUntil(() -> store.getMetric("store_write_failures_total") > 1);
        cluster.clientView.setStores(0);
        ResourceId chunkId = ResourceId.ofChunk(19, 19);

        CompletableFuture<ResourceImage> image = cluster.readLatest(chunkId);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        assertThat(image).isNotDone();
        Files.delete(lockFile);

        assertThat(cluster.awaitResult(image).terrain()).isEqualTo(StoreCluster.generateTerrain(chunkId));
        cluster.assertMatchesLog(store);
    }

    @Test
    void damagedRowIsAnErrorAndNotAbsent() throws IOException {
        try (var rows = new RocksRowStore(directory.resolve("single"), StoreCluster.WORLD.partitionCount(), 32 << 20)) {
            rows.ingestRows(Table.PADDING, 0, List.of(new Row(1, new byte[100_000])));
        }
        damageFiles(".sst", 0.5);

        try (var rows = new RocksRowStore(directory.resolve("single"), StoreCluster.WORLD.partitionCount(), 32 << 20)) {

            assertThatThrownBy(() -> rows.readValue(Table.PADDING, 0, 1)).isInstanceOf(CorruptionException.class);
        }
    }

    @ParameterizedTest
    @CsvSource({"CUSTOM_DATA, .sst", "AUDIT, .blob"})
    void repairsDamageInRowsThatNoClientReads(Table table, String fileSuffix) throws IOException {
        byte[] value = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(value);
        long memoryBytes = StoreCluster.SETTINGS.databaseMemoryBytes();
        try (var rows = new RocksRowStore(directory, StoreCluster.WORLD.partitionCount(), memoryBytes)) {
            rows.writeChanges(List.of(new RowChange.Put(table, 0, Long.MAX_VALUE - 1, value)));
        }
        // Recovery moves the row from the write-ahead log into the newest file.
        new RocksRowStore(directory, StoreCluster.WORLD.partitionCount(), memoryBytes).close();
        Path file = Collections.max(listFiles(fileSuffix));
        byte[] contents = Files.readAllBytes(file);
        contents[value.length / 2]++;
        Files.write(file, contents);

        startStore();

        cluster.waitUntil(() -> store.getMetric("store_repairs_total") > 0);
        cluster.assertMatchesLog(store);
    }

    @Test
    void repairsDamageFoundWhileServing() throws IOException {
        startStore();
        cluster.simulation.runFor(Duration.ofSeconds(1));
        int damagedFileCount = listFiles(".sst").size();
        damageFiles(".sst", 0.9);

        assertReadsGeneratedTerrain();

        assertThat(directory.resolve("rocksdb-corrupt")).exists();
        assertMatchesLogAfterRepairs(damagedFileCount);
        cluster.waitUntil(() -> !Files.exists(directory.resolve("rocksdb-corrupt")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"MANIFEST", "CURRENT", ".log", ".sst"})
    void repairsDamagedFiles(String namePart) throws IOException {
        damageFiles(namePart, 1);
        startStore();

        assertReadsGeneratedTerrain();
        cluster.assertMatchesLog(store);
    }

    @ParameterizedTest
    @ValueSource(strings = {"MANIFEST", "CURRENT", ".log", ".sst"})
    void repairsMissingFiles(String namePart) throws IOException {
        for (Path file : listFiles(namePart)) {
            Files.delete(file);
        }
        startStore();

        assertReadsGeneratedTerrain();
        cluster.assertMatchesLog(store);
    }

    @Test
    void newPlanReplacesStoredTerrain() throws IOException {
        startStore();

        cluster.awaitResult(cluster.admin.generateWorld(createPlan(3), _ -> {}));

        int rowCount = 0;
        for (int partition = 0; partition < StoreCluster.WORLD.partitionCount(); partition++) {
            rowCount += store.rows
                    .scanRows(Table.GENERATED_TERRAIN, partition, 0, Integer.MAX_VALUE)
                    .size();
        }
        assertThat(rowCount).isEqualTo(9);
    }

    private static GenerationPlan createPlan(int sideChunks) {
        return new GenerationPlan(
                List.of(new GenerationPlan.Region(new ChunkRectangle(0, 0, sideChunks, sideChunks), 0)));
    }

    private void startStore() throws IOException {
        store.restartOn(new RocksRowStore(
                directory, StoreCluster.WORLD.partitionCount(), StoreCluster.SETTINGS.databaseMemoryBytes()));
        store.waitUntilServing();
    }

    /** An export, or a compaction during it, can find more damage. That repair ends the export's snapshot. */
    private void assertMatchesLogAfterRepairs(int maxRetryCount) {
        store.waitUntilServing();
        long repairCount = store.getMetric("store_repairs_total");
        try {
            cluster.assertMatchesLog(store);
        } catch (CompletionException e) {
            assertThat(store.getMetric("store_repairs_total"))
                    .as("failure=%s", e)
                    .isGreaterThan(repairCount);
            assertThat(e).hasMessageContaining("marker is unknown");
            assertThat(maxRetryCount).isPositive();
            assertMatchesLogAfterRepairs(maxRetryCount - 1);
        }
    }

    private void assertReadsGeneratedTerrain() {
        for (int chunkX = 0; chunkX < 20; chunkX++) {
            ResourceId chunkId = ResourceId.ofChunk(chunkX, 1);
            assertThat(cluster.awaitResult(cluster.readLatest(chunkId)).terrain())
                    .isEqualTo(StoreCluster.generateTerrain(chunkId));
        }
    }

    /** Inverts every 13th byte in the first {@code fraction} of each matching file. */
    private void damageFiles(String namePart, double fraction) throws IOException {
        for (Path file : listFiles(namePart)) {
            byte[] contents = Files.readAllBytes(file);
            for (int offset = 0; offset < contents.length * fraction; offset += 13) {
                contents[offset] = (byte) ~contents[offset];
            }
            Files.write(file, contents);
        }
    }

    private List<Path> listFiles(String namePart) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            List<Path> files = paths.filter(
                            path -> path.getFileName().toString().contains(namePart))
                    .toList();
            assertThat(files).isNotEmpty();
            return files;
        }
    }
}
