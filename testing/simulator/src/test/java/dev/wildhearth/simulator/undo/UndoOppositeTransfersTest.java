package dev.wildhearth.simulator.undo;

import static dev.wildhearth.simulator.ScriptedWorld.CUSTOMER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.GOLD;
import static dev.wildhearth.simulator.ScriptedWorld.HOLDER_ID;
import static dev.wildhearth.simulator.ScriptedWorld.STONE;
import static dev.wildhearth.simulator.ScriptedWorld.THIEF_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.simulator.ScriptedWorld;
import dev.wildhearth.testing.KnownBug;
import dev.wildhearth.undo.UndoReport;
import dev.wildhearth.undo.UndoSelection;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undos of transfers that another edit has returned or paid for. */
class UndoOppositeTransfersTest {
    private static final String OFFER_KEY = "client/trade/" + THIEF_ID;

    @AutoClose
    private final ScriptedWorld world = new ScriptedWorld();

    private final BlockPosition chest = world.createChest(4, GOLD, 60);

    @ParameterizedTest
    @ValueSource(ints = {15, 40})
    void repaysNoDepositThatWasWithdrawnAfterTheRange(int withdrawnCount) {
        world.grantItems(THIEF_ID, GOLD, 40);
        world.depositItems(THIEF_ID, chest, GOLD, 40);
        UndoSelection selection = world.selectPlayer(THIEF_ID).withEndPosition(world.fetchLogPosition());
        world.withdrawItems(THIEF_ID, chest, GOLD, withdrawnCount);

        world.operator.revertEdits(selection);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);

        world.revertThief();
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    /** The withdrawal precedes each request of the command in turn, up to the one that reverts the deposit. */
    @Test
    void repaysNoDepositThatIsWithdrawnWhileTheCommandRuns() {
        world.grantItems(HOLDER_ID, GOLD, 40);
        boolean hasWithdrawn = true;
        int waitCount = 0;
        while (hasWithdrawn) {
            world.startSelection();
            world.depositItems(HOLDER_ID, chest, GOLD, 40);
            var results = new ArrayList<Boolean>();
            world.operator.revertEditsAround(
                    world.selectChunk(chest),
                    waitCount++,
                    () -> results.add(world.tryEdit(HOLDER_ID, transaction -> {
                        if (transaction.getContainer(chest).countItems(ItemStack.of(GOLD, 1)) == 60) {
                            throw new RejectionException("the deposit is reverted");
                        }
                        transaction
                                .getContainer(chest)
                                .moveItems(ItemStack.of(GOLD, 40), transaction.getActorInventory());
                    })));
            hasWithdrawn = results.contains(true);

            assertThat(world.countItems(chest, GOLD))
                    .as("waitCount=%d", waitCount)
                    .isEqualTo(60);
        }
        assertThat(waitCount).isGreaterThan(10);
    }

    /** The holder stores 20 stolen gold in a chest with 30 of others, withdraws some in parts, and gives those away. */
    @ParameterizedTest
    @CsvSource({"1, 1, 20", "1, 4, 5", "1, 2, 6", "40, 1, 20"})
    void takesNoFollowedItemsFromAContainerThatHasReturnedThem(int roundTripCount, int partCount, int partSize) {
        BlockPosition sharedChest = world.createChest(8, GOLD, 30);
        world.startSelection();
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        moveItems(THIEF_ID, THIEF_ID, HOLDER_ID, GOLD, 20);
        for (int roundTripIndex = 0; roundTripIndex < roundTripCount; roundTripIndex++) {
            world.depositItems(HOLDER_ID, sharedChest, GOLD, 20);
            for (int partIndex = 0; partIndex < partCount; partIndex++) {
                world.withdrawItems(HOLDER_ID, sharedChest, GOLD, partSize);
            }
        }
        moveItems(HOLDER_ID, HOLDER_ID, CUSTOMER_ID, GOLD, partCount * partSize);

        world.revertThief();

        assertThat(List.of(
                        world.countItems(chest, GOLD),
                        world.countItems(sharedChest, GOLD),
                        world.countItems(HOLDER_ID, GOLD),
                        world.countItems(CUSTOMER_ID, GOLD)))
                .containsExactly(60L, 30L, 0L, 0L);
    }

    @ParameterizedTest
    @CsvSource({"20, 60", "25, 60", "5, 45"})
    void keptRoundTripOffsetsNoTheft(int returnedCount, long expectedCount) {
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        UndoSelection selection = world.selectPlayer(THIEF_ID).withEndPosition(world.fetchLogPosition());
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.depositItems(THIEF_ID, chest, GOLD, returnedCount);

        world.operator.revertEdits(selection);
        assertThat(world.countItems(chest, GOLD)).isEqualTo(expectedCount);

        world.revertThief();
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void roundTripOutsideTheAreaOffsetsNoTheftFromACart(boolean startsWithDeposit) {
        BlockPosition outside = ScriptedWorld.createPosition(40);
        long cartId = new DropActions(world).buildCart(ScriptedWorld.ADMIN_ID, outside);
        world.saveEdit(
                ScriptedWorld.ADMIN_ID,
                transaction -> ScriptedWorld.createItems(
                        transaction, transaction.getEntity(cartId, outside).getContainer(), GOLD, 30));
        world.grantItems(THIEF_ID, GOLD, 30);
        world.startSelection();
        moveCartItems(cartId, outside, startsWithDeposit);
        moveCartItems(cartId, outside, !startsWithDeposit);
        world.saveEdit(
                ScriptedWorld.ADMIN_ID,
                transaction -> transaction
                        .getEntity(cartId, outside)
                        .teleportTo(EntityPosition.ofBlock(DropActions.POSITION)));
        moveCartItems(cartId, DropActions.POSITION, false);

        world.operator.revertEdits(world.selectChunk(DropActions.POSITION));

        assertThat(world.countItems(THIEF_ID, GOLD)).isEqualTo(30);
    }

    /** In another player's container, the stone may be the price of the gold. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repaysNoDepositThatAnUnpricedExchangeHasWithdrawn(boolean hasOtherOwner) {
        BlockPosition container = ScriptedWorld.createPosition(8);
        world.saveEdit(
                ScriptedWorld.OWNER_ID,
                transaction -> ScriptedWorld.createItems(
                        transaction,
                        transaction.createContainer(
                                container,
                                new ContainerSpec(
                                        4, 64, hasOtherOwner ? ScriptedWorld.OWNER_ID : ContainerSpec.NO_OWNER)),
                        GOLD,
                        60));
        world.grantItems(THIEF_ID, STONE, 1);
        UndoSelection selection = selectDeposit(container);
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.getContainer(container).moveItems(ItemStack.of(GOLD, 40), transaction.getActorInventory());
            transaction.getActorInventory().moveItems(ItemStack.of(STONE, 1), transaction.getContainer(container));
        });

        world.operator.revertEdits(selection);
        assertThat(world.countItems(container, GOLD)).isEqualTo(hasOtherOwner ? 20 : 60);

        world.revertThief();
        assertThat(List.of(world.countItems(container, GOLD), world.countItems(container, STONE)))
                .containsExactly(60L, 0L);
    }

    @Test
    @KnownBug(id = "undo-62", failure = "but was: 20L")
    void repaysNoDepositThatItsAuthorMovedToAnotherChest() {
        BlockPosition ownChest = ScriptedWorld.createPosition(8);
        world.saveEdit(
                THIEF_ID, transaction -> transaction.createContainer(ownChest, new ContainerSpec(4, 64, THIEF_ID)));
        UndoSelection selection = selectDeposit(chest);
        world.saveEdit(
                THIEF_ID,
                transaction -> transaction
                        .getContainer(chest)
                        .moveItems(ItemStack.of(GOLD, 40), transaction.getContainer(ownChest)));

        world.operator.revertEdits(selection);

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @Test
    @KnownBug(id = "undo-63", failure = "but was: 9L")
    void takesNoFollowedItemsThatReturnedAfterAnotherPlayersWithdrawal() {
        BlockPosition sharedChest = world.createChest(8, GOLD, 30);
        world.startSelection();
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        moveItems(THIEF_ID, THIEF_ID, HOLDER_ID, GOLD, 20);
        world.depositItems(HOLDER_ID, sharedChest, GOLD, 20);
        world.withdrawItems(ScriptedWorld.OWNER_ID, sharedChest, GOLD, 1);
        world.withdrawItems(HOLDER_ID, sharedChest, GOLD, 20);
        moveItems(HOLDER_ID, HOLDER_ID, CUSTOMER_ID, GOLD, 20);

        world.revertThief();

        assertThat(world.countItems(sharedChest, GOLD)).isEqualTo(29);
    }

    @Test
    void buyerWhoPaidInASeparateEditKeepsGoodsThatWereDropped() {
        var drops = new DropActions(world);
        ItemStack goods = ItemStack.of(GOLD, 20);
        world.grantItems(CUSTOMER_ID, STONE, 5);
        world.startSelection();
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        moveItems(CUSTOMER_ID, CUSTOMER_ID, THIEF_ID, STONE, 5);
        drops.pickUpItems(CUSTOMER_ID, drops.dropItems(THIEF_ID, goods), goods);

        world.revertThief();
        assertThat(world.countItems(CUSTOMER_ID, GOLD)).isEqualTo(20);

        world.operator.revertEdits(world.selectPlayer(THIEF_ID).withTakesFromBuyers(true));
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    @Test
    @KnownBug(id = "undo-64", failure = "the buyer's goods and price")
    void buyerWhoPaidThroughAChestKeepsTheGoodsUnlessRepaid() {
        BlockPosition sharedChest = world.createChest(8, STONE, 0);
        world.grantItems(CUSTOMER_ID, STONE, 5);
        world.startSelection();
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        world.depositItems(CUSTOMER_ID, sharedChest, STONE, 5);
        world.withdrawItems(THIEF_ID, sharedChest, STONE, 5);
        moveItems(CUSTOMER_ID, THIEF_ID, CUSTOMER_ID, GOLD, 20);

        world.revertThief();

        assertThat(List.of(world.countItems(CUSTOMER_ID, GOLD), world.countItems(CUSTOMER_ID, STONE)))
                .as("the buyer's goods and price")
                .isIn(List.of(20L, 0L), List.of(0L, 5L));
    }

    /** The thief buys 10 stone for 50 stolen gold and resells 4. The seller has withdrawn the price from the shop. */
    @Test
    @KnownBug(id = "undo-65", failure = "the seller's worth in gold")
    void sellerKeepsNotBothThePriceAndTheReturnedGoods() {
        BlockPosition shop = ScriptedWorld.createPosition(8);
        world.saveEdit(
                HOLDER_ID,
                transaction -> ScriptedWorld.createItems(
                        transaction,
                        transaction.createContainer(shop, new ContainerSpec(4, 64, HOLDER_ID)),
                        STONE,
                        10));
        world.grantItems(CUSTOMER_ID, ScriptedWorld.STEEL, 1);
        world.startSelection();
        world.withdrawItems(THIEF_ID, chest, GOLD, 50);
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 50), transaction.getContainer(shop));
            transaction.getContainer(shop).moveItems(ItemStack.of(STONE, 10), transaction.getActorInventory());
        });
        world.withdrawItems(HOLDER_ID, shop, GOLD, 50);
        world.saveEdit(CUSTOMER_ID, transaction -> {
            transaction.getInventory(THIEF_ID).moveItems(ItemStack.of(STONE, 4), transaction.getActorInventory());
            transaction
                    .getActorInventory()
                    .moveItems(ItemStack.of(ScriptedWorld.STEEL, 1), transaction.getInventory(THIEF_ID));
        });

        world.revertThief();

        assertThat(world.countItems(HOLDER_ID, GOLD) + 5 * world.countItems(shop, STONE))
                .as("the seller's worth in gold")
                .isEqualTo(50);
    }

    @Test
    void revertsATradeWhosePartnerHasMadeAnotherOffer() {
        world.grantItems(CUSTOMER_ID, STONE, 1);
        world.withdrawItems(THIEF_ID, chest, GOLD, 30);
        writeOffer(1);
        world.saveEdit(THIEF_ID, transaction -> {
            transaction.getPlayerData(CUSTOMER_ID).removeValue(OFFER_KEY);
            transaction.getActorInventory().moveItems(ItemStack.of(GOLD, 30), transaction.getInventory(CUSTOMER_ID));
            transaction.getInventory(CUSTOMER_ID).moveItems(ItemStack.of(STONE, 1), transaction.getActorInventory());
        });
        writeOffer(2);

        world.revertThief();

        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
        assertThat(world.countItems(CUSTOMER_ID, STONE)).isEqualTo(1);
        assertThat(world.<byte[]>runQuery(
                        transaction -> transaction.getPlayerData(CUSTOMER_ID).getValue(OFFER_KEY)))
                .containsExactly(2);
    }

    /** The buyer must end with either the goods or the price. */
    @ParameterizedTest
    @CsvSource({
        "false, false, false, false",
        "false, false, false, true",
        "false, true, false, false",
        "true, false, false, false",
        "true, false, true, false",
        "true, true, true, false"
    })
    void buyerWhoPaidInASeparateEditKeepsTheGoodsUnlessRepaid(
            boolean isPaymentSelected, boolean isDeliverySelected, boolean isPriceSpent, boolean isPrepaid) {
        world.grantItems(CUSTOMER_ID, STONE, 5);
        world.startSelection();
        Runnable payment = () -> moveItems(isPaymentSelected ? THIEF_ID : CUSTOMER_ID, CUSTOMER_ID, THIEF_ID, STONE, 5);
        if (isPrepaid) {
            payment.run();
        }
        world.withdrawItems(THIEF_ID, chest, GOLD, 20);
        moveItems(isDeliverySelected ? THIEF_ID : CUSTOMER_ID, THIEF_ID, CUSTOMER_ID, GOLD, 20);
        if (!isPrepaid) {
            payment.run();
        }
        if (isPriceSpent) {
            world.consumeItems(THIEF_ID, STONE, 5);
        }

        UndoReport report = world.revertThief();

        boolean isRepaid = isPaymentSelected && !isPriceSpent;
        assertThat(List.of(world.countItems(CUSTOMER_ID, GOLD), world.countItems(CUSTOMER_ID, STONE)))
                .isEqualTo(isRepaid ? List.of(0L, 5L) : List.of(20L, 0L));
        assertThat(report.purchases())
                .map(UndoReport.Recovery::location)
                .isEqualTo(
                        isRepaid
                                ? List.of()
                                : List.of(ResourceId.ofPlayer(CUSTOMER_ID).toString()));

        world.operator.revertEdits(world.selectPlayer(THIEF_ID).withTakesFromBuyers(true));
        assertThat(world.countItems(chest, GOLD)).isEqualTo(60);
    }

    /** Returns a selection that ends with the thief's deposit of 40 gold in {@code container}. */
    private UndoSelection selectDeposit(BlockPosition container) {
        world.grantItems(THIEF_ID, GOLD, 40);
        world.startSelection();
        world.depositItems(THIEF_ID, container, GOLD, 40);
        return world.selectPlayer(THIEF_ID).withEndPosition(world.fetchLogPosition());
    }

    private void moveCartItems(long cartId, BlockPosition position, boolean isDeposit) {
        world.saveEdit(THIEF_ID, transaction -> {
            Inventory cart = transaction.getEntity(cartId, position).getContainer();
            Inventory inventory = transaction.getActorInventory();
            (isDeposit ? inventory : cart).moveItems(ItemStack.of(GOLD, 30), isDeposit ? cart : inventory);
        });
    }

    private void moveItems(long authorId, long senderId, long recipientId, int type, int count) {
        world.saveEdit(
                authorId,
                transaction -> transaction
                        .getInventory(senderId)
                        .moveItems(ItemStack.of(type, count), transaction.getInventory(recipientId)));
    }

    private void writeOffer(int value) {
        world.saveEdit(
                CUSTOMER_ID,
                transaction -> transaction.getPlayerData(CUSTOMER_ID).setValue(OFFER_KEY, new byte[] {(byte) value}));
    }
}
