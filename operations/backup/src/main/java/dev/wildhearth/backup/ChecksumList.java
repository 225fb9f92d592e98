package dev.wildhearth.backup;

import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The SHA-256 digest of every other file of a backup, in the format of {@code sha256sum}, and its signature. */
record ChecksumList(Path directory, SortedMap<String, String> digestsByFileName) {
    static final String FILE_NAME = "SHA256SUMS";
    static final String SIGNATURE_FILE_NAME = "SHA256SUMS.sig";

    private static final Pattern LINE = Pattern.compile("([0-9a-f]{64})  ([\\w-]+\\.\\w+|plugins/[^/]+\\.jar)");

    /** Returns the digests of {@code jars} by their names in a list. */
    static SortedMap<String, String> computeJarDigests(List<Path> jars) throws IOException {
        var digests = new TreeMap<String, String>();
        for (Path jar : jars) {
            digests.put(Backup.PLUGIN_PREFIX + jar.getFileName(), FileDigests.computeSha256(jar));
        }
        return digests;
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

    /** Writes the list after its signature, because the list makes a backup complete. */
    void writeFiles(BackupSigner signer) {
        DurableFiles.replaceFile(directory.resolve(SIGNATURE_FILE_NAME), signer.signText(formatText()));
        DurableFiles.replaceFile(directory.resolve(FILE_NAME), formatText());
    }

    /** Copies the list, with its signature if it has one. */
    void copyFiles(Path outputDirectory) {
        Stream.of(SIGNATURE_FILE_NAME, FILE_NAME)
                .filter(name -> Files.exists(directory.resolve(name)))
                .forEach(name -> DurableFiles.copyFile(directory.resolve(name), outputDirectory.resolve(name)));
    }

    /** Returns the certificate whose key has signed these digests, if there is one. */
    Optional<X509Certificate> findSigner() throws IOException {
        Path file = directory.resolve(SIGNATURE_FILE_NAME);
        return Files.exists(file)
                ? BackupSigner.findSigner(formatText(), Files.readString(file, StandardCharsets.ISO_8859_1))
                : Optional.empty();
    }

    /** Returns whether {@code jarDigests}, from {@link #computeJarDigests}, are exactly the listed plug-ins. */
    boolean hasPlugins(Map<String, String> jarDigests) {
        var listedDigests = new TreeMap<>(digestsByFileName);
        listedDigests.keySet().removeIf(fileName -> !fileName.startsWith(Backup.PLUGIN_PREFIX));
        return listedDigests.equals(jarDigests);
    }

    /** Returns the path of {@code fileName} if the file is listed and has its digest. */
    Path verifyFile(String fileName) throws IOException {
        Path file = directory.resolve(fileName);
        verifyDigest(fileName, FileDigests.computeSha256(file));
        return file;
    }

    /** Reads the file once, so it cannot change between the check and its use. */
    String readText(String fileName) throws IOException {
        byte[] contents = Files.readAllBytes(directory.resolve(fileName));
        verifyDigest(fileName, Digests.computeDigest(contents));
        return new String(contents, StandardCharsets.UTF_8);
    }

    void verifyDigest(String fileName, String actual) throws BackupException {
        String expected = digestsByFileName.get(fileName);
        if (!actual.equals(expected)) {
            throw new BackupException("checksum mismatch: file=%s expected=%s actual=%s"
                    .formatted(directory.resolve(fileName), expected, actual));
        }
    }

    private String formatText() {
        var text = new StringBuilder();
        digestsByFileName.forEach((fileName, digest) -> text.append(digest + "  " + fileName + "\n"));
        return text.toString();
    }
}
