package dev.wildhearth.simulator.entity;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.entity.EntityWorld.MOB;
import static dev.wildhearth.simulator.entity.EntityWorld.createHint;
import static dev.wildhearth.simulator.entity.EntityWorld.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Entity;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityContainer;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.PartStatus;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The viewer stands at x = 128, where two areas meet. */
class EntityViewTest {
    private static final long VIEWER_ID = 2;

    private final EntityWorld world = new EntityWorld();
    private final ScriptedWorld script = world.script;
    private final TestCluster cluster = world.cluster;
    private final EntityView view = new EntityView(cluster.simulation::getNowNanos);
    private final List<Runnable> frameChecks = new ArrayList<>();
    private final PlayerClient depositor = cluster.startClient(4, 1);
    private long entityBytes;
    private final PlayerClient viewer =
            cluster.startClient(VIEWER_ID, ClientSettings.DEFAULTS.withViewRadiusChunks(2), view, new ClientListener() {
                @Override
                public void onFrame(ServerFrame frame, int frameBytes) {
                    entityBytes += frame.hasEntityUpdates() ? frameBytes : 0;
                    frameChecks.forEach(Runnable::run);
                }
            });

    @BeforeEach
    void moveViewer() {
        cluster.waitUntil(viewer.getSdk()::isConnected);
        world.moveVisitor(viewer, 128);
    }

    @AfterEach
    void closeWorld() {
        world.close();
    }

    @Test
    void showsOnlyPublicDataAndThePositionThatRulesCompute() {
        long cartId = world.createCart(100, 0);
        script.saveEdit(ADMIN_ID, transaction -> {
            Entity cart = transaction.getEntity(cartId, createHint(100));
            cart.getData().setValue("client/color", new byte[] {3});
            cart.moveTo(createPosition(150), 10);
        });
        cluster.runMillis(2000);
        VisibleEntity cart = view.getEntities().get(cartId);
        assertThat(cart.data()).containsOnlyKeys("client/color");
        double drawnX = cart.interpolatePosition(view.estimateTick()).x();
        BlockPosition hint = TestCluster.toBlockPosition(cart.computeHint(view.estimateTick()));
        double ruleX = script.runQuery(
                transaction -> transaction.getEntity(cartId, hint).getPosition().x() / 256.0);
        assertThat(drawnX).isBetween(119.0, 121.0).isBetween(ruleX - 1, ruleX + 1);
    }

    @Test
    void addsAndRemovesEntitiesAtTheEdgeOfTheView() {
        long cartId = world.createCart(60, 0);
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction.getEntity(cartId, createHint(60)).moveTo(createPosition(200), 40));
        cluster.runMillis(600);
        assertThat(view.getEntities()).isEmpty();
        cluster.runMillis(1000);
        assertThat(view.getEntities()).containsOnlyKeys(cartId);
        cluster.runMillis(2000);
        assertThat(view.getEntities()).isEmpty();
        world.moveVisitor(viewer, 170);
        assertThat(view.getEntities()).containsOnlyKeys(cartId);
        world.moveVisitor(viewer, 128);
        assertThat(view.getEntities()).isEmpty();
    }

    @Test
    void showsAPickupWithItsItemsInOneFrame() {
        long dropId = world.createCart(127, 9);
        cluster.waitUntil(() -> view.getEntities().containsKey(dropId));
        var totals = new HashSet<Integer>();
        frameChecks.add(() -> totals.add(9 * view.getEntities().size() + countInventoryItems()));
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction
                        .removeEntity(dropId, createHint(127))
                        .forEach(transaction.getInventory(VIEWER_ID)::addItems));
        cluster.runMillis(500);
        assertThat(view.getEntities()).isEmpty();
        assertThat(totals).containsExactly(9);
        assertThat(script.countItems(VIEWER_ID, GOLD)).isEqualTo(9);
    }

    @Test
    void keepsAContainerOpenThroughCrossingsAndShowsEachDepositWhole() {
        long cartId = world.createCart(100, 0);
        script.grantItems(VIEWER_ID, GOLD, 20);
        viewer.getSdk().openEntityContainer(cartId);
        cluster.waitUntil(() -> countItems(view, cartId) == 0);
        var totals = new HashSet<Integer>();
        frameChecks.add(() -> totals.add(countItems(view, cartId) + countInventoryItems()));
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction.getEntity(cartId, createHint(100)).moveTo(createPosition(170), 20));
        for (int count = 0; count < 20; count++) {
            moveGold(cartId, 1);
            cluster.runMillis(200);
        }
        assertThat(totals).containsExactly(20);
        assertThat(world.countEdits("entity_crossing", "saved")).isEqualTo(4);

        viewer.getSdk().reconnect();
        cluster.runMillis(1000);
        assertThat(totals).containsExactly(20);
        assertThat(view.findContainer(cartId).orElseThrow().isStale()).isFalse();
        viewer.getSdk().closeEntityContainer(cartId);
        cluster.runMillis(200);
        assertThat(view.findContainer(cartId).orElseThrow().isOpen()).isFalse();
    }

    @Test
    void showsAContainerOnlyWhileItIsInReachAndNotAnotherPlayers() {
        var playerView = new EntityView(cluster.simulation::getNowNanos);
        PlayerClient player = cluster.startClient(
                ScriptedWorld.CUSTOMER_ID + 1, ClientSettings.DEFAULTS.withViewRadiusChunks(2), playerView);
        cluster.waitUntil(player.getSdk()::isConnected);
        world.moveVisitor(player, 120);
        long cartId = world.createCart(98, 9);
        player.getSdk().openEntityContainer(cartId);
        cluster.runMillis(500);
        assertThat(findCloseReason(playerView, cartId)).isEqualTo("the container is out of reach");

        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction.getEntity(cartId, createHint(98)).moveTo(createPosition(142), 11));
        cluster.runMillis(2000);
        assertThat(countItems(playerView, cartId)).isEqualTo(9);
        cluster.runMillis(2500);
        assertThat(findCloseReason(playerView, cartId)).isEqualTo("the container is out of reach");
        world.moveVisitor(player, 140);
        assertThat(countItems(playerView, cartId)).isEqualTo(9);

        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction
                        .getEntity(cartId, createHint(142))
                        .getContainer()
                        .setSpec(new ContainerSpec(4, 64, ScriptedWorld.OWNER_ID)));
        cluster.runMillis(200);
        assertThat(findCloseReason(playerView, cartId)).isEqualTo("another player owns the container");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAChunkAsStaleWhileItsEntitiesLackAnEditThatTheInventoryShows(boolean isSocketFull) {
        long cartId = world.createCart(127, 0);
        ResourceId chunkId = createHint(127).getChunkId();
        script.grantItems(VIEWER_ID, GOLD, 20);
        viewer.getSdk().openEntityContainer(cartId);
        cluster.waitUntil(() -> countItems(view, cartId) == 0 && view.isCurrent(chunkId));
        var currentTotals = new HashSet<Integer>();
        var statuses = new HashSet<Boolean>();
        frameChecks.add(() -> {
            statuses.add(view.isCurrent(chunkId));
            if (view.isCurrent(chunkId) && viewer.getView().getInventoryStatus() == PartStatus.CURRENT) {
                currentTotals.add(countItems(view, cartId) + countInventoryItems());
            }
        });
        Fault lag = cluster.links.blockOneWay(
                isSocketFull ? List.of() : cluster.listInitialStores(chunkId),
                cluster.servers.getNodeIds(Role.GATEWAY));
        cluster.servers.setSocketBacklog(viewer.getHostId(), isSocketFull ? 100 << 10 : 0);
        for (int count = 0; count < 5; count++) {
            moveGold(cartId, 1);
            // Its reply tells the gateway of the log's position.
            script.runOnWorker(0, viewer, _ -> {});
            cluster.runMillis(300);
        }
        lag.reversal().run();
        cluster.servers.setSocketBacklog(viewer.getHostId(), 0);
        cluster.waitUntil(() -> view.isCurrent(chunkId) && countItems(view, cartId) == 5);
        assertThat(statuses).containsExactlyInAnyOrder(true, false);
        assertThat(currentTotals).containsExactly(20);
    }

    @Test
    void sendsNoEntityToAClientWithoutTheFeature() {
        var entityFrames = new ArrayList<ServerFrame>();
        PlayerClient client = cluster.startClient(3, ClientSettings.DEFAULTS, new ClientListener() {
            @Override
            public void onFrame(ServerFrame frame, int frameBytes) {
                if (frame.hasEntityUpdates()) {
                    entityFrames.add(frame);
                }
            }
        });
        cluster.waitUntil(client.getSdk()::isConnected);
        world.moveVisitor(client, 128);
        startMobs(5, 125, 131, 8);
        cluster.runMillis(2000);
        assertThat(entityFrames).isEmpty();
    }

    @Test
    void omitsNoMobWhileStoresStallAndTheViewerMovesAndReconnects() {
        startMobs(20, 125, 131, 8);
        var counts = new HashSet<Integer>();
        frameChecks.add(() -> counts.add(view.getEntities().size()));
        for (ClusterNode store : cluster.servers.getNodes(Role.CHUNKSTORE)) {
            store.pauseProcess();
            cluster.runMillis(1500);
            store.ensureRunning();
            world.moveVisitor(viewer, 112 + 8 * store.getId().index());
            viewer.getSdk().reconnect();
            cluster.runMillis(1000);
        }
        assertThat(counts).containsExactly(20);
        assertThat(world.countEdits("entity_crossing", "saved")).isGreaterThan(100);
    }

    /** The gateway's queue of changes is compacted several times during the congestion. */
    @Test
    void showsTheLatestStateAfterALongCongestion() {
        startMobs(20, 125, 131, 8);
        long removedId = world.createCart(120, 0);
        long movedId = world.createCart(121, 0);
        cluster.waitUntil(() -> view.getEntities().size() == 22);
        cluster.servers.setSocketBacklog(viewer.getHostId(), 100 << 10);
        script.saveEdit(ADMIN_ID, transaction -> {
            transaction.removeEntity(removedId, createHint(120));
            transaction.getEntity(movedId, createHint(121)).moveTo(createPosition(150), 10);
        });
        long addedId = world.createCart(122, 0);
        cluster.runMillis(15_000);
        assertThat(world.countEdits("entity_crossing", "saved")).isGreaterThan(256);
        assertThat(view.getEntities()).containsKey(removedId).doesNotContainKey(addedId);

        var counts = new HashSet<Integer>();
        frameChecks.add(() -> counts.add(view.getEntities().size()));
        cluster.servers.setSocketBacklog(viewer.getHostId(), 0);
        cluster.runMillis(1000);

        assertThat(counts).containsExactly(22);
        assertThat(view.getEntities()).containsKey(addedId).doesNotContainKey(removedId);
        assertThat(view.getEntities()
                        .get(movedId)
                        .computeHint(view.estimateTick())
                        .getX())
                .isEqualTo(150);
    }

    @Test
    void fetchesAChunkOnceForItsBlocksAndItsEntities() {
        var playerView = new EntityView(cluster.simulation::getNowNanos);
        PlayerClient player = cluster.startClient(3, ClientSettings.DEFAULTS.withViewRadiusChunks(6), playerView);
        cluster.waitUntil(player.getSdk()::isConnected);
        world.moveVisitor(player, 300);
        long fetchCount = cluster.servers.sumMetric("gateway_chunk_fetches_total");

        IntStream.rangeClosed(1, 4).forEach(step -> world.moveVisitor(player, 300 + 16 * step));

        assertThat(playerView.isCurrent(createHint(300 + 16 * 8).getChunkId())).isTrue();
        assertThat(cluster.servers.sumMetric("gateway_chunk_fetches_total") - fetchCount)
                .as("four rows of the view, and one ahead of it")
                .isEqualTo(5 * 13);
    }

    @Test
    void forgetsAnEntityThatWasRemovedWhileTheViewerWasDisconnected() {
        long cartId = world.createCart(127, 0);
        cluster.waitUntil(() -> view.getEntities().containsKey(cartId));
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::pauseProcess);
        script.operator.revertEdits(script.selectPlayer(ADMIN_ID));
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::crashProcess);
        assertThat(view.getEntities()).containsOnlyKeys(cartId);
        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::ensureRunning);
        cluster.waitUntil(view.getEntities()::isEmpty);
    }

    @Test
    void sendsLessThanTenKilobytesPerSecondFor168Mobs() {
        startMobs(168, 116, 140, 1.5);
        cluster.runMillis(5000);
        entityBytes = 0;
        cluster.runMillis(10_000);
        assertThat(entityBytes / 10).isBetween(500L, 10_000L);
    }

    /** The edit's author is on the other gateway, so the viewer's gets its deltas only from the stores. */
    private void moveGold(long cartId, int count) {
        BlockPosition hint =
                TestCluster.toBlockPosition(view.getEntities().get(cartId).computeHint(view.estimateTick()));
        EditResult result = script.runOnWorker(
                0,
                depositor,
                transaction -> transaction
                        .getInventory(VIEWER_ID)
                        .moveItems(
                                ItemStack.of(GOLD, count),
                                transaction.getEntity(cartId, hint).getContainer()));
        assertThat(result.reason()).isEmpty();
    }

    private int countInventoryItems() {
        return viewer.getView().getInventory().stream()
                .mapToInt(Items::getCount)
                .sum();
    }

    /** Returns -1 unless the container is open. */
    private static int countItems(EntityView entities, long entityId) {
        return entities.findContainer(entityId)
                .filter(EntityContainer::isOpen)
                .map(container ->
                        container.slots().stream().mapToInt(Items::getCount).sum())
                .orElse(-1);
    }

    private static String findCloseReason(EntityView entities, long entityId) {
        return entities.findContainer(entityId).orElseThrow().closeReason();
    }

    private void startMobs(int mobCount, double minX, double maxX, double blocksPerSecond) {
        world.mobRule = (mob, transaction) -> {
            if (!mob.isMoving()) {
                mob.moveTo(
                        createPosition(new SplittableRandom(mob.getId() ^ transaction.getCurrentTick())
                                .nextDouble(minX, maxX)),
                        blocksPerSecond);
            }
        };
        script.saveEdit(
                ADMIN_ID,
                transaction -> IntStream.range(0, mobCount)
                        .forEach(index ->
                                transaction.spawnEntity(MOB, createPosition(minX + (maxX - minX) * index / mobCount))));
        cluster.waitUntil(() -> view.getEntities().size() == mobCount);
    }
}
