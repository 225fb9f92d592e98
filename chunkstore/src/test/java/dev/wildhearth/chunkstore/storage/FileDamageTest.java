package dev.wildhearth.chunkstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages each file of a database in turn. The database must report it, or equal an earlier state in all tables. */
class FileDamageTest {
    private static final long MEMORY_BYTES = 32 << 20;
    private static final int WRITE_COUNT = 150;

    /** The state table fills two write buffers, and the audit table only part of one. */
    private static final int STATE_BYTES = 64 << 10;

    private static final int OFFSET_COUNT = 8;

    enum Damage {
        FLIP_BYTE,
        TRUNCATE,
        DELETE
    }

    @TempDir
    private Path directory;

    @ParameterizedTest
    @EnumSource
    void neverExposesPartOfAWrite(Damage damage) throws IOException {
        Map<String, byte[]> contentsByName = createDatabase();
        for (Map.Entry<String, byte[]> file : contentsByName.entrySet()) {
            for (int offset : listOffsets(damage, file.getValue().length)) {
                var damagedFiles = new TreeMap<>(contentsByName);
                byte[] contents = file.getValue().clone();
                contents[offset] = (byte) ~contents[offset];
                switch (damage) {
                    case FLIP_BYTE -> damagedFiles.put(file.getKey(), contents);
                    case TRUNCATE -> damagedFiles.put(file.getKey(), Arrays.copyOf(contents, offset));
                    case DELETE -> damagedFiles.remove(file.getKey());
                }
                assertConsistent(damagedFiles, "file=%s offset=%d".formatted(file.getKey(), offset));
            }
        }
    }

    /** The last offsets are those of a table file's checksum type, format version and magic number. */
    private static int[] listOffsets(Damage damage, int fileBytes) {
        return IntStream.concat(
                        IntStream.range(0, OFFSET_COUNT).map(index -> fileBytes / OFFSET_COUNT * index),
                        IntStream.of(fileBytes - 53, fileBytes - 12, fileBytes - 1))
                .filter(offset -> offset >= 0)
                .limit(damage == Damage.DELETE ? 1 : Long.MAX_VALUE)
                .toArray();
    }

    private Map<String, byte[]> createDatabase() throws IOException {
        try (var rows = new RocksRowStore(directory, 4, MEMORY_BYTES)) {
            for (int key = 0; key < WRITE_COUNT; key++) {
                rows.writeChanges(List.of(
                        new RowChange.Put(Table.STATE, 0, key, new byte[STATE_BYTES]),
                        new RowChange.Put(Table.AUDIT, 0, key, new byte[1])));
            }
        }
        var contentsByName = new TreeMap<String, byte[]>();
        for (Path file : DurableFiles.listDirectory(directory.resolve("rocksdb"))) {
            if (Files.size(file) > 0) {
                contentsByName.put(file.getFileName().toString(), Files.readAllBytes(file));
            }
        }
        return contentsByName;
    }

    private void assertConsistent(Map<String, byte[]> contentsByName, String description) throws IOException {
        Path databaseDirectory = directory.resolve("rocksdb");
        DurableFiles.listDirectory(databaseDirectory).forEach(DurableFiles::deleteRecursively);
        for (Map.Entry<String, byte[]> file : contentsByName.entrySet()) {
            Files.write(databaseDirectory.resolve(file.getKey()), file.getValue());
        }
        try (var rows = new RocksRowStore(directory, 4, MEMORY_BYTES)) {
            try {
                List<Long> stateKeys = listKeys(rows, Table.STATE);
                assertThat(stateKeys)
                        .as(description)
                        .isEqualTo(LongStream.range(0, stateKeys.size()).boxed().toList())
                        .isEqualTo(listKeys(rows, Table.AUDIT));
            } catch (CorruptionException e) {
                rows.repairDatabase(e);
                assertThat(listKeys(rows, Table.STATE)).as(description).isEmpty();
            }
        }
    }

    private static List<Long> listKeys(RowStore rows, Table table) throws IOException {
        return rows.scanRows(table, 0, 0, Integer.MAX_VALUE).stream()
                .map(Row::key)
                .toList();
    }
}
