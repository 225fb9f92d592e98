package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.Damage;
import dev.wildhearth.chunkstore.storage.RocksRowStore;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rebuilds store 0 into real database files, from peers whose audit trails are full of incompressible records. */
class RocksRebuildTest {
    private static final int AUDIT_BYTES = 16 << 20;
    private static final int VALUE_BYTES = 32 << 10;
    private static final int CHUNK_COUNT = 300;
    private static final int EDITS_PER_FULL_TRAIL = AUDIT_BYTES / VALUE_BYTES;

    private final StoreCluster cluster = new StoreCluster(6);
    private final StoreCluster.Store store = cluster.stores.getFirst();
    private int editCount;

    @TempDir
    private Path directory;

    @BeforeEach
    void rebuildStore() throws IOException {
        for (StoreCluster.Store other : cluster.stores) {
            other.settings = new ChunkStoreSettings(
                    32 << 20, 32 << 20, Duration.ofMillis(600), 8, AUDIT_BYTES, Duration.ofHours(1), 1 << 30, 2);
            other.restartOn(other.rows);
        }
        for (int index = 0; index < EDITS_PER_FULL_TRAIL; index++) {
            commitEdit();
        }
        cluster.flushAndTruncateLog();
        store.restartOn(new RocksRowStore(directory, StoreCluster.WORLD.partitionCount(), 512 << 20));
        store.waitUntilServing();
    }

    @AfterEach
    void stopStore() throws IOException {
        store.node.crash();
        store.rows.close();
    }

    @Test
    void copiesResourcesAsSortedFiles() {
        assertThat(sumFileBytes(".sst")).isGreaterThan((long) CHUNK_COUNT * VALUE_BYTES);
        assertThat(sumFileBytes(".sst")).isLessThan(CHUNK_COUNT * VALUE_BYTES * 11L / 10);
        cluster.assertMatchesLog(store);
    }

    @Test
    void replacesOnlyDifferingRowsOfDamagedCopies() throws IOException {
        store.node.crash();
        var changes = new ArrayList<RowChange>();
        for (int partition = 0; partition < StoreCluster.WORLD.partitionCount(); partition++) {
            changes.add(new Damage.Copy(partition, "test").toInsertion());
            List<Row> rows = store.rows.scanRows(Table.CUSTOM_DATA, partition, 0, Integer.MAX_VALUE);
            for (Row row : List.of(
                    new Row(rows.getFirst().key(), new byte[0]),
                    new Row(rows.get(rows.size() / 2).key(), new byte[1]),
                    new Row(rows.get(1).key() + 1, new byte[1]),
                    new Row(Long.MAX_VALUE, new byte[1]))) {
                changes.add(new RowChange.Put(Table.CUSTOM_DATA, partition, row.key(), row.value()));
            }
        }
        store.rows.writeChanges(changes);
        long expectedCopyCount = store.getMetric("store_partition_copies_total") + StoreCluster.WORLD.partitionCount();

        store.restartOn(store.rows);

        cluster.waitUntil(() -> store.getMetric("store_partition_copies_total") == expectedCopyCount);
        for (int partition = 0; partition < StoreCluster.WORLD.partitionCount(); partition++) {
            assertThat(store.rows.scanRows(Table.CUSTOM_DATA, partition, 0, Integer.MAX_VALUE))
                    .usingRecursiveComparison()
                    .isEqualTo(cluster.stores.get(1).rows.scanRows(Table.CUSTOM_DATA, partition, 0, Integer.MAX_VALUE));
        }
        assertThat(sumFileBytes(".sst")).isLessThan(CHUNK_COUNT * VALUE_BYTES * 3L / 2);
        cluster.assertMatchesLog(store);
    }

    @Test
    void auditFilesStayWithinLimitWhileCopiedRecordsExpire() {
        long maxFileBytes = 0;
        for (int index = 0; index < 2 * EDITS_PER_FULL_TRAIL; index++) {
            commitEdit();
            maxFileBytes = Math.max(maxFileBytes, sumFileBytes(".blob"));
        }

        assertThat(maxFileBytes).isBetween(AUDIT_BYTES * 3L / 4, (long) AUDIT_BYTES);
    }

    private void commitEdit() {
        byte[] value = new byte[VALUE_BYTES];
        cluster.simulation.getRandom().nextBytes(value);
        int chunkIndex = editCount++ % CHUNK_COUNT;
        cluster.log.commitEdit(
                ResourceId.ofChunk(chunkIndex * 7 % 100, chunkIndex / 100 * 8),
                new Mutation.SetCustomData("key", value));
        cluster.simulation.runFor(Duration.ofMillis(100));
    }

    private long sumFileBytes(String extension) {
        return DurableFiles.listDirectory(directory.resolve("rocksdb")).stream()
                .filter(file -> file.toString().endsWith(extension))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}
