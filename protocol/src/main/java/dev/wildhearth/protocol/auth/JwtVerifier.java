package dev.wildhearth.protocol.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.JWTProcessor;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Verifies the signature, issuer, audience and expiration of player tokens. A key is valid for its own issuer only. */
public final class JwtVerifier implements TokenVerifier {
    /** An issuer of tokens. {@code keySource} returns its current keys, and is called for each token. */
    public record TrustedIssuer(Supplier<PublicKeySet> keySource, IssuerScope scope) {}

    private record IssuerVerifier(JWTProcessor<SecurityContext> processor, IssuerScope scope) {}

    private final Map<String, IssuerVerifier> verifiersByIssuer = new HashMap<>();

    /** {@code issuersByName} has {@link TokenIssuer#ISSUER} and each other trusted issuer. */
    public JwtVerifier(long instanceId, Map<String, TrustedIssuer> issuersByName) {
        issuersByName.forEach((name, issuer) -> {
            var processor = new DefaultJWTProcessor<SecurityContext>();
            processor.setJWSTypeVerifier(
                    new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
            processor.setJWSKeySelector((header, _) -> issuer.keySource().get().selectKeys(header));
            processor.setJWTClaimsSetVerifier(
                    new DefaultJWTClaimsVerifier<>(TokenIssuer.formatAudience(instanceId), null, Set.of("sub", "exp")));
            verifiersByIssuer.put(name, new IssuerVerifier(processor, issuer.scope()));
        });
    }

    @Override
    public PlayerIdentity verifyToken(String token) throws InvalidTokenException {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            IssuerVerifier verifier =
                    verifiersByIssuer.get(jwt.getJWTClaimsSet().getIssuer());
            if (verifier == null) {
                throw new InvalidTokenException("invalid token: the issuer is not trusted");
            }
            JWTClaimsSet claims = verifier.processor().process(jwt, null);
            // The claims verifier counts a JSON null as present.
            if (claims.getExpirationTime() == null) {
                throw new InvalidTokenException("invalid token: exp is null");
            }
            List<String> permissions = claims.getStringListClaim(TokenIssuer.PERMISSIONS_CLAIM);
            if (permissions != null && permissions.stream().anyMatch(Objects::isNull)) {
                throw new InvalidTokenException("invalid token: a permission is null");
            }
            var identity = new PlayerIdentity(
                    parsePlayerId(claims.getSubject()),
                    permissions == null ? List.of() : permissions,
                    claims.getExpirationTime().toInstant().toEpochMilli());
            verifier.scope().validateIdentity(identity);
            return identity;
        } catch (ParseException | BadJOSEException | JOSEException | IllegalArgumentException e) {
            throw new InvalidTokenException("invalid token: " + e.getMessage(), e);
        }
    }

    /** An issuer regards {@code 7}, {@code 007} and {@code +7} as different accounts, so only one may name player 7. */
    private static long parsePlayerId(String subject) throws InvalidTokenException {
        long playerId = Long.parseLong(subject);
        if (!Long.toString(playerId).equals(subject)) {
            throw new InvalidTokenException(
                    "invalid token: sub must be ASCII digits without a sign or leading zero: sub=" + subject);
        }
        return playerId;
    }
}
