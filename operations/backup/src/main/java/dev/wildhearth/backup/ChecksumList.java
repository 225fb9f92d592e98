package dev.wildhearth.backup;

import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The SHA-256 digest of every other file of a backup, in the format of {@code sha256sum}. */
record ChecksumList(Path directory, SortedMap<String, String> digestsByFileName) {
    static final String FILE_NAME = "SHA256SUMS";

    private static final Pattern LINE = Pattern.compile("([0-9a-f]{64})  ([\\w-]+\\.\\w+|plugins/[^/]+\\.jar)");

    static ChecksumList computeFor(Path directory, List<String> fileNames) throws IOException {
        var digests = new TreeMap<String, String>();
        ParallelTasks.runTasks(
                        fileNames.size(),
                        ParallelTasks.CORE_COUNT,
                        index -> Map.entry(
                                fileNames.get(index),
                                FileDigests.computeSha256(directory.resolve(fileNames.get(index)))))
                .forEach(entry -> digests.put(entry.getKey(), entry.getValue()));
        return new ChecksumList(directory, digests);
    }

    static ChecksumList readFrom(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!Files.exists(file)) {
            throw new BackupException("not a complete backup: missing_file=" + file);
        }
        var digests = new TreeMap<String, String>();
        for (String line : Files.readAllLines(file)) {
            Matcher matcher = LINE.matcher(line);
            if (!matcher.matches()) {
                throw new BackupException("malformed checksum: file=%s line=%s".formatted(file, line));
            }
            digests.put(matcher.group(2), matcher.group(1));
        }
        return new ChecksumList(directory, digests);
    }

    void writeFile() {
        var text = new StringBuilder();
        digestsByFileName.forEach((fileName, digest) -> text.append(digest + "  " + fileName + "\n"));
        DurableFiles.replaceFile(directory.resolve(FILE_NAME), text.toString());
    }

    /** Returns the path of {@code fileName} if the file is listed and has its digest. */
    Path verifyFile(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        String expected = digestsByFileName.get(fileName);
        String actual = FileDigests.computeSha256(file);
        if (!actual.equals(expected)) {
            throw new BackupException(
                    "checksum mismatch: file=%s expected=%s actual=%s".formatted(file, expected, actual));
        }
        return file;
    }
}
