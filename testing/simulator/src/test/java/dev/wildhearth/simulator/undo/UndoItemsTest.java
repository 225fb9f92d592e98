package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.ADMIN_ID;
import static dev.wildhearth.simulator.ScriptedWorld.CUSTOMER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.OWNER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STEEL;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static dev.wildhearth.simulator.ScriptedWorld.createItems;
import static dev.wildhearth.simulator.ScriptedWorld.destroyItems;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.SlotChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.UndoStep;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From whom an undo takes items, and to whom it gives them. */
class UndoItemsTest {
    private static final String OFFER_KEY = "client/trade/" + THIEF_ID;

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld();

    private final BlockPosition chest = world.createChest(4, GOLD, 60);
    private final BlockPosition otherChest = world.createChest(6, GOLD, 0);

    @Test
    void usesEachTransferOnceAcrossPassesAndCommands() {
        world.grantItems(HOLDER_ID, GOLD, 40);
        for (int count = 0; count < 6; count++) {
            world.withdrawItems(THIEF_ID, chest, GOLD, 10);
        }
        world.giveGold(THIEF_ID, HOLDER_ID, 10);
        world.consumeItems(THIEF_ID, GOLD, 50);

        world.revertThief();
        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(40);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(10);
    }

    @Test
    void usesNoTransferAgainWhoseClaimWasJournaledWithoutAPath() {
        world.grantItems(HOLDER_ID, GOLD, 40);
        world.withdrawItems(THIEF_ID, chest, GOLD, 10);
        var theftId = new EditId(world.fetchLogPosition(), THIEF_ID, 1);
        world.withdrawItems(THIEF_ID, chest, GOLD, 10);
        world.giveGold(THIEF_ID, CUSTOMER_ID, 10);
        world.giveGold(CUSTOMER_ID, HOLDER_ID, 10);
        world.consumeItems(THIEF_ID, GOLD, 10);
        ItemStack gold = ItemStack.of(GOLD, 1);
        var thief = new Holding(ResourceId.ofPlayer(THIEF_ID), PlayerRecord.INVENTORY_KEY, gold);
        var holder = new Holding(ResourceId.ofPlayer(HOLDER_ID), PlayerRecord.INVENTORY_KEY, gold);
        List<ItemChange> changes = List.of(
                new ItemChange(
                        new Holding(chest.getChunkId(), chest.getBlockIndex(), gold),
                        List.of(new SlotChange(0, -10)),
                        false,
                        0,
                        List.of()),
                new ItemChange(
                        thief,
                        List.of(new SlotChange(0, 10)),
                        false,
                        0,
                        List.of(new Claim(thief, holder, 10, List.of()))));
        world.operator.clients.runStep(new UndoStep(
                1,
                1,
                List.of(new EditEffect(theftId, THIEF_ID, List.of(), changes, Optional.empty(), false)),
                List.of(),
                List.of()));

        assertThat(world.revertThief().previouslyRevertedEditCount()).isEqualTo(1);

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(40);
    }

    @Test
    void restoreDoesNotRevertATransferThatAnUndoHasFollowed() {
        world.grantItems(HOLDER_ID, GOLD, 40);
        world.startSelection();
        passGoldThroughOtherChest();

        world.revertThief();
        UndoReport report = world.operator.revertEdits(world.selectChunk(chest));

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(40);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
        assertThat(report.conflicts()).isEmpty();
    }

    /** The first read of a holding's withdrawals ends before the one that moved the stolen items. */
    @Test
    void followsItemsPastMoreWithdrawalsThanOneReadKeeps() {
        BlockPosition thirdChest = world.createChest(8, GOLD, 100);
        BlockPosition stoneChest = world.createChest(10, STONE, 1);
        world.withdrawItems(THIEF_ID, stoneChest, STONE, 1);
        world.saveEdit(OWNER_ID, transaction -> {
            transaction.setMachine(otherChest, ScriptedWorld.createPump(otherChest, thirdChest));
            transaction.setMachine(thirdChest, ScriptedWorld.createPump(thirdChest, otherChest));
        });
        world.cluster.runMillis(55_000);
        world.saveEdit(OWNER_ID, transaction -> List.of(otherChest, thirdChest).forEach(transaction::removeMachine));
        int count = (int) world.countItems(thirdChest, GOLD);
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getContainer(chest)
                        .moveItems(ItemStack.of(GOLD, 20), transaction.getContainer(thirdChest)));
        world.withdrawItems(HOLDER_ID, thirdChest, GOLD, count + 20);

        world.revertThief();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @Test
    void followsNoTransferThatPrecedesTheTheft() {
        world.grantItems(THIEF_ID, GOLD, 50);
        world.withdrawItems(THIEF_ID, chest, GOLD, 1);
        world.giveGold(THIEF_ID, CUSTOMER_ID, 50);
        world.withdrawItems(THIEF_ID, chest, GOLD, 50);
        world.giveGold(THIEF_ID, HOLDER_ID, 51);

        world.revertThief();

        assertThat(world.countItems(CUSTOMER_ID, GOLD)).isEqualTo(49);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @Test
    void takesNothingFromAHolderIfTheRobbedChestIsGone() {
        passGoldThroughOtherChest();
        world.saveEdit(
                OWNER_ID, transaction -> transaction.removeContainer(chest).forEach(transaction::declareDestroyed));

        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(30);
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 10})
    void refundsNoPriceUnlessAllGoodsReturn(int consumedCount) {
        world.grantItems(THIEF_ID, STONE, 50);
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.getActorInventory().moveItems(ItemStack.of(STONE, 50), transaction.getContainer(chest));
            transaction.getContainer(chest).moveItems(ItemStack.of(GOLD, 10), transaction.getActorInventory());
        });
        world.consumeItems(THIEF_ID, GOLD, consumedCount);

        world.revertThief();

        assertThat(world.countItems(chest, STONE)).isEqualTo(50);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60 - consumedCount);
    }

    @Test
    void refundsNoDepositThatTheThiefHasTakenBack() {
        world.grantItems(THIEF_ID, GOLD, 10);
        world.depositItems(THIEF_ID, chest, GOLD, 10);
        world.withdrawItems(THIEF_ID, chest, GOLD, 70);
        world.giveGold(THIEF_ID, HOLDER_ID, 70);

        world.revertThief();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void followsCraftedItemsOnlyIfTheirInputsWereStolen(boolean isStolen) {
        BlockPosition stoneChest = world.createChest(8, STONE, 8);
        if (isStolen) {
            world.withdrawItems(THIEF_ID, stoneChest, STONE, 8);
        } else {
            world.grantItems(THIEF_ID, STONE, 8);
        }
        world.saveEdit(THIEF_ID, transaction -> {
            destroyItems(transaction, transaction.getActorInventory(), STONE, 8);
            createItems(transaction, transaction.getActorInventory(), GOLD, 2);
        });
        world.giveGold(THIEF_ID, CUSTOMER_ID, 2);

        world.revertThief();

        assertThat(world.countItems(CUSTOMER_ID, GOLD)).isEqualTo(isStolen ? 0 : 2);
        assertThat(world.countItems(stoneChest, STONE)).isEqualTo(8);
    }

    /** Data other than a trade offer may be a payment. */
    @ParameterizedTest
    @CsvSource({"offer, true", OFFER_KEY + ", false"})
    void followsItemsThroughASkippedEdit(String key, boolean takesFromBuyers) {
        world.withdrawItems(THIEF_ID, chest, GOLD, 30);
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.getPlayerData(THIEF_ID).setValue(key, new byte[] {1});
            transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 30), transaction.getInventory(HOLDER_ID));
        });
        world.saveEdit(
                HOLDER_ID, transaction -> transaction.getPlayerData(THIEF_ID).setValue(key, new byte[] {2}));

        world.operator.revertEdits(world.selectPlayer(THIEF_ID).withTakesFromBuyers(takesFromBuyers));

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @ParameterizedTest
    @CsvSource({"items, false", "items, true", "burnedItems, false", "data, false", "data, true"})
    void takesFromABuyerOnlyOnRequest(String price, boolean takesFromBuyers) {
        world.grantItems(CUSTOMER_ID, STONE, 5);
        world.withdrawItems(THIEF_ID, chest, GOLD, 30);
        world.saveEdit(CUSTOMER_ID, transaction -> {
            Inventory seller = transaction.getInventory(THIEF_ID);
            seller.moveItems(ItemStack.of(GOLD, 20), transaction.getActorInventory());
            switch (price) {
                case "items" -> transaction.getActorInventory().moveItems(ItemStack.of(STONE, 5), seller);
                case "burnedItems" -> destroyItems(transaction, transaction.getActorInventory(), STONE, 5);
                default -> transaction.getPlayerData(CUSTOMER_ID).setValue("debt", new byte[] {5});
            }
        });
        world.depositItems(CUSTOMER_ID, otherChest, GOLD, 8);

        UndoReport report =
                world.operator.revertEdits(world.selectPlayer(THIEF_ID).withTakesFromBuyers(takesFromBuyers));

        assertThat(world.countItems(CUSTOMER_ID, GOLD) + world.countItems(otherChest, GOLD))
                .isEqualTo(takesFromBuyers ? 0 : 20);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(takesFromBuyers ? 60 : 40);
        assertThat(report.purchases())
                .isEqualTo(
                        takesFromBuyers
                                ? List.of()
                                : List.of(new UndoReport.Recovery(
                                        ResourceId.ofPlayer(CUSTOMER_ID).toString(), GOLD, 0, 20)));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void takesFromABuyerWhoCollectsFromAMailboxOnlyOnRequest(boolean usesRecord, boolean takesFromBuyers) {
        world.grantItems(CUSTOMER_ID, STONE, 5);
        world.saveEdit(
                CUSTOMER_ID,
                transaction -> transaction
                        .createRecord("mailbox")
                        .createContainer("items", new ContainerSpec(4, 64, CUSTOMER_ID)));
        Function<Transaction, Inventory> openMailbox = transaction -> usesRecord
                ? transaction.getRecord("mailbox").getContainer("items")
                : transaction.getContainer(otherChest);
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.saveEdit(CUSTOMER_ID, transaction -> {
            Inventory seller = transaction.getInventory(THIEF_ID);
            seller.moveItems(ItemStack.of(GOLD, 20), openMailbox.apply(transaction));
            transaction.getActorInventory().moveItems(ItemStack.of(STONE, 5), seller);
            transaction.getPlayerData(CUSTOMER_ID).setValue("purchaseCount", new byte[] {1});
        });
        world.saveEdit(
                CUSTOMER_ID,
                transaction -> openMailbox
                        .apply(transaction)
                        .moveItems(ItemStack.of(GOLD, 20), transaction.getActorInventory()));

        UndoReport report =
                world.operator.revertEdits(world.selectPlayer(THIEF_ID).withTakesFromBuyers(takesFromBuyers));

        assertThat(world.countItems(CUSTOMER_ID, GOLD)).isEqualTo(takesFromBuyers ? 0 : 20);
        assertThat(report.purchases()).hasSize(takesFromBuyers ? 0 : 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 5})
    void restoreRevertsAPurchaseOnlyWithItsWholePrice(int spentCount) {
        world.grantItems(CUSTOMER_ID, STONE, 5);
        world.startSelection();
        buyGold(CUSTOMER_ID);
        if (spentCount > 0) {
            world.withdrawItems(OWNER_ID, chest, STONE, spentCount);
            world.consumeItems(OWNER_ID, STONE, spentCount);
        }

        world.operator.revertEdits(world.selectChunk(chest));

        assertThat(world.countItems(CUSTOMER_ID, GOLD)).isEqualTo(spentCount > 0 ? 20 : 0);
        assertThat(world.countItems(CUSTOMER_ID, STONE)).isEqualTo(spentCount > 0 ? 0 : 5);
    }

    @Test
    void takesFromASelectedBuyerWhosePriceIsSpent() {
        world.grantItems(THIEF_ID, STONE, 5);
        world.startSelection();
        buyGold(THIEF_ID);
        world.withdrawItems(OWNER_ID, chest, STONE, 5);
        world.consumeItems(OWNER_ID, STONE, 5);

        world.revertThief();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void followsAStolenPriceThatTheSellerHasWithdrawnAndReturnsTheGoods(int ownCount) {
        BlockPosition stoneChest = world.createChest(8, STONE, 5 - ownCount);
        world.grantItems(THIEF_ID, STONE, ownCount);
        world.withdrawItems(THIEF_ID, stoneChest, STONE, 5 - ownCount);
        buyGold(THIEF_ID);
        world.withdrawItems(OWNER_ID, chest, STONE, 5);

        assertThat(world.revertThief().purchases()).isEmpty();

        assertThat(world.countItems(stoneChest, STONE)).isEqualTo(5 - ownCount);
        assertThat(world.countItems(OWNER_ID, STONE)).isEqualTo(ownCount);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    private void buyGold(long playerId) {
        world.saveEdit(playerId, transaction -> {
            Inventory shop = transaction.getContainer(chest);
            transaction.getActorInventory().moveItems(ItemStack.of(STONE, 5), shop);
            shop.moveItems(ItemStack.of(GOLD, 20), transaction.getActorInventory());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void followsABuiltInTradeOnlyIfItIsAGift(int priceCount) {
        world.grantItems(CUSTOMER_ID, STONE, 5);
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.saveEdit(
                THIEF_ID, transaction -> transaction.getPlayerData(CUSTOMER_ID).setValue(OFFER_KEY, new byte[1]));
        world.saveEdit(CUSTOMER_ID, transaction -> {
            transaction.getPlayerData(CUSTOMER_ID).removeValue(OFFER_KEY);
            transaction.getInventory(THIEF_ID).moveItems(ItemStack.of(GOLD, 20), transaction.getActorInventory());
            transaction
                    .getActorInventory()
                    .moveItems(ScriptedWorld.createStack(STONE, priceCount), transaction.getInventory(THIEF_ID));
        });

        world.revertThief();

        assertThat(world.countItems(CUSTOMER_ID, GOLD)).isEqualTo(priceCount == 0 ? 0 : 20);
    }

    @Test
    void takesNothingFromTheContainerOfASkippedReplacement() {
        world.grantItems(OWNER_ID, GOLD, 20);
        world.grantItems(HOLDER_ID, GOLD, 20);
        world.startSelection();
        world.depositItems(OWNER_ID, otherChest, GOLD, 20);
        world.saveEdit(
                OWNER_ID,
                transaction -> transaction.removeContainer(otherChest).forEach(transaction::declareDestroyed));
        world.saveEdit(
                HOLDER_ID, transaction -> transaction.createContainer(otherChest, new ContainerSpec(4, 64, HOLDER_ID)));
        world.depositItems(HOLDER_ID, otherChest, GOLD, 20);
        world.grantItems(HOLDER_ID, STONE, 36 * 64);

        world.operator.revertEdits(world.selectChunk(chest));

        assertThat(world.countItems(otherChest, GOLD)).isEqualTo(20);
        assertThat(world.countItems(OWNER_ID, GOLD)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesItemsThatARuleAccountsFor(boolean isRecord) {
        Function<Transaction, Inventory> getEscrow = transaction -> isRecord
                ? transaction.getRecord("auction").getContainer("escrow")
                : transaction.getContainer(otherChest);
        world.saveEdit(
                OWNER_ID,
                transaction ->
                        transaction.createRecord("auction").createContainer("escrow", new ContainerSpec(1, 64, 0)));
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.giveGold(THIEF_ID, HOLDER_ID, 20);
        world.saveEdit(HOLDER_ID, transaction -> {
            transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 15), getEscrow.apply(transaction));
            transaction.getBlockData(otherChest).setValue("bid", new byte[] {15});
        });

        world.revertThief();

        ItemStack escrowedItems =
                world.runQuery(transaction -> getEscrow.apply(transaction).getSlot(0));
        assertThat(escrowedItems).isEqualTo(ItemStack.of(GOLD, 15));
        assertThat(world.countItems(chest, GOLD)).isEqualTo(45);
    }

    /** With equal bids, the escrow has no net change. */
    @ParameterizedTest
    @ValueSource(ints = {19, 20})
    void takesNoRefundThatAnEscrowPaysWhileItReceivesStolenItems(int refundCount) {
        ItemStack refund = ItemStack.of(GOLD, refundCount);
        world.grantItems(HOLDER_ID, GOLD, refundCount);
        world.saveEdit(
                HOLDER_ID,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(
                                refund,
                                transaction
                                        .createRecord("auction")
                                        .createContainer("escrow", new ContainerSpec(1, 64, 0))));
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.giveGold(THIEF_ID, CUSTOMER_ID, 20);
        world.saveEdit(CUSTOMER_ID, transaction -> {
            Inventory escrow = transaction.getRecord("auction").getContainer("escrow");
            escrow.moveItems(refund, transaction.getInventory(HOLDER_ID));
            transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 20), escrow);
        });

        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(refundCount);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(40);
    }

    /** With equal bids, the escrow has no net change. */
    @ParameterizedTest
    @ValueSource(ints = {20, 30})
    void takesNoLaterPaymentOfAnEscrowThatHasRefundedTheStolenItems(int bidCount) {
        ItemStack stolenBid = ItemStack.of(GOLD, 20);
        ItemStack honestBid = ItemStack.of(GOLD, bidCount);
        world.grantItems(ADMIN_ID, GOLD, bidCount);
        world.saveEdit(
                ADMIN_ID,
                transaction ->
                        transaction.createRecord("auction").createContainer("escrow", new ContainerSpec(1, 64, 0)));
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.giveGold(THIEF_ID, CUSTOMER_ID, 20);
        world.saveEdit(
                CUSTOMER_ID,
                transaction -> transaction
                        .getActorInventory()
                        .moveItems(stolenBid, transaction.getRecord("auction").getContainer("escrow")));
        world.saveEdit(ADMIN_ID, transaction -> {
            Inventory escrow = transaction.getRecord("auction").getContainer("escrow");
            escrow.moveItems(stolenBid, transaction.getInventory(CUSTOMER_ID));
            transaction.getActorInventory().moveItems(honestBid, escrow);
        });
        world.saveEdit(
                ADMIN_ID,
                transaction -> transaction
                        .getRecord("auction")
                        .getContainer("escrow")
                        .moveItems(honestBid, transaction.getInventory(HOLDER_ID)));
        world.consumeItems(CUSTOMER_ID, GOLD, 20);

        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(bidCount);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(40);
    }

    @Test
    void followsItemsThroughContainerThatAnotherPlayerHasReplaced() {
        BlockPosition middleChest = ScriptedWorld.createPosition(8);
        BlockPosition lastChest = ScriptedWorld.createPosition(9);
        world.saveEdit(HOLDER_ID, transaction -> {
            for (BlockPosition position : List.of(middleChest, lastChest)) {
                transaction.setBlock(position, STONE);
                transaction.createContainer(position, new ContainerSpec(4, 64, HOLDER_ID));
            }
        });
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.saveEdit(HOLDER_ID, transaction -> {
            transaction.getInventory(THIEF_ID).moveItems(ItemStack.of(GOLD, 20), transaction.getContainer(middleChest));
            transaction
                    .getContainer(middleChest)
                    .moveItems(ItemStack.of(GOLD, 20), transaction.getContainer(lastChest));
        });
        world.saveEdit(HOLDER_ID, transaction -> transaction.removeContainer(middleChest));
        world.saveEdit(
                CUSTOMER_ID,
                transaction -> transaction.createContainer(middleChest, new ContainerSpec(4, 64, CUSTOMER_ID)));

        world.revertThief();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    /** Equal payments do not show who received the stolen one. */
    @ParameterizedTest
    @CsvSource({"30, 20", "10, 20", "20, 0"})
    void takesNoUnrelatedPaymentOfTheSameEdit(int otherCount, int expectedRecoveredCount) {
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.grantItems(ADMIN_ID, GOLD, otherCount);
        world.saveEdit(ADMIN_ID, transaction -> {
            transaction.getInventory(THIEF_ID).moveItems(ItemStack.of(GOLD, 20), transaction.getInventory(CUSTOMER_ID));
            transaction
                    .getActorInventory()
                    .moveItems(ItemStack.of(GOLD, otherCount), transaction.getInventory(HOLDER_ID));
        });

        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD)).isEqualTo(otherCount);
        assertThat(world.countItems(CUSTOMER_ID, GOLD)).isEqualTo(20 - expectedRecoveredCount);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(40 + expectedRecoveredCount);
    }

    @Test
    void followsItemsThatOneEditMovesAlongSeveralPublicContainers() {
        BlockPosition lastChest = world.createChest(8, GOLD, 0);
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.saveEdit(OWNER_ID, transaction -> {
            transaction.getInventory(THIEF_ID).moveItems(ItemStack.of(GOLD, 20), transaction.getContainer(otherChest));
            transaction.getContainer(otherChest).moveItems(ItemStack.of(GOLD, 20), transaction.getContainer(lastChest));
        });

        world.revertThief();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @Test
    void previewAndCommandRespectTheStackLimitOfAnItem() {
        BlockPosition steelChest = world.createChest(8, STEEL, 58);
        world.withdrawItems(THIEF_ID, steelChest, STEEL, 10);
        world.grantItems(OWNER_ID, STEEL, 10);
        world.depositItems(OWNER_ID, steelChest, STEEL, 10);

        UndoReport preview = world.operator.undo.previewEdits(world.selectPlayer(THIEF_ID), _ -> {});

        assertThat(world.revertThief().conflicts()).isEqualTo(preview.conflicts());
        assertThat(world.countItems(steelChest, STEEL)).isEqualTo(64);
    }

    @Test
    void shrinksAnInventoryWhoseItemsFitAfterMovingThem() {
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.getActorInventory().setSpec(new ContainerSpec(37, 64, THIEF_ID));
            transaction.getContainer(chest).moveItems(ItemStack.of(GOLD, 10), transaction.getActorInventory());
        });
        world.saveEdit(OWNER_ID, transaction -> {
            transaction.declareCreated(ItemStack.of(STONE, 5));
            transaction.getInventory(THIEF_ID).setSlot(36, ItemStack.of(STONE, 5));
        });

        assertThat(world.revertThief().conflicts()).isEmpty();

        assertThat(world.countItems(THIEF_ID, STONE)).isEqualTo(5);
    }

    @Test
    void claimsNothingFromAContainerThatReplacedTheRecipient() {
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.giveGold(THIEF_ID, HOLDER_ID, 20);
        world.depositItems(HOLDER_ID, otherChest, GOLD, 20);
        world.saveEdit(
                CUSTOMER_ID,
                transaction ->
                        transaction.removeContainer(otherChest).forEach(transaction.getActorInventory()::addItems));
        world.createChest(otherChest.x(), GOLD, 30);

        world.revertThief();

        assertThat(world.countItems(otherChest, GOLD)).isEqualTo(30);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    private void passGoldThroughOtherChest() {
        world.withdrawItems(THIEF_ID, chest, GOLD, 30);
        world.depositItems(THIEF_ID, otherChest, GOLD, 30);
        world.withdrawItems(HOLDER_ID, otherChest, GOLD, 30);
    }
}
