package dev.wildhearth.chunkstore.storage;

import static dev.wildhearth.chunkstore.storage.DatabaseHistory.MEMORY_BYTES;
import static dev.wildhearth.chunkstore.storage.DatabaseHistory.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.wildhearth.chunkstore.storage.DatabaseHistory.Outcome;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Errors of the environment are no damage, and cost no data. */
class EnvironmentTest {
    private final DatabaseHistory history = new DatabaseHistory();

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"world-🌍", "wörld 世界", "No such file or directory", "While pread 000009.sst"})
    void opensARenamedDirectory(String name) throws IOException {
        assumeTrue(System.getProperty("sun.jnu.encoding").equals("UTF-8") || name.matches("\\p{ASCII}*"));
        writeCheckpoints(directory.resolve("world"));

        Path renamed = Files.move(directory.resolve("world"), directory.resolve(name));
        writeCheckpoints(renamed);

        assertIntact(renamed);
        assertThat(DurableFiles.listDirectory(directory)).containsExactly(renamed);
    }

    /** A symbolic link to itself fails every open like a missing permission, but for a superuser too. */
    @ParameterizedTest
    @ValueSource(strings = {"CURRENT", "MANIFEST-.*", ".*\\.log", ".*\\.sst", "LOCK"})
    void fileThatCannotBeOpenedDiscardsNothing(String namePattern) throws IOException {
        writeCheckpoints(directory);
        writeCheckpoints(directory);
        Path file = new DatabaseFiles(directory).listFiles(namePattern).getFirst();
        Path savedFile = Files.move(file, directory.resolve("saved"));
        Files.createSymbolicLink(file, file);

        assertThatThrownBy(() -> assertIntact(directory)).isInstanceOf(IOException.class);

        Files.delete(file);
        Files.move(savedFile, file);
        assertIntact(directory);
    }

    @Test
    void secondOpenIsRefusedAndChangesNothing() throws IOException {
        try (var rows = new RocksRowStore(directory, PARTITION_COUNT, MEMORY_BYTES)) {
            history.writeCheckpoints(rows, 30, 0);

            assertThatThrownBy(() -> assertIntact(directory)).isInstanceOf(IOException.class);

            history.writeCheckpoints(rows, 30, 0);
        }
        assertIntact(directory);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "true|IOError|While pread offset 0 len 4096: DIRECTORY/000001.sst: Input/output error",
                "true|IOError|While reading file sequentially: DIRECTORY/000001.log: Input/output error",
                "true|IOError|While open a file for random read: DIRECTORY/000002.sst: No such file or directory",
                "true|Corruption|block checksum mismatch: in DIRECTORY/000001.sst offset 0 size 9",
                "false|IOError|While open a file for random read: DIRECTORY/000001.sst: Permission denied",
                "false|Corruption|While open a file for random read: DIRECTORY/000001.sst: Too many open files",
                "false|IOError|While open a file for appending: DIRECTORY/000002.sst: No space left on device",
                "false|IOError|While fdatasync: DIRECTORY/000001.log: Input/output error",
                "false|IOError|While appending to file: /While pread/000001.log: No space left on device",
                "false|IOError|While mkdir if missing: DIRECTORY: No such file or directory"
            })
    void classifiesErrors(boolean isCorruption, Status.Code code, String message) throws IOException {
        Path databaseDirectory = message.contains("DIRECTORY") ? directory : Path.of("/While pread");
        Files.createFile(directory.resolve("000001.sst"));
        var exception = new RocksDBException(
                message.replace("DIRECTORY", directory.toString()), new Status(code, Status.SubCode.None, null));

        assertThat(RocksErrors.isCorruption(exception, databaseDirectory)).isEqualTo(isCorruption);
    }

    /** A directory in the place of a file can be opened, and then fails every read, like a bad sector. */
    @Test
    void failedReadsOfABlobFileAreCorruption() throws IOException {
        writeCheckpoints(directory);
        writeCheckpoints(directory);
        List<Path> blobFiles = new DatabaseFiles(directory).listFiles(".*\\.blob");
        Files.delete(blobFiles.getFirst());
        Files.createDirectories(blobFiles.getFirst().resolve("x".repeat(200)));

        try (var rows = new RocksRowStore(directory, PARTITION_COUNT, MEMORY_BYTES)) {
            assertThat(history.assertConsistent(rows)).isEqualTo(Outcome.AUDIT_OR_TERRAIN_LOST);
            assertThat(rows.drainDamage())
                    .isNotEmpty()
                    .allMatch(damage -> damage.cause().contains("While pread"));
        }
    }

    private void writeCheckpoints(Path dataDirectory) throws IOException {
        try (var rows = new RocksRowStore(dataDirectory, PARTITION_COUNT, MEMORY_BYTES)) {
            history.writeCheckpoints(rows, 30, 0);
        }
    }

    private void assertIntact(Path dataDirectory) throws IOException {
        try (var rows = new RocksRowStore(dataDirectory, PARTITION_COUNT, MEMORY_BYTES)) {
            assertThat(history.assertConsistent(rows)).isEqualTo(Outcome.COMPLETE);
            assertThat(rows.getRepairCount()).isZero();
        }
    }
}
