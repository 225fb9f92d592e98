package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.util.List;

/**
 * Rows of one table and partition that {@link RowStore#ingestFile} adds without compaction. Any one thread at a time may
 * build it, and all methods block. After an {@link IOException} it can only be closed.
 */
public interface SortedFile extends AutoCloseable {
    /** Appends {@code rows}, whose keys ascend and exceed those already appended. */
    void appendRows(List<Row> rows) throws IOException;

    /** Completes and syncs the file, which {@link RowStore#ingestFile} otherwise does on the writing thread. */
    void finish() throws IOException;

    /** Releases the file. Rows that were ingested stay. */
    @Override
    void close();
}
