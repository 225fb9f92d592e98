package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.worker.context.WorkerLimits;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ResourceId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sessions end and continue in every way, in random order. After each, the rules have appended exactly the expected letters. */
class SessionPropertyTest {
    private static final long PLAYER_ID = 1;
    private static final long OPERATOR_ID = 2;
    private static final String EVENTS_KEY = "events";
    private static final String POSITION_KEY = "position";
    private static final int TELEPORT_ACTION_ID = 3000;
    private static final int PET_RULE_ID = 3001;
    private static final int PET_QUOTA = 2;
    private static final Map<String, Integer> RULE_IDS = Map.of("i", 3002, "j", 3003, "o", 3004, "p", 3005);
    private static final String LOGIN = "ij";
    private static final String LOGOUT = "op";

    private final StringBuilder expectedEvents = new StringBuilder();
    private TestCluster cluster;
    private UndoOperator operator;
    private BanClient bans;
    private Random random;
    private PlayerClient client;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"1, PLACEMENT", "2, PLACEMENT", "3, RANDOM"})
    void runsEachRuleOnceForEachLoginAndLogout(long seed, RoutingMode routing) {
        startCluster(seed, routing);
        var scenarios = new LinkedHashMap<String, Runnable>();
        scenarios.put("kick", () -> banPlayer(Ban.createKick("")));
        scenarios.put("ban and undo", this::banAndUndo);
        scenarios.put("undo of a logout", this::undoLogout);
        scenarios.put("aborted logins", this::abortLogins);
        scenarios.put("lost replies to logins", this::loseLoginReplies);
        scenarios.put("logout without workers", this::logOutWithoutWorkers);
        scenarios.put("reconnection", this::reconnectClient);
        scenarios.put("gateway crash", this::crashGateway);
        scenarios.put("redirect", () -> stopGateway(true));
        scenarios.put("paced disconnect", () -> stopGateway(false));
        scenarios.put("quit during a move", this::quitDuringMove);
        scenarios.put("offline teleport", this::teleportOffline);
        var names = new ArrayList<>(scenarios.keySet());
        Collections.shuffle(names, random);

        for (String name : names) {
            scenarios.get(name).run();
            cluster.runMillis(1000);
            assertThat(readText(EVENTS_KEY)).as(name).isEqualTo(expectedEvents.toString());
        }

        RULE_IDS.forEach((letter, ruleId) -> assertThat(countEdits(ruleId))
                .as(letter)
                .isEqualTo(expectedEvents
                        .chars()
                        .filter(event -> event == letter.charAt(0))
                        .count()));
        assertThat(countEdits(PET_RULE_ID)).isEqualTo(PET_QUOTA);
    }

    private void startCluster(long seed, RoutingMode routing) {
        random = new Random(seed);
        WorkerLimits limits = SimulationSettings.DEFAULTS.worker().limits();
        var petLimits = new WorkerLimits(
                limits.editBytes(),
                limits.machineCount(),
                limits.playerCostPerSecond(),
                Quotas.DEFAULTS.withEntities(PET_QUOTA, 256));
        cluster = PluginAssembly.startCluster(
                TestCluster.createSettings(3, petLimits).withRouting(routing), SessionPropertyTest::registerRules);
        operator = new UndoOperator(cluster.servers);
        NodeContext admin = cluster.servers.startClientHost();
        bans = new BanClient(admin, new PlacementClient(admin));
    }

    private static void registerRules(GameRegistry registry) {
        registry.addAction(
                TELEPORT_ACTION_ID,
                PluginAssembly.createRule(
                        (_, _) -> {}, (x, transaction) -> transaction.teleportPlayer(PLAYER_ID, createPosition(x))));
        registry.addLoginRule(
                PET_RULE_ID,
                transaction -> transaction.spawnEntity(
                        1, EntityPosition.ofBlock(transaction.getActor().position()), PLAYER_ID));
        registry.addLoginRule(RULE_IDS.get("i"), transaction -> appendEvent(transaction, "i"));
        registry.addLoginRule(RULE_IDS.get("j"), transaction -> appendEvent(transaction, "j"));
        registry.addLogoutRule(RULE_IDS.get("o"), transaction -> appendEvent(transaction, "o"));
        registry.addLogoutRule(RULE_IDS.get("p"), transaction -> appendEvent(transaction, "p"));
    }

    /** Each rule uses a chunk of its own, so it is restarted after the earlier rules have run. */
    private static void appendEvent(ActionTransaction transaction, String event) {
        CustomData data = transaction.getPlayerData(transaction.getActor().playerId());
        if (transaction.getActor().playerId() == PLAYER_ID) {
            byte[] events = encodeText(new String(data.getValue(EVENTS_KEY), StandardCharsets.UTF_8) + event);
            data.setValue(EVENTS_KEY, events);
            data.setValue(POSITION_KEY, encodeText(transaction.getActor().position()));
            transaction.getChunkData(createPosition(event.charAt(0) * 8)).setValue(EVENTS_KEY, events);
        }
    }

    private void banPlayer(Ban ban) {
        logIn(false);
        setBan(Optional.of(ban));
        cluster.waitUntil(client::isClosed);
        expectedEvents.append(LOGOUT);
    }

    private void banAndUndo() {
        banPlayer(new Ban(Ban.PERMANENT, false, ""));
        undoPlayer();
        setBan(Optional.empty());
    }

    private void undoLogout() {
        logIn(false);
        logOut();
        undoPlayer();
    }

    private void undoPlayer() {
        cluster.runMillis(500);
        operator.revertEdits(UndoSelection.ofPlayers(List.of(PLAYER_ID)));
    }

    /** The delays cover every stage of a login, which may or may not commit. */
    private void abortLogins() {
        for (int delayMillis = 0; delayMillis < 40; delayMillis += 1 + random.nextInt(3)) {
            client = cluster.startClient(PLAYER_ID, random.nextInt(2));
            cluster.runMillis(delayMillis);
            client.getSdk().close();
            cluster.runMillis(1000);
            String events = readText(EVENTS_KEY).substring(expectedEvents.length());
            assertThat(events).as("delayMillis=%d", delayMillis).isIn("", LOGIN + LOGOUT);
            expectedEvents.append(events);
        }
    }

    /** The workers crash at some stage of the login, also between its commit and its reply. */
    private void loseLoginReplies() {
        for (int delayMillis = 4; delayMillis < 20; delayMillis += 1 + random.nextInt(2)) {
            client = cluster.startClient(PLAYER_ID, random.nextInt(2));
            cluster.runMillis(delayMillis);
            cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::crashProcess);
            cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::ensureRunning);
            cluster.waitUntil(client.getSdk()::isConnected);
            expectedEvents.append(LOGIN);
            logOut();
            cluster.runMillis(4000);
            assertThat(readText(EVENTS_KEY)).as("delayMillis=%d", delayMillis).isEqualTo(expectedEvents.toString());
        }
    }

    private void logOutWithoutWorkers() {
        logIn(false);
        cluster.servers.getNodes(Role.WORKER).forEach(ClusterNode::crashProcess);
        logOut();
        cluster.runMillis(6000);
        restartNodes(Role.WORKER);
    }

    private void reconnectClient() {
        logIn(false);
        client.getSdk().reconnect();
        waitForReconnection();
    }

    private void crashGateway() {
        logIn(false);
        findGateway().crashProcess();
        waitForReconnection();
        restartNodes(Role.GATEWAY);
    }

    private void waitForReconnection() {
        cluster.runMillis(100);
        cluster.waitUntil(client.getSdk()::isConnected);
        expectedEvents.append(LOGOUT + LOGIN);
        logOut();
    }

    private void stopGateway(boolean followsRedirects) {
        logIn(followsRedirects);
        ClusterNode gateway = findGateway();
        gateway.stopProcess();
        cluster.runMillis(5000);
        assertThat(findGateway()).isNotEqualTo(gateway);
        assertThat(readText(EVENTS_KEY)).as("move").isEqualTo(expectedEvents.toString());
        logOut();
        restartNodes(Role.GATEWAY);
    }

    private void quitDuringMove() {
        logIn(true);
        findGateway().stopProcess();
        cluster.runMillis(random.nextInt(30));
        logOut();
        cluster.runMillis(5000);
        restartNodes(Role.GATEWAY);
    }

    private void teleportOffline() {
        logIn(false);
        logOut();
        cluster.runMillis(500);
        int x = random.nextInt(1000);
        PlayerClient operatorClient = cluster.logIn(OPERATOR_ID);
        cluster.saveEdit(operatorClient, PluginAssembly.createAction(TELEPORT_ACTION_ID, x));
        operatorClient.getSdk().close();
        logIn(false);
        assertThat(readText(POSITION_KEY)).isEqualTo(createPosition(x).toString());
        logOut();
    }

    private void logIn(boolean followsRedirects) {
        client = cluster.startClient(PLAYER_ID, random.nextInt(2), followsRedirects);
        client.expectBan(() -> true);
        cluster.waitUntil(client.getSdk()::isConnected);
        cluster.runMillis(500);
        expectedEvents.append(LOGIN);
    }

    private void logOut() {
        client.getSdk().close();
        expectedEvents.append(LOGOUT);
    }

    private void setBan(Optional<Ban> ban) {
        CompletableFuture<Boolean> result = bans.setBan(PLAYER_ID, ban);
        cluster.waitUntil(result::isDone);
    }

    private ClusterNode findGateway() {
        return cluster.servers.getNodes(Role.GATEWAY).stream()
                .filter(gateway -> gateway.isServing() && RegionalGatewayTest.countConnections(gateway) > 0)
                .findFirst()
                .orElseThrow();
    }

    private void restartNodes(Role role) {
        cluster.runMillis(500);
        cluster.servers.getNodes(role).forEach(ClusterNode::ensureRunning);
        cluster.servers.waitUntilServing();
        cluster.runMillis(5000);
    }

    private long countEdits(int ruleId) {
        UndoReport report = operator.previewEdits(UndoSelection.ofAuthors(List.of(PLAYER_ID), List.of(ruleId)));
        return report.revertedEditCount() + report.skippedEditCount();
    }

    private String readText(String key) {
        return new String(
                operator.readResource(ResourceId.ofPlayer(PLAYER_ID)).getCustomValue(key), StandardCharsets.UTF_8);
    }

    private static byte[] encodeText(Object value) {
        return value.toString().getBytes(StandardCharsets.UTF_8);
    }

    private static BlockPosition createPosition(int x) {
        return new BlockPosition(x, 240, 100);
    }
}
