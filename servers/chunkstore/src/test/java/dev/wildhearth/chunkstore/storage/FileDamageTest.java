package dev.wildhearth.chunkstore.storage;

import static dev.wildhearth.chunkstore.storage.DatabaseHistory.MEMORY_BYTES;
import static dev.wildhearth.chunkstore.storage.DatabaseHistory.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.chunkstore.storage.DatabaseHistory.Outcome;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Damages each kind of database file in each way. Every partition must then have exactly the rows of one of its
 * positions, or record what it has lost. {@code -Ddamage.caseCount=200} runs the long form.
 */
class FileDamageTest {
    private static final int CASE_COUNT = Integer.getInteger("damage.caseCount", 2);
    private static final int SECTOR_BYTES = 4096;

    /** Few random offsets would hit the checksum type, format version and magic number of a table file. */
    private static final int FOOTER_BYTES = 53;

    private static final DatabaseHistory HISTORY = new DatabaseHistory();

    /** The database's files at several times. The last element is what the cases damage. */
    private static final List<Map<String, byte[]>> IMAGES = new ArrayList<>();

    enum FileKind {
        MANIFEST("MANIFEST-.*", Outcome.COMPLETE),
        MANIFEST_WITHOUT_COPY("MANIFEST-.*", Outcome.DATABASE_LOST),
        MANIFEST_COPY("manifest-copy-.*", Outcome.COMPLETE),
        CURRENT("CURRENT", Outcome.COMPLETE),
        OPTIONS_AND_IDENTITY("OPTIONS-.*|IDENTITY", Outcome.COMPLETE),
        WRITE_AHEAD_LOG(".*\\.log", Outcome.ALL_COPIES_DAMAGED),
        TABLE(".*\\.sst", Outcome.ALL_COPIES_DAMAGED),
        BLOB(".*\\.blob", Outcome.AUDIT_OR_TERRAIN_LOST);

        private final Pattern namePattern;
        private final Outcome worstOutcome;

        FileKind(String namePattern, Outcome worstOutcome) {
            this.namePattern = Pattern.compile(namePattern);
            this.worstOutcome = worstOutcome;
        }

        List<String> listNames(Map<String, byte[]> image) {
            return image.keySet().stream()
                    .filter(namePattern.asMatchPredicate())
                    .toList();
        }
    }

    private enum Fault {
        FLIP_BIT,
        ZERO_SECTOR,
        TRUNCATE,
        DELETE,
        OLDER_VERSION
    }

    @TempDir
    private Path directory;

    /** The last run has a flush during recovery, one caused by writes, ingested files, and a log of several blocks. */
    @BeforeAll
    static void createImages(@TempDir Path source) throws IOException {
        for (int[] checkpointCounts : new int[][] {{90}, {60, 5, 70}}) {
            try (var rows = new RocksRowStore(source, PARTITION_COUNT, MEMORY_BYTES)) {
                for (int count : checkpointCounts) {
                    HISTORY.writeCheckpoints(rows, count, count == 5 ? 1 << 20 : 0);
                    IMAGES.add(readImage(source));
                }
            }
        }
        IMAGES.set(IMAGES.size() - 1, readImage(source));
    }

    @ParameterizedTest
    @EnumSource
    @Timeout(value = 3600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void leavesAnEarlierStateOrRecordsTheLoss(FileKind kind) throws IOException {
        var random = new SplittableRandom(kind.name().hashCode());
        for (Fault fault : Fault.values()) {
            var outcomeCounts = new EnumMap<Outcome, Integer>(Outcome.class);
            for (int index = 0; index < CASE_COUNT; index++) {
                var image = new TreeMap<>(IMAGES.getLast());
                if (kind == FileKind.MANIFEST_WITHOUT_COPY) {
                    FileKind.MANIFEST_COPY.listNames(image).forEach(image::remove);
                }
                String description = injectFault(image, kind, fault, random);
                try {
                    Outcome outcome = openImage(image);
                    assertThat(outcome).isLessThanOrEqualTo(kind.worstOutcome);
                    outcomeCounts.merge(outcome, 1, Integer::sum);
                } catch (AssertionError | IOException e) {
                    throw new AssertionError(description, e);
                }
            }
            IO.println("kind=%s fault=%s outcomes=%s".formatted(kind, fault, outcomeCounts));
        }
    }

    private static String injectFault(Map<String, byte[]> image, FileKind kind, Fault fault, SplittableRandom random) {
        String name = selectElement(kind.listNames(image), random);
        byte[] contents = image.get(name).clone();
        int regionBytes = random.nextInt(4) == 0 ? Math.min(FOOTER_BYTES, contents.length) : contents.length;
        int offset = contents.length - 1 - random.nextInt(regionBytes);
        int sectorOffset = offset / SECTOR_BYTES * SECTOR_BYTES;
        image.put(name, contents);
        switch (fault) {
            case FLIP_BIT -> contents[offset] = (byte) (contents[offset] ^ (1 << random.nextInt(Byte.SIZE)));
            case ZERO_SECTOR ->
                Arrays.fill(contents, sectorOffset, Math.min(contents.length, sectorOffset + SECTOR_BYTES), (byte) 0);
            case TRUNCATE -> image.put(name, Arrays.copyOf(contents, offset));
            case DELETE -> image.remove(name);
            case OLDER_VERSION -> {
                Map<String, byte[]> olderImage = selectElement(IMAGES.subList(1, IMAGES.size() - 1), random);
                olderImage = random.nextInt(3) == 0 ? IMAGES.getFirst() : olderImage;
                List<String> olderNames = kind.listNames(olderImage);
                if (!olderNames.isEmpty()) {
                    image.put(name, olderImage.get(selectElement(olderNames, random)));
                }
            }
        }
        return "fault=%s file=%s offset=%d".formatted(fault, name, offset);
    }

    /** Opens twice, because a repair must last, and must leave a database that accepts writes. */
    private Outcome openImage(Map<String, byte[]> image) throws IOException {
        DurableFiles.deleteRecursively(directory.resolve("rocksdb"));
        DurableFiles.deleteRecursively(directory.resolve("rocksdb-corrupt"));
        Files.createDirectory(directory.resolve("rocksdb"));
        for (Map.Entry<String, byte[]> file : image.entrySet()) {
            Files.write(directory.resolve("rocksdb").resolve(file.getKey()), file.getValue());
        }
        Outcome outcome;
        try (var rows = new RocksRowStore(directory, PARTITION_COUNT, MEMORY_BYTES)) {
            outcome = HISTORY.assertConsistent(rows);
            rows.writeChanges(List.of(new RowChange.Put(Table.IDENTITY, 0, 0, new byte[0])));
        }
        try (var rows = new RocksRowStore(directory, PARTITION_COUNT, MEMORY_BYTES)) {
            assertThat(HISTORY.assertConsistent(rows)).isEqualTo(outcome);
            assertThat(rows.getRepairCount()).isZero();
        }
        return outcome;
    }

    private static Map<String, byte[]> readImage(Path source) throws IOException {
        var image = new TreeMap<String, byte[]>();
        for (Path file : DurableFiles.listDirectory(source.resolve("rocksdb"))) {
            try {
                image.put(file.getFileName().toString(), Files.readAllBytes(file));
            } catch (NoSuchFileException _) {
                // A flush has made the file obsolete.
            }
        }
        image.values().removeIf(contents -> contents.length == 0);
        return image;
    }

    private static <T> T selectElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
