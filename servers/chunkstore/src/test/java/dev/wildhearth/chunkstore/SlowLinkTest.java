package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Large resources on slow links from the stores to their clients. */
class SlowLinkTest {
    private static final int VALUE_BYTES = 1 << 20;

    private final StoreCluster cluster = new StoreCluster(1);

    @Test
    void viewerStaysAtStoreWhileSnapshotArrives() {
        ResourceId id = storeLargeRecords(1, 1).getFirst();
        limitBandwidth(VALUE_BYTES / 4);

        cluster.viewer.subscribe(id, 0);
        for (int editCount = 0; editCount < 100; editCount++) {
            cluster.log.commitEdit(ResourceId.ofChunk(0, 0), new Mutation.SetBlock(0, editCount));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }

        assertThat(cluster.viewer.snapshotCount).isEqualTo(1);
    }

    @Test
    void queuesFewSnapshotsAheadOfSlowViewer() {
        List<ResourceId> ids = storeLargeRecords(20, 1);
        cluster.clientView.setStores(0);
        limitBandwidth(VALUE_BYTES);

        ids.forEach(id -> cluster.viewer.subscribe(id, 0));
        cluster.simulation.runFor(Duration.ofMillis(900));

        assertThat(cluster.stores.getFirst().getMetric("store_snapshots_total")).isBetween(1L, 3L);
        cluster.waitUntil(cluster.viewer::areAllCurrent);
    }

    @Test
    void answersReadsBeyondSendQueueLimitOnOneConnection() {
        List<ResourceId> ids = storeLargeRecords(30, 3);
        cluster.clientView.setStores(0);
        limitBandwidth(3 * VALUE_BYTES);

        ids.stream()
                .map(id -> cluster.readLatest(id).thenApply(_ -> id))
                .toList()
                .forEach(cluster::awaitResult);

        assertThat(cluster.stores.getFirst().getMetric("store_reads_total")).isEqualTo(ids.size());
    }

    @Test
    void hedgesNoReadWhileItsReplyArrives() {
        ResourceId id = storeLargeRecords(1, 1).getFirst();
        limitBandwidth(10 * VALUE_BYTES);

        cluster.awaitResult(cluster.readLatest(id));

        assertThat(cluster.stores)
                .filteredOn(store -> store.getMetric("store_reads_total") > 0)
                .hasSize(2);
    }

    @Test
    void replaysRecordThatTakesLongerThanResponseTimeout() {
        StoreCluster.Store store = cluster.stores.getFirst();
        cluster.commitRandomEdits(10);
        cluster.flushAndTruncateLog();
        store.node.crash();
        cluster.log.commitEdit(ResourceId.ofPlayer(1), LargeChunks.createCustomData(cluster.simulation.getRandom()));
        cluster.stores
                .subList(1, 3)
                .forEach(peer -> cluster.waitUntil(() -> peer.getFlushedPosition() == cluster.log.getPosition()));
        cluster.log.truncateTo(cluster.log.getPosition());
        limitBandwidth(4000);

        store.restartOn(store.rows);
        store.waitUntilServing();

        assertThat(store.getMetric("store_replayed_records_total")).isEqualTo(1);
    }

    /** Returns player records that no store has cached. */
    private List<ResourceId> storeLargeRecords(int recordCount, int valueCount) {
        List<ResourceId> ids = LongStream.rangeClosed(1, recordCount)
                .mapToObj(ResourceId::ofPlayer)
                .toList();
        var value = new byte[VALUE_BYTES];
        for (ResourceId id : ids) {
            for (int index = 0; index < valueCount; index++) {
                cluster.log.commitEdit(id, new Mutation.SetCustomData("value-" + index, value));
            }
            cluster.flushAndTruncateLog();
        }
        return ids;
    }

    private void limitBandwidth(long bytesPerSecond) {
        cluster.stores.forEach(store ->
                cluster.simulation.getNetwork().getUplink(store.node.getId()).setBandwidth(bytesPerSecond));
    }
}
