package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A small edit of a large resource writes about its own size, and the result is the same. */
class WriteCostTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(3, 4);
    private static final int PARTITION = StoreCluster.WORLD.getPartition(CHUNK_ID);
    private static final ChunkStoreSettings SETTINGS = ChunkStoreSettings.createDefaults(512 << 20, 1L << 30, 2);

    private final StoreCluster cluster = new StoreCluster(1);
    private final StoreCluster.Store store = cluster.stores.getFirst();

    @Test
    void blockEditAmong400ChestsWritesOnlyItsDelta() {
        commitChests();

        assertThat(measureBytesPerEdit(20, index -> new Mutation.SetBlock(index % RandomEdits.BLOCK_COUNT, 1 + index)))
                .isLessThan(1000);
        restartAndCheck();
    }

    @Test
    void smallKeyBesideLargeValueWritesOnlyItsDelta() {
        commitLargeValue();

        assertThat(measureBytesPerEdit(20, index -> new Mutation.SetCustomData("key-" + index % 7, new byte[16])))
                .isLessThan(1000);
        restartAndCheck();
    }

    @Test
    void rewriteAfterRestartIncludesAppendedCustomData() throws IOException {
        commitLargeValue();
        flushEdit(new Mutation.SetCustomData("small", new byte[] {1}));
        restartAndCheck();

        // These deltas outgrow the base rows, and none of them sets custom data.
        for (int index = 0; index < 3000; index++) {
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(0, 1 + index));
        }
        flushEdit(new Mutation.SetBlock(1, 1));

        assertThat(store.rows.readValue(Table.CHANGES, PARTITION, CHUNK_ID.value()))
                .hasSizeLessThan(25_000);
        restartAndCheck();
    }

    @ParameterizedTest
    @ValueSource(ints = {2000, 100_000})
    void erasureLeavesNoRowWithTheRemovedValue(int otherValueBytes) throws IOException {
        byte[] email = "player@example.com".getBytes(StandardCharsets.UTF_8);
        restartStore();
        flushEdit(
                new Mutation.SetCustomData("other", new byte[otherValueBytes]),
                new Mutation.SetCustomData("email", email));
        assertThat(store.rows.readValue(Table.CUSTOM_DATA, PARTITION, CHUNK_ID.value()))
                .containsSequence(email);

        long position = cluster.log.commitEdit(
                CHUNK_ID,
                new ResourceDelta.Cause(0, 1, ResourceDelta.Cause.ERASURE_RULE_ID, 1, 42),
                new Mutation.SetCustomData("email", new byte[0]));
        cluster.waitUntil(() -> store.getFlushedPosition() >= position);

        assertThat(new String(
                        store.rows.readValue(Table.CUSTOM_DATA, PARTITION, CHUNK_ID.value()),
                        StandardCharsets.ISO_8859_1))
                .doesNotContain("example.com");
        restartAndCheck();
    }

    @Test
    void repeatedAppendOnRocksDbAppliesOnce(@TempDir Path directory) throws IOException {
        try (var rows = new RocksRowStore(directory, StoreCluster.WORLD.partitionCount(), 32 << 20)) {
            store.restartOn(rows);
            commitChests();
            flushEdit(new Mutation.SetSlot(7, 0, new ItemStack(2, 5, 0)));
            flushEdit(new Mutation.SetSlot(7, 0, new ItemStack(2, 6, 0)));
            byte[] changes = rows.readValue(Table.CHANGES, PARTITION, CHUNK_ID.value());
            assertThat(changes).isNotEmpty();

            rows.writeChanges(List.of(new RowChange.Append(Table.CHANGES, PARTITION, CHUNK_ID.value(), changes)));
            flushEdit(new Mutation.SetSlot(7, 1, ItemStack.EMPTY));

            restartAndCheck();
        }
    }

    @Test
    void publishesDatabaseSizeAndWrittenBytes(@TempDir Path directory) throws IOException {
        try (var rows = new RocksRowStore(directory, StoreCluster.WORLD.partitionCount(), 32 << 20)) {
            store.restartOn(rows);
            var value = new byte[1_000_000];
            cluster.simulation.getRandom().nextBytes(value);

            commitLargeValue();
            rows.ingestRows(Table.PADDING, 0, List.of(new Row(1, value)));
            cluster.simulation.runFor(Duration.ofSeconds(5));

            assertThat(store.getMetric("store_database_bytes")).isBetween(1_000_000L, 1_300_000L);
            // The large value is in the write-ahead log twice: as a row, and in the audit trail.
            assertThat(store.getMetric("disk_written_bytes_total")).isBetween(1_100_000L, 1_400_000L);
        }
    }

    private void commitChests() {
        restartStore();
        flushEdit(LargeChunks.createChests(cluster.simulation.getRandom()));
    }

    private void commitLargeValue() {
        restartStore();
        flushEdit(LargeChunks.createCustomData(cluster.simulation.getRandom()));
    }

    /** Each edit gets its own flush, which is the worst case. */
    private long measureBytesPerEdit(int editCount, IntFunction<Mutation> createMutation) {
        long startBytes = store.getMetric("store_written_bytes_total");
        for (int index = 0; index < editCount; index++) {
            flushEdit(createMutation.apply(index));
        }
        return (store.getMetric("store_written_bytes_total") - startBytes) / editCount;
    }

    private void flushEdit(Mutation... mutations) {
        long position = cluster.log.commitEdit(CHUNK_ID, mutations);
        cluster.waitUntil(() -> store.getFlushedPosition() >= position);
    }

    private void restartStore() {
        store.settings = SETTINGS;
        store.restartOn(store.rows);
        store.waitUntilServing();
    }

    /** Compares both an export and a worker's read with the log. */
    private void restartAndCheck() {
        restartStore();
        cluster.assertMatchesLog(store);
        cluster.clientView.setStores(0);
        cluster.stores.subList(1, 3).forEach(peer -> peer.node.crash());
        assertThat(StoreCluster.describeContents(
                        cluster.awaitResult(cluster.readLatest(CHUNK_ID)).toResource()))
                .isEqualTo(StoreCluster.describeContents(cluster.log.copyResource(CHUNK_ID)));
        cluster.stores.subList(1, 3).forEach(peer -> peer.restartOn(peer.rows));
        cluster.simulation.runFor(Duration.ofSeconds(1));
    }
}
