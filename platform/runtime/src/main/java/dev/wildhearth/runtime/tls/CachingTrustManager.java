package dev.wildhearth.runtime.tls;

import java.net.Socket;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.Date;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Validates the path of a client's certificate once, and only its validity period in later handshakes. The authorities
 * of {@code delegate} must not change. TLS itself proves in every handshake that the client has the private key.
 */
final class CachingTrustManager extends X509ExtendedTrustManager {
    private static final int MAX_ENTRY_COUNT = 4096;

    private final X509ExtendedTrustManager delegate;
    private final InstantSource clock;
    private final Map<ByteBuffer, X509Certificate> trustedClientsByEncoding = new ConcurrentHashMap<>();

    CachingTrustManager(X509ExtendedTrustManager delegate, InstantSource clock) {
        this.delegate = delegate;
        this.clock = clock;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, @Nullable SSLEngine engine)
            throws CertificateException {
        if (chain.length != 1) {
            // An intermediate certificate may expire before the client's, so such a chain is not cached.
            delegate.checkClientTrusted(chain, authType, engine);
            return;
        }
        ByteBuffer encoding = ByteBuffer.wrap(chain[0].getEncoded());
        X509Certificate trustedCertificate = trustedClientsByEncoding.get(encoding);
        if (trustedCertificate != null) {
            trustedCertificate.checkValidity(Date.from(clock.instant()));
            return;
        }
        delegate.checkClientTrusted(chain, authType, engine);
        if (trustedClientsByEncoding.size() >= MAX_ENTRY_COUNT) {
            trustedClientsByEncoding.clear();
        }
        trustedClientsByEncoding.put(encoding, chain[0]);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkClientTrusted(chain, authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        delegate.checkServerTrusted(chain, authType, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        delegate.checkServerTrusted(chain, authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        delegate.checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return delegate.getAcceptedIssuers();
    }
}
