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

    /** Numbers ascend with the time of creation. */
    record DataFile(long number, long byteCount) {}

    /** Applies {@code changes} in order, atomically and durably. */
    void writeChanges(List<RowChange> changes) throws IOException;

    /** Starts a file for {@link #ingestFile}. Any thread may call this. */
    SortedFile createSortedFile(Table table, int partition) throws IOException;

    /** Adds the rows of {@code file}, atomically and durably, without writing them again. The caller closes it. */
    void ingestFile(SortedFile file) throws IOException;

    /**
     * Like {@link #ingestFile}, for disjoint files of partitions that no snapshot is used for. Older snapshots may see the rows; a file
     * that is hidden from them is rewritten once they are closed.
     */
    default void ingestCopiedFiles(List<SortedFile> files) throws IOException {
        for (SortedFile file : files) {
            ingestFile(file);
        }
    }

    /** Returns a finished file of ascending {@code rows}. Any thread may call this. */
    default SortedFile buildSortedFile(Table table, int partition, List<Row> rows) throws IOException {
        SortedFile file = createSortedFile(table, partition);
        try {
            file.appendRows(rows);
            file.finish();
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    /** Builds and ingests a file of ascending {@code rows} on the writing thread. */
    default void ingestRows(Table table, int partition, List<Row> rows) throws IOException {
        try (SortedFile file = buildSortedFile(table, partition, rows)) {
            ingestFile(file);
        }
    }

    /** Durably deletes a partition's rows of one table. This is atomic unless the table is generated. */
    void deleteRows(Table table, int partition) throws IOException;

    /** Removes the files of deleted audit rows if the audit tables' files approach {@code maxBytes}. Call it regularly. */
    void limitAuditFiles(long maxBytes) throws IOException;

    Snapshot createSnapshot() throws IOException;

    long getFreeDiskBytes() throws IOException;

    DatabaseStatistics readStatistics() throws IOException;

    /** Returns the immutable files whose rows are not recomputable, oldest first. */
    List<DataFile> listDataFiles() throws IOException;

    /** Verifies every checksum of {@code file}, unless it has become obsolete. */
    void verifyDataFile(DataFile file) throws IOException;

    /**
     * Removes the damage that caused {@code corruption}, so that every remaining row is readable. It records each loss
     * in {@link Table#DAMAGE}, and keeps the removed files in a quarantine. Older snapshots may become unusable.
     */
    void repairDatabase(CorruptionException corruption) throws IOException;

    /**
     * Returns the number of repairs, including those while opening or reopening the database. It rises before any read
     * can observe a loss. It does not block.
     */
    default long getRepairCount() {
        return getDamageLog().getRepairCount();
    }

    /** Returns the losses that repairs have recorded since the last call. It does not block. */
    default List<Damage> drainDamage() {
        return getDamageLog().drainDamage();
    }

    DamageLog getDamageLog();

    /** Does not block. */
    boolean hasQuarantine();

    /** Deletes the quarantined files, unless {@link #getRepairCount} has exceeded {@code repairCount}. */
    void deleteQuarantine(long repairCount) throws IOException;
}
