package dev.wildhearth.runtime.tls;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.FileMonitor;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsContextsTest {
    private static final NodeId GATEWAY_ID = NodeId.parse("gateway-0");
    private static final List<String> ADDRESSES = List.of("localhost");

    private final CertificateAuthority authority = CertificateAuthority.generate();
    private final FileMonitor monitor = new FileMonitor();
    private final ClusterDirectory directory;
    private final Path playerFile;

    TlsContextsTest(@TempDir Path root) {
        directory = new ClusterDirectory(root);
        playerFile = directory.getPlayerCredentialFile(GATEWAY_ID);
        Credential.saveCertificates(
                directory.getTrustedCertificatesFile(), authority.credential().chain());
        authority.issuePlayerCredential(ADDRESSES).save(playerFile);
    }

    @Test
    void keepsPlayerCredentialIfReplacementIsUnusable() throws Exception {
        Supplier<SslContext> contexts = createPlayerContexts();
        SslContext expectedContext = contexts.get();
        Credential other = authority.issuePlayerCredential(ADDRESSES);

        new Credential(authority.credential().privateKey(), other.chain()).save(playerFile);
        assertRefused(contexts, expectedContext, "does not match");
        new Credential(KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate(), other.chain())
                .save(playerFile);
        assertRefused(contexts, expectedContext, "does not match");
        authority.issueCredential("studio", ADDRESSES, Duration.ofDays(-1)).save(playerFile);
        assertRefused(contexts, expectedContext, "not valid now");
        other.save(playerFile);
        Files.writeString(playerFile, "-----BEGIN CERTIFICATE-----\nMIIB", StandardOpenOption.APPEND);
        assertRefused(contexts, expectedContext, "incomplete");

        other.save(playerFile);
        assertThat(contexts.get()).isNotSameAs(expectedContext);
        assertThat(monitor.getWarnings()).isEmpty();
    }

    @Test
    void keepsNodeCredentialIfPeersWouldRefuseReplacement() {
        Path file = directory.getCredentialFile(GATEWAY_ID);
        authority.issueCredential("gateway-0", ADDRESSES).save(file);
        Supplier<SslContext> contexts = new TlsContexts(
                        file, Optional.empty(), directory.getTrustedCertificatesFile(), monitor)
                .createClientContexts();
        SslContext expectedContext = contexts.get();

        authority.issueCredential("gateway-1", ADDRESSES).save(file);
        assertRefused(contexts, expectedContext, "another node's");
        CertificateAuthority.generate().issueCredential("gateway-0", ADDRESSES).save(file);
        assertRefused(contexts, expectedContext, "not trusted");
    }

    @Test
    void prefersExportedCredentialOnlyToOneThatClusterIssued() {
        createPlayerContexts();
        Credential exported = authority.issueCredential("exported", ADDRESSES, Duration.ofDays(100));
        Credential external = CertificateAuthority.generate().issueCredential("studio", ADDRESSES, Duration.ofDays(90));

        exported.save(directory.getExportedPlayerCredentialFile(GATEWAY_ID));
        monitor.pollFiles();
        assertThat(monitor.getExpirations()).containsEntry(playerFile, exported.getExpiration());

        external.save(playerFile);
        authority.issuePlayerCredential(ADDRESSES).save(directory.getExportedPlayerCredentialFile(GATEWAY_ID));
        monitor.pollFiles();
        assertThat(monitor.getExpirations()).containsEntry(playerFile, external.getExpiration());
    }

    @Test
    void warnsOfCertificateNearItsExpiration() {
        authority.issueCredential("studio", ADDRESSES, Duration.ofDays(29)).save(playerFile);

        createPlayerContexts();

        assertThat(monitor.getWarnings()).singleElement().asString().contains("expires soon", playerFile.toString());
    }

    @Test
    void issuesPlayerCertificateWithinLimitOfApplePlatforms() {
        X509Certificate certificate = Credential.load(playerFile).getCertificate();

        assertThat(Duration.between(
                        certificate.getNotBefore().toInstant(),
                        certificate.getNotAfter().toInstant()))
                .isBetween(Duration.ofDays(730), Duration.ofDays(825));
    }

    private Supplier<SslContext> createPlayerContexts() {
        return TlsContexts.createForPlayers(directory, GATEWAY_ID, monitor).createServerContexts(ClientAuth.NONE);
    }

    private void assertRefused(Supplier<SslContext> contexts, SslContext expectedContext, String expectedReason) {
        assertThat(contexts.get()).isSameAs(expectedContext);
        assertThat(monitor.getWarnings()).singleElement().asString().contains("failed reload", expectedReason);
    }
}
