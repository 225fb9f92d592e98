package dev.wildhearth.bench.fault;

import dev.wildhearth.bench.cluster.RunLog;
import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.bench.scenario.Names;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Damages one of the files from which a stopped node recovers. Thread-safe. */
final class FileCorrupter {
    private static final Pattern STATE_FILE =
            Pattern.compile("raft-(segment|snapshot)-\\d+|rocksdb/(\\d+\\.(sst|log)|MANIFEST-\\d+|CURRENT)");
    private static final int FLIPPED_BYTE_COUNT = 3;

    private final RandomGenerator random;
    private final RunLog log;

    FileCorrupter(RandomGenerator random, RunLog log) {
        this.random = random;
        this.log = log;
    }

    synchronized void corruptFile(Path dataDirectory, Fault.Damage damage) {
        try (Stream<Path> paths = Files.find(
                dataDirectory,
                2,
                (path, attributes) -> attributes.size() > 0
                        && STATE_FILE
                                .matcher(dataDirectory.relativize(path).toString())
                                .matches())) {
            // Most table files hold only generated terrain, so the choice is among the newest files of each kind.
            var filesByKind = new TreeMap<String, Path>();
            paths.sorted()
                    .forEach(path ->
                            filesByKind.put(path.getFileName().toString().replaceAll("\\d", ""), path));
            List<Path> files = List.copyOf(filesByKind.values());
            if (files.isEmpty()) {
                log.addUnsupported("faults: disk_corruption found no stored state: directory=" + dataDirectory);
                return;
            }
            Path file = RandomFaults.drawElement(files, random);
            log.printProgress("Corrupting a file: damage=%s file=%s".formatted(Names.formatName(damage), file));
            applyDamage(file, damage);
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot corrupt a file: directory=%s error=%s".formatted(dataDirectory, exception), exception);
        }
    }

    private void applyDamage(Path file, Fault.Damage damage) throws IOException {
        byte[] contents = Files.readAllBytes(file);
        // A rollback copy or the world cache may hold a hard link, so the file is replaced and not modified.
        Files.delete(file);
        switch (damage) {
            case FLIP_BYTES -> {
                random.ints(FLIPPED_BYTE_COUNT, 0, contents.length)
                        .forEach(index -> contents[index] = (byte) ~contents[index]);
                Files.write(file, contents);
            }
            case TRUNCATE -> Files.write(file, Arrays.copyOf(contents, random.nextInt(contents.length)));
            case DELETE -> {}
        }
    }
}
