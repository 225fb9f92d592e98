package dev.wildhearth.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * Every record in a range of log positions: a ZIP archive of a header and each partition's pages. Every entry is a
 * Zstandard frame with a checksum, because {@link ZipFile} does not verify its own.
 */
record ChangeFile(Path path, Header header) {
    static final String SUFFIX = ".changes";

    /** The name holds the format version. */
    private static final String HEADER_ENTRY = "header-v1";

    private static final Codec<Header> HEADER_CODEC = Codecs.derive(Header.class);
    private static final Codec<List<AuditRecord>> PAGE_CODEC = Codecs.createListCodec(AuditRecord.CODEC);

    /**
     * The positions above {@code afterPosition}, up to and including {@code endPosition}.
     *
     * @param endMillis every edit that was saved before this time is at or below {@code endPosition}
     */
    record Range(long afterPosition, long endPosition, long endMillis) {}

    /** {@code maxMillis} is the latest time of the partition's records, or 0 if it has none. */
    record PartitionSummary(int pageCount, long maxMillis) {}

    record Header(long instanceId, Range range, List<PartitionSummary> partitions) {}

    interface PageConsumer {
        void acceptPage(List<AuditRecord> records) throws IOException;
    }

    interface PageSource {
        void readPages(int partition, PageConsumer consumer) throws IOException;
    }

    /** The file appears in {@code directory} only once it is complete and durable. */
    static void writeFile(Path directory, WorldSettings world, Range range, int threadCount, PageSource source)
            throws IOException {
        Path partialFile = directory.resolve(".partial");
        try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(partialFile)))) {
            zip.setLevel(Deflater.NO_COMPRESSION);
            List<PartitionSummary> partitions =
                    ParallelTasks.runTasks(world.partitionCount(), threadCount, partition -> {
                        var pageMillis = new ArrayList<Long>();
                        source.readPages(partition, records -> {
                            if (!records.isEmpty()) {
                                writeEntry(
                                        zip, formatEntryName(partition, pageMillis.size()), PAGE_CODEC.encode(records));
                                pageMillis.add(records.stream()
                                        .map(AuditRecord::wallClockMillis)
                                        .reduce(0L, Math::max));
                            }
                        });
                        return new PartitionSummary(
                                pageMillis.size(), pageMillis.stream().reduce(0L, Math::max));
                    });
            writeEntry(zip, HEADER_ENTRY, HEADER_CODEC.encode(new Header(world.instanceId(), range, partitions)));
        }
        DurableFiles.syncRecursively(partialFile);
        DurableFiles.renameDirectory(partialFile, directory.resolve(formatName(range.endPosition())));
    }

    /** Names sort by position. */
    static String formatName(long endPosition) {
        return String.format(Locale.ROOT, "%019d%s", endPosition, SUFFIX);
    }

    static ChangeFile open(Path path) throws IOException {
        try (ZipFile zip = openZip(path)) {
            return new ChangeFile(path, HEADER_CODEC.decode(readEntry(zip, HEADER_ENTRY)));
        }
    }

    Range getRange() {
        return header.range();
    }

    void readPages(int partition, PageConsumer consumer) throws IOException {
        int pageCount = header.partitions().get(partition).pageCount();
        if (pageCount > 0) {
            try (ZipFile zip = openZip(path)) {
                for (int index = 0; index < pageCount; index++) {
                    consumer.acceptPage(PAGE_CODEC.decode(readEntry(zip, formatEntryName(partition, index))));
                }
            }
        }
    }

    /** Returns the lowest position above {@code afterPosition} whose time is after {@code millis}. */
    OptionalLong findFirstPosition(long afterPosition, long millis) throws IOException {
        LongStream.Builder positions = LongStream.builder();
        for (int partition = 0; partition < header.partitions().size(); partition++) {
            if (header.partitions().get(partition).maxMillis() > millis) {
                readPages(
                        partition,
                        records -> records.stream()
                                .filter(record ->
                                        record.position() > afterPosition && record.wallClockMillis() > millis)
                                .limit(1)
                                .forEach(record -> positions.add(record.position())));
            }
        }
        return positions.build().min();
    }

    private static String formatEntryName(int partition, int pageIndex) {
        return partition + "/" + pageIndex;
    }

    private static void writeEntry(ZipOutputStream zip, String name, byte[] contents) throws IOException {
        var frame = new ByteArrayOutputStream();
        try (var output = new ZstdOutputStream(frame).setChecksum(true)) {
            output.write(contents);
        }
        synchronized (zip) {
            zip.putNextEntry(new ZipEntry(name));
            frame.writeTo(zip);
        }
    }

    private static ZipFile openZip(Path path) throws BackupException {
        try {
            return new ZipFile(path.toFile());
        } catch (IOException e) {
            throw new BackupException("unreadable change file: file=%s cause=%s".formatted(path, e));
        }
    }

    private static byte[] readEntry(ZipFile zip, String name) throws BackupException {
        ZipEntry entry = zip.getEntry(name);
        if (entry == null) {
            throw new BackupException("change file is damaged or has a later format: file=%s missing_entry=%s"
                    .formatted(zip.getName(), name));
        }
        try (var input = new ZstdInputStream(zip.getInputStream(entry))) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new BackupException(
                    "damaged change file: file=%s entry=%s cause=%s".formatted(zip.getName(), name, e));
        }
    }
}
