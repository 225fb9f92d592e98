package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.nio.file.Path;

/** The database is closed for good, or a reopen has failed and the write that caused it has not succeeded yet. */
public final class DatabaseClosedException extends IOException {
    private static final long serialVersionUID = 1;

    DatabaseClosedException(Path directory) {
        super("database is closed: directory=" + directory);
    }
}
