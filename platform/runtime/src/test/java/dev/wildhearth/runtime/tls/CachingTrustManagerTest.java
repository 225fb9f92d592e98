package dev.wildhearth.runtime.tls;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachingTrustManagerTest {
    private final CertificateAuthority authority = CertificateAuthority.generate();
    private final Credential client = authority.issueCredential("worker-0", List.of());
    private Instant now = Instant.now();
    private CachingTrustManager trustManager;

    @BeforeEach
    void cacheClientCertificate(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("authority.pem");
        authority.credential().save(file);
        trustManager = new CachingTrustManager(new TlsContexts(file, file).createTrustManager(), () -> now);
        checkClient(client);
    }

    @Test
    void refusesCachedCertificateAfterExpiration() throws GeneralSecurityException {
        now = client.getCertificate().getNotAfter().toInstant();
        checkClient(client);
        now = now.plusSeconds(1);
        assertThatThrownBy(() -> checkClient(client)).isInstanceOf(CertificateExpiredException.class);
    }

    @Test
    void refusesUntrustedCertificateWithCachedSubjectRepeatedly() {
        Credential untrustedClient = CertificateAuthority.generate().issueCredential("worker-0", List.of());
        assertThatThrownBy(() -> checkClient(untrustedClient)).isInstanceOf(CertificateException.class);
        assertThatThrownBy(() -> checkClient(untrustedClient)).isInstanceOf(CertificateException.class);
    }

    private void checkClient(Credential credential) throws CertificateException {
        trustManager.checkClientTrusted(credential.chain().toArray(X509Certificate[]::new), "EC", (SSLEngine) null);
    }
}
