package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.wildhearth.protocol.auth.InvalidTokenException;
import dev.wildhearth.protocol.auth.IssuerScope;
import dev.wildhearth.protocol.auth.SigningKeys;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.FileMonitor;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenVerifierFactoryTest {
    private static final long INSTANCE_ID = 5;
    private static final SigningKeys OLD_KEYS = SigningKeys.generate();
    private static final SigningKeys NEW_KEYS = SigningKeys.generate();

    private final FileMonitor monitor = new FileMonitor();
    private final ClusterDirectory directory;
    private final TokenVerifier verifier;

    TokenVerifierFactoryTest(@TempDir Path root) {
        directory = new ClusterDirectory(root);
        replaceKeySet(OLD_KEYS.toPublicJson());
        verifier =
                new TokenVerifierFactory(directory, monitor).createVerifier(new TokenSettings(Map.of()), INSTANCE_ID);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'kty': 'EC', 'crv': 'brainpoolP256r1', 'x': 'AA', 'y': 'AA'}",
                "{'kty': 'EC', 'crv': 'P-256', 'x': 'AA', 'y': 'AA'}",
                "{'kty': 'OKP', 'crv': 'Ed25519', 'x': 'AA'}",
                "{'kty': 'RSA', 'n': 'AQAB', 'e': 'AQAB'}",
                "{'kty': 'oct', 'k': 'AA'}",
                "{'kty': 'AKP'}",
                "{}",
                "null",
                "7"
            })
    void revokesKeyAlthoughAnotherIsUnusable(String unusableKey) {
        replaceKeySet(NEW_KEYS.toPublicJson().replace("[", "[" + unusableKey.replace('\'', '"') + ","));

        assertThat(isAccepted(OLD_KEYS)).isFalse();
        assertThat(isAccepted(NEW_KEYS)).isTrue();
        assertThat(monitor.getWarnings()).singleElement().asString().contains("token-public-keys.json", "index=0");
    }

    @Test
    void revokesLastKey() {
        replaceKeySet("{\"keys\": []}");

        assertThat(isAccepted(OLD_KEYS)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsFileWithByteOrderMark(Charset charset) throws IOException {
        Files.writeString(directory.getTokenPublicKeysFile(), "\uFEFF" + NEW_KEYS.toPublicJson() + "\r\n", charset);

        assertThat(isAccepted(NEW_KEYS)).isTrue();
    }

    @Test
    void reportsFailedReloadWithoutLogin() {
        replaceKeySet("{\"keys\": [");
        monitor.pollFiles();
        assertThat(monitor.getWarnings().toString())
                .contains("failed reload", "refusing logins", "token-public-keys.json");
        assertThat(monitor.getWarnings()).hasSize(2);
        String token = new TokenIssuer(OLD_KEYS, INSTANCE_ID)
                .issueToken(7, List.of(), Instant.now().plusSeconds(600));
        assertThatThrownBy(() -> verifier.verifyToken(token))
                .isInstanceOfSatisfying(
                        InvalidTokenException.class,
                        refusal -> assertThat(refusal.isUnverifiable()).isTrue());

        replaceKeySet(NEW_KEYS.toPublicJson());
        monitor.pollFiles();
        assertThat(monitor.getWarnings()).isEmpty();
    }

    @Test
    void bindsShortAndLongFormsOfIssuers() {
        assertThat(bindIssuers("{a: a.json}").get("a").getScope()).isEqualTo(IssuerScope.UNRESTRICTED);
        assertThat(bindIssuers(
                                "{a: {key_set: a.json, player_ids: 1..9}, b: {key_set: b.json, player_ids: 10, permissions: [admin]}}")
                        .values())
                .map(TokenSettings.Issuer::getScope)
                .containsExactly(new IssuerScope(1, 9, List.of()), new IssuerScope(10, 10, List.of("admin")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{a: a.json, b: b.json}",
                "{a: a.json, b: {key_set: b.json, player_ids: 1..9, shares_players_with: [c]}}",
                "{a: {key_set: a.json, player_ids: 1..9}, b: {key_set: b.json, player_ids: 9..20}}"
            })
    void refusesIssuersThatSharePlayerIds(String issuers) {
        assertThatThrownBy(() -> bindIssuers(issuers))
                .hasMessageContainingAll("field tokens", "issuer=b other_issuer=a");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{a: a.json, b: {key_set: b.json, player_ids: 1..9, shares_players_with: [a]}}",
                "{a: {key_set: a.json, player_ids: 1..9, shares_players_with: [b]}, b: b.json}"
            })
    void acceptsIssuersThatDeclareSharedPlayers(String issuers) {
        assertThat(bindIssuers(issuers)).containsOnlyKeys("a", "b");
    }

    @Test
    void revokesVerifiedIdentityWithItsKey() throws InvalidTokenException {
        var identity = verifier.verifyToken(new TokenIssuer(OLD_KEYS, INSTANCE_ID)
                .issueToken(7, List.of(), Instant.now().plusSeconds(600)));
        replaceKeySet(OLD_KEYS.toPublicJson() + "\n");
        monitor.pollFiles();
        assertThat(identity.revocationCheck().getAsBoolean()).isFalse();

        replaceKeySet(NEW_KEYS.toPublicJson());
        monitor.pollFiles();

        assertThat(identity.revocationCheck().getAsBoolean()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"{a: a.json}", "{a: {key_set: a.json, player_ids: 4000000000000000000..4000000000000001000}}"})
    void acceptsGuestIdsOnlyFromBuiltInIssuer(String issuers) throws Exception {
        RSAKey key = new RSAKeyGenerator(2048).generate();
        DurableFiles.replaceFile(directory.root().resolve("a.json"), new JWKSet(key).toString());
        var studioVerifier = new TokenVerifierFactory(directory, monitor)
                .createVerifier(new TokenSettings(bindIssuers(issuers)), INSTANCE_ID);

        for (long guestId : List.of(4_000_000_000_000_000_001L, 4_000_000_000_000_000_999L)) {
            String token = issueStudioToken(key, guestId);
            assertThatThrownBy(() -> studioVerifier.verifyToken(token))
                    .isInstanceOf(InvalidTokenException.class)
                    .hasMessageContainingAll("reserved", "sub=" + guestId);
            assertThat(studioVerifier.verifyToken(issueBuiltInToken(guestId)).playerId())
                    .isEqualTo(guestId);
        }
        for (long playerId : List.of(4_000_000_000_000_000_000L, 4_000_000_000_000_001_000L)) {
            assertThat(studioVerifier
                            .verifyToken(issueStudioToken(key, playerId))
                            .playerId())
                    .isEqualTo(playerId);
        }
    }

    private static String issueBuiltInToken(long playerId) {
        return new TokenIssuer(OLD_KEYS, INSTANCE_ID)
                .issueToken(playerId, List.of(), Instant.now().plusSeconds(600));
    }

    private static String issueStudioToken(RSAKey key, long playerId) throws Exception {
        JWTClaimsSet claims = SignedJWT.parse(issueBuiltInToken(playerId)).getJWTClaimsSet();
        var token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.RS256),
                new JWTClaimsSet.Builder(claims).issuer("a").build());
        token.sign(new RSASSASigner(key));
        return token.serialize();
    }

    private Map<String, TokenSettings.Issuer> bindIssuers(String issuers) {
        return ClusterSettings.bindSections(ClusterConfig.create(directory.getConfigFile(), 7000, List.of())
                        .withField("tokens.issuers", issuers))
                .tokens()
                .issuers();
    }

    private void replaceKeySet(String json) {
        DurableFiles.replaceFile(directory.getTokenPublicKeysFile(), json);
    }

    private boolean isAccepted(SigningKeys keys) {
        try {
            verifier.verifyToken(new TokenIssuer(keys, INSTANCE_ID)
                    .issueToken(7, List.of(), Instant.now().plusSeconds(600)));
            return true;
        } catch (InvalidTokenException _) {
            return false;
        }
    }
}
