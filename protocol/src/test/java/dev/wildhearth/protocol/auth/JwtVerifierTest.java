package dev.wildhearth.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class JwtVerifierTest {
    private static final long INSTANCE_ID = -77;
    private static final PlayerIdentity IDENTITY = new PlayerIdentity(42, List.of("teleport"));

    private final SigningKeys keys = SigningKeys.generate();
    private Path keyFile;
    private JwtVerifier verifier;

    @BeforeEach
    void createVerifier(@TempDir Path directory) throws IOException {
        keyFile = Files.writeString(directory.resolve("public.json"), keys.toPublicJson());
        verifier = new JwtVerifier(INSTANCE_ID, Map.of(TokenIssuer.ISSUER, keyFile));
    }

    @Test
    void verifiesTokenWithPublicKeysOnly() throws Exception {
        assertThat(verifier.verifyToken(issueToken(SigningKeys.parse(keys.toPrivateJson()))))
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
    void acceptsStudioKeyForItsOwnIssuerOnly() throws Exception {
        RSAKey studioKey = new RSAKeyGenerator(2048).generate();
        Path studioFile = Files.writeString(keyFile.resolveSibling("studio.json"), new JWKSet(studioKey).toString());
        verifier = new JwtVerifier(INSTANCE_ID, Map.of(TokenIssuer.ISSUER, keyFile, "studio", studioFile));
        var claims = new JWTClaimsSet.Builder(SignedJWT.parse(issueToken(keys)).getJWTClaimsSet());

        assertThat(isAccepted(signClaims(claims, studioKey))).isFalse();
        assertThat(verifier.verifyToken(signClaims(claims.issuer("studio"), studioKey)))
                .isEqualTo(IDENTITY);
        assertThat(isAccepted(signClaims(claims.subject("0"), studioKey))).isFalse();
        assertThat(isAccepted(signClaims(claims.subject("42").expirationTime(null), studioKey)))
                .isFalse();
    }

    @Test
    @Timeout(60)
    void followsKeyRotation() throws Exception {
        String oldToken = issueToken(keys);
        SigningKeys rotatedKeys = keys.withNewKey();
        String newToken = issueToken(rotatedKeys);

        Files.writeString(keyFile, rotatedKeys.toPublicJson());
        waitUntil(() -> isAccepted(newToken));
        assertThat(isAccepted(oldToken)).isTrue();

        Files.writeString(keyFile, rotatedKeys.withoutOldKeys().toPublicJson());
        waitUntil(() -> !isAccepted(oldToken));
        assertThat(isAccepted(newToken)).isTrue();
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

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
