package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Leaves only intact records in a closed database's manifest and write-ahead logs. RocksDB's own reader skips zeroed
 * blocks silently, and loops for ever on some invalid types. Files are replaced and never modified, so the links in the
 * {@link Quarantine} keep the originals.
 *
 * @param reporter receives a description of each repair
 */
record LogRepair(Path directory, Manifest manifest, Consumer<String> reporter) {
    private interface FileWriter {
        void writeTo(OutputStream output) throws IOException;
    }

    /** Restores {@code CURRENT} and the manifest, and throws {@link CorruptionException} if a gap remains. */
    void repairManifest() throws IOException {
        long currentNumber = manifest.readCurrentNumber();
        List<Long> originalNumbers = manifest.listNumbers(Manifest.PREFIX);
        // A copy proves that its manifest was current, whereas a newer manifest may be an interrupted successor.
        long number = Math.max(
                findMaximum(manifest.listNumbers(Manifest.COPY_PREFIX)),
                originalNumbers.contains(currentNumber) ? currentNumber : findMaximum(originalNumbers));
        if (number == 0) {
            if (Files.exists(manifest.getCurrentFile())
                    || !listFiles(".sst").isEmpty()
                    || !listFiles(".log").isEmpty()) {
                throw new CorruptionException("the manifest is missing: directory=" + directory, null, 0);
            }
            return;
        }
        Path file = manifest.getFile(Manifest.PREFIX, number);
        LogFile.Condition condition = restoreFromCopy(file, manifest.getFile(Manifest.COPY_PREFIX, number));
        if (condition.hasGap() || condition.intactBytes() == 0) {
            throw new CorruptionException("the manifest is damaged: file=%s %s".formatted(file, condition), null, 0);
        }
        if (!condition.isIntact()) {
            removeDamagedRecords(file, condition, false);
        }
        if (number != currentNumber) {
            reporter.accept("CURRENT does not name the last manifest: file=" + file);
            DurableFiles.replaceFile(manifest.getCurrentFile(), file.getFileName() + "\n");
        }
    }

    /** Keeps the records after a gap only if {@code skipsGaps}, which requires a chain that reveals whom it affects. */
    void repairWriteAheadLogs(boolean skipsGaps) throws IOException {
        for (Path file : listFiles(".log")) {
            LogFile.Condition condition = LogFile.checkFile(file);
            if (!condition.isIntact()) {
                removeDamagedRecords(file, condition, skipsGaps);
            }
        }
    }

    private LogFile.Condition restoreFromCopy(Path file, Path copy) throws IOException {
        LogFile.Condition condition = checkIfPresent(file);
        long copyBytes = checkIfPresent(copy).intactBytes();
        if (copyBytes <= condition.intactBytes()) {
            return condition;
        }
        reporter.accept("restored the manifest from its copy: file=%s %s".formatted(file, condition));
        replaceFile(file, output -> {
            copyRange(copy, 0, copyBytes, output);
            if (condition.fileBytes() > copyBytes) {
                copyRange(file, copyBytes, condition.fileBytes(), output);
            }
        });
        return LogFile.checkFile(file);
    }

    private void removeDamagedRecords(Path file, LogFile.Condition condition, boolean skipsGaps) throws IOException {
        reporter.accept("removed damaged or incomplete records: file=%s %s".formatted(file, condition));
        long[] fileBytes = {0};
        replaceFile(
                file,
                output -> LogFile.readRecords(
                        file,
                        skipsGaps,
                        (type, payload) -> fileBytes[0] = LogFile.appendRecord(output, fileBytes[0], type, payload)));
    }

    private void replaceFile(Path file, FileWriter writer) throws IOException {
        Path temporaryFile = directory.resolve("repair-output");
        Files.deleteIfExists(temporaryFile);
        try (var output = new BufferedOutputStream(Files.newOutputStream(temporaryFile), LogFile.BLOCK_BYTES)) {
            writer.writeTo(output);
        }
        DurableFiles.syncRecursively(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncRecursively(file);
    }

    private List<Path> listFiles(String suffix) {
        return DurableFiles.listDirectory(directory).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    private static LogFile.Condition checkIfPresent(Path file) throws IOException {
        return Files.notExists(file) ? new LogFile.Condition(0, 0, false) : LogFile.checkFile(file);
    }

    private static void copyRange(Path file, long startOffset, long endOffset, OutputStream output) throws IOException {
        try (var channel = FileChannel.open(file)) {
            for (long offset = startOffset; offset < endOffset; offset += LogFile.BLOCK_BYTES) {
                byte[] block = LogFile.readBlock(channel, offset);
                output.write(block, 0, (int) Math.min(block.length, endOffset - offset));
            }
        }
    }

    private static long findMaximum(List<Long> numbers) {
        return numbers.isEmpty() ? 0 : Collections.max(numbers);
    }
}
