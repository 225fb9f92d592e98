package dev.wildhearth.chunkstore.storage;

import static dev.wildhearth.chunkstore.storage.DatabaseHistory.MEMORY_BYTES;
import static dev.wildhearth.chunkstore.storage.DatabaseHistory.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.DatabaseHistory.Outcome;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage after which RocksDB by itself opens without an error, or never returns. */
class ContinuityTest {
    private static final String LOG = ".*\\.log";
    private static final String MANIFEST = "MANIFEST-.*";
    private static final String MANIFEST_COPY = "manifest-copy-.*";

    private final DatabaseHistory history = new DatabaseHistory();

    @TempDir
    private Path directory;

    private DatabaseFiles files;

    @BeforeEach
    void locateFiles() {
        files = new DatabaseFiles(directory.resolve("store"));
    }

    @Test
    void detectsTruncationOfTheManifestAtEveryRecord() throws IOException {
        writeCheckpoints(40);
        writeCheckpoints(40);
        Files.delete(files.findNewestFile(MANIFEST_COPY));
        Path manifest = files.findNewestFile(MANIFEST);
        var recordEnds = new ArrayList<>(List.of(0L));
        LogFile.readRecords(
                manifest,
                false,
                (type, payload) -> recordEnds.add(
                        LogFile.appendRecord(OutputStream.nullOutputStream(), recordEnds.getLast(), type, payload)));
        assertThat(recordEnds.removeLast()).isEqualTo(Files.size(manifest));
        List<Path> originals = files.listFiles(".*");

        var outcomes = new ArrayList<Outcome>();
        for (long recordEnd : recordEnds) {
            Path copy = directory.resolve("copy-" + recordEnd);
            originals.forEach(
                    file -> DurableFiles.copyFile(file, copy.resolve("rocksdb").resolve(file.getFileName())));
            DatabaseFiles.truncateFile(new DatabaseFiles(copy).findNewestFile(MANIFEST), recordEnd);
            try (var rows = new RocksRowStore(copy, PARTITION_COUNT, MEMORY_BYTES)) {
                outcomes.add(history.assertConsistent(rows));
            }
            if (outcomes.getLast().compareTo(Outcome.SOME_COPIES_DAMAGED) >= 0) {
                assertKeepsTableFiles(copy, originals);
            }
        }

        assertThat(outcomes).contains(Outcome.SOME_COPIES_DAMAGED, Outcome.DATABASE_LOST);
    }

    @Test
    void zeroedLogBlockThatEndsWithARecordCostsOnlyItsPartitions() throws IOException {
        try (var rows = openStore()) {
            writeRow(rows, 1, 1, 100);
            long startBytes = Files.size(files.findNewestFile(LOG));
            writeRow(rows, 2, 1, 20_000);
            long endBytes = Files.size(files.findNewestFile(LOG));
            writeRow(rows, 3, 1, (int) (LogFile.BLOCK_BYTES - endBytes - (endBytes - startBytes - 20_000) + 1));
            assertThat(Files.size(files.findNewestFile(LOG)))
                    .isBetween(LogFile.BLOCK_BYTES - 6L, (long) LogFile.BLOCK_BYTES);
            writeRow(rows, 1, 2, 100);
            writeRow(rows, 4, 1, 100);
        }
        DatabaseFiles.modifyFile(files.findNewestFile(LOG), bytes -> Arrays.fill(bytes, 0, 4096, (byte) 0));

        try (var rows = openStore()) {
            assertThat(DatabaseHistory.listDamage(rows))
                    .singleElement()
                    .isInstanceOfSatisfying(
                            Damage.Copy.class,
                            damage -> assertThat(damage.partition()).isEqualTo(1));
            assertThat(rows.readValue(Table.STATE, 4, 1)).hasSize(100);
        }
    }

    @Test
    void missingLogLeavesTheStateOfTheLastFlush() throws IOException {
        writeCheckpoints(20);
        writeCheckpoints(20);
        files.listFiles(LOG).forEach(DurableFiles::deleteRecursively);

        try (var rows = openStore()) {
            assertThat(history.assertConsistent(rows)).isEqualTo(Outcome.EARLIER_STATE);
        }
    }

    @Test
    void reopenReportsAGapInTheLog() throws IOException {
        try (var rows = openStore()) {
            history.writeCheckpoints(rows, 20, 0);
            files.flipBitIn(LOG, rows.readValue(Table.AUDIT, 3, 3));
            files.failWrite(rows);

            history.writeCheckpoints(rows, 20, 0);

            assertThat(rows.drainDamage()).extracting(Damage::partition).containsOnly(3);
            assertThat(history.assertConsistent(rows)).isEqualTo(Outcome.SOME_COPIES_DAMAGED);
        }
    }

    @Test
    void reopenReportsTheLossOfTheLastWrites() throws IOException {
        try (var rows = openStore()) {
            history.writeCheckpoints(rows, 10, 0);
            long logBytes = Files.size(files.findNewestFile(LOG));
            history.writeCheckpoints(rows, 2, 0);
            DatabaseFiles.truncateFile(files.findNewestFile(LOG), logBytes);
            files.failWrite(rows);

            history.writeCheckpoints(rows, 20, 0);

            assertThat(rows.drainDamage()).extracting(Damage::partition).containsExactly(3, 4);
        }
        try (var rows = openStore()) {
            assertThat(DatabaseHistory.listDamage(rows))
                    .extracting(Damage::partition)
                    .containsExactly(3, 4);
        }
    }

    @Test
    void reopenReportsEveryPartitionIfTheWholeDatabaseIsLost() throws IOException {
        try (var rows = openStore()) {
            history.writeCheckpoints(rows, 10, 0);
            for (Path file : files.listFiles(MANIFEST + "|" + MANIFEST_COPY)) {
                DatabaseFiles.modifyFile(file, bytes -> Arrays.fill(bytes, (byte) 0));
            }
            files.failWrite(rows);

            history.writeCheckpoints(rows, 20, 0);

            assertThat(rows.drainDamage()).hasSize(PARTITION_COUNT).hasOnlyElementsOfType(Damage.Quarantined.class);
            assertThat(history.assertConsistent(rows)).isEqualTo(Outcome.DATABASE_LOST);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {MANIFEST, LOG})
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void opensDespiteARecordOfARecyclableType(String namePattern) throws IOException {
        writeCheckpoints(20);
        DatabaseFiles.modifyFile(files.findNewestFile(namePattern), bytes -> {
            // RocksDB takes the type of the first record for that of the file, and loops on a later one.
            int secondTypeOffset = 7 + Byte.toUnsignedInt(bytes[4]) + 256 * bytes[5] + 6;
            assertThat(bytes[secondTypeOffset]).isEqualTo((byte) 1);
            bytes[secondTypeOffset] = 5;
        });

        try (var rows = openStore()) {
            assertThat(history.assertConsistent(rows)).isLessThan(Outcome.ALL_COPIES_DAMAGED);
            assertThat(rows.getRepairCount()).isPositive();
        }
    }

    @Test
    void chainDoesNotGrowWithTheNumberOfWrites() throws IOException {
        try (var rows = openStore()) {
            for (int index = 0; index < 500; index++) {
                writeRow(rows, index % 2, 0, 1);
            }
        }

        try (var rows = openStore()) {
            assertThat(rows.readStatistics().fileBytes()).isLessThan(2000);
            assertThat(rows.getRepairCount()).isZero();
        }
    }

    @Test
    void deletionsOfIngestedRowsAreNoDamage() throws IOException {
        try (var rows = openStore()) {
            for (Table table : List.of(Table.STATE, Table.AUDIT, Table.PADDING)) {
                rows.ingestRows(table, 0, List.of(new Row(1, new byte[1]), new Row(2, new byte[1])));
                assertThat(rows.scanRows(table, 0, 0, 100)).extracting(Row::key).containsExactly(1L, 2L);
            }
            rows.deleteRows(Table.STATE, 0);
            rows.deleteRows(Table.PADDING, 0);
            rows.writeChanges(List.of(new RowChange.DeleteBelow(Table.AUDIT, 0, 2)));
        }

        try (var rows = openStore()) {
            assertThat(rows.getRepairCount()).isZero();
        }
    }

    private static void assertKeepsTableFiles(Path dataDirectory, List<Path> originals) throws IOException {
        try (var paths = Files.walk(dataDirectory)) {
            assertThat(paths.map(Path::getFileName).toList())
                    .containsAll(originals.stream()
                            .filter(file -> file.toString().endsWith(".sst"))
                            .map(Path::getFileName)
                            .toList());
        }
    }

    private static void writeRow(RowStore rows, int partition, long key, int valueBytes) throws IOException {
        rows.writeChanges(List.of(new RowChange.Put(Table.STATE, partition, key, new byte[valueBytes])));
    }

    private void writeCheckpoints(int count) throws IOException {
        try (var rows = openStore()) {
            history.writeCheckpoints(rows, count, 0);
        }
    }

    private RocksRowStore openStore() throws IOException {
        return new RocksRowStore(files.directory(), PARTITION_COUNT, MEMORY_BYTES);
    }
}
