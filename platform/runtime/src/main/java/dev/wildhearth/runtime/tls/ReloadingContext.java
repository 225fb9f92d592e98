package dev.wildhearth.runtime.tls;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.config.ReloadingValue;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A TLS context that follows a credential and the trusted authorities. A credential with which handshakes would fail is
 * refused, and the previous one stays. The two reload separately, so the removal of an authority takes effect even then.
 */
final class ReloadingContext implements Supplier<SslContext> {
    private final Path credentialFile;
    private final Optional<Path> exportedFile;
    private final Path trustedCertificatesFile;
    private final FileMonitor monitor;
    private final BiFunction<Credential, List<X509Certificate>, SslContext> contextFactory;
    private final ReloadingValue<List<X509Certificate>> authorities;
    private final ReloadingValue<Credential> credential;
    private volatile @Nullable Credential acceptedCredential;
    private Inputs inputs;
    private SslContext context;

    private record Inputs(Credential credential, List<X509Certificate> authorities) {}

    ReloadingContext(TlsContexts files, BiFunction<Credential, List<X509Certificate>, SslContext> contextFactory) {
        credentialFile = files.credentialFile();
        exportedFile = files.exportedCredentialFile();
        trustedCertificatesFile = files.trustedCertificatesFile();
        monitor = files.monitor();
        this.contextFactory = contextFactory;
        authorities = monitor.watchFiles(
                List.of(trustedCertificatesFile), () -> Credential.loadCertificates(trustedCertificatesFile));
        credential = monitor.watchFiles(
                Stream.concat(Stream.of(credentialFile, trustedCertificatesFile), exportedFile.stream())
                        .toList(),
                this::loadCredential);
        inputs = new Inputs(credential.getLoadedValue(), authorities.getLoadedValue());
        context = contextFactory.apply(inputs.credential(), inputs.authorities());
    }

    @Override
    public synchronized SslContext get() {
        return updateContext(new Inputs(credential.get(), authorities.get()));
    }

    /** Returns the context for the files as the monitor last polled them. It accesses no file. */
    SslContext getPolledContext() {
        return updateContext(new Inputs(credential.getLoadedValue(), authorities.getLoadedValue()));
    }

    private synchronized SslContext updateContext(Inputs latestInputs) {
        if (!latestInputs.equals(inputs)) {
            context = contextFactory.apply(latestInputs.credential(), latestInputs.authorities());
            inputs = latestInputs;
        }
        return context;
    }

    private Credential loadCredential() {
        Path file = selectFile();
        Credential replacement = Credential.load(file);
        Optional<X509Certificate> issuer = replacement.findIssuer(authorities.get());
        Credential current = acceptedCredential;
        if (current != null && !replacement.equals(current)) {
            validateReplacement(file, current, replacement, issuer.isPresent());
            // Throws if the TLS library cannot use the credential.
            var _ = contextFactory.apply(replacement, authorities.getLoadedValue());
        }
        acceptedCredential = replacement;
        monitor.recordExpiration(credentialFile, replacement.getExpiration());
        issuer.ifPresent(authority -> monitor.recordExpiration(
                trustedCertificatesFile, authority.getNotAfter().toInstant()));
        return replacement;
    }

    private Path selectFile() {
        return exportedFile
                .filter(file -> Files.exists(file) && !CertificateAuthority.isExternal(credentialFile))
                .orElse(credentialFile);
    }

    private boolean isForPlayers() {
        return exportedFile.isPresent();
    }

    private void validateReplacement(Path file, Credential current, Credential replacement, boolean isTrusted) {
        X509Certificate certificate = replacement.getCertificate();
        Instant start = certificate.getNotBefore().toInstant();
        Instant end = certificate.getNotAfter().toInstant();
        if (start.isAfter(Instant.now()) || end.isBefore(Instant.now())) {
            throw new ConfigurationException(
                    "%s: the certificate is not valid now: not_before=%s not_after=%s".formatted(file, start, end));
        }
        if (isForPlayers()) {
            return;
        }
        if (!certificate
                .getSubjectX500Principal()
                .equals(current.getCertificate().getSubjectX500Principal())) {
            throw new ConfigurationException("%s: the certificate is another node's: subject=%s expected_subject=%s"
                    .formatted(file, replacement, current));
        }
        if (!isTrusted) {
            throw new ConfigurationException("%s: the certificate's authority is not trusted: issuer=%s trusted_file=%s"
                    .formatted(file, certificate.getIssuerX500Principal(), trustedCertificatesFile));
        }
    }
}
