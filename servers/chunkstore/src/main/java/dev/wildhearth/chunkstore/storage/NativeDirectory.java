package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A name of a directory that RocksDB can use. Its binding encodes paths in modified UTF-8, which differs from the file
 * system's encoding for characters such as emoji. Such a directory is named by an open file descriptor instead.
 */
record NativeDirectory(Path path, @Nullable FileChannel descriptor) implements AutoCloseable {
    private static final Path DESCRIPTOR_DIRECTORY = Path.of("/proc/self/fd");

    /** Throws if {@code directory}, which must exist, has no usable name. */
    static NativeDirectory openDirectory(Path directory) throws IOException {
        if (hasSameEncoding(directory.toString())) {
            return new NativeDirectory(directory, null);
        }
        List<Path> otherAliases = listAliases(directory);
        var descriptor = FileChannel.open(directory);
        List<Path> aliases = listAliases(directory);
        aliases.removeAll(otherAliases);
        if (aliases.size() != 1) {
            descriptor.close();
            throw new IOException(
                    "RocksDB cannot use this path here; rename it with ASCII characters: directory=" + directory);
        }
        return new NativeDirectory(aliases.getFirst(), descriptor);
    }

    @Override
    public void close() throws IOException {
        if (descriptor != null) {
            descriptor.close();
        }
    }

    private static boolean hasSameEncoding(String path) {
        boolean isUtf8 = StandardCharsets.UTF_8.name().equals(System.getProperty("sun.jnu.encoding"));
        return path.codePoints().allMatch(codePoint -> isUtf8 ? Character.isBmpCodePoint(codePoint) : codePoint < 0x80);
    }

    private static List<Path> listAliases(Path directory) {
        var aliases = new ArrayList<>(DurableFiles.listDirectory(DESCRIPTOR_DIRECTORY));
        aliases.removeIf(alias -> !isAlias(alias, directory));
        return aliases;
    }

    private static boolean isAlias(Path alias, Path directory) {
        try {
            return Files.isSameFile(alias, directory);
        } catch (IOException _) {
            // The descriptor was closed after the listing.
            return false;
        }
    }
}
