package dev.wildhearth.backup;

import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/**
 * Decides whose code a restore may install: jars, and the cluster file, whose JVM options and token issuers have the same
 * power. Whoever can write to a backup can recompute its checksums, so only a signature shows their origin.
 */
public final class BackupTrust {
    /** Accepts only backups without code. */
    public static final BackupTrust NO_CODE = new BackupTrust(List.of(), false);

    /** Accepts every backup whose checksums are right. */
    public static final BackupTrust ANY_CODE = new BackupTrust(List.of(), true);

    private static final X500Principal ADMINISTRATOR = new X500Principal("CN=" + NodeRuntime.ADMIN_ID);

    private final List<X509Certificate> authorities;
    private final boolean acceptsUnsigned;

    private BackupTrust(List<X509Certificate> authorities, boolean acceptsUnsigned) {
        this.authorities = authorities;
        this.acceptsUnsigned = acceptsUnsigned;
    }

    /** Accepts only what the administrator of an authority in {@code certificateFile} has signed. */
    public static BackupTrust loadAuthorities(Path certificateFile) {
        return new BackupTrust(Credential.loadCertificates(certificateFile), false);
    }

    boolean acceptsUnsigned() {
        return acceptsUnsigned;
    }

    /** Fails unless the data that {@code checksums} lists may be used. */
    void requireTrustedData(ChecksumList checksums) throws IOException {
        if (!authorities.isEmpty() && !isSigned(checksums)) {
            throw createSignatureFailure(checksums.directory());
        }
    }

    /** Fails unless one of {@code checksumLists}, each of which lists the code in {@code path}, is trusted. */
    void requireTrustedCode(Path path, List<ChecksumList> checksumLists) throws IOException {
        if (acceptsUnsigned) {
            return;
        }
        if (authorities.isEmpty()) {
            throw new BackupException(
                    "the backup holds code that the new cluster would run; pass --authority with the original cluster's keys/ca.crt, or --accept-unsigned: path="
                            + path);
        }
        for (ChecksumList checksums : checksumLists) {
            if (isSigned(checksums)) {
                return;
            }
        }
        throw createSignatureFailure(path);
    }

    private boolean isSigned(ChecksumList checksums) throws IOException {
        return checksums
                .findSigner()
                .filter(signer -> signer.getSubjectX500Principal().equals(ADMINISTRATOR))
                .filter(signer -> authorities.stream().anyMatch(authority -> isIssuedBy(signer, authority)))
                .isPresent();
    }

    /** Ignores the period of validity, because a backup outlives its certificate. */
    private static boolean isIssuedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static BackupException createSignatureFailure(Path path) {
        return new BackupException(
                "no administrator of --authority has signed these files; they were altered, are from another authority, or are from 0.3.0 or earlier: path="
                        + path);
    }
}
