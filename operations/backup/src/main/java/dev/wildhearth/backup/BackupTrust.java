package dev.wildhearth.backup;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.tls.Credential;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.security.auth.x500.X500Principal;

/**
 * Decides whose data and code a restore may use. Code is the jars, and the cluster file, whose JVM options and token issuers
 * have the same power. Whoever can write to a backup can recompute its checksums, so only a signature shows their origin.
 */
public final class BackupTrust {
    /** Accepts only backups without code. Their signatures must be intact, but may be anyone's. */
    public static final BackupTrust NO_CODE = new BackupTrust(List.of(), false);

    /** Accepts every backup whose checksums are right. */
    public static final BackupTrust ANY_CODE = new BackupTrust(List.of(), true);

    private static final X500Principal ADMINISTRATOR = new X500Principal("CN=" + NodeRuntime.ADMIN_ID);

    private final List<X509Certificate> authorities;
    private final boolean acceptsUnsigned;

    /** Thousands of change files have the same signer. */
    private final Set<X509Certificate> acceptedSigners = ConcurrentHashMap.newKeySet();

    BackupTrust(List<X509Certificate> authorities, boolean acceptsUnsigned) {
        this.authorities = authorities;
        this.acceptsUnsigned = acceptsUnsigned;
    }

    /** Accepts only what the administrator of an authority in {@code certificateFile} has signed. */
    public static BackupTrust loadAuthorities(Path certificateFile) {
        return new BackupTrust(Credential.loadCertificates(certificateFile), false);
    }

    /** Accepts only the authority that has issued the administrator's credential in {@code directory}, if it is trusted there. */
    static BackupTrust loadCurrentAuthority(ClusterDirectory directory) {
        List<X509Certificate> trusted = Credential.loadCertificates(directory.getTrustedCertificatesFile());
        return new BackupTrust(
                BackupSigner.loadFrom(directory)
                        .credential()
                        .findIssuer(trusted)
                        .map(List::of)
                        .orElse(trusted),
                false);
    }

    public boolean hasAuthorities() {
        return !authorities.isEmpty();
    }

    List<X509Certificate> getAuthorities() {
        return authorities;
    }

    boolean acceptsUnsigned() {
        return acceptsUnsigned;
    }

    /** Fails unless the data of {@code backup} may be used. */
    void requireTrustedData(Backup backup) throws IOException {
        if (hasAuthorities()) {
            requireSigner(backup.getChecksums().findSigner(), backup.getDirectory());
        } else if (!acceptsUnsigned) {
            backup.verifySignature();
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
        if (!acceptsAnyList(checksumLists)) {
            throw createSignatureFailure(path);
        }
    }

    boolean acceptsAnyList(List<ChecksumList> checksumLists) throws IOException {
        for (ChecksumList checksums : checksumLists) {
            if (acceptsSigner(checksums.findSigner())) {
                return true;
            }
        }
        return false;
    }

    void requireSigner(Optional<X509Certificate> signer, Path path) throws BackupException {
        if (!acceptsSigner(signer)) {
            throw hasAuthorities()
                    ? createSignatureFailure(path)
                    : new BackupException("the signature is damaged, or of other contents: path=" + path);
        }
    }

    /** {@code signer} is empty for an invalid signature. Without authorities, every valid one is accepted. */
    boolean acceptsSigner(Optional<X509Certificate> signer) {
        return signer.filter(certificate -> authorities.isEmpty() || isAdministrator(certificate))
                .isPresent();
    }

    private boolean isAdministrator(X509Certificate signer) {
        if (!acceptedSigners.contains(signer)
                && signer.getSubjectX500Principal().equals(ADMINISTRATOR)
                && authorities.stream().anyMatch(authority -> isIssuedBy(signer, authority))) {
            acceptedSigners.add(signer);
        }
        return acceptedSigners.contains(signer);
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
