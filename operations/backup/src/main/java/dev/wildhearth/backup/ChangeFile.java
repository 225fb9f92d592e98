package dev.wildhearth.backup;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.log.RolloutStart;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.world.WorldSettings;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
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
 *
 * @param signature empty in a file of release 0.5.0 or earlier; the header and each page that is read match it
 * @param fingerprint differs for another header or signature
 */
record ChangeFile(Path path, Header header, Optional<ChangeSignature> signature, String fingerprint) {
    static final String SUFFIX = ".changes";
    static final String NAME_REGEX = "\\d{19}(_\\d{10})?" + Pattern.quote(SUFFIX);

    /** The name holds the format version. */
    private static final String HEADER_ENTRY = "header-v3";

    private static final String VERSION_2_HEADER_ENTRY = "header-v2";
    private static final String VERSION_1_HEADER_ENTRY = "header-v1";
    private static final String SIGNATURE_ENTRY = "signature-v1";

    /** The digests of all pages, by partition and index. It is absent without pages. */
    private static final String PAGE_LIST_ENTRY = "page-digests-v1";

    private static final int POSITION_DIGIT_COUNT = 19;

    private static final Codec<Header> HEADER_CODEC = Codecs.derive(Header.class);
    private static final Codec<Version1Header> VERSION_1_HEADER_CODEC = Codecs.derive(Version1Header.class);
    private static final Codec<Version2Header> VERSION_2_HEADER_CODEC = Codecs.derive(Version2Header.class);
    private static final Codec<List<AuditRecord>> PAGE_CODEC = Codecs.createListCodec(AuditRecord.CODEC);

    /**
     * The positions above {@code afterPosition}, up to and including {@code endPosition}.
     *
     * @param endMillis every edit that was saved before this time, by the commit log's clock, is at or below {@code endPosition}
     */
    record Range(long afterPosition, long endPosition, long endMillis) {
        /** Returns whether the range may be a part of a longer one, other than the last. */
        boolean isSplit() {
            return endPosition - afterPosition >= ContinuousBackup.MAX_POSITIONS_PER_FILE;
        }
    }

    /** {@code maxMillis} is the latest time of the partition's records, or 0 if it has none. */
    record PartitionSummary(int pageCount, long maxMillis) {}

    /**
     * What produced the records of a range.
     *
     * @param logIncarnation the {@linkplain QualifiedPosition incarnation} that assigned the end position, or 0 if unknown
     * @param rolloutStarts the plug-ins at the start of the range, and the later ones; empty in format version 1
     * @param worldMillis the world time when the range was saved, or 0 if unknown
     * @param arrivalTimes in log order; empty before format version 3
     * @param confirmedClockId that of the log leader's clock at the end of the range, if the host's clock agreed with it
     */
    record Origin(
            long logIncarnation,
            List<RolloutStart> rolloutStarts,
            long worldMillis,
            Optional<List<ArrivalTime>> arrivalTimes,
            Optional<Long> confirmedClockId) {}

    /** {@code endHostTime} is the host's reading at the range's {@code endMillis}, if the range ends at a head of the log.
     * {@code clusterVersion} is at least that of the records. An earlier release must be able to read it, so a later one
     * adds entries to the archive, and no components here. */
    record Header(
            long instanceId,
            Range range,
            List<PartitionSummary> partitions,
            Origin origin,
            Optional<HostTime> endHostTime,
            int clusterVersion) {}

    record Version1Header(long instanceId, Range range, List<PartitionSummary> partitions) {
        Header toHeader() {
            return new Header(
                    instanceId,
                    range,
                    partitions,
                    new Origin(0, List.of(), 0, Optional.empty(), Optional.empty()),
                    Optional.empty(),
                    VersionGate.BASE_VERSION);
        }
    }

    record Version2Activation(long rolloutNumber, String version, long wallClockMillis) {}

    record Version2Origin(long logIncarnation, List<Version2Activation> activations) {}

    record Version2Header(long instanceId, Range range, List<PartitionSummary> partitions, Version2Origin origin) {
        Header toHeader() {
            List<RolloutStart> starts =
                    origin.activations().stream().map(this::toRolloutStart).toList();
            return new Header(
                    instanceId,
                    range,
                    partitions,
                    new Origin(origin.logIncarnation(), starts, 0, Optional.empty(), Optional.empty()),
                    Optional.empty(),
                    VersionGate.BASE_VERSION);
        }

        /** The format has no position of a deployment, which may be anywhere in the range, or after a part of a split range. */
        private RolloutStart toRolloutStart(Version2Activation activation) {
            long position = range.isSplit() ? Long.MAX_VALUE : range.endPosition();
            return new RolloutStart(
                    activation.rolloutNumber(),
                    activation.version(),
                    range.afterPosition(),
                    activation.rolloutNumber() == 0 ? range.afterPosition() : position,
                    activation.wallClockMillis());
        }
    }

    /** Stands for a file that was opened earlier, in little memory. */
    record Reference(Path path, String fingerprint) {
        ChangeFile openFile() throws IOException {
            ChangeFile file = open(path);
            if (!file.fingerprint.equals(fingerprint)) {
                throw new BackupException("change file was replaced during the command: file=" + path);
            }
            return file;
        }
    }

    interface Signer {
        SignedText signDigests(String headerDigest, String pageListDigest);
    }

    interface PageConsumer {
        void acceptPage(List<AuditRecord> records) throws IOException;
    }

    interface PageSource {
        void readPages(int partition, PageConsumer consumer) throws IOException;
    }

    /** Writes and syncs {@code partialFile}, which the caller then renames. */
    static void writeFile(
            Path partialFile,
            WorldSettings world,
            Range range,
            Origin origin,
            Optional<HostTime> endHostTime,
            IntSupplier clusterVersionSource,
            int threadCount,
            PageSource source,
            Signer signer)
            throws IOException {
        try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(partialFile)))) {
            zip.setLevel(Deflater.NO_COMPRESSION);
            List<StringBuilder> pageDigests = Stream.generate(StringBuilder::new)
                    .limit(world.partitionCount())
                    .toList();
            List<PartitionSummary> partitions =
                    ParallelTasks.runTasks(world.partitionCount(), threadCount, partition -> {
                        var pageMillis = new ArrayList<Long>();
                        source.readPages(partition, records -> {
                            if (!records.isEmpty()) {
                                byte[] page = PAGE_CODEC.encode(records);
                                writeEntry(zip, formatEntryName(partition, pageMillis.size()), page);
                                pageDigests.get(partition).append(Digests.computeDigest(page));
                                pageMillis.add(records.stream()
                                        .map(AuditRecord::wallClockMillis)
                                        .reduce(0L, Math::max));
                            }
                        });
                        return new PartitionSummary(
                                pageMillis.size(), pageMillis.stream().reduce(0L, Math::max));
                    });
            byte[] header = HEADER_CODEC.encode(new Header(
                    world.instanceId(), range, partitions, origin, endHostTime, clusterVersionSource.getAsInt()));
            writeEntry(zip, HEADER_ENTRY, header);
            byte[] pageList = String.join("", pageDigests).getBytes(StandardCharsets.UTF_8);
            if (pageList.length > 0) {
                writeEntry(zip, PAGE_LIST_ENTRY, pageList);
            }
            SignedText signature = signer.signDigests(Digests.computeDigest(header), Digests.computeDigest(pageList));
            writeEntry(zip, SIGNATURE_ENTRY, signature.formatContents().getBytes(StandardCharsets.UTF_8));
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
            String headerEntry = Stream.of(VERSION_1_HEADER_ENTRY, VERSION_2_HEADER_ENTRY)
                    .filter(name -> zip.getEntry(name) != null)
                    .findFirst()
                    .orElse(HEADER_ENTRY);
            byte[] encoding = readEntry(zip, headerEntry);
            String headerDigest = Digests.computeDigest(encoding);
            Optional<ChangeSignature> signature = Optional.empty();
            if (zip.getEntry(SIGNATURE_ENTRY) != null) {
                signature = ChangeSignature.parse(SignedText.parse(readEntry(zip, SIGNATURE_ENTRY)))
                        .filter(signed -> headerEntry.equals(HEADER_ENTRY)
                                && signed.headerDigest().equals(headerDigest));
                if (signature.isEmpty()) {
                    throw createAlterationFailure(path, headerEntry);
                }
            }
            Header header = switch (headerEntry) {
                case VERSION_1_HEADER_ENTRY ->
                    VERSION_1_HEADER_CODEC.decode(encoding).toHeader();
                case VERSION_2_HEADER_ENTRY ->
                    VERSION_2_HEADER_CODEC.decode(encoding).toHeader();
                default -> HEADER_CODEC.decode(encoding);
            };
            String signedText =
                    signature.map(signed -> signed.signedText().getText()).orElse("");
            return new ChangeFile(path, header, signature, Digests.computeDigest(headerDigest + signedText));
        }
    }

    Range getRange() {
        return header.range();
    }

    Reference toReference() {
        return new Reference(path, fingerprint);
    }

    /** Returns the incarnation that has assigned {@code position}, which is in the range, or 0 if it is unknown. */
    long findIncarnation(long position) {
        return signature.map(signed -> signed.findIncarnation(position)).orElse(QualifiedPosition.UNKNOWN_INCARNATION);
    }

    QualifiedPosition getWitness() {
        return new QualifiedPosition(getRange().endPosition(), header.origin().logIncarnation());
    }

    /** Returns whether the range's end position and time are one reading of the log's head. */
    boolean endsAtHead() {
        return header.endHostTime().isPresent() || !getRange().isSplit();
    }

    boolean hasRecords() {
        return header.partitions().stream().anyMatch(partition -> partition.pageCount() > 0);
    }

    void readPages(int partition, PageConsumer consumer) throws IOException {
        Manifest.requireSupportedVersion(header.clusterVersion(), path);
        int pageCount = header.partitions().get(partition).pageCount();
        if (pageCount > 0) {
            try (ZipFile zip = openZip(path)) {
                String pageDigests = signature.isPresent() ? readPageDigests(zip, partition, signature.get()) : "";
                for (int index = 0; index < pageCount; index++) {
                    String name = formatEntryName(partition, index);
                    byte[] page = readEntry(zip, name);
                    if (signature.isPresent()
                            && !pageDigests.startsWith(Digests.computeDigest(page), index * Digests.DIGIT_COUNT)) {
                        throw createAlterationFailure(path, name);
                    }
                    consumer.acceptPage(PAGE_CODEC.decode(page));
                }
            }
        }
    }

    /** Returns the signed digests from the first page of {@code partition} on. */
    private String readPageDigests(ZipFile zip, int partition, ChangeSignature signed) throws BackupException {
        byte[] pageList = readEntry(zip, PAGE_LIST_ENTRY);
        int offset = Digests.DIGIT_COUNT
                * header.partitions().stream()
                        .limit(partition)
                        .mapToInt(PartitionSummary::pageCount)
                        .sum();
        if (!Digests.computeDigest(pageList).equals(signed.pageListDigest()) || offset > pageList.length) {
            throw createAlterationFailure(path, PAGE_LIST_ENTRY);
        }
        return new String(pageList, offset, pageList.length - offset, StandardCharsets.UTF_8);
    }

    private static BackupException createAlterationFailure(Path path, String entryName) {
        return new BackupException("altered change file, whose signature is of other contents: file=%s entry=%s"
                .formatted(path, entryName));
    }

    /** Returns the worker's time of each batch, by position. */
    SortedMap<Long, Long> readBatchTimes() throws IOException {
        var millisByPosition = new TreeMap<Long, Long>();
        for (int partition = 0; partition < header.partitions().size(); partition++) {
            readPages(
                    partition,
                    records -> records.forEach(
                            record -> millisByPosition.put(record.position(), record.wallClockMillis())));
        }
        return millisByPosition;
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
