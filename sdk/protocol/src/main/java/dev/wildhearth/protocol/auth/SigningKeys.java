package dev.wildhearth.protocol.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;

/**
 * The cluster's own RS256 keys for player tokens, newest first. The newest signs. Gateways receive only
 * {@link #toPublicJson}, and accept tokens of every key in it. The JDK verifies RS256 many times faster than ES256,
 * which matters when thousands of players reconnect. See journal/design/reconnects.md.
 */
public final class SigningKeys {
    private static final int KEY_SIZE_BITS = 2048;

    private final JWKSet keySet;

    private SigningKeys(List<JWK> keys) {
        keySet = new JWKSet(keys);
    }

    public static SigningKeys generate() {
        return new SigningKeys(List.of(generateKey()));
    }

    /** Parses the output of {@link #toPrivateJson}. */
    public static SigningKeys parse(String json) {
        try {
            List<JWK> keys = JWKSet.parse(json).getKeys();
            if (keys.isEmpty()
                    || !keys.getFirst().isPrivate()
                    || keys.getFirst().getAlgorithm() == null) {
                throw new IllegalArgumentException("the first key of the JWK set must be private and have an alg");
            }
            return new SigningKeys(keys);
        } catch (ParseException e) {
            throw new IllegalArgumentException("invalid JWK set: " + e.getMessage(), e);
        }
    }

    /** Returns a set with a new signing key. Existing tokens stay valid. */
    public SigningKeys withNewKey() {
        var keys = new ArrayList<>(keySet.getKeys());
        keys.addFirst(generateKey());
        return new SigningKeys(keys);
    }

    /** Returns a set with only the newest key, which revokes the tokens of all others. */
    public SigningKeys withoutOldKeys() {
        return new SigningKeys(List.of(getNewestKey()));
    }

    public List<String> getKeyIds() {
        return keySet.getKeys().stream().map(JWK::getKeyID).toList();
    }

    public String toPrivateJson() {
        return keySet.toString(false);
    }

    public String toPublicJson() {
        return keySet.toString(true);
    }

    JWK getNewestKey() {
        return keySet.getKeys().getFirst();
    }

    private static RSAKey generateKey() {
        try {
            return new RSAKeyGenerator(KEY_SIZE_BITS)
                    .keyUse(KeyUse.SIGNATURE)
                    .algorithm(JWSAlgorithm.RS256)
                    .keyIDFromThumbprint(true)
                    .generate();
        } catch (JOSEException e) {
            throw new IllegalStateException("cannot generate an RSA key: size_bits=" + KEY_SIZE_BITS, e);
        }
    }
}
