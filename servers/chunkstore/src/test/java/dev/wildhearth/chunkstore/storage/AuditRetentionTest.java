package dev.wildhearth.chunkstore.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditRetentionTest {
    private static final int ROW_BYTES = 256 << 10;
    private static final int PARTITION_COUNT = 4;

    @TempDir
    private Path directory;

    @Test
    void deletesBlobFilesOfExpiredRows() throws IOException {
        try (var rows = new RocksRowStore(directory, 4, 32 << 20)) {
            long key = 0;
            while (listBlobFiles().isEmpty()) {
                appendAndExpireRows(rows, key++);
            }
            Path oldestFile = listBlobFiles().getFirst();

            while (Files.exists(oldestFile) && key < 1000) {
                appendAndExpireRows(rows, key++);
            }

            assertThat(oldestFile).doesNotExist();
            assertThat(rows.scanRows(Table.AUDIT, 0, 0, Integer.MAX_VALUE))
                    .extracting(Row::key)
                    .containsExactly(key - 2, key - 1);
        }
    }

    private static void appendAndExpireRows(RowStore rows, long key) throws IOException {
        var changes = new ArrayList<RowChange>();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            changes.add(new RowChange.Put(Table.AUDIT, partition, key, new byte[ROW_BYTES]));
            changes.add(new RowChange.DeleteBelow(Table.AUDIT, partition, Math.max(0, key - 1)));
        }
        rows.writeChanges(changes);
    }

    private List<Path> listBlobFiles() {
        return DurableFiles.listDirectory(directory.resolve("rocksdb")).stream()
                .filter(file -> file.toString().endsWith(".blob"))
                .sorted()
                .toList();
    }
}
