package dev.wildhearth.chunkstore.storage;

import static dev.wildhearth.chunkstore.storage.DatabaseHistory.MEMORY_BYTES;
import static dev.wildhearth.chunkstore.storage.DatabaseHistory.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    /** The offsets cover the footer, the metaindex, the properties, the range deletions and the index. */
    @ParameterizedTest
    @ValueSource(ints = {1, 53, 100, 600, 1500, 2200})
    void losesNoPartitionAfterBitFlipBehindDataBlocks(int offsetFromEnd) throws IOException {
        writeTableFiles();
        DatabaseFiles.modifyFile(new DatabaseFiles(directory).findNewestFile(".*\\.sst"), bytes -> {
            int offset = bytes.length - offsetFromEnd;
            bytes[offset] = (byte) (bytes[offset] ^ 1);
        });

        try (var rows = openStore()) {
            DatabaseHistory.readWithRepairs(rows, () -> rows.readValue(Table.STATE, 0, 6));

            assertThat(rows.getRepairCount()).isPositive();
            assertLostPartitions(rows, List.of());
        }
    }

    @Test
    void rejectsIndexCopyOfAnotherFileWithEqualLayout() throws IOException {
        for (byte value = 1; value <= 2; value++) {
            try (var rows = openStore()) {
                rows.writeChanges(List.of(new RowChange.Put(Table.STATE, DAMAGED_PARTITION, 1, createValue(0, value))));
            }
        }
        openStore().close();
        var files = new DatabaseFiles(directory);
        Path file = files.findNewestFile(".*\\.sst");
        byte[] olderContents = Files.readAllBytes(files.listFiles(".*\\.sst").getFirst());
        int dataBytes = (int) (Files.size(file) - Files.size(files.findNewestFile(".*\\.index-copy")));
        DatabaseFiles.modifyFile(file, bytes -> {
            System.arraycopy(olderContents, 0, bytes, 0, dataBytes);
            Arrays.fill(bytes, dataBytes, bytes.length, (byte) 0);
        });

        try (var rows = openStore()) {
            DatabaseHistory.readWithRepairs(rows, () -> rows.readValue(Table.STATE, DAMAGED_PARTITION, 1));

            assertThat(DatabaseHistory.listDamage(rows))
                    .extracting(Damage::partition)
                    .contains(DAMAGED_PARTITION);
        }
    }

    private void writeTableFiles() throws IOException {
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
    }

    private void writeDamagedFile() throws IOException {
        writeTableFiles();
        new DatabaseFiles(directory)
                .flipBitIn(".*\\.sst", Arrays.copyOfRange(createValue(DAMAGED_PARTITION, 6), 100, 116));
    }

    private static void assertOnlyOnePartitionIsLost(RowStore rows) throws IOException {
        assertLostPartitions(rows, List.of(DAMAGED_PARTITION));
    }

    private static void assertLostPartitions(RowStore rows, List<Integer> lostPartitions) throws IOException {
        assertThat(DatabaseHistory.listDamage(rows))
                .extracting(Damage::partition)
                .containsExactlyElementsOf(lostPartitions);
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            if (!lostPartitions.contains(partition)) {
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
