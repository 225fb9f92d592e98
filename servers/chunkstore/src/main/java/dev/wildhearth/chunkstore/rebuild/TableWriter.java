package dev.wildhearth.chunkstore.rebuild;

import dev.wildhearth.chunkstore.peer.PeerProtocol;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.SortedFile;
import dev.wildhearth.chunkstore.storage.Storage;
import dev.wildhearth.chunkstore.storage.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the pages of one {@link PartitionCopy}, one page at a time, in sorted files that are ingested. */
final class TableWriter {
    /** Bounds the data that one damaged file takes with it, and that one compaction has to rewrite. */
    static final int FILE_BYTES = 64 << 20;

    /** A smaller table is not worth a file and its syncs. */
    private static final int MIN_FILE_BYTES = 128 << 10;

    private final Storage storage;
    private final CopyWriteBatcher batcher;
    private final int partition;
    private final Runnable onFailure;
    private final List<RowChange> deferredChanges = new ArrayList<>();

    /** The unfinished file, unless a write owns it. */
    private @Nullable SortedFile openFile;

    private long fileBytes;
    private boolean isClosed;

    /** {@code onFailure} runs instead of a page's callback if a file cannot be written. */
    TableWriter(Storage storage, CopyWriteBatcher batcher, int partition, Runnable onFailure) {
        this.batcher = batcher;
        this.storage = storage;
        this.partition = partition;
        this.onFailure = onFailure;
    }

    /** Must not be called again before {@code onWritten} has run. */
    void writePage(Table table, PeerProtocol.Rows page, Runnable onWritten) {
        if (page.isLast() && openFile == null && page.getPayloadBytes() < MIN_FILE_BYTES) {
            deferredChanges.addAll(listChanges(table, page.rows()));
            onWritten.run();
        } else if (table.isAudit()) {
            // Written rows go to blob files, which no compaction rewrites. Those of a sorted file would be moved there.
            writeRows(table, page.rows(), onWritten);
        } else {
            SortedFile previousFile = openFile;
            openFile = null;
            fileBytes = page.getPayloadBytes() + (previousFile == null ? 0 : fileBytes);
            boolean isFileEnd = page.isLast() || fileBytes >= FILE_BYTES;
            storage.submitFileTask(
                    rows -> appendRows(rows, previousFile, table, page.rows(), isFileEnd),
                    file -> finishPage(file, isFileEnd, onWritten),
                    onFailure);
        }
    }

    /** Writes {@code newRows} through the write-ahead log. An empty value deletes its row. */
    void writeRows(Table table, List<Row> newRows, Runnable onWritten) {
        batcher.submitChanges(listChanges(table, newRows), () -> !isClosed, onWritten);
    }

    /** Writes the rows of small tables and {@code lastChanges} atomically, after all pages. */
    void finishCopy(List<RowChange> lastChanges, Runnable onWritten) {
        deferredChanges.addAll(lastChanges);
        batcher.submitChanges(List.copyOf(deferredChanges), () -> !isClosed, onWritten);
    }

    /** Discards the unfinished file, and prevents further writes. */
    void close() {
        isClosed = true;
        if (openFile != null) {
            storage.closeFile(openFile, () -> {});
            openFile = null;
        }
    }

    private SortedFile appendRows(
            RowStore rows, @Nullable SortedFile previousFile, Table table, List<Row> page, boolean isFileEnd)
            throws IOException {
        SortedFile file = previousFile == null ? rows.createSortedFile(table, partition) : previousFile;
        try {
            file.appendRows(page);
            if (isFileEnd) {
                file.finish();
            }
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    private void finishPage(SortedFile file, boolean isFileEnd, Runnable onWritten) {
        if (isClosed) {
            storage.closeFile(file, () -> {});
            return;
        }
        if (isFileEnd) {
            // Writes run in order, so the copy can continue before this one completes.
            batcher.submitFile(file, () -> !isClosed);
        } else {
            openFile = file;
        }
        onWritten.run();
    }

    private List<RowChange> listChanges(Table table, List<Row> page) {
        return page.stream()
                .<RowChange>map(row -> new RowChange.Put(table, partition, row.key(), row.value()))
                .toList();
    }
}
