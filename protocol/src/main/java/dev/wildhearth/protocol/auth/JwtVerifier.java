package dev.wildhearth.protocol.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import com.nimbusds.jwt.proc.JWTProcessor;
import java.io.IOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Verifies the signature, issuer, audience and expiration of player tokens. A key is valid for its own issuer only. */
public final class JwtVerifier implements TokenVerifier {
    /** Asymmetric only, so that the keys on a gateway cannot create tokens. */
    private static final Set<JWSAlgorithm> ALGORITHMS =
            Set.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.RS256, JWSAlgorithm.PS256);

    private final Map<String, JWTProcessor<SecurityContext>> processorsByIssuer = new HashMap<>();

    /**
     * Reads the keys, which are reloaded within a second of a change.
     *
     * @param keySetFilesByIssuer the JWK set file of {@link TokenIssuer#ISSUER} and of each other trusted issuer
     */
    public JwtVerifier(long instanceId, Map<String, Path> keySetFilesByIssuer) throws IOException {
        for (Map.Entry<String, Path> entry : keySetFilesByIssuer.entrySet()) {
            var processor = new DefaultJWTProcessor<SecurityContext>();
            processor.setJWSTypeVerifier(
                    new DefaultJOSEObjectTypeVerifier<>(JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), null));
            processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, new KeySetFile(entry.getValue())));
            processor.setJWTClaimsSetVerifier(
                    new DefaultJWTClaimsVerifier<>(TokenIssuer.formatAudience(instanceId), null, Set.of("sub", "exp")));
            processorsByIssuer.put(entry.getKey(), processor);
        }
    }

    @Override
    public PlayerIdentity verifyToken(String token) throws InvalidTokenException {
        try {
            SignedJWT jwt = SignedJWT.parse(token);
            JWTProcessor<SecurityContext> processor =
                    processorsByIssuer.get(jwt.getJWTClaimsSet().getIssuer());
            if (processor == null) {
                throw new InvalidTokenException("invalid token: the issuer is not trusted");
            }
            JWTClaimsSet claims = processor.process(jwt, null);
            // The claims verifier counts a JSON null as present.
            if (claims.getExpirationTime() == null) {
                throw new InvalidTokenException("invalid token: exp is null");
            }
            List<String> permissions = claims.getStringListClaim(TokenIssuer.PERMISSIONS_CLAIM);
            return new PlayerIdentity(
                    Long.parseLong(claims.getSubject()), permissions == null ? List.of() : permissions);
        } catch (ParseException | BadJOSEException | JOSEException | IllegalArgumentException e) {
            throw new InvalidTokenException("invalid token: " + e.getMessage(), e);
        }
    }
}
