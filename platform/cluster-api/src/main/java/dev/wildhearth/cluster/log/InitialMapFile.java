package dev.wildhearth.cluster.log;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Optional;

/** The map by which a restore fills the stores. The log starts with it, however the cluster file has changed since. */
public final class InitialMapFile {
    /** The name holds the format version. */
    private static final String FILE_NAME = "initial-partition-map-v1";

    private static final Codec<PartitionMap> CODEC = Codecs.derive(PartitionMap.class);

    private InitialMapFile() {}

    public static void writeMap(Path directory, PartitionMap map) {
        DurableFiles.replaceFile(directory.resolve(FILE_NAME), new ByteArrayInputStream(CODEC.encode(map)));
    }

    public static Optional<PartitionMap> readMap(Disk disk) {
        try {
            if (!disk.listFiles().contains(FILE_NAME)) {
                return Optional.empty();
            }
            try (Disk.File file = disk.openFile(FILE_NAME)) {
                return Optional.of(CODEC.decode(file.read(0, Math.toIntExact(file.getSize()))));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read %s: %s".formatted(FILE_NAME, e), e);
        }
    }
}
