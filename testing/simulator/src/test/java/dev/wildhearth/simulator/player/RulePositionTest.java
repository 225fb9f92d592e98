package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.api.WorldChange;
import dev.wildhearth.client.Actions;
import dev.wildhearth.gateway.routing.RoutingMode;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.undo.UndoOperator;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Players stand in pairs along the world's diagonal. Every kind of rule must find them, on whichever worker it runs. */
class RulePositionTest {
    private static final int RULE_ID = 3000;
    private static final int SAIL_ID = 3001;
    private static final int INSTALL_ID = 3005;
    private static final int MACHINE_ID = 3006;
    private static final int PAIR_COUNT = 4;
    private static final int PAIR_SPACING_BLOCKS = 288;
    private static final long OFFLINE_PLAYER_ID = 99;
    private static final String KEY = "answer";

    /** Its period outlasts a subscription. */
    private static final Machine MACHINE = new Machine(
            MACHINE_ID, "radar", new Machine.Schedule(1200, 0), PluginAssembly.encodePayload(PAIR_COUNT - 1));

    private final List<PlayerClient> players = new ArrayList<>();
    private TestCluster cluster;

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(RoutingMode.class)
    void actionsAndQueriesFindEveryPair(RoutingMode routing) {
        startCluster(routing);
        var random = new Random(1);
        for (int count = 0; count < 40; count++) {
            PlayerClient player = players.get(random.nextInt(players.size()));
            int pairIndex = random.nextInt(PAIR_COUNT);
            String answer = random.nextBoolean() ? runAction(player, pairIndex) : runQuery(player, pairIndex);
            assertThat(answer).isEqualTo(describeExpectedPair(pairIndex));
            if (count % 10 == 9) {
                // The subscriptions expire.
                cluster.runMillis(32_000);
            }
        }
    }

    @Test
    void loginRuleFindsItsActorAndADistantPair() {
        startCluster(RoutingMode.RANDOM);
        for (PlayerClient player : players.subList(0, 2)) {
            player.getSdk().reconnect();
            cluster.runMillis(2000);
            assertThat(readAnswer(ResourceId.ofPlayer(player.getPlayerId())))
                    .isEqualTo("true" + describeExpectedPair(PAIR_COUNT - 1));
        }
    }

    @Test
    void interceptorFindsEachPairThatABoatPasses() {
        startCluster(RoutingMode.PLACEMENT);

        cluster.saveEdit(players.getFirst(), PluginAssembly.createAction(SAIL_ID, 0));
        cluster.runMillis(40_000);

        for (int pairIndex = 1; pairIndex < PAIR_COUNT; pairIndex++) {
            assertThat(readAnswer(getPairPosition(pairIndex).getChunkId())).isEqualTo(describeExpectedPair(pairIndex));
        }
    }

    @Test
    void firstStepOfAMachineFindsADistantPair() {
        startCluster(RoutingMode.PLACEMENT);

        cluster.saveEdit(players.getFirst(), PluginAssembly.createAction(INSTALL_ID, 0));
        cluster.runMillis(65_000);

        assertThat(readAnswer(getPairPosition(0).getChunkId())).isEqualTo(describeExpectedPair(PAIR_COUNT - 1));
    }

    @Test
    void answersWithoutASilentGateway() {
        startCluster(RoutingMode.PLACEMENT);
        cluster.servers.getNodes(Role.GATEWAY).getLast().pauseProcess();

        assertThat(runQuery(players.getFirst(), PAIR_COUNT - 1)).startsWith("[" + (2 * PAIR_COUNT - 1));
    }

    /** Before version 3, a worker knows only the players near its own areas. The rule returns the exception as its reply. */
    @Test
    void rejectsUnknownPositionsAtClusterVersion2() {
        startCluster(RoutingMode.PLACEMENT, 2);

        int rejectionCount = 0;
        for (int pairIndex = 0; pairIndex < PAIR_COUNT; pairIndex++) {
            for (PlayerClient player : players) {
                String answer = runAction(player, pairIndex);
                if (answer.contains("RejectionException")) {
                    assertThat(answer).contains("players' positions are unknown");
                    rejectionCount++;
                } else {
                    assertThat(answer).isEqualTo(describeExpectedPair(pairIndex));
                }
            }
        }
        assertThat(rejectionCount).isBetween(1, (PAIR_COUNT - 1) * players.size());
    }

    private void startCluster(RoutingMode routing) {
        startCluster(routing, Release.CURRENT.maxClusterVersion());
    }

    private void startCluster(RoutingMode routing, int clusterVersion) {
        cluster = new TestCluster(
                new Simulation(1),
                SimulationSettings.DEFAULTS.withWorkerCount(6).withRouting(routing),
                (context, world) -> new PluginAssembly(context, world, RulePositionTest::registerRules),
                clusterVersion);
        for (int index = 0; index < 2 * PAIR_COUNT; index++) {
            PlayerClient player = cluster.startClient(index + 1, index % 2);
            BlockPosition position = getPairPosition(index / 2);
            player.getSdk().moveTo(Actions.createPosition(position.x(), position.y(), position.z()));
            players.add(player);
        }
        cluster.waitUntil(
                () -> players.stream().allMatch(player -> player.getSdk().isConnected()));
        cluster.runMillis(35_000);
    }

    private static void registerRules(GameRegistry registry) {
        registry.enablePlayerPositions();
        registry.addAction(
                RULE_ID,
                PluginAssembly.createRule(
                        (_, _) -> {}, (index, transaction) -> transaction.setReply(describePair(transaction, index))));
        registry.addQuery(
                RULE_ID,
                PluginAssembly.createRule(
                        (_, _) -> {}, (index, transaction) -> transaction.setReply(describePair(transaction, index))));
        registry.addAction(
                SAIL_ID,
                PluginAssembly.createRule(
                        (_, _) -> {},
                        (_, transaction) -> transaction
                                .spawnEntity(1, EntityPosition.ofBlock(getPairPosition(0)))
                                .followPath(
                                        IntStream.range(1, 2 * PAIR_COUNT - 1)
                                                .mapToObj(index -> EntityPosition.ofBlock(
                                                        createPosition(PAIR_SPACING_BLOCKS / 2 * index)))
                                                .toList(),
                                        100)));
        registry.addAction(
                INSTALL_ID,
                PluginAssembly.createRule(
                        (_, _) -> {}, (_, transaction) -> transaction.setMachine(getPairPosition(0), MACHINE)));
        registry.addMachine(
                MACHINE_ID,
                PluginAssembly.createRule(
                        (_, _) -> {},
                        (index, transaction) -> transaction
                                .getChunkData(getPairPosition(0))
                                .setValue(KEY, describePair(transaction, index))));
        registry.addLoginRule(3002, transaction -> {
            long playerId = transaction.getActor().playerId();
            boolean findsActor = transaction.findPlayerPosition(playerId).isPresent()
                    && transaction.listPlayersNear(transaction.getActor().position(), 0).stream()
                            .anyMatch(player -> player.playerId() == playerId);
            String pair = new String(describePair(transaction, PAIR_COUNT - 1), StandardCharsets.UTF_8);
            transaction.getPlayerData(playerId).setValue(KEY, (findsActor + pair).getBytes(StandardCharsets.UTF_8));
        });
        registry.addInterceptor(3004, (changes, transaction) -> {
            for (WorldChange change : transaction.findActor().isPresent() ? List.<WorldChange>of() : changes) {
                transaction.listPlayersNear(change.position(), 16).stream()
                        .filter(player -> player.position()
                                .getChunkId()
                                .equals(change.position().getChunkId()))
                        .findFirst()
                        .ifPresent(player -> transaction
                                .getChunkData(change.position())
                                .setValue(KEY, describePair(transaction, (int) (player.playerId() - 1) / 2)));
            }
        });
    }

    /** It catches every exception, which must not let an incomplete answer commit. */
    private static byte[] describePair(Transaction transaction, int pairIndex) {
        String description;
        try {
            description = "%s %s %s"
                    .formatted(
                            transaction.listPlayersNear(getPairPosition(pairIndex), 8).stream()
                                    .map(PlayerPosition::playerId)
                                    .toList(),
                            transaction.findPlayerPosition(2L * pairIndex + 1).isPresent(),
                            transaction.findPlayerPosition(OFFLINE_PLAYER_ID).isPresent());
        } catch (RuntimeException e) {
            description = e.toString();
        }
        return description.getBytes(StandardCharsets.UTF_8);
    }

    private static String describeExpectedPair(int pairIndex) {
        return List.of(2 * pairIndex + 1, 2 * pairIndex + 2) + " true false";
    }

    private static BlockPosition getPairPosition(int pairIndex) {
        return createPosition(PAIR_SPACING_BLOCKS * pairIndex);
    }

    private static BlockPosition createPosition(int offsetBlocks) {
        return new BlockPosition(56 + offsetBlocks, 240, 60 + offsetBlocks);
    }

    private String runAction(PlayerClient player, int pairIndex) {
        return cluster.runEdit(player, PluginAssembly.createAction(RULE_ID, pairIndex))
                .payload()
                .toStringUtf8();
    }

    private String runQuery(PlayerClient player, int pairIndex) {
        var reply = player.getSdk().queryAsync(RULE_ID, ByteString.copyFrom(PluginAssembly.encodePayload(pairIndex)));
        cluster.waitUntil(reply::isDone);
        return reply.join().getPayload().toStringUtf8();
    }

    private String readAnswer(ResourceId resourceId) {
        return new String(
                new UndoOperator(cluster.servers).readResource(resourceId).getCustomValue(KEY), StandardCharsets.UTF_8);
    }
}
