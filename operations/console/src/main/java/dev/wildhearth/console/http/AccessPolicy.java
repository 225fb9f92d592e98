package dev.wildhearth.console.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Excludes other users of the machine and other pages in the browser. The access key is not a cookie, because browsers
 * send a host's cookies to all of its ports.
 */
final class AccessPolicy {
    private static final int KEY_BYTES = 16;

    /** Accepts any port, so that a tunnel may use another one. Refusing other names prevents DNS rebinding. */
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(127\\.0\\.0\\.1|localhost|\\[::1])(:\\d{1,5})?");

    private final String accessKey;

    AccessPolicy() {
        byte[] keyBytes = new byte[KEY_BYTES];
        new SecureRandom().nextBytes(keyBytes);
        accessKey = HexFormat.of().formatHex(keyBytes);
    }

    String getAccessKey() {
        return accessKey;
    }

    void requireAccessKey(String presentedKey) {
        if (!MessageDigest.isEqual(
                accessKey.getBytes(StandardCharsets.UTF_8), presentedKey.getBytes(StandardCharsets.UTF_8))) {
            throw new HttpException(
                    HttpResponseStatus.UNAUTHORIZED,
                    "the access key is missing or wrong; open the address that `wildhearth console --dir DIR` prints");
        }
    }

    static void requireSameOrigin(HttpHeaders headers) {
        String host = headers.get(HttpHeaderNames.HOST, "");
        if (!LOOPBACK_HOST.matcher(host).matches()) {
            throw new HttpException(HttpResponseStatus.FORBIDDEN, "host must be a loopback name: host=" + host);
        }
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        if (origin != null && !origin.equals("http://" + host)) {
            throw new HttpException(HttpResponseStatus.FORBIDDEN, "cross-origin request: origin=" + origin);
        }
    }

    static void addSecurityHeaders(HttpHeaders headers) {
        headers.set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
                                + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
                                + "require-trusted-types-for 'script'")
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set("x-content-type-options", "nosniff")
                .set("referrer-policy", "same-origin")
                .set("cross-origin-opener-policy", "same-origin")
                .set("cross-origin-resource-policy", "same-origin");
    }
}
