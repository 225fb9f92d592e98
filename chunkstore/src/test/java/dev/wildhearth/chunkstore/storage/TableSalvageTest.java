package dev.wildhearth.chunkstore.storage;

import static dev.wildhearth.chunkstore.storage.DatabaseHistory.MEMORY_BYTES;
import static dev.wildhearth.chunkstore.storage.DatabaseHistory.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableSalvageTest {
    private static final int ROWS_PER_PARTITION = 12;
    private static final int VALUE_BYTES = 64 << 10;
    private static final int DAMAGED_PARTITION = 5;

    @TempDir
    private Path directory;

    /** The file is larger than one batch of the salvage, and its deletions hide the rows of an older file. */
    @Test
    void keepsTheOtherPartitionsRowsAndDeletions() throws IOException {
        writeDamagedFile();

        try (var rows = openStore()) {
            DatabaseHistory.readWithRepairs(rows, () -> rows.readValue(Table.STATE, DAMAGED_PARTITION, 6));

            assertOnlyOnePartitionIsLost(rows);
        }
    }

    @Test
    void repairsDamageThatOnlyACompactionReads() throws IOException {
        writeDamagedFile();

        try (var rows = openStore()) {
            for (int index = 0; index < 2000 && rows.getRepairCount() == 0; index++) {
                try {
                    rows.writeChanges(List.of(new RowChange.Put(Table.CUSTOM_DATA, 0, 0, new byte[1 << 20])));
                } catch (CorruptionException e) {
                    rows.repairDatabase(e);
                }
            }

            assertOnlyOnePartitionIsLost(rows);
        }
    }

    @Test
    void findsATruncatedFileWhenOpeningAmongMoreFilesThanRocksDbLoads() throws IOException {
        try (var rows = openStore()) {
            for (int key = 0; key < 40; key++) {
                rows.ingestRows(Table.STATE, key == 38 ? DAMAGED_PARTITION : 6, List.of(new Row(key, new byte[1])));
            }
        }
        DatabaseFiles.truncateFile(
                new DatabaseFiles(directory).listFiles(".*\\.sst").get(38), 100);

        try (var rows = openStore()) {
            assertThat(rows.drainDamage()).extracting(Damage::partition).containsOnly(DAMAGED_PARTITION);
        }
    }

    @Test
    void fileWithTheContentsOfAnotherCostsOnlyItsPartition() throws IOException {
        try (var rows = openStore()) {
            rows.ingestRows(Table.STATE, DAMAGED_PARTITION, List.of(new Row(1, new byte[1])));
            rows.ingestRows(Table.STATE, 6, List.of(new Row(1, new byte[1])));
        }
        List<Path> tableFiles = new DatabaseFiles(directory).listFiles(".*\\.sst");
        DurableFiles.copyFile(tableFiles.getLast(), tableFiles.getFirst());

        try (var rows = openStore()) {
            assertThat(rows.drainDamage()).extracting(Damage::partition).containsOnly(DAMAGED_PARTITION);
            assertThat(rows.readValue(Table.STATE, 6, 1)).hasSize(1);
        }
    }

    private void writeDamagedFile() throws IOException {
        for (boolean isOlderFile : new boolean[] {true, false}) {
            var changes = new ArrayList<RowChange>();
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                for (int key = 0; key < ROWS_PER_PARTITION; key++) {
                    byte[] value = isOlderFile ? new byte[1] : createValue(partition, key);
                    changes.add(new RowChange.Put(Table.STATE, partition, key, value));
                }
                if (!isOlderFile) {
                    changes.add(new RowChange.DeleteBelow(Table.STATE, partition, 2));
                    changes.add(new RowChange.Put(Table.STATE, partition, 2, new byte[0]));
                }
            }
            try (var rows = openStore()) {
                rows.writeChanges(changes);
            }
        }
        openStore().close();
        new DatabaseFiles(directory)
                .flipBitIn(".*\\.sst", Arrays.copyOfRange(createValue(DAMAGED_PARTITION, 6), 100, 116));
    }

    private static void assertOnlyOnePartitionIsLost(RowStore rows) throws IOException {
        assertThat(DatabaseHistory.listDamage(rows))
                .extracting(Damage::partition)
                .containsExactly(DAMAGED_PARTITION);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            if (partition != DAMAGED_PARTITION) {
                List<Row> actualRows = rows.scanRows(Table.STATE, partition, 0, Integer.MAX_VALUE);
                assertThat(actualRows).hasSize(ROWS_PER_PARTITION - 3);
                for (Row row : actualRows) {
                    assertThat(row.value()).isEqualTo(createValue(partition, (int) row.key()));
                }
            }
        }
    }

    private static byte[] createValue(int partition, int key) {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom((long) partition * ROWS_PER_PARTITION + key).nextBytes(value);
        return value;
    }

    private RocksRowStore openStore() throws IOException {
        return new RocksRowStore(directory, PARTITION_COUNT, MEMORY_BYTES);
    }
}
