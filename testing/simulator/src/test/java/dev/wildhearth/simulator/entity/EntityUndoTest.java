package dev.wildhearth.simulator.entity;

import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.entity.EntityWorld.MOB;
import static dev.wildhearth.simulator.entity.EntityWorld.createHint;
import static dev.wildhearth.simulator.entity.EntityWorld.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Entity;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Conflict;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntityUndoTest {
    private final EntityWorld world = new EntityWorld();
    private final ScriptedWorld script = world.script;

    @AfterEach
    void checkInvariants() {
        try (world) {
            world.assertEntityInvariantsHold();
        }
    }

    @Test
    void restoresADestroyedCartOnceWithItsIdDataAndItems() {
        long cartId = world.createCart(100, 9);
        script.startSelection();
        script.saveEdit(THIEF_ID, transaction -> {
            Entity cart = transaction.getEntity(cartId, createHint(100));
            cart.getData().setValue("name", new byte[] {8});
            cart.getData().setValue("damage", new byte[] {9});
            transaction.removeEntity(cart).forEach(transaction.getActorInventory()::addItems);
        });
        assertThat(script.revertThief().changes().entityCount()).isEqualTo(1);
        assertThat(script.revertThief().previouslyRevertedEditCount()).isEqualTo(1);
        assertThat(world.readOnlyEntity())
                .returns(cartId, cart -> cart.state().id())
                .returns(9L, EntityWorld.StoredEntity::goldCount);
        assertThat(script.<byte[]>runQuery(transaction ->
                        transaction.getEntity(cartId, createHint(100)).getData().getValue("name")))
                .containsExactly(7);
        assertThat(script.countItems(THIEF_ID, GOLD)).isZero();
    }

    @Test
    void removesAPlayersCartAfterItHasCrossedBordersAndRefundsTheQuota() {
        BlockPosition chest = script.createChest(5, GOLD, 9);
        script.startSelection();
        script.withdrawItems(THIEF_ID, chest, GOLD, 9);
        script.saveEdit(THIEF_ID, transaction -> {
            Entity cart = EntityWorld.spawnCart(transaction, 100);
            transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 9), cart.getContainer());
            cart.moveTo(createPosition(340), 20);
        });
        world.cluster.runMillis(3000);
        assertThat(readEntityTotal(THIEF_ID)).isNotEmpty();
        assertThat(script.revertThief().conflicts()).isEmpty();
        assertThat(world.readEntities()).isEmpty();
        assertThat(script.countItems(chest, GOLD)).isEqualTo(9);
        assertThat(readEntityTotal(THIEF_ID)).isEmpty();
    }

    @Test
    void revertsDamageToAMobThatHasWanderedWithinItsChunk() {
        long mobId = script.runQuery(
                transaction -> transaction.spawnEntity(MOB, createPosition(100)).getId());
        script.startSelection();
        script.saveEdit(THIEF_ID, transaction -> {
            Entity mob = transaction.getEntity(mobId, createHint(100));
            mob.getData().setValue("damage", new byte[] {5});
            mob.setVelocity(4, 0, 0, 5);
        });
        world.mobRule =
                (mob, transaction) -> mob.moveTo(createPosition(100 + (int) (transaction.getCurrentTick() % 7)), 2);
        world.startVisitor(2, 100);
        assertThat(script.revertThief().conflicts()).isEmpty();
        assertThat(script.<byte[]>runQuery(transaction ->
                        transaction.getEntity(mobId, createHint(100)).getData().getValue("damage")))
                .isEmpty();
        world.mobRule = (_, _) -> {};
    }

    @Test
    void duplicatesNoCartThatAnotherPlayerHasMovedOn() {
        long cartId = world.createCart(100, 9);
        script.startSelection();
        script.saveEdit(
                THIEF_ID,
                transaction -> transaction.getEntity(cartId, createHint(100)).teleportTo(createPosition(200)));
        script.saveEdit(
                OWNER_ID,
                transaction -> transaction.getEntity(cartId, createHint(200)).teleportTo(createPosition(300)));
        assertThat(script.revertThief().conflicts())
                .extracting(UndoReport.ConflictTotal::kind)
                .containsExactly(Conflict.Kind.CHANGED_SINCE);
        assertThat(world.readOnlyEntity().chunkId().getChunkX()).isEqualTo(18);

        script.operator.revertEdits(script.selectPlayer(OWNER_ID));
        assertThat(script.revertThief().conflicts()).isEmpty();
        assertThat(readParkedCart())
                .returns(6, cart -> cart.chunkId().getChunkX())
                .returns(9L, EntityWorld.StoredEntity::goldCount);
    }

    @Test
    void keepsACartThatHoldsAnotherPlayersItems() {
        script.grantItems(OWNER_ID, GOLD, 3);
        script.startSelection();
        script.saveEdit(THIEF_ID, transaction -> EntityWorld.spawnCart(transaction, 100));
        script.saveEdit(
                OWNER_ID,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(
                                ItemStack.of(GOLD, 3),
                                transaction
                                        .listEntitiesNear(createPosition(100), 1)
                                        .getFirst()
                                        .getContainer()));
        assertThat(script.revertThief().conflicts())
                .extracting(UndoReport.ConflictTotal::kind)
                .containsExactly(Conflict.Kind.CONTAINER_NOT_EMPTY);
        assertThat(world.readOnlyEntity().goldCount()).isEqualTo(3);
    }

    @Test
    void returnsItemsThatWereStolenFromACartInTheSameChunk() {
        long cartId = world.createCart(100, 9);
        script.startSelection();
        script.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getEntity(cartId, createHint(100))
                        .getContainer()
                        .moveItems(ItemStack.of(GOLD, 4), transaction.getActorInventory()));
        assertThat(script.revertThief().conflicts()).isEmpty();
        assertThat(world.readOnlyEntity().goldCount()).isEqualTo(9);
    }

    @Test
    void returnsStolenItemsToACartThatIsStillMoving() {
        long cartId = world.createCart(100, 9);
        script.startSelection();
        script.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getEntity(cartId, createHint(100))
                        .getContainer()
                        .moveItems(ItemStack.of(GOLD, 4), transaction.getActorInventory()));
        driveCart(cartId, 100);
        UndoReport preview = script.operator.previewEdits(script.selectPlayer(THIEF_ID));
        UndoReport report = script.revertThief();
        assertThat(report.conflicts()).isEmpty();
        assertThat(report.changes()).isEqualTo(preview.changes());
        assertThat(readParkedCart().goldCount()).isEqualTo(9);
        assertThat(script.countItems(THIEF_ID, GOLD)).isZero();
    }

    @Test
    void followsStolenItemsThroughMoreCrossingsThanAClaimHasHops() {
        BlockPosition chest = script.createChest(5, GOLD, 9);
        long cartId = world.createCart(100, 2);
        script.startSelection();
        script.withdrawItems(THIEF_ID, chest, GOLD, 9);
        script.giveGold(THIEF_ID, HOLDER_ID, 9);
        script.saveEdit(
                HOLDER_ID,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(
                                ItemStack.of(GOLD, 9),
                                transaction.getEntity(cartId, createHint(100)).getContainer()));
        driveCart(cartId, 100);
        assertThat(script.revertThief().recoveries())
                .containsExactly(new UndoReport.Recovery("entity(" + cartId + ")", GOLD, 0, 9));
        assertThat(script.countItems(chest, GOLD)).isEqualTo(9);
        assertThat(script.revertThief().previouslyRevertedEditCount()).isEqualTo(1);
        assertThat(readParkedCart().goldCount()).isEqualTo(2);
    }

    @Test
    void revertsDataInAnotherChunkUnlessItWasWrittenThereEvenWithAnEqualValue() {
        List<Long> cartIds = List.of(world.createCart(100, 0), world.createCart(101, 0));
        script.startSelection();
        cartIds.forEach(cartId -> writeName(THIEF_ID, cartId, 100));
        script.saveEdit(
                OWNER_ID,
                transaction -> cartIds.forEach(
                        cartId -> transaction.getEntity(cartId, createHint(100)).teleportTo(createPosition(700))));
        writeName(OWNER_ID, cartIds.getLast(), 700);
        assertThat(script.revertThief().conflicts())
                .extracting(UndoReport.ConflictTotal::location)
                .containsExactly("entity(" + cartIds.getLast() + ")");
        assertThat(cartIds.stream().map(cartId -> readName(cartId, 700))).containsExactly(7, 8);
    }

    @Test
    void keepsAWriteThatAPlayerMakesInAnotherChunkWhileTheCommandRuns() {
        long cartId = world.createCart(100, 0);
        script.startSelection();
        writeName(THIEF_ID, cartId, 100);
        script.saveEdit(
                OWNER_ID,
                transaction -> transaction.getEntity(cartId, createHint(100)).teleportTo(createPosition(700)));
        UndoReport report = script.operator.revertEditsAround(
                script.selectPlayer(THIEF_ID), () -> writeName(OWNER_ID, cartId, 700));
        assertThat(report.conflicts())
                .extracting(UndoReport.ConflictTotal::kind)
                .containsExactly(Conflict.Kind.CHANGED_SINCE);
        assertThat(readName(cartId, 700)).isEqualTo(8);
    }

    @Test
    void returnsACartThatAThiefHasEmptiedAndPushedAwayInOneEdit() {
        long cartId = world.createCart(100, 9);
        script.startSelection();
        script.saveEdit(THIEF_ID, transaction -> {
            Entity cart = transaction.getEntity(cartId, createHint(100));
            cart.getContainer().moveItems(ItemStack.of(GOLD, 4), transaction.getActorInventory());
            cart.teleportTo(createPosition(200));
            cart.getContainer().moveItems(ItemStack.of(GOLD, 3), transaction.getActorInventory());
            cart.moveTo(createPosition(400), 100);
        });
        world.cluster.runMillis(3000);
        assertThat(script.revertThief().conflicts()).isEmpty();
        assertThat(readParkedCart())
                .returns(9L, EntityWorld.StoredEntity::goldCount)
                .returns(createHint(100).getChunkId(), EntityWorld.StoredEntity::chunkId);
    }

    @Test
    void restoresACartThatOneEditHasMovedAndDestroyed() {
        long cartId = world.createCart(100, 9);
        script.startSelection();
        script.saveEdit(THIEF_ID, transaction -> {
            Entity cart = transaction.getEntity(cartId, createHint(100));
            cart.moveTo(createPosition(110), 1);
            cart.teleportTo(createPosition(300));
            transaction.removeEntity(cart).forEach(transaction::declareDestroyed);
        });
        assertThat(script.revertThief().conflicts()).isEmpty();
        assertThat(readParkedCart())
                .returns(9L, EntityWorld.StoredEntity::goldCount)
                .returns(createHint(100).getChunkId(), EntityWorld.StoredEntity::chunkId);
    }

    @Test
    void followsStolenItemsThroughADroppedStack() {
        BlockPosition chest = script.createChest(5, GOLD, 9);
        script.startSelection();
        script.withdrawItems(THIEF_ID, chest, GOLD, 9);
        script.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(
                                ItemStack.of(GOLD, 9),
                                EntityWorld.spawnCart(transaction, 100).getContainer()));
        script.saveEdit(
                HOLDER_ID,
                transaction -> transaction
                        .removeEntity(transaction
                                .listEntitiesNear(createPosition(100), 1)
                                .getFirst())
                        .forEach(transaction.getActorInventory()::addItems));
        assertThat(script.revertThief().debitedPlayerIds()).containsExactly(HOLDER_ID);
        assertThat(List.of(script.countItems(chest, GOLD), script.countItems(HOLDER_ID, GOLD)))
                .containsExactly(9L, 0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void takesNoStolenItemsFromAPlayerWhoHasSoldAnEntityForThem(int cargoCount) {
        BlockPosition chest = script.createChest(5, GOLD, 9);
        long cartId = world.createCart(100, cargoCount);
        script.startSelection();
        script.withdrawItems(THIEF_ID, chest, GOLD, 9);
        script.saveEdit(HOLDER_ID, transaction -> {
            transaction.removeEntity(cartId, createHint(100)).forEach(transaction.getActorInventory()::addItems);
            transaction.getInventory(THIEF_ID).moveItems(ItemStack.of(GOLD, 9), transaction.getActorInventory());
        });
        UndoReport report = script.revertThief();
        assertThat(script.countItems(HOLDER_ID, GOLD)).isEqualTo(9 + cargoCount);
        assertThat(report.purchases()).hasSize(1);
    }

    @Test
    void takesNoStolenItemsFromAPlayerWhoWasPaidForANewEntityWithCargo() {
        BlockPosition chest = script.createChest(5, GOLD, 9);
        script.startSelection();
        script.withdrawItems(THIEF_ID, chest, GOLD, 9);
        script.saveEdit(HOLDER_ID, transaction -> {
            ItemStack cargo = ItemStack.of(NaturalBlocks.LOG, 1);
            transaction.declareCreated(cargo);
            EntityWorld.spawnCart(transaction, 100).getContainer().addItems(cargo);
            transaction.getInventory(THIEF_ID).moveItems(ItemStack.of(GOLD, 9), transaction.getActorInventory());
        });
        UndoReport report = script.revertThief();
        assertThat(script.countItems(HOLDER_ID, GOLD)).isEqualTo(9);
        assertThat(report.purchases()).hasSize(1);
    }

    @Test
    void followsStolenItemsThroughADropAndAPickupOfSeveralStacks() {
        BlockPosition chest = script.createChest(5, GOLD, 9);
        script.startSelection();
        script.withdrawItems(THIEF_ID, chest, GOLD, 9);
        script.giveGold(THIEF_ID, OWNER_ID, 9);
        script.saveEdit(
                OWNER_ID,
                transaction -> List.of(4, 5)
                        .forEach(count -> transaction
                                .getActorInventory()
                                .moveItems(
                                        ItemStack.of(GOLD, count),
                                        EntityWorld.spawnCart(transaction, 100).getContainer())));
        script.saveEdit(
                HOLDER_ID,
                transaction -> transaction
                        .listEntitiesNear(createPosition(100), 1)
                        .forEach(stack ->
                                transaction.removeEntity(stack).forEach(transaction.getActorInventory()::addItems)));
        assertThat(script.revertThief().purchases()).isEmpty();
        assertThat(List.of(script.countItems(chest, GOLD), script.countItems(HOLDER_ID, GOLD)))
                .containsExactly(9L, 0L);
    }

    @Test
    void restoresAnAreaWithTheEntitiesThatHaveLeftIt() {
        long cartId = world.createCart(100, 9);
        script.startSelection();
        script.saveEdit(
                THIEF_ID,
                transaction -> transaction.getEntity(cartId, createHint(100)).teleportTo(createPosition(200)));
        script.saveEdit(THIEF_ID, transaction -> EntityWorld.spawnCart(transaction, 101));
        assertThat(script.operator
                        .revertEdits(script.selectChunk(createHint(100)))
                        .conflicts())
                .isEmpty();
        assertThat(readParkedCart())
                .returns(6, cart -> cart.chunkId().getChunkX())
                .returns(cartId, cart -> cart.state().id());
    }

    /** Returns after 25 crossings, with 21 to go. */
    private void driveCart(long cartId, int x) {
        script.saveEdit(
                OWNER_ID,
                transaction -> transaction
                        .getEntity(cartId, createHint(x))
                        .followPath(
                                Stream.of(250, 500, 750)
                                        .map(offset -> createPosition(x + offset))
                                        .toList(),
                                100));
        world.cluster.runMillis(4000);
    }

    /** The chunks are read one after the other, so no crossing may be pending. */
    private EntityWorld.StoredEntity readParkedCart() {
        world.cluster.runMillis(4000);
        return world.readOnlyEntity();
    }

    private void writeName(long playerId, long cartId, int x) {
        script.saveEdit(
                playerId,
                transaction ->
                        transaction.getEntity(cartId, createHint(x)).getData().setValue("name", new byte[] {8}));
    }

    private int readName(long cartId, int x) {
        return script.<Byte>runQuery(transaction ->
                transaction.getEntity(cartId, createHint(x)).getData().getValue("name")[0]);
    }

    private byte[] readEntityTotal(long playerId) {
        return script.operator.readResource(ResourceId.ofPlayer(playerId)).getCustomValue("wildhearth/quota/entities");
    }
}
