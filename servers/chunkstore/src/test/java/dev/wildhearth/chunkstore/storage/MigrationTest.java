package dev.wildhearth.chunkstore.storage;

import static dev.wildhearth.chunkstore.storage.DatabaseHistory.MEMORY_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Opens databases of format 1, which has three column families and no chain. */
class MigrationTest {
    private static final int FORMAT_1_FAMILY_COUNT = 3;

    @TempDir
    private Path directory;

    private DatabaseFiles files;

    /** Rows 0 to 9 are in a table file, and rows 10 to 19 in the write-ahead log. */
    @BeforeEach
    void createDatabase() throws IOException, RocksDBException {
        new RocksRowStore(directory.resolve("library"), 1, MEMORY_BYTES).close();
        files = new DatabaseFiles(directory);
        writeFormat1Rows(0, 10);
        writeFormat1Rows(10, 20);
    }

    @Test
    void keepsEveryRowAndTableFileAndSurvivesAStopAfterEachStep() throws IOException {
        List<Path> tableFiles = files.listFiles(".*\\.sst");
        for (int writeCount = 0; writeCount < 3; writeCount++) {
            try (var rows = new RocksRowStore(directory, 1, MEMORY_BYTES)) {
                assertKeys(rows, 20);
                assertThat(rows.getRepairCount()).isZero();
                if (writeCount > 0) {
                    rows.writeChanges(List.of(new RowChange.Put(Table.IDENTITY, 0, 0, new byte[1])));
                }
            }
        }
        assertThat(files.listFiles(".*\\.sst")).containsAll(tableFiles);
    }

    @Test
    void stopsAtAGapInALogWithoutAChain() throws IOException {
        files.flipBitIn(".*\\.log", createValue(15));

        try (var rows = new RocksRowStore(directory, 1, MEMORY_BYTES)) {
            assertKeys(rows, 15);
        }
    }

    @Test
    void programOfFormat1RefusesAMigratedDatabase() throws IOException {
        new RocksRowStore(directory, 1, MEMORY_BYTES).close();

        assertThatThrownBy(() -> writeFormat1Rows(20, 21)).hasMessageContaining("Column families not opened");

        try (var rows = new RocksRowStore(directory, 1, MEMORY_BYTES)) {
            assertKeys(rows, 20);
        }
    }

    private static void assertKeys(RowStore rows, int rowCount) throws IOException {
        assertThat(rows.scanRows(Table.STATE, 0, 0, Integer.MAX_VALUE))
                .extracting(Row::key)
                .isEqualTo(LongStream.range(0, rowCount).boxed().toList());
    }

    private void writeFormat1Rows(int firstKey, int endKey) throws RocksDBException {
        var handles = new ArrayList<ColumnFamilyHandle>();
        try (var options = new RocksOptions(MEMORY_BYTES, false);
                var database = RocksDB.open(
                        options.databaseOptions,
                        directory.resolve("rocksdb").toString(),
                        options.families.subList(0, FORMAT_1_FAMILY_COUNT),
                        handles)) {
            for (int key = firstKey; key < endKey; key++) {
                database.put(RowKeys.encodeKey(Table.STATE, 0, key), createValue(key));
            }
            handles.forEach(ColumnFamilyHandle::close);
        }
    }

    private static byte[] createValue(int key) {
        byte[] value = new byte[100];
        new SplittableRandom(key).nextBytes(value);
        return value;
    }
}
