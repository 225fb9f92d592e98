package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.StoreIdentity;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryTest {
    private final StoreCluster cluster = new StoreCluster(3);
    private final StoreCluster.Store store = cluster.stores.getFirst();

    @Test
    void restartedStoreCatchesUpBeforeItAnswers() {
        cluster.commitRandomEdits(1000);
        cluster.stores.forEach(other -> other.node.crash());
        store.restartOn(store.rows);
        cluster.clientView.setStores(store.node.getId().index());
        var readPosition = new CompletableFuture<Long>();
        for (int index = 0; index < 30_000; index++) {
            cluster.log.commitEdit(ResourceId.ofPlayer(1), new Mutation.SetConnection(index, 1));
        }

        cluster.reader.readResource(ResourceId.ofPlayer(1), 0, false, (_, position) -> readPosition.complete(position));

        assertThat(cluster.awaitResult(readPosition)).isEqualTo(cluster.log.getPosition());
        cluster.assertMatchesLog(store);
    }

    @Test
    void diskOlderThanLogIsCopiedWithAuditTrailUnderLoad() {
        cluster.commitRandomEdits(700);
        MemoryRowStore oldDisk = store.getMemoryRows().copy();
        cluster.commitRandomEdits(300);
        cluster.flushAndTruncateLog();

        store.restartOn(oldDisk);
        cluster.commitRandomEdits(500);

        cluster.assertMatchesLog(store);
        assertThat(cluster.readAuditPositions(store, AuditQuery.ALL))
                .isEqualTo(LongStream.rangeClosed(1, 1500).boxed().toList());
    }

    @Test
    void emptyStoreServesNothingUntilPeerReturns() {
        cluster.commitRandomEdits(300);
        cluster.flushAndTruncateLog();
        cluster.stores.forEach(other -> other.node.crash());
        store.restartOn(new MemoryRowStore());
        var read = new CompletableFuture<ResourceImage>();
        cluster.reader.readResource(ResourceId.ofPlayer(1), 0, false, (image, _) -> read.complete(image));

        assertThat(cluster.simulation.runUntil(read::isDone, Duration.ofSeconds(3)))
                .isFalse();
        assertThat(store.feed.flushedPositions).isEmpty();
        cluster.stores.get(2).restartOn(cluster.stores.get(2).rows);
        cluster.assertMatchesLog(store);
    }

    @Test
    void flushesEarlyOnlyWhenRecordsOutweighTheChangedRows() {
        store.settings = new ChunkStoreSettings(
                64 << 20, 32 << 20, Duration.ofMinutes(1), 8, 64 << 20, Duration.ofHours(1), 1 << 20, 2);
        store.restartOn(store.rows);
        store.waitUntilServing();
        ResourceId chunkId = ResourceId.ofChunk(0, 0);
        int partition = StoreCluster.WORLD.getPartition(chunkId);
        var mutation = new Mutation.SetCustomData("key", new byte[200_000]);
        long creationPosition = cluster.log.commitEdit(chunkId, mutation);
        cluster.simulation.runFor(Duration.ofSeconds(1));

        cluster.log.commitEdit(chunkId, mutation);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(store.feed.flushedPositions.get(partition)).isEqualTo(creationPosition);

        cluster.log.commitEdit(chunkId, mutation);
        long position = cluster.log.commitEdit(chunkId, mutation);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        assertThat(store.feed.flushedPositions.get(partition)).isEqualTo(position);
    }

    @Test
    void fullDiskSuspendsFlushReportsAndFeedAndLosesNothing() {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();

        store.getMemoryRows().setFull(true);
        cluster.commitRandomEdits(3000);

        assertThat(store.getFlushedPosition()).isEqualTo(100);
        assertThat(store.feed.isPaused).isTrue();
        store.getMemoryRows().setFull(false);
        cluster.flushAndTruncateLog();
        cluster.stores.forEach(other -> other.node.crash());
        store.restartOn(store.rows);
        cluster.assertMatchesLog(store);
    }

    @Test
    void deletesMovedPartitionsOnlyAfterAllOwnersConfirm() throws IOException {
        cluster.commitRandomEdits(300);
        cluster.flushAndTruncateLog();

        store.view.setStores(1, 2);
        cluster.simulation.runFor(Duration.ofSeconds(35));
        assertThat(store.rows.readValue(Table.HEADER, 0, 0))
                .as("peers have another map")
                .isNotEmpty();

        cluster.stores.subList(0, 3).forEach(other -> other.view.setStores(1, 2, 3));
        cluster.simulation.runFor(Duration.ofSeconds(35));
        assertThat(store.rows.readValue(Table.HEADER, 0, 0))
                .as("new owner has no copy")
                .isNotEmpty();

        cluster.stores.get(3).view.setStores(1, 2, 3);
        cluster.simulation.runFor(Duration.ofSeconds(35));
        assertThat(store.rows.readValue(Table.HEADER, 0, 0)).isEmpty();
        assertThat(store.rows.scanRows(Table.STATE, 0, 0, 1)).isEmpty();
        cluster.assertMatchesLog(cluster.stores.get(3));
    }

    @Test
    @KnownBug(id = "store-40", failure = "rows of a moved partition")
    void fullStoreDeletesCopiesThatOthersHaveTakenOver() throws IOException {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();
        assertThat(store.rows.scanRows(Table.STATE, 0, 0, 1)).isNotEmpty();
        store.getMemoryRows().setFull(true);
        cluster.commitRandomEdits(100);
        cluster.waitUntil(() -> store.getMetric("store_write_failures_total") > 0);

        cluster.stores.forEach(other -> other.view.setStores(1, 2, 3));
        cluster.simulation.runFor(Duration.ofSeconds(60));

        assertThat(store.rows.scanRows(Table.STATE, 0, 0, 1))
                .as("rows of a moved partition")
                .isEmpty();
    }

    @Test
    @KnownBug(id = "store-40", failure = "copied partitions")
    void newStoreCopiesPartitionsFromFullStores() {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();
        cluster.stores.subList(0, 3).forEach(other -> other.getMemoryRows().setFull(true));
        cluster.commitRandomEdits(100);
        StoreCluster.Store newStore = cluster.stores.get(3);

        cluster.stores.forEach(other -> other.view.setJoiningStore(newStore.node.getId()));
        cluster.simulation.runFor(Duration.ofSeconds(60));

        assertThat(newStore.getMetric("store_partition_copies_total"))
                .as("copied partitions")
                .isEqualTo(StoreCluster.WORLD.partitionCount());
    }

    @Test
    void replacedStoreDeletesItsOutdatedCopiesAndCanRejoin() throws IOException {
        cluster.commitRandomEdits(100);
        store.feed.isStalled = true;
        cluster.commitRandomEdits(100);
        cluster.stores.forEach(other -> other.view.setStores(1, 2, 3));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.log.truncateTo(cluster.log.getPosition());

        store.feed.isStalled = false;
        cluster.simulation.runFor(Duration.ofSeconds(35));

        assertThat(store.rows.readValue(Table.HEADER, 0, 0)).isEmpty();
        store.view.setStores(0, 1, 2);
        cluster.assertMatchesLog(store);
    }

    @Test
    void blockEditRewritesNeitherTerrainNorCustomData() {
        ResourceId chunkId = ResourceId.ofChunk(1, 1);
        cluster.log.commitEdit(chunkId, new Mutation.SetCustomData("key", new byte[20_000]));
        IntStream.range(0, 20).forEach(index -> cluster.log.commitEdit(chunkId, new Mutation.SetBlock(index, 9)));
        cluster.waitUntil(() -> store.getMetric("store_block_compactions_total") == 1);
        cluster.log.appendMarker();
        cluster.flushAndTruncateLog();
        long writtenBytes = store.getMetric("store_written_bytes_total");

        cluster.log.commitEdit(chunkId, new Mutation.SetBlock(1, 2));
        cluster.flushAndTruncateLog();

        assertThat(store.getMetric("store_written_bytes_total") - writtenBytes).isBetween(1L, 200L);
    }

    @Test
    void replacesACopyWhoseHeaderCannotBeDecoded() throws IOException {
        cluster.commitRandomEdits(300);
        cluster.flushAndTruncateLog();
        store.node.crash();
        store.rows.writeChanges(List.of(new RowChange.Put(Table.HEADER, 1, 0, new byte[] {-1})));

        store.restartOn(store.rows);

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric("store_damaged_copies_total")).isEqualTo(1);
    }

    /**
     * The commit log would take a position beyond its end for a rollback of its own disks. The peers would take a later
     * branch position for an operator's choice of this copy.
     */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 3"})
    void replacesACopyWhoseHeaderHasAnAlteredPosition(long rowKey, int byteIndex) throws IOException {
        cluster.commitRandomEdits(300);
        cluster.flushAndTruncateLog();
        store.node.crash();
        byte[] row = store.rows.readValue(Table.HEADER, 1, rowKey).clone();
        row[byteIndex] |= 1 << 5;
        store.rows.writeChanges(List.of(new RowChange.Put(Table.HEADER, 1, rowKey, row)));

        store.restartOn(store.rows);

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric("store_damaged_copies_total")).isEqualTo(1);
    }

    @Test
    void refusesDiskOfAnotherWorld() throws IOException {
        var rows = new MemoryRowStore();
        StoreIdentity.writeIdentity(rows, WorldSettings.DEFAULTS);

        assertThatThrownBy(() -> store.restartOn(rows))
                .hasMessageContaining("another world")
                .hasMessageContaining("seed=7");
    }
}
