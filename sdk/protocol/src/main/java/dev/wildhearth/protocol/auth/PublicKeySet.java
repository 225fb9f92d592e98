package dev.wildhearth.protocol.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.security.PublicKey;
import java.security.interfaces.RSAPublicKey;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The usable keys of one JWK set. A key that cannot verify tokens is skipped, so it never keeps the others from changing. */
public final class PublicKeySet {
    /** Asymmetric only, so that the keys on a gateway cannot create tokens. */
    private static final List<JWSAlgorithm> ALGORITHMS =
            List.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.RS256, JWSAlgorithm.PS256);

    private static final int MIN_RSA_BIT_COUNT = 2048;

    private record UsableKey(JWK description, PublicKey publicKey, List<JWSAlgorithm> algorithms) {}

    private final List<UsableKey> keys = new ArrayList<>();

    /** Those of {@code keys}. A gateway searches them for each connection once a second. */
    private final List<PublicKey> usablePublicKeys = new ArrayList<>();

    private final List<String> skippedKeyReasons = new ArrayList<>();

    private PublicKeySet() {}

    /** Throws unless {@code json} is an object with a list named {@code keys}, which may be empty. */
    public static PublicKeySet parse(String json) throws ParseException {
        List<Object> entries = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(json), "keys");
        if (entries == null) {
            throw new ParseException("expected a list named keys", 0);
        }
        var keySet = new PublicKeySet();
        for (int index = 0; index < entries.size(); index++) {
            Map<String, Object> fields = new HashMap<>();
            if (entries.get(index) instanceof Map<?, ?> entry) {
                entry.forEach((name, value) -> fields.put(String.valueOf(name), value));
            }
            try {
                keySet.keys.add(parseKey(fields));
                keySet.usablePublicKeys.add(keySet.keys.getLast().publicKey());
            } catch (ParseException | JOSEException | RuntimeException e) {
                keySet.skippedKeyReasons.add(
                        "index=%d kid=%s reason=%s".formatted(index, fields.get("kid"), e.getMessage()));
            }
        }
        return keySet;
    }

    /** Returns the index, the id and the defect of each skipped key. */
    public List<String> getSkippedKeyReasons() {
        return List.copyOf(skippedKeyReasons);
    }

    /** Returns the keys that may have signed a token with {@code header}. */
    List<PublicKey> selectKeys(JWSHeader header) {
        return keys.stream()
                .filter(key -> key.algorithms().contains(header.getAlgorithm())
                        && JWKMatcher.forJWSHeader(header).matches(key.description()))
                .map(UsableKey::publicKey)
                .toList();
    }

    boolean containsKeys(List<PublicKey> publicKeys) {
        return usablePublicKeys.containsAll(publicKeys);
    }

    private static UsableKey parseKey(Map<String, Object> fields) throws ParseException, JOSEException {
        UsableKey key = switch (JWK.parse(fields)) {
            case RSAKey rsaKey ->
                new UsableKey(
                        rsaKey.toPublicJWK(),
                        requireMinimumSize(rsaKey.toRSAPublicKey()),
                        List.of(JWSAlgorithm.RS256, JWSAlgorithm.PS256));
            case ECKey ecKey
            when ecKey.getCurve().equals(Curve.P_256) ->
                new UsableKey(ecKey.toPublicJWK(), ecKey.toECPublicKey(), List.of(JWSAlgorithm.ES256));
            case ECKey ecKey
            when ecKey.getCurve().equals(Curve.P_384) ->
                new UsableKey(ecKey.toPublicJWK(), ecKey.toECPublicKey(), List.of(JWSAlgorithm.ES384));
            default ->
                throw new JOSEException("expected RSA, or EC on P-256 or P-384: kty=%s crv=%s"
                        .formatted(fields.get("kty"), fields.get("crv")));
        };
        if (key.algorithms().stream()
                .noneMatch(algorithm ->
                        JWKMatcher.forJWSHeader(new JWSHeader(algorithm)).matches(key.description()))) {
            throw new JOSEException("expected a signature key for one of %s: use=%s alg=%s"
                    .formatted(ALGORITHMS, fields.get("use"), fields.get("alg")));
        }
        return key;
    }

    private static RSAPublicKey requireMinimumSize(RSAPublicKey key) throws JOSEException {
        int bitCount = key.getModulus().bitLength();
        if (bitCount < MIN_RSA_BIT_COUNT) {
            throw new JOSEException(
                    "an RSA key needs at least %d bits: bit_count=%d".formatted(MIN_RSA_BIT_COUNT, bitCount));
        }
        return key;
    }
}
