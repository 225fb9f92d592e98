package dev.wildhearth.backup;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary directory that only this user can write. Code is hashed here, because others may write to the backup. */
record PrivateDirectory(Path path) implements AutoCloseable {
    static PrivateDirectory create() throws IOException {
        return new PrivateDirectory(Files.createTempDirectory("wildhearth-backup-"));
    }

    @Override
    public void close() {
        DurableFiles.deleteRecursively(path);
    }
}
