package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.chunkstore.audit.AuditBlock;
import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.StoreCaller;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A store that is behind the log's retention, with or without its disk. */
class CatchUpTest {
    private static final int PARTITION_COUNT = StoreCluster.WORLD.partitionCount();
    private static final int CUSTOM_DATA_BYTES = 50_000;
    private static final int LARGE_CHUNK_COUNT = 100;
    private static final String COPY_COUNT = "store_partition_copies_total";
    private static final String RECEIVED_BYTES = "store_peer_received_bytes_total";

    private final StoreCluster cluster = new StoreCluster(5);
    private final StoreCluster.Store store = cluster.stores.getFirst();
    private final List<StoreCluster.Store> peers = cluster.stores.subList(1, 3);

    @Test
    void logKeepsRecordsOfCopiesInProgress() {
        storeLargeChunks();
        store.restartOn(new MemoryRowStore());

        editUntilServing(() -> Math.min(
                getPeerFlushedPosition(),
                store.feed.lossPositions.values().stream().min(Long::compare).orElse(0L)));

        assertThat(store.getMetric(COPY_COUNT)).isEqualTo(PARTITION_COUNT);
        assertThat(store.feed.lossPositions.values())
                .as("log positions at the last reports of a loss")
                .allMatch(position -> position < LARGE_CHUNK_COUNT + 1000);
        cluster.assertMatchesLog(store);
    }

    @Test
    void copyThatOutlastsLogRetentionIsNotRepeated() {
        storeLargeChunks();
        store.restartOn(new MemoryRowStore());

        editUntilServing(this::getPeerFlushedPosition);

        assertThat(store.getMetric(COPY_COUNT)).isEqualTo(PARTITION_COUNT);
        assertThat(store.getMetric("store_replayed_records_total")).isPositive();
        cluster.assertMatchesLog(store);
    }

    @Test
    void returningStoreTransfersOnlyMissedRecords() {
        storeLargeChunks();
        missEdits(1000);
        store.restartOn(store.rows);

        editUntilServing(this::getPeerFlushedPosition);

        assertThat(store.getMetric(COPY_COUNT)).isZero();
        assertThat(store.getMetric(RECEIVED_BYTES)).isBetween(1L, LARGE_CHUNK_COUNT * CUSTOM_DATA_BYTES / 20L);
        assertThat(cluster.readAuditPositions(
                        store, AuditQuery.ofPositions(LARGE_CHUNK_COUNT, cluster.log.getPosition())))
                .isEqualTo(LongStream.rangeClosed(LARGE_CHUNK_COUNT + 1, cluster.log.getPosition())
                        .boxed()
                        .toList());
        cluster.assertMatchesLog(store);
    }

    @Test
    void replayContinuesFromAppendedChanges() throws IOException {
        storeLargeChunks();
        List<ResourceId> chunkIds = IntStream.range(0, 4)
                .mapToObj(index -> ResourceId.ofChunk(index, 90))
                .toList();
        for (int index = 0; index < chunkIds.size(); index++) {
            cluster.log.commitEdit(chunkIds.get(index), createMutation(index / 2 == 0, "flushed"));
        }
        cluster.flushAndTruncateLog();
        assertThat(store.rows.readValue(
                        Table.CHANGES,
                        StoreCluster.WORLD.getPartition(chunkIds.getFirst()),
                        chunkIds.getFirst().value()))
                .isNotEmpty();
        store.node.crash();
        for (int index = 0; index < chunkIds.size(); index++) {
            cluster.log.commitEdit(chunkIds.get(index), createMutation(index % 2 == 0, "missed"));
        }
        missEdits(10);

        store.restartOn(store.rows);

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric(COPY_COUNT)).isZero();
    }

    @Test
    void replayResumesAfterCrashes() {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();
        missEdits(2500);

        for (int restartCount = 0; restartCount < 3; restartCount++) {
            store.restartOn(store.rows);
            cluster.waitUntil(() -> store.getMetric("store_replayed_records_total") > 400);
            assertThat(store.server.getState()).isEqualTo(Server.State.RECOVERING);
        }

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric(COPY_COUNT)).isZero();
        assertThat(cluster.readAuditPositions(store, AuditQuery.ALL))
                .hasSize(2600)
                .doesNotHaveDuplicates();
    }

    @Test
    void replayedDeltaThatDoesNotFitLeadsToReplacement() throws IOException {
        ResourceId playerId = ResourceId.ofPlayer(1);
        cluster.commitRandomEdits(300);
        cluster.flushAndTruncateLog();
        missEdits(300);
        store.rows.writeChanges(List.of(new RowChange.Put(
                Table.STATE, StoreCluster.WORLD.getPartition(playerId), playerId.value(), new byte[0])));

        store.restartOn(store.rows);

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric(COPY_COUNT)).isEqualTo(1);
    }

    @Test
    void returningStoreKeepsItsCopiesWhileNoPeerAnswers() {
        storeLargeChunks();
        missEdits(300);
        peers.forEach(peer -> peer.node.crash());
        store.restartOn(store.rows);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(store.server.getState()).isEqualTo(Server.State.RECOVERING);

        peers.getLast().restartOn(peers.getLast().rows);

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric(COPY_COUNT)).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "AUDIT, 1, 1, 0", "AUDIT, 1, 2, 1", "AUDIT, 0, 2, 1",
        "MACHINE_AUDIT, 1, 1, 0", "MACHINE_AUDIT, 1, 2, 1", "MACHINE_AUDIT, 0, 2, 1"
    })
    void missingBlockForcesCopyOnlyIfEveryPeerLacksOne(
            Table table, int indexFromEnd, int damagedPeerCount, int expectedCopyCount) throws IOException {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();
        missEdits(2500);
        int partition = StoreCluster.WORLD.getPartition(ResourceId.ofPlayer(1));
        // Peers end their blocks at different positions, and a replay can bridge gaps that do not overlap.
        long lostPosition = readBlocks(peers.getFirst(), table, partition)
                .reversed()
                .get(indexFromEnd)
                .key();
        for (StoreCluster.Store peer : peers.subList(0, damagedPeerCount)) {
            long key = peer.rows
                    .scanRows(table, partition, lostPosition, 1)
                    .getFirst()
                    .key();
            peer.rows.writeChanges(List.of(new RowChange.Put(table, partition, key, new byte[0])));
            assertThat(cluster.awaitResult(
                            cluster.admin.readAuditTrail(peer.node.getId(), partition, AuditQuery.ALL, _ -> {})))
                    .as("reported end of the missing records")
                    .isEqualTo(key);
        }

        store.restartOn(store.rows);

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric(COPY_COUNT)).isEqualTo(expectedCopyCount);
    }

    @Test
    void blocksOfFirstFormatAreReadableButNotReplayed() throws IOException {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();
        missEdits(300);
        int partition = StoreCluster.WORLD.getPartition(ResourceId.ofPlayer(1));
        for (StoreCluster.Store peer : peers) {
            for (Row row : readBlocks(peer, Table.AUDIT, partition)) {
                var records = new ByteWriter();
                AuditBlock.decode(row.value()).records().forEach(record -> AuditRecord.CODEC.write(records, record));
                peer.rows.writeChanges(
                        List.of(new RowChange.Put(Table.AUDIT, partition, row.key(), records.toByteArray())));
            }
        }

        store.restartOn(store.rows);

        cluster.assertMatchesLog(store);
        assertThat(store.getMetric(COPY_COUNT)).isEqualTo(1);
        assertThat(cluster.readAuditPositions(store, AuditQuery.ALL)).hasSize(400);
    }

    @ParameterizedTest
    @EnumSource(names = {"AUDIT", "MACHINE_AUDIT"})
    void damagedAuditBlocksAreFetchedFromPeer(Table table) {
        cluster.commitRandomEdits(1500);
        cluster.flushAndTruncateLog();
        store.getMemoryRows().corruptRows(table, StoreCluster.WORLD.getPartition(ResourceId.ofPlayer(1)));
        peers.getFirst().node.crash();

        assertThatThrownBy(() -> cluster.readAuditPositions(store, AuditQuery.ALL))
                .as("the read that meets the damage")
                .hasMessageContaining("not served");
        cluster.commitRandomEdits(1500);

        assertThat(store.getMetric("store_partial_losses_total")).isEqualTo(1);
        assertThat(cluster.readAuditPositions(store, AuditQuery.ofPositions(0, 3000)))
                .isEqualTo(LongStream.rangeClosed(1, 3000).boxed().toList());
        assertThat(store.getMetric(COPY_COUNT)).isZero();
    }

    @Test
    void undecodableBlockStopsNoPeer() throws IOException {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();
        missEdits(300);
        for (StoreCluster.Store peer : peers) {
            truncateBlocks(peer);
        }

        store.restartOn(store.rows);

        cluster.assertMatchesLog(store);
        peers.forEach(cluster::assertMatchesLog);
    }

    @Test
    void scrubFetchesUndecodableBlocksFromPeer() throws IOException {
        cluster.commitRandomEdits(1500);
        cluster.flushAndTruncateLog();
        truncateBlocks(store);

        store.restartOn(store.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.readAuditPositions(store, AuditQuery.ALL)).hasSize(1500);
    }

    @Test
    void fetchesRestOfGapWhoseStartNoPeerHas() throws IOException {
        cluster.commitRandomEdits(1500);
        cluster.flushAndTruncateLog();
        int partition = StoreCluster.WORLD.getPartition(ResourceId.ofPlayer(1));
        long firstKey =
                readBlocks(peers.getFirst(), Table.AUDIT, partition).getFirst().key();
        for (StoreCluster.Store peer : peers) {
            long key = readBlocks(peer, Table.AUDIT, partition).getFirst().key();
            peer.rows.writeChanges(List.of(new RowChange.DeleteBelow(Table.AUDIT, partition, key + 1)));
            firstKey = Math.min(firstKey, key);
        }
        store.getMemoryRows().corruptRows(Table.AUDIT, partition);

        store.restartOn(store.rows);
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.readAuditPositions(store, AuditQuery.ofPositions(firstKey, 1500)))
                .containsAll(cluster.readAuditPositions(peers.getFirst(), AuditQuery.ofPositions(firstKey, 1500)));
        assertThat(cluster.awaitResult(
                        cluster.admin.readAuditTrail(store.node.getId(), partition, AuditQuery.ALL, _ -> {})))
                .as("reported end of the missing records")
                .isEqualTo(firstKey);
    }

    /** A flush can rewrite rows without advancing the position, so two snapshots of one position may not be mixed. */
    @Test
    void sendsNoPageFromLaterSnapshotOfSamePosition() {
        cluster.commitRandomEdits(100);
        cluster.flushAndTruncateLog();
        NodeContext firstReceiver =
                cluster.simulation.addNode(new NodeId(Role.CHUNKSTORE, 4)).start();
        NodeContext secondReceiver =
                cluster.simulation.addNode(new NodeId(Role.CHUNKSTORE, 5)).start();
        var request = new PeerProtocol.ReadRows(0, cluster.log.getPosition(), Table.STATE, 0, 1);
        callStore(firstReceiver, new PeerProtocol.StartCopy(0));
        assertThat(callStore(firstReceiver, request)).isInstanceOf(PeerProtocol.Rows.class);

        store.restartOn(store.rows);
        store.waitUntilServing();
        callStore(secondReceiver, new PeerProtocol.StartCopy(0));

        assertThat(callStore(secondReceiver, request)).isInstanceOf(PeerProtocol.Rows.class);
        assertThat(callStore(firstReceiver, request)).isInstanceOf(PeerProtocol.Unavailable.class);
    }

    private PeerProtocol.Response callStore(NodeContext caller, PeerProtocol.Request request) {
        var response = new CompletableFuture<PeerProtocol.Response>();
        new StoreCaller<>(caller, store.node.getId(), PeerProtocol.PROTOCOL, StoreCluster.TIMEOUT)
                .sendRequest(
                        request, response::complete, reason -> response.completeExceptionally(new IOException(reason)));
        return cluster.awaitResult(response);
    }

    /** Removes the last byte of each audit block in the partition of player 1. */
    private static void truncateBlocks(StoreCluster.Store target) throws IOException {
        int partition = StoreCluster.WORLD.getPartition(ResourceId.ofPlayer(1));
        for (Row row : readBlocks(target, Table.AUDIT, partition)) {
            byte[] value = Arrays.copyOf(row.value(), row.value().length - 1);
            target.rows.writeChanges(List.of(new RowChange.Put(Table.AUDIT, partition, row.key(), value)));
        }
    }

    private static Mutation createMutation(boolean setsCustomData, String key) {
        return setsCustomData ? new Mutation.SetCustomData(key, new byte[8]) : new Mutation.SetBlock(key.length(), 9);
    }

    private static List<Row> readBlocks(StoreCluster.Store peer, Table table, int partition) throws IOException {
        return peer.rows.scanRows(table, partition, 0, Integer.MAX_VALUE);
    }

    /** Copying them takes several seconds. */
    private void storeLargeChunks() {
        for (StoreCluster.Store other : cluster.stores) {
            other.settings = new ChunkStoreSettings(
                    8 << 20, 32 << 20, Duration.ofMillis(600), 8, 64 << 20, Duration.ofHours(1), 1 << 20, 2);
            other.restartOn(other.rows);
        }
        for (int index = 0; index < LARGE_CHUNK_COUNT; index++) {
            cluster.log.commitEdit(
                    ResourceId.ofChunk(index, 90), new Mutation.SetCustomData("key", new byte[CUSTOM_DATA_BYTES]));
        }
        cluster.flushAndTruncateLog();
    }

    private void missEdits(int editCount) {
        store.node.crash();
        cluster.commitRandomEdits(editCount);
        cluster.waitUntil(() -> getPeerFlushedPosition() == cluster.log.getPosition());
        cluster.log.truncateTo(cluster.log.getPosition());
    }

    private void editUntilServing(LongSupplier truncationPosition) {
        for (int round = 0; round < 3000 && store.server.getState() != Server.State.SERVING; round++) {
            cluster.commitRandomEdits(10);
            cluster.log.truncateTo(truncationPosition.getAsLong());
        }
        assertThat(store.server.getState()).isEqualTo(Server.State.SERVING);
    }

    private long getPeerFlushedPosition() {
        return Math.min(peers.getFirst().getFlushedPosition(), peers.getLast().getFlushedPosition());
    }
}
