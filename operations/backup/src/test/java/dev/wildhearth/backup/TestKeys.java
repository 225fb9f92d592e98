package dev.wildhearth.backup;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.runtime.tls.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The keys that a backup needs in its source directory. */
final class TestKeys {
    private TestKeys() {}

    /** Writes a new authority's certificate and its administrator's credential, and returns that authority. */
    static CertificateAuthority createKeys(ClusterDirectory directory) {
        CertificateAuthority authority = CertificateAuthority.generate();
        Credential.saveCertificates(
                directory.getTrustedCertificatesFile(), authority.credential().chain());
        authority
                .issueCredential(NodeRuntime.ADMIN_ID.toString(), List.of())
                .save(directory.getCredentialFile(NodeRuntime.ADMIN_ID));
        return authority;
    }

    /** Makes {@code fullBackup} one of release 0.5.0, which promises no signed change files. */
    static void signAsPreviousRelease(Path fullBackup, ClusterDirectory source) throws IOException {
        ChecksumList checksums = ChecksumList.readFrom(fullBackup);
        checksums.digestsByFileName().remove(Backup.SIGNED_CHANGES_FILE_NAME);
        checksums.writeFiles(BackupSigner.loadFrom(source));
    }

    static BackupTrust loadTrust(ClusterDirectory directory) {
        return BackupTrust.loadAuthorities(directory.getTrustedCertificatesFile());
    }
}
