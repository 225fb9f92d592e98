package dev.wildhearth.game;

import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.LOG;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static dev.wildhearth.world.Outcome.SAVED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.protocol.game.AcceptTrade;
import dev.wildhearth.protocol.game.ActionId;
import dev.wildhearth.protocol.game.CancelTrade;
import dev.wildhearth.protocol.game.CraftItems;
import dev.wildhearth.protocol.game.GrantItems;
import dev.wildhearth.protocol.game.GrantItemsToPlayer;
import dev.wildhearth.protocol.game.IgniteExplosive;
import dev.wildhearth.protocol.game.InstallContainer;
import dev.wildhearth.protocol.game.InstallMachine;
import dev.wildhearth.protocol.game.OfferTrade;
import dev.wildhearth.protocol.game.TransferItems;
import dev.wildhearth.protocol.game.TriggerExplosion;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WildhearthPluginTest extends RuleFixture {
    @Test
    void convertsItemToBlockAndBack() {
        assertThat(placeBlock(FIRST_PLAYER, 30, STONE)).isEqualTo(SAVED);
        assertThat(getBlock(30)).isEqualTo(STONE);
        assertThat(world.countPlayerItems(1, STONE)).isZero();

        assertThat(breakBlock(SECOND_PLAYER, 30)).isEqualTo(SAVED);
        assertThat(breakBlock(FIRST_PLAYER, 30).reason()).contains("cannot be broken");
        assertThat(world.countPlayerItems(2, STONE)).isEqualTo(1);
    }

    @Test
    void validatesReachAndOwnership() {
        assertThat(placeBlock(FIRST_PLAYER, 41, STONE).reason()).startsWith("out of reach");
        placeChest(30, Materials.CHEST, 5);

        assertThat(withdrawLogs(SECOND_PLAYER, 30).reason()).contains("another player");
        assertThat(breakBlock(SECOND_PLAYER, 30).reason()).contains("another player");
    }

    @Test
    void transfersBetweenChunks() {
        placeChest(30, Materials.CHEST, 100);
        placeChest(34, Materials.CHEST, 1);

        assertThat(runAction(
                        FIRST_PLAYER,
                        ActionId.TRANSFER_ITEMS,
                        TransferItems.newBuilder()
                                .setSource(toPosition(30))
                                .setTarget(toPosition(34))
                                .setItems(toItems(LOG, 70))))
                .isEqualTo(SAVED);

        assertThat(world.countContainerItems(toBlock(30), LOG)).isEqualTo(30);
        assertThat(world.countContainerItems(toBlock(34), LOG)).isEqualTo(71);
    }

    @Test
    void rejectsWithdrawalFromBrokenChest() {
        placeChest(30, Materials.SHARED_CHEST, 5);
        breakBlock(FIRST_PLAYER, 30);

        assertThat(withdrawLogs(SECOND_PLAYER, 30).reason()).startsWith("no container");
        assertThat(world.countPlayerItems(1, LOG)).isEqualTo(5);
    }

    @Test
    void chainsExplosionsAndPreservesChestContents() {
        placeChest(28, Materials.SHARED_CHEST, 5);
        placeChest(31, Materials.CHEST, 7);
        placeBlock(FIRST_PLAYER, 39, STONE);
        placeBlock(FIRST_PLAYER, 40, STONE);
        IntStream.of(30, 33, 36).forEach(x -> placeBlock(SECOND_PLAYER, x, Materials.EXPLOSIVE));

        assertThat(runAction(
                        SECOND_PLAYER,
                        ActionId.IGNITE_EXPLOSIVE,
                        IgniteExplosive.newBuilder().setPosition(toPosition(30))))
                .isEqualTo(SAVED);

        assertThat(IntStream.of(28, 31, 33, 36, 39, 40).map(this::getBlock))
                .containsExactly(AIR, Materials.CHEST, AIR, AIR, AIR, STONE);
        assertThat(withdrawLogs(FIRST_PLAYER, 28).reason()).startsWith("no container");
        assertThat(world.countPlayerItems(2, LOG)).isEqualTo(5);
        assertThat(world.countContainerItems(toBlock(31), LOG)).isEqualTo(7);
    }

    @Test
    void createsNoRecordForUnknownRecipient() {
        Outcome offer = runAction(
                FIRST_PLAYER,
                ActionId.OFFER_TRADE,
                OfferTrade.newBuilder().setRecipientId(99).addOffered(toItems(LOG, 1)));
        Outcome cancellation = runAction(
                FIRST_PLAYER,
                ActionId.CANCEL_TRADE,
                CancelTrade.newBuilder().setSenderId(1).setRecipientId(99));

        assertThat(List.of(offer.reason(), cancellation.reason())).containsOnly("no such player: recipientId=99");
        assertThat(world.<Boolean>query(transaction -> transaction.hasPlayer(99)))
                .isFalse();
    }

    @Test
    void swapsOfferedItemsOnce() {
        long offerId = offerLogsForStone(3);

        assertThat(acceptTrade(offerId)).isEqualTo(SAVED);
        assertThat(acceptTrade(offerId).reason()).startsWith("no such offer");

        assertThat(world.countPlayerItems(1, STONE)).isEqualTo(1);
        assertThat(world.countPlayerItems(2, LOG)).isEqualTo(3);
    }

    @Test
    void rejectsReplacedCancelledAndExpiredOffers() {
        long replacedOfferId = offerLogsForStone(3);
        long cancelledOfferId = offerLogsForStone(1);
        assertThat(acceptTrade(replacedOfferId).reason()).contains("replaced");

        runAction(
                FIRST_PLAYER,
                ActionId.CANCEL_TRADE,
                CancelTrade.newBuilder().setSenderId(1).setRecipientId(2));
        assertThat(acceptTrade(cancelledOfferId).reason()).startsWith("no such offer");

        long expiredOfferId = offerLogsForStone(1);
        world.advanceTicks(6001);
        assertThat(acceptTrade(expiredOfferId).reason()).contains("expired");
    }

    /** After an accepted rollback, the sender's next offer can have the id of one that was discarded. */
    @Test
    void rejectsALaterOfferWithTheSameId() {
        long discardedTick = world.query(transaction -> transaction.getCurrentTick() + 6000);
        world.advanceTicks(1);
        var acceptance = AcceptTrade.newBuilder().setSenderId(1).setOfferId(offerLogsForStone(3));

        assertThat(runAction(SECOND_PLAYER, ActionId.ACCEPT_TRADE, acceptance.setExpirationTick(discardedTick))
                        .reason())
                .contains("replaced");
        assertThat(runAction(SECOND_PLAYER, ActionId.ACCEPT_TRADE, acceptance.setExpirationTick(discardedTick + 1)))
                .isEqualTo(SAVED);
    }

    @Test
    void swapsNothingIfOneInventoryIsFull() {
        long offerId = offerLogsForStone(3);
        world.giveItems(2, ItemStack.of(STONE, 36 * 64 - 1));

        assertThat(acceptTrade(offerId).reason()).startsWith("no room");

        assertThat(world.countPlayerItems(1, LOG)).isEqualTo(3);
        assertThat(world.countPlayerItems(2, STONE)).isEqualTo(36 * 64);
    }

    @Test
    void craftsDistinctUniqueItems() {
        world.giveItems(1, ItemStack.of(NaturalBlocks.GOLD_ORE, 4));
        world.giveItems(1, ItemStack.of(NaturalBlocks.DIAMOND_ORE, 2));

        assertThat(runAction(
                                FIRST_PLAYER,
                                ActionId.CRAFT_ITEMS,
                                CraftItems.newBuilder().setRecipe("amulet").setCount(3))
                        .reason())
                .startsWith("too few items");
        assertThat(runAction(
                        FIRST_PLAYER,
                        ActionId.CRAFT_ITEMS,
                        CraftItems.newBuilder().setRecipe("amulet").setCount(2)))
                .isEqualTo(SAVED);

        List<ItemStack> stacks = world.query(transaction -> IntStream.range(0, 36)
                .mapToObj(transaction.getInventory(1)::getSlot)
                .filter(stack -> !stack.isEmpty())
                .toList());
        assertThat(stacks).hasSize(2).doesNotHaveDuplicates().allMatch(stack -> stack.type() == Materials.AMULET);
    }

    @Test
    void movesOneItemAcrossEachLink() {
        IntStream.of(28, 31, 34).forEach(x -> placeChest(x, Materials.CHEST, 5));
        linkConveyor(28, 31, 34);

        assertThat(world.advanceTicks(16)).containsExactly(SAVED, SAVED);

        assertThat(IntStream.of(28, 31, 34).mapToLong(x -> world.countContainerItems(toBlock(x), LOG)))
                .containsExactly(3L, 5L, 7L);
        assertThat(breakBlock(SECOND_PLAYER, 32).reason()).contains("another player");
    }

    @Test
    void skipsLinkToChestOfAnotherPlayer() {
        placeChest(28, Materials.CHEST, 5);
        placeChest(34, Materials.CHEST, 1);
        linkConveyor(28, 34);
        breakBlock(FIRST_PLAYER, 34);
        placeBlock(SECOND_PLAYER, 34, Materials.CHEST);

        world.advanceTicks(16);

        assertThat(world.countContainerItems(toBlock(28), LOG)).isEqualTo(5);
    }

    @Test
    void keepsInstalledMachineRunningThroughExplosion() {
        var producer = InstallMachine.Producer.newBuilder().setCreatedPerStep(toItems(LOG, 2));
        runAction(
                ADMIN,
                ActionId.INSTALL_MACHINE,
                InstallMachine.newBuilder()
                        .setPosition(toPosition(31))
                        .setPeriodTicks(10)
                        .setProducer(producer));

        runAction(
                ADMIN,
                ActionId.TRIGGER_EXPLOSION,
                TriggerExplosion.newBuilder().addCenters(toPosition(31)).setBlocksPerCenter(40));
        world.advanceTicks(30);

        long rubbleCount = world.query(transaction -> IntStream.range(0, 1 << 16)
                .filter(index -> transaction.getBlock(
                                BlockPosition.ofBlockIndex(toBlock(31).getChunkId(), index))
                        == Materials.RUBBLE)
                .count());
        assertThat(rubbleCount).isEqualTo(40);
        assertThat(world.countContainerItems(toBlock(31), LOG)).isEqualTo(6);
    }

    @Test
    void grantsItemsToRecipient() {
        runAction(
                ADMIN,
                ActionId.GRANT_ITEMS_TO_PLAYER,
                GrantItemsToPlayer.newBuilder()
                        .setRecipientId(2)
                        .setGrant(GrantItems.newBuilder().addItems(toItems(LOG, 3))));

        assertThat(world.countPlayerItems(2, LOG)).isEqualTo(3);
        assertThat(world.countPlayerItems(ADMIN.playerId(), LOG)).isZero();
    }

    @Test
    void refusesPrivilegedActionsOfOrdinaryPlayer() {
        assertThat(List.of(
                        runAction(
                                FIRST_PLAYER,
                                ActionId.GRANT_ITEMS,
                                GrantItems.newBuilder().addItems(toItems(LOG, 1))),
                        runAction(
                                FIRST_PLAYER,
                                ActionId.GRANT_ITEMS_TO_PLAYER,
                                GrantItemsToPlayer.newBuilder().setRecipientId(2)),
                        runAction(FIRST_PLAYER, ActionId.INSTALL_CONTAINER, InstallContainer.newBuilder()),
                        runAction(FIRST_PLAYER, ActionId.INSTALL_MACHINE, InstallMachine.newBuilder()),
                        runAction(FIRST_PLAYER, ActionId.TRIGGER_EXPLOSION, TriggerExplosion.newBuilder())))
                .allMatch(outcome -> outcome.reason().startsWith("missing permission"));
    }
}
