package dev.wildhearth.simulator.view;

import static dev.wildhearth.simulator.TestCluster.createStone;
import static dev.wildhearth.simulator.view.PredictingPlayer.BLOCKS;
import static dev.wildhearth.simulator.view.PredictingPlayer.CHESTS;
import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.DIRT;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.PredictedView;
import dev.wildhearth.protocol.ChunkEffect;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.PlayerTransport;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.storage.SingleCopyAssembly;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PredictionTest {
    private static final ClientSettings SETTINGS = ClientSettings.DEFAULTS
            .withViewRadiusChunks(1)
            .withInitialGatewayIndex(0)
            .withEditTimeout(Duration.ofMinutes(2));

    /** Select the long form with {@code -Dwildhearth.predictionSeeds=200}. */
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("wildhearth.predictionSeeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void viewEqualsTheModelUnderStallsFailoversAndReconnects(long seed) {
        try (var cluster = new TestCluster(new Simulation(seed), SimulationSettings.DEFAULTS, ServerAssembly::new)) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS.withMaxFrameBytes(seed % 2 == 0 ? 1024 : 0));
            PlayerClient neighbor = cluster.startClient(2, 1);
            cluster.saveEdit(neighbor, Actions.grantItems(List.of(Actions.createItems(DIRT, 500)), 0, 0));
            Choices choices = cluster.servers.getChoices();

            for (int step = 0; step < 400; step++) {
                runRandomStep(cluster, player, neighbor);
                if (choices.drawEvent(0.06)) {
                    Fault fault = blockRandomLink(cluster, player.client.getHostId());
                    cluster.simulation.schedule(
                            choices.drawDuration(20, choices.drawEvent(0.2) ? 3500 : 400), fault.reversal());
                }
                cluster.simulation.runFor(choices.drawDuration(1, 100));
            }

            cluster.waitUntil(() -> player.view.getPredictedEditCount() == 0);
            cluster.waitUntil(() -> neighbor.getSdk().getPendingEditCount() == 0);
            assertThat(player.mismatches).isEmpty();
            cluster.assertInvariantsHold();
        }
    }

    @Test
    void replyBlockAndInventoryArriveInOneFrame() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);

            for (int index = 0; index < 200; index++) {
                player.toggleBlock(BLOCKS.get(index % BLOCKS.size()));
                cluster.runMillis(150);
            }

            assertThat(player.mismatches).isEmpty();
            assertThat(player.frames)
                    .hasSize(200)
                    .allMatch(frame -> frame.getEditRepliesCount() == 1
                            && frame.getChunkDeltasCount() == 1
                            && frame.getPlayerUpdatesCount() == 1);
        }
    }

    @Test
    void replyNeverShowsHalfOfATransfer() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            PlayerClient neighbor = cluster.startClient(2, 1);
            cluster.waitUntil(neighbor.getSdk()::isConnected);
            cluster.saveEdit(neighbor, Town.changeAllChunks());
            cluster.runMillis(200);
            player.frames.clear();
            Fault lag = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.CHUNKSTORE), cluster.servers.getNodeIds(Role.GATEWAY));

            // The player's gateway misses this change of the source's chunk, but has the target's current version.
            cluster.saveEdit(
                    neighbor, Actions.triggerExplosion(Town.listCorners(250).subList(0, 1), 1));
            player.transferStone(CHESTS.get(0), CHESTS.get(1), 7);
            cluster.waitUntil(() -> player.client.getSdk().getPendingEditCount() == 0);

            assertThat(player.frames)
                    .flatMap(ServerFrame::getContainerUpdatesList)
                    .isEmpty();
            lag.reversal().run();
            cluster.waitUntil(() -> player.view.getPredictedEditCount() == 0);
            assertThat(player.mismatches).isEmpty();
        }
    }

    @Test
    void effectThatPrecedesItsReplyIsCountedOnce() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            Fault replyLoss = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.WORKER), cluster.servers.getNodeIds(Role.GATEWAY));

            player.transferStone(CHESTS.get(0), CHESTS.get(1), 7);
            cluster.runMillis(300);

            assertThat(player.frames).flatMap(ServerFrame::getEditRepliesList).isEmpty();
            assertThat(player.frames)
                    .flatMap(ServerFrame::getContainerUpdatesList)
                    .hasSize(2);
            replyLoss.reversal().run();
            cluster.waitUntil(() -> player.view.getPredictedEditCount() == 0);
            assertThat(player.mismatches).isEmpty();
        }
    }

    @Test
    void snapshotThatIncludesAnUnansweredEditWaitsForTheReply() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            Position chest = Town.createPosition(40, 240, 0);
            cluster.saveEdit(player.client, Town.installChest(chest, 1, 0));
            Fault replyLoss = cluster.links.blockOneWay(
                    cluster.servers.getNodeIds(Role.WORKER), cluster.servers.getNodeIds(Role.GATEWAY));

            player.exchangeStone(chest, 8, 1);
            cluster.runMillis(200);
            player.client.getSdk().openContainer(chest);
            cluster.runMillis(300);

            assertThat(player.view.getContainer(chest)).isEmpty();
            replyLoss.reversal().run();
            cluster.waitUntil(() -> player.view.getContainer(chest).isPresent());
            assertThat(player.view.getContainer(chest).orElseThrow().getFirst()).isEqualTo(createStone(8));
        }
    }

    @Test
    void viewIsReloadedAfterAnotherWorkerRepeatsTheOutcome() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            NodeId owner = cluster.findOwner(CHESTS.getFirst());
            Fault replyLoss = cluster.links.blockOneWay(List.of(owner), cluster.servers.getNodeIds(Role.GATEWAY));

            player.exchangeStone(CHESTS.getFirst(), 9, 2);
            cluster.waitUntil(() -> player.view.getPredictedEditCount() == 0);

            replyLoss.reversal().run();
            assertThat(player.frames).flatMap(ServerFrame::getEditRepliesList).anyMatch(EditReply::getReloadsView);
            assertThat(player.mismatches).isEmpty();
        }
    }

    @Test
    void nextGatewayConfirmsNoChunkThatLacksAnEditFromTheLostConnection() {
        Position block = BLOCKS.getFirst();
        ResourceId chunkId = TestCluster.toBlockPosition(block).getChunkId();
        try (var cluster = new TestCluster(
                SimulationSettings.DEFAULTS,
                (node, world) -> new ServerAssembly(
                        SingleCopyAssembly.restrictGatewayToOtherStore(node, world, chunkId), world))) {
            List<NodeId> chunkStores = cluster.listInitialStores(chunkId);
            var player = new PredictingPlayer(cluster, cluster.findPlayerOnOtherStores(chunkStores), SETTINGS);
            cluster.startClient(1, 1);
            cluster.runMillis(500);

            // The second gateway keeps an old copy of the chunk, which is as recent as the client's cursor.
            var lag = cluster.links.blockOneWay(chunkStores, List.of(new NodeId(Role.GATEWAY, 1)));
            var loss =
                    cluster.links.blockOneWay(List.of(new NodeId(Role.GATEWAY, 0)), List.of(player.client.getHostId()));
            player.toggleBlock(block);
            cluster.runMillis(100);
            player.client.getSdk().reconnect();
            cluster.waitUntil(() -> player.client.getSdk().getPendingEditCount() == 0);
            cluster.runMillis(300);
            lag.reversal().run();
            loss.reversal().run();

            cluster.waitUntil(() -> player.view.getPredictedEditCount() == 0);
            assertThat(player.mismatches).isEmpty();
        }
    }

    @Test
    void rejectedEditIsRolledBack() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            Position block = Town.createPosition(3, Town.BUILDING_HEIGHT, 3);
            List<Items> inventory = player.view.getInventory();

            var results = List.of(
                    player.client
                            .getSdk()
                            .submitAsync(Actions.placeBlock(block, STONE).withExpectedBlock(block, DIRT)),
                    player.client.getSdk().submitAsync(Actions.placeBlock(BLOCKS.getFirst(), DIRT)));
            cluster.waitUntil(() -> player.view.getPredictedEditCount() == 2);
            assertThat(player.view.getBlock(block)).hasValue(STONE);
            assertThat(player.view.getBlock(BLOCKS.getFirst()))
                    .as("a block without its item")
                    .hasValue(AIR);
            assertThat(player.view.getInventory()).isNotEqualTo(inventory);

            assertThat(results).map(cluster::waitForResult).noneMatch(EditResult::isSaved);
            assertThat(player.view.getBlock(block)).hasValue(AIR);
            assertThat(player.view.getInventory()).isEqualTo(inventory);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectedDepositIsCountedOnceWhenInventoryPrecedesItsReply(boolean reconnects) {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            PlayerClient neighbor = cluster.startClient(2, 1);
            cluster.waitUntil(neighbor.getSdk()::isConnected);
            var sdk = player.client.getSdk();
            Position chest = CHESTS.getFirst();
            List<NodeId> gateways = cluster.servers.getNodeIds(Role.GATEWAY);
            Fault replyLoss = reconnects
                    ? cluster.links.blockOneWay(gateways.subList(0, 1), List.of(player.client.getHostId()))
                    : cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.WORKER), gateways);

            sdk.submit(Actions.exchangeItems(chest, createStone(7), null).withExpectedBlock(chest, DIRT), _ -> {});
            cluster.runMillis(100);
            neighbor.getSdk()
                    .submit(Actions.grantItemsToPlayer(1, List.of(Actions.createItems(DIRT, 1)), 0, 0), _ -> {});
            cluster.runMillis(200);
            if (reconnects) {
                sdk.reconnect();
            } else {
                replyLoss.reversal().run();
            }
            cluster.waitUntil(() -> player.view.getPredictedEditCount() == 0);

            assertThat(player.frames)
                    .filteredOn(frame -> frame.getPlayerUpdatesCount() + frame.getEditRepliesCount() > 0)
                    .first()
                    .matches(frame -> frame.getEditRepliesCount() == 0);
            assertThat(player.stoneTotals).hasSize(1);
        }
    }

    @Test
    void moveReplyNamesTheLastMoveAlsoAfterAReconnect() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            var sdk = player.client.getSdk();
            for (int offset = 0; offset < 6; offset++) {
                Position target = Town.createPosition(offset / 2, 200, 0);
                sdk.moveTo(target);
                if (offset % 3 == 0) {
                    sdk.reconnect();
                }
                assertThat(player.view.getLastMoveReply().getMoveNumber()).isLessThan(sdk.getMoveNumber());

                cluster.waitUntil(() -> player.view.getLastMoveReply().getMoveNumber() == sdk.getMoveNumber());
                assertThat(player.view.getLastMoveReply().getPosition()).isEqualTo(target);
            }
        }
    }

    /** A rule can change a chunk whose location is a secret, such as the home to which it sends an entity. */
    @Test
    void replyNamesNoChunkThatThePlayerCannotView() {
        int actionId = 1000;
        try (TestCluster cluster = PluginAssembly.startCluster(
                SimulationSettings.DEFAULTS,
                registry -> registry.addAction(actionId, PluginAssembly.createRule((_, _) -> {}, (_, transaction) -> {
                    BlockPosition position = transaction.getActor().position();
                    transaction.setBlock(new BlockPosition(position.x(), 250, position.z()), NaturalBlocks.STONE);
                    transaction.setBlock(new BlockPosition(0, 250, 0), NaturalBlocks.STONE);
                })))) {
            var effects = new ArrayList<ChunkEffect>();
            PlayerClient client = cluster.startClient(
                    PlayerTransport.FIRST_ORDINARY_PLAYER_ID, SETTINGS, new PredictedView(), new ClientListener() {
                        @Override
                        public void onFrame(ServerFrame frame, int frameBytes) {
                            frame.getEditRepliesList().forEach(reply -> effects.addAll(reply.getChangedChunksList()));
                        }
                    });

            cluster.saveEdit(client, PluginAssembly.createAction(actionId, 0));

            assertThat(effects).singleElement().matches(effect -> effect.getChunkX() > 0);
        }
    }

    @Test
    void largeEditListsItsEffectsAndReloadsNothing() {
        try (var cluster = new TestCluster()) {
            var player = new PredictingPlayer(cluster, 1, SETTINGS);
            Position chest = Town.createPosition(2, 240, 2);

            cluster.saveEdit(
                    player.client,
                    Actions.installContainer(InstallContainer.newBuilder()
                            .setPosition(chest)
                            .setSlotCount(2000)
                            .setStackLimit(1)
                            .addItems(createStone(2000))
                            .build()));
            cluster.runMillis(500);

            assertThat(player.frames)
                    .flatMap(ServerFrame::getConfirmedChunksList)
                    .isEmpty();
            assertThat(player.frames)
                    .flatMap(ServerFrame::getEditRepliesList)
                    .flatMap(EditReply::getChangedChunksList)
                    .singleElement()
                    .satisfies(effect -> {
                        assertThat(effect.getChangesBlocks()).isTrue();
                        assertThat(effect.getContainerIndexesList())
                                .containsExactly(
                                        TestCluster.toBlockPosition(chest).getBlockIndex());
                        assertThat(player.view
                                        .getConfirmedView()
                                        .getChunkVersion(effect.getChunkX(), effect.getChunkZ()))
                                .hasValue(effect.getVersion());
                    });
            assertThat(player.view.getPredictedEditCount()).isZero();
        }
    }

    private static void runRandomStep(TestCluster cluster, PredictingPlayer player, PlayerClient neighbor) {
        Choices choices = cluster.servers.getChoices();
        Position chest = choices.drawElement(CHESTS);
        int count = choices.random().nextInt(1, 20);
        switch (choices.random().nextInt(20)) {
            case 0, 1, 2, 3, 4 -> player.toggleBlock(choices.drawElement(BLOCKS));
            case 5, 6, 7 -> player.exchangeStone(chest, count, choices.random().nextInt(1, 20));
            case 8, 9, 10 -> player.transferStone(chest, choices.drawElement(CHESTS), count);
            case 11, 12, 13 -> neighbor.getSdk().submit(Town.changeAllChunks(), _ -> {});
            case 14, 15 ->
                neighbor.getSdk().submit(Actions.exchangeItems(chest, Actions.createItems(DIRT, 1), null), _ -> {});
            case 16, 17 -> player.client.getSdk().openContainer(chest);
            case 18 -> player.client.getSdk().closeContainer(chest);
            default -> {
                if (choices.drawEvent(0.5)) {
                    player.client.getSdk().reconnect();
                } else {
                    // Its deltas are too large for a reply.
                    player.client.getSdk().submit(Actions.triggerExplosion(Town.listCorners(150), 700), _ -> {});
                }
            }
        }
    }

    private static Fault blockRandomLink(TestCluster cluster, NodeId playerHost) {
        Choices choices = cluster.servers.getChoices();
        List<NodeId> gateways = cluster.servers.getNodeIds(Role.GATEWAY);
        List<NodeId> stores = choices.drawSubset(cluster.servers.getNodeIds(Role.CHUNKSTORE));
        return switch (choices.random().nextInt(5)) {
            case 0 -> cluster.links.blockOneWay(List.of(playerHost), gateways);
            case 1 -> cluster.links.blockOneWay(gateways, List.of(playerHost));
            case 2 -> cluster.links.blockOneWay(choices.drawSubset(cluster.servers.getNodeIds(Role.WORKER)), gateways);
            case 3 -> cluster.links.blockOneWay(stores, gateways);
            default -> cluster.links.blockOneWay(cluster.servers.getNodeIds(Role.COMMITLOG), stores);
        };
    }
}
