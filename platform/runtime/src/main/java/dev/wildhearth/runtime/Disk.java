package dev.wildhearth.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The files of one directory. Methods block, so after start-up they belong on a {@link BlockingExecutor}. After a power
 * loss, unsynced data may be missing or torn, and unsynced creations, renames and deletions may be undone.
 */
public interface Disk {
    /** An open file, used by one thread at a time. */
    interface File extends Closeable {
        long getSize() throws IOException;

        /** Reads exactly {@code length} bytes at {@code offset}. */
        byte[] read(long offset, int length) throws IOException;

        /** Writes all remaining bytes of {@code data} at {@code offset}, which must not exceed the size. */
        void write(long offset, ByteBuffer data) throws IOException;

        void truncate(long size) throws IOException;

        /** Makes the contents and size durable. */
        void sync() throws IOException;
    }

    /** Opens {@code name}, creating it if it is absent. */
    File openFile(String name) throws IOException;

    /** Returns the file names in ascending order. */
    List<String> listFiles() throws IOException;

    /** Atomically renames a file, replacing {@code targetName}. */
    void renameFile(String sourceName, String targetName) throws IOException;

    /** Deletes {@code name} if it exists. */
    void deleteFile(String name) throws IOException;

    /** Makes creations, renames and deletions durable. */
    void syncDirectory() throws IOException;
}
