package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.chunkstore.StoreCluster.Store;
import dev.wildhearth.chunkstore.audit.AuditBlock;
import dev.wildhearth.chunkstore.audit.AuditStatus;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.integrity.ComparisonService;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.cluster.store.UnconfirmedRecordsException;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of the audit trail, change records and censuses while one copy is wrong. */
class MajorityAuditTest {
    private static final ResourceId CHUNK_ID = ResourceId.ofChunk(3, 4);
    private static final int PARTITION = StoreCluster.WORLD.getPartition(CHUNK_ID);

    /** A change to the first block of the trail. */
    enum WrongBlock {
        ALTERED_DELTA,
        ALTERED_TIME,
        MISSING_RECORD,
        MISSING_BLOCK
    }

    /** A way in which a store obtains audit records from a peer. */
    enum Transfer {
        REBUILD,
        REPLAY,
        REPAIR
    }

    private final StoreCluster cluster = new StoreCluster(1);

    static Stream<Arguments> listTransfers() {
        return Stream.of(Transfer.values())
                .flatMap(transfer -> Stream.of(
                                WrongBlock.ALTERED_DELTA, WrongBlock.ALTERED_TIME, WrongBlock.MISSING_RECORD)
                        .flatMap(kind -> IntStream.of(0, 2).mapToObj(index -> Arguments.of(transfer, kind, index))));
    }

    static Stream<Arguments> listWrongBlocks() {
        return Stream.of(WrongBlock.values())
                .flatMap(kind -> IntStream.range(0, 3).mapToObj(index -> Arguments.of(kind, index)));
    }

    @ParameterizedTest
    @MethodSource("listWrongBlocks")
    void readsRecordsAsMajorityHasThem(WrongBlock kind, int storeIndex) throws IOException {
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();

        writeWrongBlock(cluster.stores.get(storeIndex), kind);

        assertThat(scanRecords()).hasSize(10).isEqualTo(expectedRecords);
        StoreAdminProtocol.AuditPage changes = readChanges();
        assertThat(changes.records()).map(MajorityAuditTest::encodeRecord).isEqualTo(expectedRecords);
        assertThat(changes.trimmedPosition()).isZero();
    }

    @ParameterizedTest
    @MethodSource("listWrongBlocks")
    void routineComparisonRepairsOnlyWrongRecords(WrongBlock kind, int storeIndex) throws IOException {
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();
        writeWrongBlock(cluster.stores.get(storeIndex), kind);

        cluster.stores.getFirst().node.getClock().stepWallClock(ComparisonService.INTERVAL);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        for (Store store : cluster.stores.subList(0, 3)) {
            assertThat(readAuditStatus(store)).isEqualTo(AuditStatus.CONFIRMED);
        }
        cluster.stores.get((storeIndex + 1) % 3).node.crash();
        assertThat(scanRecords()).isEqualTo(expectedRecords);
    }

    @Test
    void failsWhileOnlyTwoCopiesThatDifferAnswer() throws IOException {
        commitEdits();
        cluster.stores.get(2).node.crash();
        assertThat(scanRecords()).hasSize(10);

        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.ALTERED_DELTA);

        assertThatThrownBy(this::scanRecords).hasMessageContaining("no majority of copies agrees");
        assertThatThrownBy(this::readChanges).hasMessageContaining("no majority of copies agrees");
    }

    @Test
    void reportsGapInChangesOnlyOnceEveryCopyHasAnswered() throws IOException {
        commitEdits();
        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.MISSING_BLOCK);
        cluster.stores.get(2).node.crash();

        assertThatThrownBy(this::readChanges).hasMessageContaining("only an unavailable copy");

        writeWrongBlock(cluster.stores.get(2), WrongBlock.MISSING_BLOCK);
        assertThat(readChanges().trimmedPosition()).isEqualTo(10);
    }

    @Test
    void readsOneOfTwoCopiesWhileTheOtherIsDown() {
        commitEdits();
        cluster.adminView.setStores(0, 1);

        cluster.stores.getFirst().node.crash();

        assertThat(scanRecords()).hasSize(10);
        assertThat(readChanges().records()).hasSize(10);
    }

    @Test
    void mergesPagesThatEndAtDifferentPositions() {
        for (int index = 0; index < 3; index++) {
            Store store = cluster.stores.get(index);
            store.settings = new ChunkStoreSettings(
                    64 << 20,
                    32 << 20,
                    Duration.ofMillis(100 + 170 * index),
                    8,
                    1 << 30,
                    Duration.ofHours(1),
                    1 << 20,
                    2);
            store.restartOn(store.rows);
        }
        for (int index = 0; index < 400; index++) {
            cluster.log.commitEdit(CHUNK_ID, new Mutation.SetCustomData("key", new byte[8192]));
            cluster.simulation.runFor(Duration.ofMillis(30));
        }
        var positions = new ArrayList<Long>();

        cluster.awaitResult(
                cluster.admin.scanAuditTrail(AuditQuery.ALL, (_, record) -> positions.add(record.position())));

        assertThat(positions).isEqualTo(LongStream.rangeClosed(1, 400).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void countsItemsAsMajorityHasThem(int storeIndex) throws IOException {
        ComparisonTest.writeResources(cluster);
        Census expected = cluster.awaitResult(cluster.admin.takeCensus(cluster.log.appendMarker()));

        ComparisonTest.writeWrongRow(cluster.stores.get(storeIndex), ComparisonTest.WrongRow.WRONG_SLOT);
        cluster.stores.get(storeIndex).waitUntilServing();

        assertThat(cluster.awaitResult(cluster.admin.takeCensus(cluster.log.appendMarker()))
                        .totalsByType())
                .isEqualTo(expected.totalsByType());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void scansBeyondTheEndOfAStaleCopy(int storeIndex) {
        commitEdits();
        Store staleStore = cluster.stores.get(storeIndex);
        staleStore.feed.isStalled = true;
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(0, 3));
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(scanRecords()).hasSize(11);
    }

    /** A blocked link prevents the comparison that would expose both. */
    @Test
    void givesNewCopyOfWrongSourceNoVote() throws IOException {
        commitEdits();
        Store source = cluster.stores.getFirst();
        Store newCopy = cluster.stores.get(1);
        cluster.stores.get(2).node.crash();
        writeWrongBlock(source, WrongBlock.ALTERED_DELTA);
        cluster.simulation.getNetwork().blockLink(source.node.getId(), newCopy.node.getId());
        writeWrongBlock(newCopy, WrongBlock.ALTERED_DELTA);
        newCopy.node.crash();
        newCopy.rows.writeChanges(List.of(
                CopyStatus.INITIAL.createForCopyFrom(source.node.getId()).toChange(PARTITION)));
        newCopy.restartOn(newCopy.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(newCopy.node.getMetrics().getValue("store_unserved_partitions"))
                .isZero();
        assertThat(newCopy.server.getState()).isEqualTo(Server.State.RECOVERING);
        assertThatThrownBy(() ->
                        cluster.awaitResult(cluster.admin.readAuditPage(PARTITION, AuditQuery.ofPositions(0, 10))))
                .hasMessageContaining("has not passed a comparison");
    }

    /** Only two independent copies of the record remain, and they differ, so neither can be chosen. */
    @ParameterizedTest
    @MethodSource("listTransfers")
    void reportsRecordAsMissingIfItsTwoSourcesDiffer(Transfer transfer, WrongBlock kind, int wrongStoreIndex)
            throws IOException {
        Store receiver = cluster.stores.get(1);
        Store absentStore = cluster.stores.get(2);
        List<ByteBuffer> expectedRecords = prepareTransfer(transfer);
        writeWrongBlock(cluster.stores.get(wrongStoreIndex), kind);

        absentStore.node.crash();
        receiver.restartOn(receiver.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        if (transfer == Transfer.REPLAY && wrongStoreIndex == 0 && kind != WrongBlock.ALTERED_TIME) {
            // The receiver has replayed wrong deltas, so its copy is not served.
            assertThatThrownBy(this::scanRecords).hasMessageContaining("no majority of copies agrees");
        } else {
            assertRecordsAreMissing(expectedRecords, List.of());
        }
        assertThatThrownBy(this::readChanges).hasMessageContaining("no majority of copies agrees");

        receiver.restartOn(receiver.rows);
        absentStore.restartOn(absentStore.rows);
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertOnlyWrongRecordIsMissing(expectedRecords);
        receiver.restartOn(receiver.rows);
        assertOnlyWrongRecordIsMissing(expectedRecords);
    }

    @ParameterizedTest
    @EnumSource
    void scansLaterRecordsWhileFetchedOnesWaitForAPeer(Transfer transfer) {
        Store receiver = cluster.stores.get(1);
        List<ByteBuffer> fetchedRecords = prepareTransfer(transfer);
        cluster.stores.get(2).node.crash();
        receiver.restartOn(receiver.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(0, 3));

        assertRecordsAreMissing(fetchedRecords, List.of(cluster.log.getPosition()));
    }

    /** A continuous backup then needs the resources at a new marker and the later changes, and fills its gap afterwards. */
    @ParameterizedTest
    @EnumSource
    void reportsUnconfirmedChangesAndServesLaterOnesWhileAPeerIsDown(Transfer transfer) {
        Store receiver = cluster.stores.get(1);
        Store absentStore = cluster.stores.get(2);
        List<ByteBuffer> expectedRecords = prepareTransfer(transfer);
        absentStore.node.crash();
        receiver.restartOn(receiver.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        // ContinuousBackup recognizes only the direct cause.
        assertThatThrownBy(this::readChanges).hasCauseInstanceOf(UnconfirmedRecordsException.class);

        long markerPosition = cluster.log.appendMarker();
        cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(0, 3));
        assertThat(cluster.awaitResult(cluster.admin.takeCensus(markerPosition)).position())
                .isEqualTo(markerPosition);
        StoreAdminProtocol.AuditPage laterChanges = cluster.awaitResult(cluster.admin.readChanges(
                new StoreAdminProtocol.ReadChanges(PARTITION, markerPosition, cluster.log.getPosition(), 0)));
        assertThat(laterChanges.records()).map(AuditRecord::position).containsExactly(cluster.log.getPosition());
        assertThat(laterChanges.trimmedPosition()).isZero();

        absentStore.restartOn(absentStore.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(readChanges(markerPosition).records())
                .map(MajorityAuditTest::encodeRecord)
                .isEqualTo(expectedRecords);
    }

    /** The bytes are the table, the two positions and the state of the only range. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void replacesCopyWhoseAuditStatusIsAltered(int byteIndex) throws IOException {
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();
        Store store = cluster.stores.get(1);
        store.node.crash();
        var range = new AuditStatus.Range(Table.MACHINE_AUDIT, 0, 10, AuditStatus.State.PENDING);
        store.rows.writeChanges(List.of(AuditStatus.CONFIRMED.withRange(range).toChange(PARTITION)));
        byte[] row = store.rows.readValue(Table.AUDIT_STATUS, PARTITION, 0).clone();
        row[byteIndex] ^= 1;
        store.rows.writeChanges(List.of(new RowChange.Put(Table.AUDIT_STATUS, PARTITION, 0, row)));

        store.restartOn(store.rows);
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(store.getMetric("store_damaged_copies_total")).isEqualTo(1);
        cluster.stores.getFirst().node.crash();
        assertThat(scanRecords()).isEqualTo(expectedRecords);
    }

    /** The test writes the block that {@link AuditCorrector} would, while the repair waits for a peer's records. */
    @Test
    void repairWritesNoBlockThatOverlapsAConcurrentCorrection() throws IOException {
        Store receiver = cluster.stores.get(1);
        prepareTransfer(Transfer.REPAIR);
        List<Store> peers = List.of(cluster.stores.getFirst(), cluster.stores.get(2));
        peers.forEach(peer -> peer.node.pause());
        receiver.restartOn(receiver.rows);
        cluster.simulation.runFor(Duration.ofMillis(500));
        assertThat(receiver.rows.scanRows(Table.MACHINE_AUDIT, PARTITION, 0, 1)).isEmpty();
        Row row = cluster.stores
                .getFirst()
                .rows
                .scanRows(Table.MACHINE_AUDIT, PARTITION, 0, 1)
                .getFirst();
        AuditRecord firstRecord = AuditBlock.decode(row.value()).records().getFirst();

        receiver.rows.writeChanges(List.of(new RowChange.Put(
                Table.MACHINE_AUDIT,
                PARTITION,
                firstRecord.position(),
                new AuditBlock(0, List.of(firstRecord)).encode())));
        peers.forEach(peer -> peer.node.resume());
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(receiver.rows.scanRows(Table.MACHINE_AUDIT, PARTITION, 0, Integer.MAX_VALUE).stream()
                        .flatMap(block -> AuditBlock.decode(block.value()).records().stream())
                        .map(AuditRecord::position))
                .isEqualTo(LongStream.rangeClosed(1, 10).boxed().toList());
    }

    @Test
    void secondRebuildConfirmsNoDisputedRecord() throws IOException {
        List<ByteBuffer> expectedRecords = prepareTransfer(Transfer.REBUILD);
        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.ALTERED_DELTA);
        cluster.stores.get(2).node.crash();
        cluster.stores.get(1).restartOn(cluster.stores.get(1).rows);
        cluster.stores.get(1).waitUntilServing();
        cluster.stores.get(2).restartOn(cluster.stores.get(2).rows);
        cluster.simulation.runFor(Duration.ofSeconds(30));

        cluster.stores.get(2).restartOn(new MemoryRowStore());
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertOnlyWrongRecordIsMissing(expectedRecords);
    }

    @ParameterizedTest
    @EnumSource
    void fetchedRecordsVoteOnceConfirmed(Transfer transfer) throws IOException {
        Store receiver = cluster.stores.get(1);
        List<ByteBuffer> expectedRecords = prepareTransfer(transfer);

        receiver.restartOn(receiver.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(receiver.server.countUnverifiedCopies()).isZero();
        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.ALTERED_DELTA);
        assertThat(scanRecords()).isEqualTo(expectedRecords);
    }

    @Test
    void twoRebuiltCopiesKeepTrailOfOnlySource() {
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();

        cluster.stores.subList(1, 3).forEach(store -> store.restartOn(new MemoryRowStore()));
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(scanRecords()).isEqualTo(expectedRecords);
    }

    @ParameterizedTest
    @EnumSource
    void moveKeepsRecordsThatItsSourceHasWrong(WrongBlock kind) throws IOException {
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();
        writeWrongBlock(cluster.stores.getFirst(), kind);

        startMoveFromFirstStore();
        // The joining store keeps the snapshot of this read, which precedes the correction.
        cluster.stores.get(3).waitUntilServing();
        cluster.readAuditPositions(cluster.stores.get(3), AuditQuery.ofPositions(0, 10));
        finishMove();

        assertThat(readChanges(10).records())
                .map(MajorityAuditTest::encodeRecord)
                .isEqualTo(expectedRecords);
        assertThat(scanRecords()).isEqualTo(expectedRecords);
    }

    /** The records are at positions 3 to 12, and the only block follows position 0. */
    @ParameterizedTest
    @CsvSource({"2, 3", "8, 3", "64, 3", "0, 2", "1, 2"})
    void moveCorrectsWrongLinkOrPositionOfItsSource(long previousPosition, long firstPosition) throws IOException {
        cluster.log.appendMarker();
        cluster.log.appendMarker();
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();
        rewriteFirstBlock(cluster.stores.getFirst(), block -> {
            var records = new ArrayList<>(block.records());
            AuditRecord record = records.getFirst();
            records.set(0, new AuditRecord(firstPosition, record.wallClockMillis(), record.deltas()));
            return new AuditBlock(previousPosition, records);
        });

        startMoveFromFirstStore();
        finishMove();

        assertThat(scanRecords()).isEqualTo(expectedRecords);
        assertThat(readChanges().trimmedPosition()).isZero();
    }

    @Test
    void moveKeepsRecordsIfTheDecidingStoreRestarts() throws IOException {
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();
        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.ALTERED_DELTA);
        Store decidingStore = cluster.stores.get(2);
        decidingStore.node.crash();
        startMoveFromFirstStore();
        cluster.simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.stores.get(3).feed.flushedPositions).doesNotContainKey(PARTITION);

        decidingStore.restartOn(decidingStore.rows);
        finishMove();

        assertThat(scanRecords()).isEqualTo(expectedRecords);
    }

    @Test
    void moveWaitsForAuditComparison() throws IOException {
        commitEdits();
        startMoveFromFirstStore();

        cluster.waitUntil(() -> cluster.stores.get(3).feed.flushedPositions.containsKey(PARTITION));

        assertThat(readAuditStatus(cluster.stores.get(3))).isEqualTo(AuditStatus.CONFIRMED);
    }

    @Test
    void moveFinishesIfNoTwoCopiesAgree() throws IOException {
        commitEdits();
        List<ByteBuffer> expectedRecords = scanRecords();
        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.ALTERED_DELTA);
        writeWrongBlock(cluster.stores.get(1), WrongBlock.ALTERED_TIME);

        startMoveFromFirstStore();
        finishMove();

        assertOnlyWrongRecordIsMissing(expectedRecords);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void moveFinishesAfterTimeoutIfTheDecidingStoreIsDown(int storeIndex) throws IOException {
        commitEdits();
        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.ALTERED_DELTA);
        cluster.stores.get(storeIndex).node.crash();

        startMoveFromFirstStore();

        cluster.waitUntil(() -> cluster.stores.get(3).getFlushedPosition() >= 0);
        assertThat(readAuditStatus(cluster.stores.get(3)).hasPendingRecords(0, 10))
                .isTrue();
    }

    @Test
    void moveFinishesAfterTimeoutIfTheDecidingStoreLags() throws IOException {
        cluster.stores.get(1).feed.isStalled = true;
        IntStream.range(0, 10).forEach(index -> cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(index, 2)));
        cluster.simulation.runFor(Duration.ofSeconds(2));
        cluster.log.truncateTo(cluster.log.getPosition());
        writeWrongBlock(cluster.stores.getFirst(), WrongBlock.ALTERED_DELTA);
        Store joiningStore = cluster.stores.get(3);

        startMoveFromFirstStore();
        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(joiningStore.feed.flushedPositions).doesNotContainKey(PARTITION);
        cluster.waitUntil(() -> joiningStore.getFlushedPosition() >= 0);
    }

    private static AuditStatus readAuditStatus(Store store) throws IOException {
        return AuditStatus.readFrom(store.rows, PARTITION);
    }

    /** Lets store 3 join. Its links to stores 1 and 2 are blocked during the copy, so that store 0 is the source. */
    private void startMoveFromFirstStore() {
        Store joiningStore = cluster.stores.get(3);
        NodeId joiningId = joiningStore.node.getId();
        List<Store> otherStores = cluster.stores.subList(1, 3);
        otherStores.forEach(store -> cluster.simulation.getNetwork().blockLink(joiningId, store.node.getId()));
        cluster.stores.forEach(store -> store.view.setJoiningStore(joiningId));
        cluster.waitUntil(
                () -> joiningStore.getMetric("store_partition_copies_total") == StoreCluster.WORLD.partitionCount());
        otherStores.forEach(store -> cluster.simulation.getNetwork().unblockLink(joiningId, store.node.getId()));
    }

    /** Replaces store 1 as soon as store 3 reports its copies as flushed, as the commit log does, and stops store 1. */
    private void finishMove() {
        cluster.waitUntil(() -> cluster.stores.get(3).getFlushedPosition() >= 0);
        cluster.stores.get(1).node.crash();
        cluster.stores.forEach(store -> store.view.setStores(0, 2, 3));
        cluster.adminView.setStores(0, 2, 3);
        cluster.simulation.runFor(Duration.ofSeconds(30));
    }

    /** Commits edits, and leaves store 1 stopped, with rows that need {@code transfer}. Returns the edits' records. */
    private List<ByteBuffer> prepareTransfer(Transfer transfer) {
        Store receiver = cluster.stores.get(1);
        if (transfer == Transfer.REPLAY) {
            cluster.log.appendMarker();
            cluster.flushAndTruncateLog();
            receiver.node.crash();
        }
        commitEdits();
        List<ByteBuffer> records = scanRecords();
        receiver.node.crash();
        if (transfer == Transfer.REBUILD) {
            receiver.rows = new MemoryRowStore();
        } else if (transfer == Transfer.REPAIR) {
            receiver.getMemoryRows().corruptRows(Table.MACHINE_AUDIT, PARTITION);
        }
        return records;
    }

    private void assertRecordsAreMissing(List<ByteBuffer> missingRecords, List<Long> expectedPositions) {
        var positions = new ArrayList<Long>();
        AuditScan.Coverage coverage = cluster.awaitResult(cluster.admin.scanAuditTrail(
                AuditQuery.ofPositions(0, cluster.log.getPosition()), (_, record) -> positions.add(record.position())));
        assertThat(positions).isEqualTo(expectedPositions);
        assertThat(coverage.trimmedPosition())
                .isEqualTo(AuditRecord.CODEC
                        .decode(missingRecords.getLast().array())
                        .position());
    }

    private void assertOnlyWrongRecordIsMissing(List<ByteBuffer> originalRecords) {
        var expectedRecords = new ArrayList<>(originalRecords);
        long missingPosition =
                AuditRecord.CODEC.decode(expectedRecords.remove(1).array()).position();
        var records = new ArrayList<ByteBuffer>();
        AuditScan.Coverage coverage = cluster.awaitResult(
                cluster.admin.scanAuditTrail(AuditQuery.ALL, (_, record) -> records.add(encodeRecord(record))));
        assertThat(records).isEqualTo(expectedRecords);
        assertThat(coverage.trimmedPosition()).isEqualTo(missingPosition);
        StoreAdminProtocol.AuditPage changes = readChanges();
        assertThat(changes.records()).map(MajorityAuditTest::encodeRecord).isEqualTo(expectedRecords);
        assertThat(changes.trimmedPosition()).isEqualTo(missingPosition);
    }

    private void commitEdits() {
        IntStream.range(0, 10).forEach(index -> cluster.log.commitEdit(CHUNK_ID, new Mutation.SetBlock(index, 2)));
        cluster.waitUntil(() -> cluster.stores.subList(0, 3).stream()
                .allMatch(store -> !store.node.isRunning() || store.getFlushedPosition() == cluster.log.getPosition()));
        cluster.log.truncateTo(cluster.log.getPosition());
    }

    private List<ByteBuffer> scanRecords() {
        var records = new ArrayList<ByteBuffer>();
        AuditScan.Coverage coverage = cluster.awaitResult(
                cluster.admin.scanAuditTrail(AuditQuery.ALL, (_, record) -> records.add(encodeRecord(record))));
        assertThat(coverage.trimmedPosition()).isZero();
        return records;
    }

    private StoreAdminProtocol.AuditPage readChanges() {
        return readChanges(cluster.log.getPosition());
    }

    private StoreAdminProtocol.AuditPage readChanges(long endPosition) {
        return cluster.awaitResult(
                cluster.admin.readChanges(new StoreAdminProtocol.ReadChanges(PARTITION, 0, endPosition, 0)));
    }

    private static ByteBuffer encodeRecord(AuditRecord record) {
        return ByteBuffer.wrap(AuditRecord.CODEC.encode(record));
    }

    private static void writeWrongBlock(Store store, WrongBlock kind) throws IOException {
        rewriteFirstBlock(store, block -> {
            var records = new ArrayList<>(block.records());
            AuditRecord record = records.get(1);
            switch (kind) {
                case ALTERED_DELTA ->
                    records.set(
                            1,
                            new AuditRecord(
                                    record.position(),
                                    record.wallClockMillis(),
                                    records.getFirst().deltas()));
                case ALTERED_TIME ->
                    records.set(1, new AuditRecord(record.position(), record.wallClockMillis() + 1, record.deltas()));
                case MISSING_RECORD -> records.remove(1);
                case MISSING_BLOCK -> records.clear();
            }
            return new AuditBlock(block.previousPosition(), records);
        });
    }

    private static void rewriteFirstBlock(Store store, UnaryOperator<AuditBlock> change) throws IOException {
        store.node.crash();
        Row row = store.rows.scanRows(Table.MACHINE_AUDIT, PARTITION, 0, 1).getFirst();
        AuditBlock block = change.apply(AuditBlock.decode(row.value()));
        byte[] value = block.records().isEmpty() ? new byte[0] : block.encode();
        store.rows.writeChanges(List.of(new RowChange.Put(Table.MACHINE_AUDIT, PARTITION, row.key(), value)));
        store.restartOn(store.rows);
        store.waitUntilServing();
    }
}
