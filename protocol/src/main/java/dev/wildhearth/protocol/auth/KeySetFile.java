package dev.wildhearth.protocol.auth;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.SecurityContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.List;

/** The public keys in a JWK set file. If the file becomes unreadable or invalid, the last valid keys stay in use. */
final class KeySetFile implements JWKSource<SecurityContext> {
    private static final System.Logger LOG = System.getLogger(KeySetFile.class.getName());
    private static final long RELOAD_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final Path path;
    private JWKSet keySet;
    private long lastReadNanos = System.nanoTime();

    KeySetFile(Path path) throws IOException {
        this.path = path;
        keySet = readKeySet(path);
    }

    @Override
    public synchronized List<JWK> get(JWKSelector selector, SecurityContext context) {
        if (System.nanoTime() - lastReadNanos >= RELOAD_INTERVAL_NANOS) {
            lastReadNanos = System.nanoTime();
            try {
                keySet = readKeySet(path);
            } catch (IOException e) {
                LOG.log(System.Logger.Level.WARNING, "cannot reload token keys: path={0} error={1}", path, e);
            }
        }
        return selector.select(keySet);
    }

    private static JWKSet readKeySet(Path path) throws IOException {
        try {
            return JWKSet.parse(Files.readString(path)).toPublicJWKSet();
        } catch (ParseException e) {
            throw new IOException("invalid JWK set: path=%s error=%s".formatted(path, e.getMessage()), e);
        }
    }
}
