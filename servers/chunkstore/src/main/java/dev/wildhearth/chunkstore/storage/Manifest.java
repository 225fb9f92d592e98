package dev.wildhearth.chunkstore.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * RocksDB's list of table files, and a copy of it. All partitions depend on this one small file, so it is the only one
 * that is stored twice. The copy may lag, and {@link LogRepair} trusts only its intact records.
 */
final class Manifest {
    static final String PREFIX = "MANIFEST-";
    static final String COPY_PREFIX = "manifest-copy-";

    private static final Logger LOGGER = LoggerFactory.getLogger(Manifest.class);
    private static final Pattern CURRENT_PATTERN = Pattern.compile(PREFIX + "(\\d{6,18})\n");

    // Tags of RocksDB's db/version_edit.h.
    private static final int DELETED_FILE_TAG = 6;
    private static final int COLUMN_FAMILY_TAG = 200;

    private final Path directory;
    private long copiedNumber;
    private long copiedBytes;

    Manifest(Path directory) {
        this.directory = directory;
    }

    Path getCurrentFile() {
        return directory.resolve("CURRENT");
    }

    Path getFile(String prefix, long number) {
        return directory.resolve(String.format(Locale.ROOT, "%s%06d", prefix, number));
    }

    /** Returns the number of the manifest that {@code CURRENT} names, or 0 if that file is missing or damaged. */
    long readCurrentNumber() throws IOException {
        if (Files.notExists(getCurrentFile())) {
            return 0;
        }
        try (var channel = FileChannel.open(getCurrentFile())) {
            Matcher matcher =
                    CURRENT_PATTERN.matcher(new String(LogFile.readBlock(channel, 0), StandardCharsets.US_ASCII));
            return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
        }
    }

    /** Returns the numbers of the files whose names are {@code prefix} and a number. */
    List<Long> listNumbers(String prefix) {
        var pattern = Pattern.compile(prefix + "(\\d{6,18})");
        return DurableFiles.listDirectory(directory).stream()
                .map(file -> pattern.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .map(matcher -> Long.parseLong(matcher.group(1)))
                .toList();
    }

    /** Appends what RocksDB has added since the last call to the copy. A failure only leaves the copy behind. */
    void updateCopy() {
        try {
            long number = readCurrentNumber();
            if (number == copiedNumber && Files.size(getFile(PREFIX, number)) <= copiedBytes) {
                return;
            }
            try (var source = FileChannel.open(getFile(PREFIX, number))) {
                if (number != copiedNumber) {
                    deleteCopies();
                    copiedNumber = number;
                }
                try (var target = FileChannel.open(getFile(COPY_PREFIX, number), CREATE, WRITE)) {
                    copiedBytes +=
                            source.transferTo(copiedBytes, source.size() - copiedBytes, target.position(copiedBytes));
                }
            }
        } catch (IOException | UncheckedIOException e) {
            LOGGER.debug("Cannot copy the manifest: directory={}", directory, e);
        }
    }

    /** Must follow each open, after which a copy describes a manifest that has been replaced. */
    void deleteCopies() throws IOException {
        copiedNumber = 0;
        copiedBytes = 0;
        for (long number : listNumbers(COPY_PREFIX)) {
            Files.delete(getFile(COPY_PREFIX, number));
        }
    }

    /** Durably removes {@code files} from the closed database. RocksDB's own calls cannot remove one from level 0. */
    void removeFiles(List<TableFile> files) throws IOException {
        Path manifest = getFile(PREFIX, readCurrentNumber());
        long fileBytes = Files.size(manifest);
        var records = new ByteArrayOutputStream();
        for (TableFile file : files) {
            var edit = new ByteArrayOutputStream();
            for (long field :
                    new long[] {DELETED_FILE_TAG, file.level(), file.getNumber(), COLUMN_FAMILY_TAG, file.familyId()}) {
                writeVarint(edit, field);
            }
            fileBytes = LogFile.appendRecord(records, fileBytes, LogFile.FULL, edit.toByteArray());
        }
        Files.write(manifest, records.toByteArray(), APPEND, SYNC);
    }

    private static void writeVarint(ByteArrayOutputStream output, long value) {
        long rest = value;
        for (; rest >= 0x80; rest >>>= 7) {
            output.write((int) rest | 0x80);
        }
        output.write((int) rest);
    }
}
