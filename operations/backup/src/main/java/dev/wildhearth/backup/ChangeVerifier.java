package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.QualifiedPosition;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Checks that change files are the ones that the administrator has written after the full backup {@code base}. */
final class ChangeVerifier {
    private final Backup base;
    private final BackupTrust trust;
    private final Set<Path> unsignedFiles = new HashSet<>();

    ChangeVerifier(Backup base, BackupTrust trust) {
        this.base = base;
        this.trust = trust;
    }

    /** Also requires that {@code files} continue the history of the full backup, and of one another. */
    void verifyChain(List<ChangeFile> files) throws BackupException {
        QualifiedPosition previous = base.getManifest().getWitness();
        for (ChangeFile file : files) {
            verifyFile(file);
            if (ChangeSignature.areContradictory(previous.incarnation(), file.findIncarnation(previous.position()))) {
                throw new BackupException("change file belongs to another timeline: file=" + file.path());
            }
            previous = file.getWitness();
        }
    }

    /** The header's and the pages' digests are compared when they are read. */
    void verifyFile(ChangeFile file) throws BackupException {
        Optional<ChangeSignature> signature = file.signature();
        if (signature.isEmpty()) {
            if (base.requiresSignedChanges()
                    && file.getRange().endPosition() >= base.getManifest().getPosition()) {
                throw new BackupException(
                        "change file has no signature, so it was altered, or release 0.5.0 has continued the backup; only --accept-unsigned restores it: file="
                                + file.path());
            }
            unsignedFiles.add(file.path());
            return;
        }
        trust.requireSigner(signature.get().signedText().findSigner(), file.path());
        if (!signature.get().fileName().equals(String.valueOf(file.path().getFileName()))) {
            throw new BackupException("change file was renamed: file=%s expected_name=%s"
                    .formatted(file.path(), signature.get().fileName()));
        }
    }

    /** Returns the number of verified files that release 0.5.0 or an earlier one may have written. */
    int getUnsignedFileCount() {
        return unsignedFiles.size();
    }
}
