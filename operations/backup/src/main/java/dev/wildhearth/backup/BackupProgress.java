package dev.wildhearth.backup;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.FileDigests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The signed progress of an unfinished full backup. A resumed backup signs the files that it keeps, so it keeps only those
 * that the administrator of {@code source} has written.
 */
record BackupProgress(Path partialDirectory, ClusterDirectory source) {
    private static final String SIGNED_SUFFIX = ".signed";
    private static final String MANIFEST_PREFIX = "interrupted\n";

    /** {@code manifest} has no census, and identifies the snapshot. */
    void recordStart(Manifest manifest) throws IOException {
        manifest.writeTo(partialDirectory);
        DurableFiles.replaceFile(getSignedFile(Manifest.FILE_NAME), signText(MANIFEST_PREFIX + manifest.formatText()));
    }

    Optional<Manifest> findStart() throws IOException {
        Optional<String> text = findText(Manifest.FILE_NAME, MANIFEST_PREFIX);
        return text.isPresent() ? Optional.of(Manifest.parse(text.get())) : Optional.empty();
    }

    /** Does not sync, because a lost record only repeats the partition's export. */
    void recordPartition(Manifest start, String fileName, String digest) throws IOException {
        Files.writeString(getSignedFile(fileName), signText(formatPrefix(start, fileName) + digest));
    }

    /** Returns the digest of {@code file}, if it was recorded for the snapshot {@code start} and is unchanged. */
    Optional<String> findPartitionDigest(Manifest start, Path file) throws IOException {
        String fileName = String.valueOf(file.getFileName());
        return Files.exists(file)
                ? findText(fileName, formatPrefix(start, fileName)).filter(FileDigests.computeSha256(file)::equals)
                : Optional.empty();
    }

    private static String formatPrefix(Manifest start, String fileName) throws IOException {
        return "partition %s %s ".formatted(Digests.computeDigest(start.formatText()), fileName);
    }

    private Optional<String> findText(String fileName, String prefix) throws IOException {
        return SignedText.readFrom(getSignedFile(fileName))
                .flatMap(signed -> signed.findTrustedSuffix(
                        prefix, BackupTrust.loadAuthorities(source.getTrustedCertificatesFile())));
    }

    private String signText(String text) {
        return SignedText.create(BackupSigner.loadFrom(source), text).formatContents();
    }

    private Path getSignedFile(String fileName) {
        return partialDirectory.resolve(fileName + SIGNED_SUFFIX);
    }
}
