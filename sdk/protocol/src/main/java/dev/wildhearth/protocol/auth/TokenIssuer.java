package dev.wildhearth.protocol.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jwt.JWTClaimsSet;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;

/** Signs player tokens for one world instance. Thread-safe. */
public final class TokenIssuer {
    /** The {@code iss} claim of the cluster's own tokens. */
    public static final String ISSUER = "wildhearth";

    static final String PERMISSIONS_CLAIM = "permissions";

    private final JWSHeader header;
    private final JWSSigner signer;
    private final String audience;

    public TokenIssuer(SigningKeys keys, long instanceId) {
        header = new JWSHeader.Builder(
                        JWSAlgorithm.parse(keys.getNewestKey().getAlgorithm().getName()))
                .keyID(keys.getNewestKey().getKeyID())
                .build();
        audience = formatAudience(instanceId);
        try {
            signer = new DefaultJWSSignerFactory().createJWSSigner(keys.getNewestKey());
        } catch (JOSEException e) {
            throw new IllegalArgumentException("key cannot sign: keyId=" + header.getKeyID(), e);
        }
    }

    /** Returns the {@code aud} claim that a world requires. A restore changes it, which revokes all tokens. */
    public static String formatAudience(long instanceId) {
        return "wildhearth:" + HexFormat.of().toHexDigits(instanceId);
    }

    public String issueToken(long playerId, List<String> permissions, Instant expiration) {
        var identity = new PlayerIdentity(playerId, permissions);
        JWTClaimsSet claims = new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .audience(audience)
                .subject(Long.toString(identity.playerId()))
                .claim(PERMISSIONS_CLAIM, identity.permissions())
                .expirationTime(Date.from(expiration))
                .build();
        var token = new JWSObject(header, claims.toPayload());
        try {
            token.sign(signer);
        } catch (JOSEException e) {
            throw new IllegalStateException("cannot sign token: playerId=" + playerId, e);
        }
        return token.serialize();
    }
}
