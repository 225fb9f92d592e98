package dev.wildhearth.chunkstore.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** A chunk store's database. All methods block. One thread writes, and a write that failed may be repeated. */
public interface RowStore extends RowReader, Closeable {
    /**
     * The rows at one instant, except those of generated tables. It must not be closed during a read. After a failed
     * write, its reads may throw {@link SnapshotLostException}.
     */
    interface Snapshot extends RowReader, AutoCloseable {
        @Override
        void close();
    }

    /** Applies {@code changes} in order, atomically and durably. */
    void writeChanges(List<RowChange> changes) throws IOException;

    /** Durably adds ascending {@code rows} to a generated table, writing each byte once. */
    void ingestRows(Table table, int partition, List<Row> rows) throws IOException;

    /** Durably deletes a partition's rows of one table. This is atomic unless the table is generated. */
    void deleteRows(Table table, int partition) throws IOException;

    Snapshot createSnapshot() throws IOException;

    long getFreeDiskBytes() throws IOException;

    /** Returns the names of the immutable files whose rows are not recomputable. */
    List<String> listDataFiles() throws IOException;

    /** Verifies every checksum of such a file, and returns its size, or 0 if it has become obsolete. */
    long verifyDataFile(String name) throws IOException;

    /** Replaces a corrupt database by an empty one, and quarantines its files. Older snapshots become unusable. */
    void resetDatabase() throws IOException;

    /** Deletes the quarantined files, if any. */
    void deleteQuarantine() throws IOException;
}
