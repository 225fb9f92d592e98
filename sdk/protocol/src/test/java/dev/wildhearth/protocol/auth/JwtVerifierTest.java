package dev.wildhearth.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.crypto.opts.AllowWeakRSAKey;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class JwtVerifierTest {
    private static final long INSTANCE_ID = -77;
    private static final PlayerIdentity IDENTITY = new PlayerIdentity(42, List.of("teleport"));

    private final SigningKeys keys = SigningKeys.generate();
    private String keySetJson = keys.toPublicJson();
    private JwtVerifier verifier = new JwtVerifier(
            INSTANCE_ID, Map.of(TokenIssuer.ISSUER, trustIssuer(() -> keySetJson, IssuerScope.UNRESTRICTED)));

    @Test
    void verifiesTokenWithPublicKeysOnly() throws Exception {
        assertThat(verifier.verifyToken(issueToken(SigningKeys.parse(keys.toPrivateJson()))))
                .matches(identity -> Math.abs(identity.expirationUnixMillis() - System.currentTimeMillis())
                        < Duration.ofDays(2).toMillis())
                .usingRecursiveComparison()
                .ignoringFields("expirationUnixMillis", "revocationCheck")
                .isEqualTo(IDENTITY);
        assertThatThrownBy(() -> SigningKeys.parse(keys.toPublicJson())).hasMessageContaining("private");
    }

    @Test
    void refusesExpiredForeignAndUnsignedTokens() throws Exception {
        JWTClaimsSet claims = SignedJWT.parse(issueToken(keys)).getJWTClaimsSet();
        var symmetricToken = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims);
        symmetricToken.sign(new MACSigner(keys.toPublicJson()));

        assertThat(List.of(
                        new TokenIssuer(keys, INSTANCE_ID)
                                .issueToken(42, List.of(), Instant.now().minusSeconds(120)),
                        new TokenIssuer(keys, INSTANCE_ID + 1)
                                .issueToken(42, List.of(), Instant.now().plusSeconds(600)),
                        issueToken(SigningKeys.generate()),
                        new PlainJWT(claims).serialize(),
                        symmetricToken.serialize(),
                        "a.b.c",
                        ""))
                .noneMatch(this::isAccepted);
    }

    @Test
    void reportsExpiryOfAuthenticTokenOnly() {
        Instant expiry = Instant.now().minusSeconds(120);
        String authentic = new TokenIssuer(keys, INSTANCE_ID).issueToken(42, List.of(), expiry);
        String forged = new TokenIssuer(SigningKeys.generate(), INSTANCE_ID).issueToken(42, List.of(), expiry);

        assertThatThrownBy(() -> verifier.verifyToken(authentic)).hasFieldOrPropertyWithValue("expired", true);
        assertThatThrownBy(() -> verifier.verifyToken(forged)).hasFieldOrPropertyWithValue("expired", false);
    }

    @Test
    void acceptsStudioKeyForItsOwnIssuerOnly() throws Exception {
        RSAKey studioKey = new RSAKeyGenerator(2048).generate();
        trustStudio(IssuerScope.UNRESTRICTED, studioKey);
        var claims = new JWTClaimsSet.Builder(SignedJWT.parse(issueToken(keys)).getJWTClaimsSet());

        assertThat(isAccepted(signClaims(claims, studioKey))).isFalse();
        assertThat(verifier.verifyToken(signClaims(claims.issuer("studio"), studioKey)))
                .matches(identity -> Math.abs(identity.expirationUnixMillis() - System.currentTimeMillis())
                        < Duration.ofDays(2).toMillis())
                .usingRecursiveComparison()
                .ignoringFields("expirationUnixMillis", "revocationCheck")
                .isEqualTo(IDENTITY);
        assertThat(isAccepted(signClaims(claims.subject("0"), studioKey))).isFalse();
        assertThat(isAccepted(signClaims(claims.subject("42").expirationTime(null), studioKey)))
                .isFalse();
    }

    @Test
    void followsKeyRotation() {
        String oldToken = issueToken(keys);
        SigningKeys rotatedKeys = keys.withNewKey();
        String newToken = issueToken(rotatedKeys);

        keySetJson = rotatedKeys.toPublicJson();
        assertThat(List.of(oldToken, newToken)).allMatch(this::isAccepted);

        keySetJson = rotatedKeys.withoutOldKeys().toPublicJson();
        assertThat(isAccepted(oldToken)).isFalse();
        assertThat(isAccepted(newToken)).isTrue();
    }

    @Test
    void acceptsOneSpellingOfPlayerId() throws Exception {
        RSAKey studioKey = new RSAKeyGenerator(2048).generate();
        trustStudio(IssuerScope.UNRESTRICTED, studioKey);

        assertThat(isAccepted(signClaims(createStudioClaims("7"), studioKey))).isTrue();
        for (String subject : List.of("007", "+7", "\u0667", " 7", "7.0", "")) {
            assertThat(isAccepted(signClaims(createStudioClaims(subject), studioKey)))
                    .as(subject)
                    .isFalse();
        }
    }

    @Test
    void confinesIssuerToItsPlayerIdsAndPermissions() throws Exception {
        RSAKey studioKey = new RSAKeyGenerator(2048).generate();
        trustStudio(new IssuerScope(10, 20, List.of("teleport")), studioKey);

        assertThat(isAccepted(signClaims(createStudioClaims("10"), studioKey))).isTrue();
        assertThat(isAccepted(signClaims(createStudioClaims("20", "teleport"), studioKey)))
                .isTrue();
        for (var claims : List.of(
                createStudioClaims("9"),
                createStudioClaims("21"),
                createStudioClaims("10", "teleport", "admin"),
                createStudioClaims("10", "teleport", null))) {
            assertThat(isAccepted(signClaims(claims, studioKey)))
                    .as("%s", claims.build())
                    .isFalse();
        }
    }

    @Test
    void refusesTokenOfShortRsaKey() throws Exception {
        RSAKey shortKey = new RSAKeyGenerator(1024, true).generate();
        trustStudio(IssuerScope.UNRESTRICTED, shortKey);
        var token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.RS256), createStudioClaims("7").build());
        token.sign(new RSASSASigner(shortKey, Set.of(AllowWeakRSAKey.getInstance())));

        assertThat(isAccepted(token.serialize())).isFalse();
        assertThat(PublicKeySet.parse(new JWKSet(shortKey).toString()).getSkippedKeyReasons())
                .singleElement()
                .asString()
                .contains("bit_count=1024");
    }

    @Test
    void triesOnlyKeysOnCurveOfToken() throws Exception {
        ECKey signingKey = new ECKeyGenerator(Curve.P_256).generate();
        trustStudio(IssuerScope.UNRESTRICTED, new ECKeyGenerator(Curve.P_384).generate(), signingKey);
        var token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.ES256), createStudioClaims("7").build());
        token.sign(new ECDSASigner(signingKey));

        assertThat(isAccepted(token.serialize())).isTrue();
    }

    @Test
    void refusesTimesThatOverflowMilliseconds() throws Exception {
        RSAKey studioKey = new RSAKeyGenerator(2048).generate();
        trustStudio(IssuerScope.UNRESTRICTED, studioKey);
        long overflowSeconds = Long.MAX_VALUE / 500;
        long nowSeconds = Instant.now().getEpochSecond();

        assertThat(List.of(
                        signClaims(
                                createStudioClaims("42").claim("exp", nowSeconds + 600 - overflowSeconds), studioKey),
                        signClaims(createStudioClaims("42").claim("nbf", overflowSeconds), studioKey)))
                .noneMatch(this::isAccepted);
    }

    @Test
    void acceptsTypeWithMediaTypePrefix() throws Exception {
        RSAKey studioKey = new RSAKeyGenerator(2048).generate();
        trustStudio(IssuerScope.UNRESTRICTED, studioKey);
        var token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256)
                        .type(new JOSEObjectType("application/at+jwt"))
                        .build(),
                createStudioClaims("42").build());
        token.sign(new RSASSASigner(studioKey));

        assertThat(isAccepted(token.serialize())).isTrue();
    }

    private void trustStudio(IssuerScope scope, JWK... studioKeys) {
        verifier = new JwtVerifier(
                INSTANCE_ID,
                Map.of(
                        TokenIssuer.ISSUER,
                        trustIssuer(() -> keySetJson, IssuerScope.UNRESTRICTED),
                        "studio",
                        trustIssuer(new JWKSet(List.of(studioKeys))::toString, scope)));
    }

    private static JwtVerifier.TrustedIssuer trustIssuer(Supplier<String> jsonSource, IssuerScope scope) {
        Supplier<PublicKeySet> keySource = () -> assertDoesNotThrow(() -> PublicKeySet.parse(jsonSource.get()));
        return new JwtVerifier.TrustedIssuer(() -> Optional.of(keySource.get()), keySource, scope);
    }

    private static JWTClaimsSet.Builder createStudioClaims(String subject, String... permissions) {
        return new JWTClaimsSet.Builder()
                .issuer("studio")
                .subject(subject)
                .audience(TokenIssuer.formatAudience(INSTANCE_ID))
                .claim("exp", Instant.now().plusSeconds(600).getEpochSecond())
                .claim("permissions", Arrays.asList(permissions));
    }

    private boolean isAccepted(String token) {
        try {
            verifier.verifyToken(token);
            return true;
        } catch (InvalidTokenException _) {
            return false;
        }
    }

    private static String issueToken(SigningKeys signingKeys) {
        return new TokenIssuer(signingKeys, INSTANCE_ID)
                .issueToken(
                        IDENTITY.playerId(),
                        IDENTITY.permissions(),
                        Instant.now().plusSeconds(600));
    }

    private static String signClaims(JWTClaimsSet.Builder claims, RSAKey key) throws Exception {
        var token = new SignedJWT(new JWSHeader(JWSAlgorithm.RS256), claims.build());
        token.sign(new RSASSASigner(key));
        return token.serialize();
    }
}
