package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads from a database without changing a file, whereas {@link RocksRowStore} repairs and migrates it on opening. */
public final class ClosedDatabase {
    /** The database's subdirectory of the data directory. */
    public static final String DIRECTORY_NAME = "rocksdb";

    private static final Logger LOGGER = LoggerFactory.getLogger(ClosedDatabase.class);
    private static final long MEMORY_BYTES = 64 << 20;

    private ClosedDatabase() {}

    /**
     * Returns the first row of {@link Table#IDENTITY}, or empty if it is absent or cannot be read without a repair.
     *
     * @param libraryDirectory where RocksDB's native library is unpacked, unless it is loaded already
     */
    public static Optional<byte[]> readIdentityRow(Path dataDirectory, Path libraryDirectory) {
        if (Files.notExists(dataDirectory.resolve(DIRECTORY_NAME))) {
            return Optional.empty();
        }
        try (var nativeDirectory = NativeDirectory.openDirectory(dataDirectory.toAbsolutePath())) {
            Path directory = nativeDirectory.path().resolve(DIRECTORY_NAME);
            if (!hasIntactLogs(directory)) {
                return Optional.empty();
            }
            DurableFiles.createDirectories(libraryDirectory);
            NativeLibraryLoader.getInstance()
                    .loadLibrary(libraryDirectory.toAbsolutePath().toString());
            RocksDB.loadLibrary();
            try (var options = new RocksOptions(MEMORY_BYTES, false);
                    var database = RocksDB.openReadOnly(
                            options.databaseOptions,
                            directory.toString(),
                            List.of(options.families.getFirst()),
                            new ArrayList<>())) {
                return Optional.ofNullable(database.get(RowKeys.encodeKey(Table.IDENTITY, 0, 0)));
            }
        } catch (IOException | RocksDBException | UnsatisfiedLinkError e) {
            LOGGER.info("The identity is checked only after opening the database: error={}", e.toString());
            return Optional.empty();
        }
    }

    /** RocksDB's reader can loop for ever on a damaged record. */
    private static boolean hasIntactLogs(Path directory) throws IOException {
        for (Path file : DurableFiles.listDirectory(directory)) {
            String name = file.getFileName().toString();
            if ((name.endsWith(".log") || name.startsWith(Manifest.PREFIX))
                    && !LogFile.checkFile(file).isIntact()) {
                return false;
            }
        }
        return true;
    }
}
