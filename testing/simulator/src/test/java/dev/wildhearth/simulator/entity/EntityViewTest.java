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
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.world.BlockPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The viewer stands at x = 128, where two areas meet. */
class EntityViewTest {
    private static final long VIEWER_ID = 2;

    private final EntityWorld world = new EntityWorld();
    private final ScriptedWorld script = world.script;
    private final TestCluster cluster = world.cluster;
    private final EntityView view = new EntityView(cluster.simulation::getNowNanos);
    private final List<Runnable> frameChecks = new ArrayList<>();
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
        frameChecks.add(() -> totals.add(9 * view.getEntities().size()
                + viewer.getView().getInventory().stream()
                        .mapToInt(Items::getCount)
                        .sum()));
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
