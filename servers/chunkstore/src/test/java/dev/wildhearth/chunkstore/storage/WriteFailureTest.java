package dev.wildhearth.chunkstore.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteFailureTest {
    private static final long MEMORY_BYTES = 32 << 20;
    private static final int MAX_FILE_NUMBER = 100;

    @TempDir
    private Path directory;

    private int rowCount;

    @Test
    void resumesWritesOnceTheCauseOfAnErrorIsGone() throws IOException {
        try (var rows = new RocksRowStore(directory, 4, MEMORY_BYTES)) {
            writeRows(rows, 1);
            RowStore.Snapshot snapshot = rows.createSnapshot();
            List<Path> reservedNames = reserveTableFileNames();
            assertThatThrownBy(() -> writeRows(rows, 100)).isExactlyInstanceOf(IOException.class);
            reservedNames.forEach(DurableFiles::deleteRecursively);

            writeRows(rows, 10);

            assertThat(rows.scanRows(Table.STATE, 0, 0, Integer.MAX_VALUE)).hasSize(rowCount);
            assertThatThrownBy(() -> snapshot.scanRows(Table.STATE, 0, 0, 1)).isInstanceOf(SnapshotLostException.class);
        }
    }

    @Test
    void requiresFreeSpaceInProportionToUnflushedWrites() throws IOException {
        try (var rows = new RocksRowStore(directory, 4, 1L << 30)) {
            writeRows(rows, 1);
            assertThat(rows.computeRecoveryBytes()).isLessThan(8L << 20);

            writeRows(rows, 19);
            assertThat(rows.computeRecoveryBytes()).isBetween(40L << 20, 48L << 20);
        }
    }

    private void writeRows(RowStore rows, int count) throws IOException {
        for (int index = 0; index < count; index++) {
            rows.writeChanges(List.of(new RowChange.Put(Table.STATE, 0, rowCount, new byte[1 << 20])));
            rowCount++;
        }
    }

    /** Makes the next flush fail, because a directory has the name of its file. */
    private List<Path> reserveTableFileNames() throws IOException {
        var paths = new ArrayList<Path>();
        for (int number = 1; number <= MAX_FILE_NUMBER; number++) {
            paths.add(Files.createDirectory(directory.resolve(String.format(Locale.ROOT, "rocksdb/%06d.sst", number))));
        }
        return paths;
    }
}
