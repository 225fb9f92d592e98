package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.StoreCluster.Store;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.integrity.ComparisonService;
import dev.wildhearth.chunkstore.storage.Damage;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.log.PartitionHistory.StopReason;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.cluster.store.ComparisonProgress;
import dev.wildhearth.cluster.store.ComparisonProgress.Result;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.Terrain;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages rows so that their checksums stay valid. */
class ComparisonTest {
    static final ResourceId CHUNK_ID = ResourceId.ofChunk(90, 90);
    private static final int PARTITION = StoreCluster.WORLD.getPartition(CHUNK_ID);
    private static final int PARTITION_COUNT = StoreCluster.WORLD.partitionCount();
    private static final byte[] ABSENT = new byte[0];

    /** A change to the rows of {@link #CHUNK_ID}. */
    enum WrongRow {
        MISSING_STATE,
        WRONG_SLOT,
        WRONG_BLOCK_CHANGE,
        WRONG_TERRAIN,
        MISSING_TERRAIN,
        WRONG_CUSTOM_DATA,
        MISSING_CUSTOM_DATA,
        WRONG_MACHINE,
        MISSING_MACHINE_INDEX,
        HIGHER_VERSION,
        UNDECODABLE_STATE,
        UNDECODABLE_TERRAIN
    }

    private final StoreCluster cluster = new StoreCluster(1);
    private final Store store = cluster.stores.getFirst();

    @BeforeEach
    void writeWorld() {
        writeResources(cluster);
    }

    static void writeResources(StoreCluster cluster) {
        cluster.commitRandomEdits(200);
        cluster.log.commitEdit(
                CHUNK_ID,
                IntStream.range(0, 20)
                        .mapToObj(index -> new Mutation.SetBlock(index, 7))
                        .toArray(Mutation[]::new));
        cluster.simulation.runFor(Duration.ofMillis(200));
        cluster.log.commitEdit(
                CHUNK_ID,
                new Mutation.SetBlock(30, 8),
                new Mutation.SetContainer(5, Optional.of(new ContainerSpec(9, 64, 0))),
                new Mutation.SetCustomData("key", new byte[] {1}),
                createMachine("original"));
        cluster.flushAndTruncateLog();
    }

    @Test
    void matchesCopiesThatCompactDifferently() {
        ChunkStoreSettings defaults = ChunkStoreSettings.createDefaults(64 << 20, 1L << 30, 2);
        store.settings = defaults;
        store.restartOn(store.rows);
        cluster.commitRandomEdits(1000);

        ComparisonProgress progress = compareCopies();

        assertThat(defaults.compactionBlockCount()).isGreaterThan(RandomEdits.BLOCK_COUNT);
        assertThat(progress.countPartitions(Result.MATCHED)).isEqualTo(PARTITION_COUNT);
        assertThat(sumMetric("store_damaged_copies_total")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void replacesCopyWithWrongRow(WrongRow kind) throws IOException {
        writeWrongRow(store, kind);

        ComparisonProgress progress = compareCopies();

        assertThat(progress.countPartitions(Result.MATCHED)).isEqualTo(PARTITION_COUNT);
        assertThat(progress.partitions().get(PARTITION).replacedStores()).containsExactly(store.node.getId());
        assertOnlyFirstStoreWasRepaired();
    }

    @ParameterizedTest
    @EnumSource(names = {"MISSING_STATE", "HIGHER_VERSION", "UNDECODABLE_STATE"})
    void replacesCopyThatDeltaDoesNotFit(WrongRow kind) throws IOException {
        writeWrongRow(store, kind);

        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetSlot(5, 0, ItemStack.of(1, 1)));

        assertThat(cluster.awaitResult(cluster.readLatest(CHUNK_ID)).readVersion())
                .isEqualTo(3);
        assertOnlyFirstStoreWasRepaired();
    }

    @ParameterizedTest
    @EnumSource(names = {"UNDECODABLE_STATE", "UNDECODABLE_TERRAIN"})
    void readsAnotherCopyInsteadOfUndecodableRow(WrongRow kind) throws IOException {
        writeWrongRow(store, kind);
        cluster.clientView.setStores(0);
        CompletableFuture<ResourceImage> image = cluster.readLatest(CHUNK_ID);

        assertThat(StoreCluster.describeContents(cluster.awaitResult(image).toResource()))
                .isEqualTo(cluster.describeExpectedWorld().get(CHUNK_ID));
        assertOnlyFirstStoreWasRepaired();
    }

    @Test
    void comparesAfterVersionMismatchAtLog() throws IOException {
        writeWrongRow(store, WrongRow.MISSING_STATE);

        cluster.stores.get(1).feed.mismatchListener.accept(PARTITION);

        assertOnlyFirstStoreWasRepaired();
    }

    @Test
    void comparesOnlyOverdueCopiesAfterRestart() throws IOException {
        long overdueMillis =
                store.node.getContext().loop().getWallClockMillis() - ComparisonService.INTERVAL.toMillis();
        store.rows.writeChanges(
                List.of(CopyStatus.createVerified(0, 0, overdueMillis).toChange(PARTITION)));
        writeWrongRow(store, WrongRow.WRONG_SLOT);

        assertOnlyFirstStoreWasRepaired();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            long comparedPosition =
                    CopyStatus.readFrom(cluster.stores.get(1).rows, partition).comparedPosition();
            assertThat(comparedPosition > 0)
                    .as("partition=%d is compared", partition)
                    .isEqualTo(partition == PARTITION);
        }
    }

    @Test
    void servesNoMigratedCopyBeforeItHasMatched() throws IOException {
        List<Store> peers = cluster.stores.subList(1, 3);
        for (Store migratedStore : cluster.stores.subList(0, 3)) {
            migratedStore.node.crash();
            writeRow(migratedStore, Table.HEADER, CopyStatus.ROW_KEY, ABSENT);
        }
        writeWrongRow(store, WrongRow.MISSING_STATE);
        CompletableFuture<ResourceImage> image = cluster.readLatest(CHUNK_ID);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(image).isNotDone();
        assertThat(store.feed.flushedPositions).doesNotContainKey(PARTITION);

        peers.forEach(peer -> peer.restartOn(peer.rows));

        assertThat(cluster.awaitResult(image).readVersion()).isEqualTo(2);
        assertOnlyFirstStoreWasRepaired();
    }

    @Test
    void copyDoesNotPassComparisonBeforeItKnowsItsPeers() throws IOException {
        store.node.crash();
        writeRow(store, Table.HEADER, CopyStatus.ROW_KEY, ABSENT);
        writeWrongRow(store, WrongRow.MISSING_STATE);
        store.view.setStores();

        cluster.stores.get(1).feed.mismatchListener.accept(PARTITION);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(sumMetric("store_comparisons_total")).isPositive();
        assertThat(CopyStatus.readFrom(store.rows, PARTITION).isVerified()).isFalse();
        store.view.setStores(0, 1, 2);
        assertOnlyFirstStoreWasRepaired();
    }

    @Test
    void keepsMigratedCopyWithEditsThatTwoOthersLack() throws IOException {
        for (Store migratedStore : cluster.stores.subList(0, 3)) {
            migratedStore.node.crash();
            writeRow(migratedStore, Table.HEADER, CopyStatus.ROW_KEY, ABSENT);
        }
        writeWrongRow(cluster.stores.get(1), WrongRow.MISSING_STATE, false);
        writeWrongRow(cluster.stores.get(2), WrongRow.MISSING_STATE, false);
        cluster.stores.subList(0, 3).forEach(migratedStore -> migratedStore.restartOn(migratedStore.rows));

        cluster.waitUntil(() -> !cluster.log.stopReasons.isEmpty());

        assertThat(cluster.log.stopReasons).isEqualTo(Map.of(PARTITION, StopReason.FORKED));
        assertThat(sumMetric("store_damaged_copies_total")).isZero();
    }

    @Test
    void countsNewCopyWhileThirdStoreIsDownAndVerifiesItLater() throws IOException {
        Store thirdStore = cluster.stores.get(2);
        thirdStore.node.crash();

        store.restartOn(new MemoryRowStore());

        cluster.waitUntil(() -> store.getFlushedPosition() > 0 && store.server.getState() == Server.State.SERVING);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(store.getFlushedPosition()).isPositive();
        assertThat(CopyStatus.readFrom(store.rows, PARTITION).isVerified()).isFalse();
        assertThat(store.server.countUnverifiedCopies()).isEqualTo(PARTITION_COUNT);
        assertThat(store.getMetric("store_comparisons_total")).isEqualTo(PARTITION_COUNT);

        thirdStore.restartOn(thirdStore.rows);

        cluster.waitUntil(() -> store.getMetric("store_unverified_partitions") == 0);
    }

    @Test
    void givesNewCopyOfWrongSourceNoVote() throws IOException {
        Store thirdStore = cluster.stores.get(2);
        thirdStore.node.crash();
        writeWrongRow(cluster.stores.get(1), WrongRow.WRONG_SLOT);
        store.restartOn(new MemoryRowStore());
        store.waitUntilServing();

        thirdStore.restartOn(thirdStore.rows);

        cluster.waitUntil(() -> !cluster.log.stopReasons.isEmpty());
        assertThat(cluster.log.stopReasons).isEqualTo(Map.of(PARTITION, StopReason.NO_AGREEMENT));
        assertThat(store.feed.flushedPositions).doesNotContainKey(PARTITION);
        assertThat(sumMetric("store_damaged_copies_total")).isZero();
    }

    @Test
    void keepsServingIntactCopyWhileOneLacksDeltasAndOneIsDown() throws IOException {
        Store thirdStore = cluster.stores.get(2);
        thirdStore.node.crash();
        writeWrongRow(store, WrongRow.MISSING_STATE);
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(1, 1));
        cluster.simulation.runFor(Duration.ofSeconds(10));
        cluster.clientView.setStores(1);

        assertThat(cluster.awaitResult(cluster.readLatest(CHUNK_ID)).readVersion())
                .isEqualTo(3);

        thirdStore.restartOn(thirdStore.rows);
        assertOnlyFirstStoreWasRepaired();
    }

    @Test
    void keepsDamagedCopyIfPeerHasUndetectedDamage() throws IOException {
        Store secondStore = cluster.stores.get(1);
        writeWrongRow(store, WrongRow.UNDECODABLE_STATE);
        writeWrongRow(secondStore, WrongRow.UNDECODABLE_TERRAIN);
        cluster.clientView.setStores(0);

        var _ = cluster.readLatest(CHUNK_ID);

        cluster.waitUntil(() -> secondStore.getMetric("store_damaged_copies_total") > 0);
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(sumMetric("store_damaged_partitions")).isEqualTo(2);
        assertThat(sumMetric("store_partition_copies_total")).isZero();
    }

    @Test
    void servesNoMigratedCopyWhoseOnlyPeersAreDamaged() throws IOException {
        for (Store peer : cluster.stores.subList(1, 3)) {
            peer.node.crash();
            peer.rows.writeChanges(List.of(new Damage.Copy(PARTITION, "test").toInsertion()));
            peer.restartOn(peer.rows);
        }
        store.node.crash();
        writeRow(store, Table.HEADER, CopyStatus.ROW_KEY, ABSENT);
        writeWrongRow(store, WrongRow.MISSING_STATE);

        CompletableFuture<ResourceImage> image = cluster.readLatest(CHUNK_ID);

        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(image).isNotDone();
        assertThat(store.getMetric("store_comparisons_total")).isOne();
    }

    @Test
    void decidesDisputeWithThirdCopyThatIsBehindLog() throws IOException {
        Store thirdStore = cluster.stores.get(2);
        thirdStore.node.crash();
        cluster.commitRandomEdits(100);
        cluster.stores
                .subList(0, 2)
                .forEach(peer -> cluster.waitUntil(() -> peer.getFlushedPosition() == cluster.log.getPosition()));
        cluster.log.truncateTo(cluster.log.getPosition());
        writeWrongRow(store, WrongRow.WRONG_SLOT);
        store.feed.mismatchListener.accept(PARTITION);
        cluster.waitUntil(() -> !cluster.log.stopReasons.isEmpty());
        cluster.simulation.runFor(Duration.ofSeconds(1));
        cluster.log.stopReasons.clear();

        thirdStore.restartOn(thirdStore.rows);

        assertOnlyFirstStoreWasRepaired();
    }

    /** The third store crashes before the first edit, and returns with its own disk once the log has dropped the records. */
    @Test
    @KnownBug(id = "store-37", failure = "outvoted copies")
    void decidesDisputeWithThirdCopyThatWasNeverFlushed() throws IOException {
        var newCluster = new StoreCluster(1);
        Store wrongStore = newCluster.stores.getFirst();
        Store thirdStore = newCluster.stores.get(2);
        thirdStore.node.crash();
        newCluster.log.commitEdit(CHUNK_ID, new Mutation.SetContainer(5, Optional.of(new ContainerSpec(9, 64, 0))));
        newCluster
                .stores
                .subList(0, 2)
                .forEach(peer -> newCluster.waitUntil(() -> peer.getFlushedPosition() == newCluster.log.getPosition()));
        newCluster.log.truncateTo(newCluster.log.getPosition());
        writeWrongRow(wrongStore, WrongRow.WRONG_SLOT);
        wrongStore.feed.mismatchListener.accept(PARTITION);
        newCluster.waitUntil(() -> !newCluster.log.stopReasons.isEmpty());
        newCluster.simulation.runFor(Duration.ofSeconds(1));
        newCluster.log.stopReasons.clear();

        thirdStore.restartOn(thirdStore.rows);
        newCluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(newCluster.stores.subList(0, 3))
                .map(member -> member.getMetric("store_outvoted_copies_total"))
                .as("outvoted copies")
                .containsExactly(1L, 0L, 0L);
        newCluster.stores.subList(0, 3).forEach(newCluster::assertMatchesLog);
        assertThat(newCluster.log.stopReasons).isEmpty();
    }

    @Test
    void endsWithoutCopyWhoseDiskIsFull() {
        store.getMemoryRows().setFull(true);

        ComparisonProgress progress = compareCopies();

        assertThat(progress.isFinished()).isTrue();
        assertThat(progress.countPartitions(ComparisonProgress.Result.MATCHED)).isZero();
        store.getMemoryRows().setFull(false);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(compareCopies().countPartitions(ComparisonProgress.Result.MATCHED))
                .isEqualTo(PARTITION_COUNT);
    }

    @Test
    @KnownBug(id = "store-15", failure = "damaged copies that wait")
    void repairsTwoDamagedCopiesFromIntactOne() {
        for (Store peer : cluster.stores.subList(1, 3)) {
            peer.getMemoryRows().corruptRows(Table.STATE, PARTITION);
        }

        store.feed.mismatchListener.accept(PARTITION);
        cluster.waitUntil(() -> sumMetric("store_damaged_copies_total") == 2);
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(sumMetric("store_damaged_partitions"))
                .as("damaged copies that wait")
                .isZero();
    }

    @Test
    void servesNoCopyFromBeforeChoiceThatOnlyFeedHasReported() {
        cluster.clientView.setStores(0);

        store.feed.listener.onBranchChosen(PARTITION, cluster.log.appendMarker());
        CompletableFuture<ResourceImage> image = cluster.readLatest(CHUNK_ID);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(image).isNotDone();
    }

    private void assertOnlyFirstStoreWasRepaired() {
        cluster.waitUntil(() -> store.getMetric("store_damaged_copies_total") > 0);
        cluster.stores.subList(0, 3).forEach(cluster::assertMatchesLog);
        assertThat(sumMetric("store_damaged_copies_total")).isOne();
        assertThat(cluster.log.stopReasons).isEmpty();
    }

    private long sumMetric(String name) {
        return cluster.stores.stream()
                .mapToLong(member -> member.getMetric(name))
                .sum();
    }

    private ComparisonProgress compareCopies() {
        return compareCopies(cluster);
    }

    static ComparisonProgress compareCopies(StoreCluster cluster) {
        var assignment = new PartitionMap.Assignment(cluster.clientView.getServingStores(0), Optional.empty());
        var map = new PartitionMap(Collections.nCopies(PARTITION_COUNT, assignment));
        List<Integer> partitions = IntStream.range(0, PARTITION_COUNT).boxed().toList();
        long afterPosition = cluster.log.getPosition();
        long deadlineNanos = cluster.simulation.getNowNanos() + StoreCluster.TIMEOUT.toNanos();
        ComparisonProgress progress;
        do {
            cluster.simulation.runFor(Duration.ofMillis(100));
            progress =
                    cluster.awaitResult(ComparisonProgress.pollStores(cluster.admin, map, partitions, afterPosition));
        } while (!progress.isFinished() && cluster.simulation.getNowNanos() < deadlineNanos);
        return progress;
    }

    static void writeWrongRow(Store target, WrongRow kind) throws IOException {
        writeWrongRow(target, kind, true);
    }

    private static void writeWrongRow(Store target, WrongRow kind, boolean restartsStore) throws IOException {
        target.node.crash();
        byte[] terrain = target.rows.readValue(Table.EDITED_TERRAIN, PARTITION, CHUNK_ID.value());
        Resource chunk = new ResourceImage(
                        CHUNK_ID, target.rows.readValue(Table.STATE, PARTITION, CHUNK_ID.value()), ABSENT, ABSENT)
                .toResource();
        long key = CHUNK_ID.value();
        switch (kind) {
            case MISSING_STATE -> writeRow(target, Table.STATE, key, ABSENT);
            case WRONG_SLOT -> writeState(target, chunk, new Mutation.SetSlot(5, 0, ItemStack.of(1, 64)));
            case WRONG_BLOCK_CHANGE -> writeState(target, chunk, new Mutation.SetBlock(30, 9));
            case WRONG_TERRAIN ->
                writeRow(
                        target,
                        Table.EDITED_TERRAIN,
                        key,
                        Terrain.wrap(terrain)
                                .withChanges(new int[] {new Mutation.SetBlock(3, 9).pack()})
                                .getEncoding());
            case MISSING_TERRAIN -> writeRow(target, Table.EDITED_TERRAIN, key, ABSENT);
            case WRONG_CUSTOM_DATA -> {
                chunk.apply(new Mutation.SetCustomData("key", new byte[] {2}));
                writeRow(target, Table.CUSTOM_DATA, key, ResourceImage.encodeCustomData(chunk));
            }
            case MISSING_CUSTOM_DATA -> writeRow(target, Table.CUSTOM_DATA, key, ABSENT);
            case WRONG_MACHINE -> writeState(target, chunk, createMachine("forged"));
            case MISSING_MACHINE_INDEX -> writeRow(target, Table.MACHINES, key, ABSENT);
            case HIGHER_VERSION -> {
                chunk.advanceVersion(List.of());
                writeRow(target, Table.STATE, key, ResourceImage.encodeState(chunk));
            }
            case UNDECODABLE_STATE -> writeRow(target, Table.STATE, key, new byte[] {2, 100});
            case UNDECODABLE_TERRAIN ->
                writeRow(target, Table.EDITED_TERRAIN, key, Arrays.copyOf(terrain, terrain.length / 2));
        }
        if (restartsStore) {
            target.restartOn(target.rows);
        }
    }

    private static void writeState(Store target, Resource chunk, Mutation mutation) throws IOException {
        chunk.apply(mutation);
        writeRow(target, Table.STATE, CHUNK_ID.value(), ResourceImage.encodeState(chunk));
    }

    private static void writeRow(Store target, Table table, long key, byte[] value) throws IOException {
        target.rows.writeChanges(List.of(new RowChange.Put(table, PARTITION, key, value)));
    }

    private static Mutation createMachine(String label) {
        return new Mutation.SetMachine(3, Optional.of(new Machine(1, label, new Machine.Schedule(1, 0), ABSENT)));
    }
}
