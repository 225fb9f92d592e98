package dev.wildhearth.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.wildhearth.cluster.log.LogWitness;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * Every record in a range of log positions: a ZIP archive of a header and each partition's pages. Every entry is a
 * Zstandard frame with a checksum, because {@link ZipFile} does not verify its own.
 */
record ChangeFile(Path path, Header header) {
    static final String SUFFIX = ".changes";
    static final String NAME_REGEX = "\\d{19}(_\\d{10})?" + Pattern.quote(SUFFIX);

    /** The name holds the format version. */
    private static final String HEADER_ENTRY = "header-v2";

    private static final String VERSION_1_HEADER_ENTRY = "header-v1";
    private static final int POSITION_DIGIT_COUNT = 19;

    private static final Codec<Header> HEADER_CODEC = Codecs.derive(Header.class);
    private static final Codec<List<AuditRecord>> PAGE_CODEC = Codecs.createListCodec(AuditRecord.CODEC);

    /**
     * The positions above {@code afterPosition}, up to and including {@code endPosition}.
     *
     * @param endMillis every edit that was saved before this time, by the commit log's clock, is at or below {@code endPosition}
     */
    record Range(long afterPosition, long endPosition, long endMillis) {}

    /** {@code maxMillis} is the latest time of the partition's records, or 0 if it has none. */
    record PartitionSummary(int pageCount, long maxMillis) {}

    /**
     * What produced the records of a range.
     *
     * @param logIncarnation the {@linkplain LogWitness incarnation} that assigned the end position, or 0 if unknown
     * @param activations the plug-ins at the start of the range and all later ones; empty in format version 1
     */
    record Origin(long logIncarnation, List<PluginActivation> activations) {}

    record Header(long instanceId, Range range, List<PartitionSummary> partitions, Origin origin) {}

    record Version1Header(long instanceId, Range range, List<PartitionSummary> partitions) {}

    interface PageConsumer {
        void acceptPage(List<AuditRecord> records) throws IOException;
    }

    interface PageSource {
        void readPages(int partition, PageConsumer consumer) throws IOException;
    }

    /** Writes and syncs {@code partialFile}, which the caller then renames. */
    static void writeFile(
            Path partialFile, WorldSettings world, Range range, Origin origin, int threadCount, PageSource source)
            throws IOException {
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
            writeEntry(
                    zip, HEADER_ENTRY, HEADER_CODEC.encode(new Header(world.instanceId(), range, partitions, origin)));
        }
        DurableFiles.syncRecursively(partialFile);
    }

    /** Names sort by position. */
    static String formatName(long endPosition) {
        return String.format(Locale.ROOT, "%019d%s", endPosition, SUFFIX);
    }

    /** Returns a name that sorts after {@code files}. An empty range leaves {@link #formatName} to the one before it. */
    static String formatNextName(List<Path> files, Range range) {
        boolean isRepeated = !files.isEmpty() && parseEndPosition(files.getLast()) == range.endPosition();
        if (!isRepeated && range.afterPosition() < range.endPosition()) {
            return formatName(range.endPosition());
        }
        String lastName = isRepeated ? String.valueOf(files.getLast().getFileName()) : "";
        long lastNumber = lastName.contains("_")
                ? Long.parseLong(lastName.substring(POSITION_DIGIT_COUNT + 1).replace(SUFFIX, ""))
                : 0;
        return String.format(Locale.ROOT, "%019d_%010d%s", range.endPosition(), lastNumber + 1, SUFFIX);
    }

    static long parseEndPosition(Path path) {
        return Long.parseLong(String.valueOf(path.getFileName()).substring(0, POSITION_DIGIT_COUNT));
    }

    /** The result is empty if the file is damaged or was pruned. */
    static Optional<ChangeFile> tryOpen(Path path) throws IOException {
        try {
            return Optional.of(open(path));
        } catch (BackupException _) {
            return Optional.empty();
        }
    }

    static ChangeFile open(Path path) throws IOException {
        try (ZipFile zip = openZip(path)) {
            if (zip.getEntry(VERSION_1_HEADER_ENTRY) != null) {
                Version1Header header =
                        Codecs.derive(Version1Header.class).decode(readEntry(zip, VERSION_1_HEADER_ENTRY));
                return new ChangeFile(
                        path,
                        new Header(header.instanceId(), header.range(), header.partitions(), new Origin(0, List.of())));
            }
            return new ChangeFile(path, HEADER_CODEC.decode(readEntry(zip, HEADER_ENTRY)));
        }
    }

    Range getRange() {
        return header.range();
    }

    LogWitness getWitness() {
        return new LogWitness(getRange().endPosition(), header.origin().logIncarnation());
    }

    /** Returns whether the file ends after the full backup of {@code manifest}, if only in time. */
    boolean endsAfter(Manifest manifest) {
        return getRange().endPosition() == manifest.getPosition()
                ? getRange().endMillis() > manifest.getCreationTime().toEpochMilli()
                : getRange().endPosition() > manifest.getPosition();
    }

    /** Returns whether a record at or below {@code maxPosition} has a time after {@code millis}. */
    boolean hasRecordAfter(long millis, long maxPosition) throws IOException {
        return findFirstPosition(0, millis).orElse(Long.MAX_VALUE) <= maxPosition;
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
        try (var frame = new CheckedInputStream(zip.getInputStream(entry), new CRC32());
                var input = new ZstdInputStream(frame)) {
            byte[] contents = input.readAllBytes();
            if (frame.getChecksum().getValue() != entry.getCrc()) {
                // A damaged directory can point at another entry, whose frame is valid.
                throw new ZipException("wrong CRC-32");
            }
            if (contents.length == 0) {
                // ZstdInputStream accepts input without any frame.
                throw new EOFException("entry is empty");
            }
            return contents;
        } catch (IOException e) {
            throw new BackupException(
                    "damaged change file: file=%s entry=%s cause=%s".formatted(zip.getName(), name, e));
        }
    }
}
