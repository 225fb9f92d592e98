package dev.wildhearth.runtime.tls;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.FileMonitor;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Builds TLS contexts from one credential file and the trusted certificates. Each supplier checks the files when it is
 * called, so a rotated certificate applies to the next connection. Netty uses BoringSSL where it is available.
 *
 * @param exportedCredentialFile present only for players' connections; see {@link #createForPlayers}
 */
public record TlsContexts(
        Path credentialFile, Optional<Path> exportedCredentialFile, Path trustedCertificatesFile, FileMonitor monitor) {
    private static final String TLS_VERSION = "TLSv1.3";

    /** Those of TLS 1.3, and those of TLS 1.2 that have forward secrecy and authenticated encryption. */
    private static final List<String> PLAYER_CIPHER_SUITES = List.of(
            "TLS_AES_128_GCM_SHA256",
            "TLS_AES_256_GCM_SHA384",
            "TLS_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256",
            "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384",
            "TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256",
            "TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256");

    /** Key stores stay in memory, so they use the format that has no slow key derivation. */
    private static final String KEY_STORE_TYPE = "JKS";

    /** By default Netty compresses the certificate in every handshake. */
    private static final OpenSslCertificateCompressionConfig NO_COMPRESSION =
            OpenSslCertificateCompressionConfig.newBuilder().build();

    /** Creates contexts whose files no monitor polls. */
    public TlsContexts(Path credentialFile, Path trustedCertificatesFile) {
        this(credentialFile, Optional.empty(), trustedCertificatesFile, new FileMonitor());
    }

    /** Uses the host's own credential for players if another authority has issued it, and otherwise an exported one. */
    public static TlsContexts createForPlayers(ClusterDirectory directory, NodeId gatewayId, FileMonitor monitor) {
        return new TlsContexts(
                directory.getPlayerCredentialFile(gatewayId),
                Optional.of(directory.getExportedPlayerCredentialFile(gatewayId)),
                directory.getTrustedCertificatesFile(),
                monitor);
    }

    /** Returns contexts for a node's outgoing connections. The transport verifies the node id, not the host name. */
    public Supplier<SslContext> createClientContexts() {
        return createContexts(credential -> SslContextBuilder.forClient()
                .keyManager(credential.privateKey(), credential.chain())
                .protocols(TLS_VERSION)
                .endpointIdentificationAlgorithm(null));
    }

    public Supplier<SslContext> createServerContexts(ClientAuth clientAuth) {
        return createContexts(credential -> SslContextBuilder.forServer(credential.privateKey(), credential.chain())
                .protocols(TLS_VERSION)
                .clientAuth(clientAuth));
    }

    /** Returns contexts for players, whose engines and proxies may lack TLS 1.3. They change when the monitor polls. */
    public Supplier<SslContext> createPlayerContexts() {
        return createContexts(credential -> SslContextBuilder.forServer(credential.privateKey(), credential.chain())
                .protocols(TLS_VERSION, "TLSv1.2")
                .ciphers(PLAYER_CIPHER_SUITES, SupportedCipherSuiteFilter.INSTANCE))::getPolledContext;
    }

    /** Returns a context for the JDK's HTTP client and server. */
    public SSLContext createJdkContext() {
        return createJdkContext(Credential.load(credentialFile));
    }

    /** Presents {@code credential} in place of the file's. */
    public SSLContext createJdkContext(Credential credential) {
        char[] password = new char[0];
        try {
            KeyStore keyStore = createKeyStore();
            keyStore.setKeyEntry(
                    "credential",
                    credential.privateKey(),
                    password,
                    credential.chain().toArray(X509Certificate[]::new));
            var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keyManagers.init(keyStore, password);
            var context = SSLContext.getInstance(TLS_VERSION);
            context.init(keyManagers.getKeyManagers(), new TrustManager[] {createTrustManager()}, null);
            return context;
        } catch (GeneralSecurityException | IOException e) {
            throw createFailure(e);
        }
    }

    /** Returns the common name in the peer's verified certificate, if it presented one. */
    public static Optional<String> findPeerName(SSLSession session) {
        try {
            var certificate = (X509Certificate) session.getPeerCertificates()[0];
            return Optional.of(certificate.getSubjectX500Principal().getName().replaceFirst("^CN=", ""));
        } catch (SSLPeerUnverifiedException _) {
            return Optional.empty();
        }
    }

    private ReloadingContext createContexts(Function<Credential, SslContextBuilder> builderFactory) {
        return new ReloadingContext(this, (credential, authorities) -> {
            try {
                return builderFactory
                        .apply(credential)
                        .keyStoreType(KEY_STORE_TYPE)
                        .trustManager(new CachingTrustManager(createTrustManager(authorities), InstantSource.system()))
                        .option(OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS, NO_COMPRESSION)
                        .build();
            } catch (GeneralSecurityException | IOException e) {
                throw createFailure(e);
            }
        });
    }

    X509ExtendedTrustManager createTrustManager() throws GeneralSecurityException, IOException {
        return createTrustManager(Credential.loadCertificates(trustedCertificatesFile));
    }

    private static X509ExtendedTrustManager createTrustManager(List<X509Certificate> authorities)
            throws GeneralSecurityException, IOException {
        KeyStore trustStore = createKeyStore();
        for (X509Certificate certificate : authorities) {
            trustStore.setCertificateEntry("authority-" + trustStore.size(), certificate);
        }
        var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trustManagers.init(trustStore);
        return (X509ExtendedTrustManager) trustManagers.getTrustManagers()[0];
    }

    private ConfigurationException createFailure(Exception cause) {
        return new ConfigurationException(credentialFile + ": unusable for TLS: " + cause.getMessage(), cause);
    }

    private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
        var keyStore = KeyStore.getInstance(KEY_STORE_TYPE);
        keyStore.load(null, null);
        return keyStore;
    }
}
