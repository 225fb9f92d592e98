package dev.wildhearth.system.plugin;

import static dev.wildhearth.system.RunningCluster.awaitResult;
import static dev.wildhearth.system.RunningCluster.saveEdit;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.game.Materials;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.system.CommandResult;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plug-ins, an external token issuer, and the support commands, on one cluster. Each test has its own players. */
class GameIntegrationIT {
    private static final String ISSUER = "studio-login";
    private static final int SET_PRICE_ACTION_ID = 1000;
    private static final int BUY_ITEMS_ACTION_ID = 1001;
    private static final int COIN = 30_000;
    private static final int BRICKS = 18;

    private static RSAKey issuerKey;
    private static RunningCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path root) throws Exception {
        issuerKey = new RSAKeyGenerator(2048).generate();
        Files.writeString(root.resolve("studio-jwks.json"), new JWKSet(issuerKey).toString());
        CommandResult.runCommand(
                        root,
                        "cluster init --set world.side_chunks=64 --set world.partition_count=8 "
                                + TestClusters.LAYOUT_OPTIONS,
                        "--set",
                        "chunkstore.audit_bytes=1048576",
                        "--set",
                        "tokens.issuers." + ISSUER + "=studio-jwks.json")
                .assertSuccess();
        DurableFiles.copyFile(Path.of(System.getProperty("playerShop.jar")), root.resolve("plugins/player-shop.jar"));
        try (var jar = FileSystems.newFileSystem(root.resolve("plugins/faulty.jar"), Map.of("create", "true"))) {
            Path services = Files.createDirectories(jar.getPath("META-INF/services"));
            Files.writeString(services.resolve(GamePlugin.class.getName()), FaultyPlugin.class.getName());
        }
        cluster = new RunningCluster(root);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void sellsItemsThroughShopPlugin() {
        WildhearthClient seller = connectWithItems(1, BRICKS, 20);
        WildhearthClient buyer = connectWithItems(2, COIN, 10);
        var chest = Actions.createPosition(100, 220, 100);
        saveEdit(seller, Actions.grantItems(List.of(Actions.createItems(Materials.CHEST, 1)), 36, 64));
        saveEdit(seller, Actions.placeBlock(chest, Materials.CHEST));
        saveEdit(seller, Actions.exchangeItems(chest, Actions.createItems(BRICKS, 20), null));
        saveEdit(seller, createAction(SET_PRICE_ACTION_ID, 100, 220, 100, BRICKS, 3));
        Action purchase = createAction(BUY_ITEMS_ACTION_ID, 100, 220, 100, BRICKS, 3, 2);

        saveEdit(buyer, purchase);

        assertThat(awaitResult(buyer.submitAsync(purchase)).reason()).startsWith("too few items");
        assertThat(countItems("inspect player 2")).isEqualTo(Map.of(COIN, 4, BRICKS, 2));
        assertThat(countItems("inspect chunk 6,6")).isEqualTo(Map.of(COIN, 6, BRICKS, 18));
        assertThat(cluster.runCommand("inspect chunk 6,6").assertSuccess())
                .contains("(100,220,100)", "owner_id: 1", "shop/");
    }

    @Test
    void rejectsFaultyRulesWithoutEffect() {
        WildhearthClient player = connectWithItems(3, BRICKS, 2);

        EditResult thrown = awaitResult(player.submitAsync(createAction(FaultyPlugin.THROWING_ACTION_ID, COIN)));
        EditResult undeclared =
                awaitResult(player.submitAsync(createAction(FaultyPlugin.UNDECLARED_CREATION_ACTION_ID, COIN)));

        assertThat(List.of(thrown.status(), undeclared.status())).containsOnly(EditResult.Status.REJECTED);
        assertThat(undeclared.reason()).contains("not conserved");
        saveEdit(player, Actions.placeBlock(Actions.createPosition(200, 220, 200), BRICKS));
        assertThat(countItems("inspect player 3")).isEqualTo(Map.of(BRICKS, 1));
        Path logFile = cluster.getCluster().getDirectory().getLogFile(NodeId.parse("worker-0"));
        Polling.waitUntil(
                () -> DurableFiles.readText(logFile).contains("injected rule failure"),
                RunningCluster.TIMEOUT,
                () -> "the exception was not logged: logFile=" + logFile);
    }

    @Test
    void acceptsStudioTokensForThisInstanceOnly() throws JOSEException {
        long instanceId = cluster.getCluster().getWorldSettings().instanceId();

        saveEdit(
                cluster.connectPlayer(signToken(issuerKey, instanceId)),
                Actions.grantItems(List.of(Actions.createItems(COIN, 7)), 36, 64));

        assertThat(countItems("inspect player 4")).isEqualTo(Map.of(COIN, 7));
        for (String token : List.of(
                signToken(issuerKey, instanceId - 1), signToken(new RSAKeyGenerator(2048).generate(), instanceId))) {
            assertThat(cluster.sendHello(token, ByteString.EMPTY)
                            .getDisconnect()
                            .getCode())
                    .isEqualTo(Disconnect.Code.UNAUTHENTICATED);
        }
    }

    @Test
    void searchesAuditTrailByPlayerAreaAndTime() {
        var block = Actions.createPosition(500, 220, 500);
        saveEdit(connectWithItems(5, BRICKS, 1), Actions.placeBlock(block, BRICKS));
        saveEdit(connectWithItems(6, BRICKS, 1), Actions.breakBlock(block));
        String search = "audit --area 23,23,9,9";

        JsonNode result = cluster.queryJson(search);

        assertThat(result.findValuesAsText("player_id")).containsExactly("5", "6");
        // Each change has its new value, and then its old one.
        assertThat(result.findValuesAsText("block_type")).containsExactly("18", "0", "0", "18");
        String breakTime = result.at("/entries/1/time").asText();
        assertThat(listAuthors(search + " --player 5")).containsExactly("5");
        assertThat(listAuthors(search + " --until " + breakTime)).containsExactly("5");
        assertThat(listAuthors(search + " --since " + breakTime)).containsExactly("6");
        assertThat(listAuthors(search + " --limit 1")).containsExactly("6");
        String cursor =
                cluster.queryJson(search + " --limit 1").path("next_before").asText();
        assertThat(listAuthors(search + " --before " + cursor)).containsExactly("5");
        assertThat(listAuthors(search + " --rule " + result.at("/entries/1/rule_id")))
                .containsExactly("6");
        cluster.runCommand(search + " --before yesterday").assertFailure("expected a cursor");
        assertThat(cluster.runCommand("audit --player 6 --since 1h").assertSuccess())
                .contains("player 6 changed chunk(31,31)", "(500,220,500)")
                .doesNotContain("player 5");
    }

    @Test
    void printsReasonOfRefusedBan() {
        cluster.runCommand("ban --player 40 --suspend-machines").assertSuccess();

        cluster.runCommand("ban --player 40").assertFailure("error: the active ban suspends the player's machines");
    }

    @Test
    void reportsTrimmedAuditTrail() {
        WildhearthClient player = cluster.connectPlayer(cluster.issueToken(7));
        String search = "audit --area 50,50,1,1 --limit 1";
        assertThat(cluster.queryJson(search).path("trimmed_until").isNull()).isTrue();

        // At about 5 bytes per block, these edits are twice the limit of audit_bytes.
        for (int index = 0; index < 400; index++) {
            saveEdit(player, Actions.triggerExplosion(List.of(Actions.createPosition(808, 100, 808)), 1000));
        }

        cluster.waitForJson(search, result -> {
            boolean isTrimmed = result.path("trimmed_until").isTextual();
            boolean lacksMatches = result.path("match_count").asInt() < 400;
            // The converse need not hold yet: retention deletes the partition's older records of other chunks first.
            if (lacksMatches) {
                assertThat(isTrimmed)
                        .as("trimmed_until is set: result=%s", result)
                        .isTrue();
            }
            // While the log is idle, a store answers from the same snapshot, which retention does not change.
            saveEdit(player, Actions.grantItems(List.of(Actions.createItems(COIN, 1)), 36, 10_000));
            return lacksMatches;
        });
        assertThat(cluster.runCommand(search).assertSuccess()).contains("Incomplete: retention");
        assertThat(cluster.runCommand(search + " --since 2999-01-01T00:00:00Z").assertSuccess())
                .doesNotContain("Incomplete");
    }

    @Test
    void inspectsBlockLeaseAndHottestChunk() {
        WildhearthClient player = connectWithItems(8, BRICKS, 2);
        var block = Actions.createPosition(650, 220, 330);
        saveEdit(player, Actions.placeBlock(block, BRICKS));

        var sample = CompletableFuture.runAsync(() -> cluster.waitForJson(
                "inspect hottest --sample 500ms",
                report -> report.at("/chunks/0/chunk_x").asInt() == 40
                        && report.at("/chunks/0/chunk_z").asInt() == 20
                        && report.at("/chunks/0/edit_count").asInt() > 0));
        while (!sample.isDone()) {
            saveEdit(player, Actions.breakBlock(block));
            saveEdit(player, Actions.placeBlock(block, BRICKS));
        }

        assertThat(sample).isCompleted();
        assertThat(cluster.queryJson("inspect lease 40,20").path("holder").asText())
                .isEqualTo("worker-0");
        assertThat(cluster.queryJson("inspect lease 999").path("holder").isNull())
                .isTrue();
        assertThat(cluster.queryJson("inspect block 650,220,330")
                        .path("block_type")
                        .asInt())
                .isEqualTo(BRICKS);
        cluster.runCommand("inspect chunk 64,0").assertFailure("outside the world");
        cluster.runCommand("inspect player 0").assertFailure("playerId=0");
    }

    private static WildhearthClient connectWithItems(long playerId, int itemType, int count) {
        WildhearthClient client = cluster.connectPlayer(cluster.issueToken(playerId));
        saveEdit(client, Actions.grantItems(List.of(Actions.createItems(itemType, count)), 36, 64));
        return client;
    }

    private static Action createAction(int actionId, int... fields) {
        var payload = ByteBuffer.allocate(fields.length * Integer.BYTES);
        payload.asIntBuffer().put(fields);
        return new Action(actionId, ByteString.copyFrom(payload), null);
    }

    private static Map<Integer, Integer> countItems(String command) {
        return cluster.queryJson(command).findParents("item_type").stream()
                .collect(Collectors.toMap(
                        slot -> slot.path("item_type").asInt(),
                        slot -> slot.path("count").asInt(),
                        Integer::sum));
    }

    private static List<String> listAuthors(String command) {
        return cluster.queryJson(command).findValuesAsText("player_id");
    }

    private static String signToken(RSAKey key, long instanceId) throws JOSEException {
        var token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.RS256),
                new JWTClaimsSet.Builder()
                        .issuer(ISSUER)
                        .subject("4")
                        .audience("wildhearth:%016x".formatted(instanceId))
                        .claim("exp", Instant.now().plusSeconds(3600).getEpochSecond())
                        .claim("permissions", List.of("admin"))
                        .build());
        token.sign(new RSASSASigner(key));
        return token.serialize();
    }
}
