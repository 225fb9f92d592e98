package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * What the manifest records about a table file.
 *
 * @param family the column family's index in {@link RocksOptions#families}
 * @param familyId the column family's number in the manifest
 */
record TableFile(
        Path path, long byteCount, int family, int familyId, int level, byte[] smallestKey, byte[] largestKey) {
    /** Verifies every checksum of a table file. A separate reader bypasses the block cache. */
    static void verifyChecksums(Path path) throws RocksDBException {
        try (var readerOptions = new Options();
                var reader = new SstFileReader(readerOptions)) {
            reader.open(path.toString());
            reader.verifyChecksum();
        }
    }

    static Path getPath(Path directory, long number) {
        return directory.resolve(String.format(Locale.ROOT, "%06d.sst", number));
    }

    boolean hasRecordedSize() throws IOException {
        try {
            return Files.size(path) == byteCount;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    String getName() {
        return path.getFileName().toString();
    }

    long getNumber() {
        return Long.parseLong(getName().replace(".sst", ""));
    }
}
