package dev.wildhearth.simulator.entity;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.entity.EntityWorld.MOB;
import static dev.wildhearth.simulator.entity.EntityWorld.createHint;
import static dev.wildhearth.simulator.entity.EntityWorld.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Entity;
import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.PluginAssembly;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.world.Ban;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class EntitySchedulingTest {
    private static final long VISITOR_ID = 2;

    private final EntityWorld world = new EntityWorld();
    private final ScriptedWorld script = world.script;
    private final TestCluster cluster = world.cluster;

    @AfterEach
    void closeWorld() {
        world.close();
    }

    @Test
    void commitsOnlyTheCrossingsOfACartThatNobodyIsNear() {
        long cartId = world.createCart(100, 9);
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction.getEntity(cartId, createHint(100)).moveTo(createPosition(340), 30));
        cluster.runMillis(9000);
        assertThat(world.readOnlyEntity())
                .returns(ResourceId.ofChunk(21, 31), EntityWorld.StoredEntity::chunkId)
                .returns(9L, EntityWorld.StoredEntity::goldCount);
        assertThat(world.countEdits("entity_crossing", "saved")).isEqualTo(15);
        world.assertEntityInvariantsHold();
    }

    @Test
    void continuesALongWayAfterAllNodesHaveLostPower() {
        long cartId = world.createCart(100, 9);
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction.getEntity(cartId, createHint(100)).moveTo(createPosition(340), 20));
        cluster.runMillis(2000);
        cluster.restartAfterPowerLoss();
        cluster.runMillis(12_000);
        assertThat(world.readOnlyEntity().chunkId()).isEqualTo(ResourceId.ofChunk(21, 31));
        world.assertEntityInvariantsHold();
    }

    @Test
    void continuesARoundTripAfterAllNodesHaveLostPowerAndThenCostsNothing() {
        long cartId = world.createCart(100, 9);
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction
                        .getEntity(cartId, createHint(100))
                        .followPath(List.of(createPosition(260), createPosition(100)), 10));
        cluster.restartAfterPowerLoss();
        cluster.runMillis(10_000);
        assertThat(world.readOnlyEntity().chunkId().getChunkX()).isGreaterThan(12);

        cluster.runMillis(25_000);
        assertThat(world.readOnlyEntity().chunkId()).isEqualTo(ResourceId.ofChunk(6, 31));
        cluster.restartAfterPowerLoss();
        cluster.runMillis(5000);
        assertCostsNothing();
        world.assertEntityInvariantsHold();
    }

    @Test
    void makesALostLastCrossingOnceAPlayerIsNear() {
        long cartId = world.createCart(100, 9);
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction.getEntity(cartId, createHint(100)).moveTo(createPosition(113), 10));
        cluster.restartAfterPowerLoss();
        assertThat(world.readOnlyEntity().chunkId()).isEqualTo(ResourceId.ofChunk(6, 31));
        world.startVisitor(VISITOR_ID, 120);
        cluster.runMillis(1000);
        assertThat(world.readOnlyEntity().chunkId()).isEqualTo(ResourceId.ofChunk(7, 31));
    }

    @Test
    void rejectsNoDepositFromAnyWorkerIntoAMovingCart() {
        long cartId = world.createCart(100, 0);
        PlayerClient depositor = cluster.logIn(VISITOR_ID);
        script.grantItems(VISITOR_ID, GOLD, 40);
        script.saveEdit(
                ADMIN_ID,
                transaction -> transaction
                        .getEntity(cartId, createHint(100))
                        .followPath(
                                Stream.of(350, 600, 850)
                                        .map(EntityWorld::createPosition)
                                        .toList(),
                                60));
        var hints = new ArrayList<>(List.of(createHint(100), createHint(100), createHint(100)));
        for (int count = 0; count < 40; count++) {
            cluster.runMillis(250);
            BlockPosition hint = hints.get(hints.size() - 3);
            EditResult result = script.runOnWorker(count % 3, depositor, transaction -> {
                Entity cart = transaction.getEntity(cartId, hint);
                transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 1), cart.getContainer());
                hints.add(cart.getBlockPosition());
            });
            assertThat(result.status()).as(result.reason()).isEqualTo(EditResult.Status.SAVED);
        }
        cluster.runMillis(4000);
        assertThat(world.readOnlyEntity().goldCount()).isEqualTo(40);
        assertThat(world.countEdits("entity_crossing", "saved")).isGreaterThan(40);
        world.assertEntityInvariantsHold();
    }

    @Test
    void spendsNothingOnMobsUnlessAPlayerIsNearAndCommitsNoIdleStep() {
        script.saveEdit(
                ADMIN_ID,
                transaction -> IntStream.range(0, 50)
                        .forEach(index -> transaction.spawnEntity(MOB, createPosition(100 + index % 20))));
        cluster.restartAfterPowerLoss();
        cluster.runMillis(5000);
        assertCostsNothing();

        PlayerClient visitor = world.startVisitor(VISITOR_ID, 110);
        cluster.runMillis(1000);
        long initialCount = world.countEdits("entity_step", "idle");
        cluster.runMillis(5000);
        assertThat(world.countEdits("entity_step", "idle") - initialCount).isEqualTo(50 * 10);
        assertThat(world.countEdits("entity_step", "saved")).isZero();

        world.moveVisitor(visitor, 300);
        assertCostsNothing();
    }

    @Test
    void commitsLessThanHalfAnEditPerSecondForAWanderingMob() {
        world.mobRule = (mob, transaction) -> {
            if (!mob.isMoving()) {
                var random = new SplittableRandom(mob.getId() ^ transaction.getCurrentTick());
                mob.moveTo(createPosition(random.nextDouble(116, 140)), 1.5);
            }
        };
        script.saveEdit(
                ADMIN_ID,
                transaction -> IntStream.range(0, 40)
                        .forEach(index -> transaction.spawnEntity(MOB, createPosition(116 + index % 24))));
        world.startVisitor(VISITOR_ID, 128);
        cluster.runMillis(30_000);
        long commitCount = world.countEdits("entity_step", "saved") + world.countEdits("entity_crossing", "saved");

        assertThat(commitCount / 40.0 / 31).isBetween(0.15, 0.5);
        world.mobRule = (_, _) -> {};
        assertThat(world.readEntities()).hasSize(40);
        world.assertEntityInvariantsHold();
    }

    @Test
    @KnownBug(id = "entity-3", failure = "runs of the faulty rule")
    void suspendsAnEntityWhoseRuleKeepsFailing() {
        var runCount = new AtomicInteger();
        world.mobRule = (_, _) -> {
            runCount.incrementAndGet();
            throw new IllegalStateException("faulty rule");
        };
        script.saveEdit(ADMIN_ID, transaction -> transaction.spawnEntity(MOB, createPosition(100)));
        world.startVisitor(VISITOR_ID, 100);

        cluster.runMillis(15_000);

        assertThat(runCount.get()).isPositive();
        assertThat(runCount.get()).as("runs of the faulty rule").isLessThan(10);
    }

    @Test
    void leavesAChunksLeaseWithItsOwnerAfterOtherWorkersHaveSetOneMotionThere() {
        world.mobRule = (mob, transaction) -> {
            if (!mob.isMoving()) {
                mob.moveTo(createPosition(mob.getPosition().x() < 80 * 256 ? 84 : 76), (double) (2 + mob.getId() % 5));
            }
        };
        script.saveEdit(
                ADMIN_ID,
                transaction -> IntStream.range(0, 40).forEach(_ -> transaction.spawnEntity(MOB, createPosition(76))));
        long cartId = world.createCart(76, 0);
        PlayerClient visitor = world.startVisitor(VISITOR_ID, 80);
        cluster.runMillis(3000);
        for (int workerIndex = 0; workerIndex < 3; workerIndex++) {
            double x = workerIndex % 2 == 0 ? 84 : 76;
            script.runOnWorker(
                    workerIndex,
                    visitor,
                    transaction -> transaction.getEntity(cartId, createHint(76)).moveTo(createPosition(x), 20));
            cluster.runMillis(1000);
        }
        long initialCount = cluster.servers.sumMetric("worker_lease_grants_total");
        cluster.runMillis(5000);
        assertThat(cluster.servers.sumMetric("worker_lease_grants_total")).isEqualTo(initialCount);
    }

    @Test
    void startsFewLoadsWhileStoresStallAndStepsEveryMobAfterwards() {
        var steppedIds = new HashSet<Long>();
        world.mobRule = (mob, _) -> steppedIds.add(mob.getId());
        List<BlockPosition> centers = IntStream.range(0, 24)
                .mapToObj(index -> new BlockPosition(40 + 80 * (index % 12), EntityWorld.Y, 200 + 80 * (index / 12)))
                .toList();
        centers.forEach(center -> script.saveEdit(
                ADMIN_ID,
                transaction -> IntStream.range(0, 25)
                        .forEach(index -> transaction.spawnEntity(
                                MOB,
                                EntityPosition.ofBlock(center)
                                        .addBlocks(index % 5 * 16 - 32, 0, index / 5 * 16 - 32)))));
        cluster.restartAfterPowerLoss();
        List<PlayerClient> visitors = IntStream.range(0, centers.size())
                .mapToObj(index -> cluster.logIn(100 + index))
                .toList();
        cluster.runMillis(3000);

        List<ClusterNode> stores = cluster.servers.getNodes(Role.CHUNKSTORE);
        stores.forEach(ClusterNode::pauseProcess);
        long initialCount = cluster.servers.sumMetric("worker_lease_grants_total");
        for (int index = 0; index < centers.size(); index++) {
            BlockPosition center = centers.get(index);
            visitors.get(index).getSdk().moveTo(Actions.createPosition(center.x(), center.y(), center.z()));
        }
        cluster.runMillis(1500);
        assertThat(cluster.servers.sumMetric("worker_lease_grants_total") - initialCount)
                .as("loads started during the stall; 600 fell due")
                .isBetween(1L, 3L * 64 + centers.size());
        stores.forEach(ClusterNode::ensureRunning);
        // Of each 25 mobs, 13 are within 32 blocks.
        cluster.waitUntil(() -> steppedIds.size() == 13 * centers.size());
    }

    @Test
    void savesNoStepTwiceWhenAPausedWorkerReturns() {
        world.mobRule = (mob, transaction) ->
                mob.getData().setValue("tick", PluginAssembly.encodePayload((int) transaction.getCurrentTick()));
        script.saveEdit(
                ADMIN_ID,
                transaction -> IntStream.range(0, 10).forEach(_ -> transaction.spawnEntity(MOB, createPosition(100))));
        world.startVisitor(VISITOR_ID, 100);
        for (int count = 0; count < 3; count++) {
            ClusterNode owner = cluster.servers.getNode(cluster.findOwner(Actions.createPosition(100, 0, 500)));
            owner.pauseProcess();
            cluster.runMillis(3000);
            long initialCount = world.countEdits("entity_step", "saved");
            cluster.runMillis(1000);
            assertThat(world.countEdits("entity_step", "saved")).isGreaterThanOrEqualTo(initialCount + 10);
            owner.ensureRunning();
            cluster.runMillis(5000);
        }
        world.mobRule = (_, _) -> {};
        world.assertEntityInvariantsHold();
    }

    @Test
    void suspendsOnlyTheStepsOfABannedPlayersEntities() {
        var ownerIds = new HashSet<Long>();
        world.mobRule = (mob, _) -> ownerIds.add(mob.getOwnerId());
        List.of(OWNER_ID, THIEF_ID)
                .forEach(playerId ->
                        script.saveEdit(playerId, transaction -> transaction.spawnEntity(MOB, createPosition(100))));
        world.startVisitor(VISITOR_ID, 100);
        cluster.runMillis(1000);
        assertThat(ownerIds).containsExactlyInAnyOrder(OWNER_ID, THIEF_ID);

        script.getClient(THIEF_ID).expectBan(() -> true);
        NodeContext admin = cluster.servers.startClientHost();
        CompletableFuture<?> ban = new BanClient(admin, new PlacementClient(admin))
                .setBan(THIEF_ID, Optional.of(new Ban(Ban.PERMANENT, true, "")));
        cluster.waitUntil(ban::isDone);
        cluster.runMillis(1000);
        ownerIds.clear();
        cluster.runMillis(2000);
        assertThat(ownerIds).containsExactly(OWNER_ID);
    }

    @Test
    void givesRulesPositionsWithTheirAgeUntilTheGatewayIsSilent() {
        var sightings = new ArrayList<List<PlayerPosition>>();
        world.mobRule = (mob, transaction) -> sightings.add(transaction.listPlayersNear(mob.getBlockPosition(), 128));
        script.saveEdit(ADMIN_ID, transaction -> transaction.spawnEntity(MOB, createPosition(127)));
        world.startVisitor(VISITOR_ID, 140);
        PlayerClient distant = cluster.startClient(3, 1);
        cluster.waitUntil(distant.getSdk()::isConnected);
        world.moveVisitor(distant, 255);
        cluster.runMillis(500);
        assertThat(sightings.getLast())
                .extracting(PlayerPosition::position)
                .containsExactly(createHint(140), createHint(255));
        assertThat(sightings.stream().flatMap(List::stream)).allMatch(player -> player.ageMillis() < 350);

        distant.getSdk().close();
        cluster.runMillis(1500);
        assertThat(sightings.getLast()).extracting(PlayerPosition::playerId).containsExactly(VISITOR_ID);

        cluster.servers.getNodes(Role.GATEWAY).forEach(ClusterNode::pauseProcess);
        cluster.runMillis(6000);
        assertThat(sightings.getLast().getFirst().ageMillis()).isBetween(4000, 5100);
    }

    private void assertCostsNothing() {
        List<Long> initialCounts = countWork();
        cluster.runMillis(10_000);
        assertThat(countWork()).isEqualTo(initialCounts);
    }

    private List<Long> countWork() {
        return List.of(
                cluster.servers.sumMetric("worker_lease_grants_total"),
                cluster.servers.sumMetric("machine_steps_total"));
    }
}
