package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stores 0 to 2 serve the even partitions, and stores 3 to 5 the odd ones. */
class RetentionTest {
    private static final int BATCH_BYTES = 20_000;
    private static final long BUDGET_BYTES = LogCluster.SETTINGS.retentionBudgetBytes();

    private final LogCluster cluster = new LogCluster(3, 6);
    private final ScriptedWorker worker = new ScriptedWorker(cluster);
    private final ScriptedWorker.Lease lease = worker.acquireLease(ResourceId.ofChunk(1, 1));
    private final List<MemoryStore> evenStores = List.copyOf(cluster.stores.subList(0, 3));

    @Test
    void partitionWithoutStoresIsBlockedThenRefusedWhileOthersContinue() {
        PartitionMap initialMap = cluster.fetchStatus().partitionMap();
        evenStores.forEach(store -> store.node.crash());
        writeBytes(0, BUDGET_BYTES / 2);

        assertThat(worker.stream.isPartitionBlocked(0)).isTrue();
        writeBytes(1, 2 * BUDGET_BYTES);
        assertThat(cluster.fetchStatus().blockedPartitions()).containsExactly(0);

        long acceptedCount = BUDGET_BYTES / 2 / BATCH_BYTES;
        while (worker.commitWrite(lease, 0, BATCH_BYTES)) {
            assertThat(++acceptedCount * BATCH_BYTES).isLessThan(BUDGET_BYTES);
        }
        assertThat(worker.refusalReasons).containsExactly("retention limit reached: partition=0");
        lease.version--;
        assertThat(worker.commitWrite(lease, 1, BATCH_BYTES)).isTrue();

        cluster.simulation.runFor(LogCluster.SETTINGS.storeReplacementTimeout().multipliedBy(2));
        assertThat(cluster.fetchStatus().partitionMap()).isEqualTo(initialMap);
        evenStores.forEach(MemoryStore::startProcess);
        assertThat(cluster.readEvents(0)).hasSize((int) acceptedCount);
        cluster.waitUntil(() -> !worker.stream.isPartitionBlocked(0));
    }

    @Test
    void reportsPartitionOfWhichNoStoreHasCopy() {
        cluster.waitForConvergence();
        for (MemoryStore store : evenStores) {
            assertThat(cluster.fetchStatus().partitionsWithoutCopy()).isEmpty();
            store.node.crash();
            store.flushedCopies.remove(0);
            store.copyDuration = Duration.ofMinutes(1);
            store.startProcess();
            cluster.simulation.runFor(Duration.ofSeconds(2));
        }

        assertThat(cluster.fetchStatus().partitionsWithoutCopy()).containsExactly(0);
        assertThat(cluster.fetchStatus().stores())
                .flatMap(LogStatus.Store::intactPartitions)
                .doesNotContain(0)
                .contains(1, 2);
    }

    @Test
    void silentMinorityBlocksNothingAndCopiesFromPeerOnReturn() {
        MemoryStore store = evenStores.getFirst();
        store.node.losePower();

        long batchCount = writeBytes(0, 2 * BUDGET_BYTES);

        assertThat(worker.stream.isPartitionBlocked(0)).isFalse();
        store.startProcess();
        assertThat(cluster.readEvents(0)).hasSize((int) batchCount);
        assertThat(store.truncationCount).isEqualTo(1);
    }

    @Test
    void longCopyKeepsItsRecordsWhileSilentStoreCausesMemoryPressure() {
        cluster.stores.getLast().node.crash();
        MemoryStore store = evenStores.getFirst();
        store.node.crash();
        store.flushedCopies.clear();
        store.copyDuration = Duration.ofSeconds(15);
        store.startProcess();

        long batchCount = writeBytes(0, BUDGET_BYTES * 2 / 5);
        writeBytes(1, BUDGET_BYTES);

        cluster.stores.getLast().startProcess();
        assertThat(cluster.readEvents(0)).hasSize((int) batchCount);
        assertThat(store.truncationCount).isZero();
        assertThat(cluster.stores.getLast().truncationCount).isEqualTo(1);
    }

    /** Writes at a rate that healthy stores can flush, and returns the number of batches. */
    private long writeBytes(int partition, long byteCount) {
        long batchCount = byteCount / BATCH_BYTES;
        for (long index = 0; index < batchCount; index++) {
            assertThat(worker.commitWrite(lease, partition, BATCH_BYTES)).isTrue();
            cluster.simulation.runFor(Duration.ofMillis(30));
        }
        return batchCount;
    }
}
