package dev.wildhearth.chunkstore.storage;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** A table file under construction. It does not depend on the open database, so it outlives a reopen. */
final class RocksSortedFile implements SortedFile {
    final Table table;
    final int partition;
    final Path path;

    private final RocksOptions options = new RocksOptions(0, true);
    private final Options fileOptions;
    private final EnvOptions environment = new EnvOptions();
    private final SstFileWriter writer;

    private final long fileId;
    private ContinuityChain.@Nullable Marker marker;
    private boolean isFinished;

    RocksSortedFile(Table table, int partition, long fileId, Path path) {
        this.fileId = fileId;
        this.table = table;
        this.partition = partition;
        this.path = path;
        fileOptions = new Options(
                options.databaseOptions,
                options.families.get(RocksOptions.getFamilyIndex(table)).getOptions());
        // Otherwise the final sync writes the whole file at once, and delays the syncs of a log on the same disk.
        environment.setBytesPerSync(options.databaseOptions.bytesPerSync());
        writer = new SstFileWriter(environment, fileOptions);
    }

    boolean isEmpty() {
        return marker == null;
    }

    ContinuityChain.Marker getMarker() {
        return requireNonNull(marker);
    }

    @Override
    public void appendRows(List<Row> rows) throws IOException {
        try {
            for (Row row : rows) {
                if (marker == null) {
                    writer.open(path.toString());
                }
                writer.put(RowKeys.encodeKey(table, partition, row.key()), row.value());
                if (marker == null) {
                    marker = new ContinuityChain.Marker(table, row.key(), fileId);
                    writer.put(marker.encodeKey(partition), new byte[1]);
                }
            }
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    @Override
    public void finish() throws IOException {
        try {
            if (!isFinished && !isEmpty()) {
                writer.finish();
            }
            isFinished = true;
        } catch (RocksDBException e) {
            throw createFailure(e);
        }
    }

    @Override
    public void close() {
        writer.close();
        environment.close();
        fileOptions.close();
        options.close();
        DurableFiles.deleteRecursively(path);
    }

    private IOException createFailure(RocksDBException cause) {
        return new IOException(
                "cannot write a sorted file: table=%s partition=%d cause=%s"
                        .formatted(table, partition, cause.getMessage()),
                cause);
    }
}
