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
import java.security.PublicKey;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Verifies the signature, issuer, audience and expiration of player tokens. A key is valid for its own issuer only. */
public final class JwtVerifier implements TokenVerifier {
    /**
     * An issuer of tokens.
     *
     * @param keySource returns the current keys, or nothing while they are unknown; it is called for each token
     * @param loadedKeySource returns the last keys that were known, without blocking
     */
    public record TrustedIssuer(
            Supplier<Optional<PublicKeySet>> keySource, Supplier<PublicKeySet> loadedKeySource, IssuerScope scope) {}

    /** The keys that may have signed one token. */
    private record CandidateKeys(List<PublicKey> keys) implements SecurityContext {}

    private record IssuerVerifier(JWTProcessor<CandidateKeys> processor, TrustedIssuer issuer) {}

    private final Map<String, IssuerVerifier> verifiersByIssuer = new HashMap<>();

    /** {@code issuersByName} has {@link TokenIssuer#ISSUER} and each other trusted issuer. */
    public JwtVerifier(long instanceId, Map<String, TrustedIssuer> issuersByName) {
        issuersByName.forEach((name, issuer) -> {
            var processor = new DefaultJWTProcessor<CandidateKeys>();
            processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                    JOSEObjectType.JWT,
                    new JOSEObjectType("application/jwt"),
                    new JOSEObjectType("at+jwt"),
                    new JOSEObjectType("application/at+jwt"),
                    null));
            processor.setJWSKeySelector((_, candidates) -> candidates.keys());
            processor.setJWTClaimsSetVerifier(
                    new DefaultJWTClaimsVerifier<>(TokenIssuer.formatAudience(instanceId), null, Set.of("sub", "exp")));
            verifiersByIssuer.put(name, new IssuerVerifier(processor, issuer));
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
            validateTimeRanges(jwt);
            TrustedIssuer issuer = verifier.issuer();
            List<PublicKey> keys = issuer.keySource()
                    .get()
                    .orElseThrow(InvalidTokenException::createUnverifiable)
                    .selectKeys(jwt.getHeader());
            JWTClaimsSet claims = verifier.processor().process(jwt, new CandidateKeys(keys));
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
                    claims.getExpirationTime().toInstant().toEpochMilli(),
                    () -> !issuer.loadedKeySource().get().containsKeys(keys));
            issuer.scope().validateIdentity(identity);
            if (GuestIds.isGuestId(identity.playerId()) && !TokenIssuer.ISSUER.equals(claims.getIssuer())) {
                throw new InvalidTokenException(
                        "invalid token: the player id is reserved for the console's guests: sub="
                                + identity.playerId());
            }
            return identity;
        } catch (ParseException | BadJOSEException | JOSEException | IllegalArgumentException e) {
            throw new InvalidTokenException("invalid token: " + e.getMessage(), e);
        }
    }

    /** The parser converts seconds to milliseconds without checking for overflow. */
    private static void validateTimeRanges(SignedJWT jwt) throws InvalidTokenException {
        Map<String, Object> claims = jwt.getPayload().toJSONObject();
        for (String name : List.of("exp", "nbf")) {
            if (claims.get(name) instanceof Number seconds && Math.abs(seconds.doubleValue()) >= Long.MAX_VALUE / 1e3) {
                throw new InvalidTokenException(
                        "invalid token: a time is out of range: %s=%s".formatted(name, seconds));
            }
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
