package dev.wildhearth.examples.auction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Rule;
import dev.wildhearth.engine.TestWorld;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.TransientMessage;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AuctionPluginTest {
    private static final long SELLER_ID = 1;
    private static final int GOLD = AuctionPlugin.CURRENCY;

    private final TestWorld world = new TestWorld(new AuctionPlugin());
    private Auction auction;

    @BeforeEach
    void openAuction() {
        world.update(transaction -> transaction.getInventory(SELLER_ID).addItems(transaction.createUniqueItem(20_001)));
        world.giveItems(2, ItemStack.of(GOLD, 20));
        world.giveItems(3, ItemStack.of(GOLD, 20));
        assertThat(offerFirstSlot(SELLER_ID)).isEqualTo(Outcome.SAVED);
        auction = Auction.readFrom(ByteBuffer.wrap(world.getLastReply()));
    }

    @Test
    void refundsLowerBidAndPaysSeller() {
        assertThat(placeBid(2, 5)).isEqualTo(Outcome.SAVED);
        assertThat(placeBid(3, 5).reason()).startsWith("bid is too low");
        assertThat(placeBid(3, 21).reason()).startsWith("too few items");
        assertThat(world.takeMessages()).isEmpty();
        assertThat(placeBid(3, 8)).isEqualTo(Outcome.SAVED);
        assertThat(world.takeMessages()).extracting(TransientMessage::audience).containsExactly(Audience.ofPlayer(2));
        assertThat(Auction.readFrom(ByteBuffer.wrap(listAuctions())).price()).isEqualTo(8);

        world.advanceTicks(200);

        assertThat(world.countPlayerItems(SELLER_ID, GOLD)).isEqualTo(8);
        assertThat(world.countPlayerItems(2, GOLD)).isEqualTo(20);
        assertThat(world.countPlayerItems(3, GOLD)).isEqualTo(12);
        assertThat(countLots(3)).isEqualTo(1);
        assertThat(listAuctions()).isEmpty();
        assertThat(placeBid(2, 9).reason()).startsWith("no record");
    }

    @Test
    void destroysMailboxOfErasedSeller() {
        world.giveItems(SELLER_ID, ItemStack.of(NaturalBlocks.STONE, 36 * 64));
        world.advanceTicks(200);
        assertThat(hasMailbox()).isTrue();

        assertThat(world.erasePlayer(SELLER_ID)).isEqualTo(Outcome.SAVED);

        assertThat(hasMailbox()).isFalse();
    }

    @Test
    void settlesAuctionOfErasedSeller() {
        placeBid(2, 7);
        assertThat(world.erasePlayer(SELLER_ID)).isEqualTo(Outcome.SAVED);

        assertThat(world.advanceTicks(200)).containsOnly(Outcome.SAVED);

        assertThat(countLots(2)).isOne();
        assertThat(world.countPlayerItems(SELLER_ID, GOLD)).isZero();
        assertThat(hasMailbox()).isFalse();
    }

    @Test
    void returnsLotWithoutBid() {
        world.advanceTicks(199);
        assertThat(countLots(SELLER_ID)).isZero();

        world.advanceTicks(1);
        assertThat(countLots(SELLER_ID)).isEqualTo(1);
    }

    @Test
    void keepsPaymentUntilSellerHasRoom() {
        ItemStack stone = ItemStack.of(NaturalBlocks.STONE, 36 * 64);
        world.giveItems(SELLER_ID, stone);
        placeBid(2, 7);
        world.advanceTicks(200);
        world.runAction(createActor(SELLER_ID), AuctionPlugin.COLLECT_ACTION_ID, new byte[0]);
        assertThat(world.countPlayerItems(SELLER_ID, GOLD)).isZero();

        world.update(transaction -> transaction.getInventory(SELLER_ID).moveItems(stone, transaction.getInventory(4)));
        world.runAction(createActor(SELLER_ID), AuctionPlugin.COLLECT_ACTION_ID, new byte[0]);

        assertThat(world.countPlayerItems(SELLER_ID, GOLD)).isEqualTo(7);
    }

    @Test
    void limitsOpenAuctionsOfEachSeller() {
        ItemStack stone = ItemStack.of(NaturalBlocks.STONE, 1);
        for (int openCount = 1; openCount < OpenAuction.MAX_OPEN_AUCTION_COUNT; openCount++) {
            world.giveItems(SELLER_ID, stone);
            assertThat(offerFirstSlot(SELLER_ID)).isEqualTo(Outcome.SAVED);
        }
        world.giveItems(SELLER_ID, stone);

        assertThat(offerFirstSlot(SELLER_ID).reason()).startsWith("too many open auctions");
        assertThat(offerFirstSlot(2)).isEqualTo(Outcome.SAVED);
        world.advanceTicks(200);
        assertThat(offerFirstSlot(SELLER_ID)).isEqualTo(Outcome.SAVED);
    }

    @Test
    void reusesNoIdOfAnAuctionThatAnUndoHasRemoved() {
        world.update(transaction -> {
            transaction
                    .removeRecord(Auction.getRecordName(auction.id()))
                    .forEach(transaction.getInventory(SELLER_ID)::addItems);
            transaction.removeRecord(Auction.INDEX_NAME);
        });

        assertThat(offerFirstSlot(3)).isEqualTo(Outcome.SAVED);

        assertThat(placeBid(2, 9).reason()).startsWith("no record");
    }

    /** An unreadable record fails its step in the same way as a player whom an undo has paused. */
    @Test
    void settlesAuctionsBetweenOnesWhoseStepsFail() {
        offerFirstSlot(2);
        offerFirstSlot(3);
        long lastId = Auction.readFrom(ByteBuffer.wrap(world.getLastReply())).id();
        world.update(transaction -> Stream.of(auction.id(), lastId)
                .forEach(id -> transaction
                        .getRecord(Auction.getRecordName(id))
                        .getData()
                        .setValue("state", new byte[1])));
        assertThat(world.countPlayerItems(2, GOLD)).isZero();

        world.advanceTicks(200 + 60 * 20);

        assertThat(world.countPlayerItems(2, GOLD)).isEqualTo(20);
        assertThat(world.countPlayerItems(3, GOLD)).isZero();
    }

    @Test
    void attributesSettlementToNoPlayer() {
        assertThat(new SettleAuctions().findOwner(new byte[0])).hasValue(0);
    }

    @Test
    void collectsThousandsOfRefunds() {
        world.giveItems(4, ItemStack.of(NaturalBlocks.STONE, 36 * 64));
        for (int batchIndex = 0; batchIndex < 400; batchIndex++) {
            world.update(transaction -> {
                transaction.declareCreated(ItemStack.of(GOLD, 100));
                for (int index = 0; index < 100; index++) {
                    Mailbox.deliverItems(transaction, 4, ItemStack.of(GOLD, 1));
                }
            });
        }
        destroyItems(4, ItemStack.of(NaturalBlocks.STONE, 36 * 64));

        assertThat(collectItems(4)).isEqualTo(Outcome.SAVED);
        assertThat(world.countPlayerItems(4, GOLD)).isEqualTo(36 * 64);
    }

    @Test
    void collectsUniqueItemsFromSeveralPages() {
        int expectedCount = 4200;
        for (int index = 0; index < expectedCount; index++) {
            world.update(transaction -> Mailbox.deliverItems(transaction, 4, transaction.createUniqueItem(20_001)));
        }

        var collectedItems = new HashSet<ItemStack>();
        for (int round = 0; round < expectedCount / 36 + 3; round++) {
            for (ItemStack item : world.query(transaction -> IntStream.range(
                            0, transaction.getInventory(4).getUsedSlotCount())
                    .mapToObj(transaction.getInventory(4)::getSlot)
                    .toList())) {
                collectedItems.add(item);
                destroyItems(4, item);
            }
            collectItems(4);
        }

        assertThat(collectedItems).hasSize(expectedCount);
    }

    @Test
    void settlesIntoStoredMailboxWithMissingContainer() {
        ItemStack stone = ItemStack.of(NaturalBlocks.STONE, 36 * 64);
        world.giveItems(SELLER_ID, stone);
        world.update(transaction -> transaction
                .getInventory(3)
                .moveItems(
                        ItemStack.of(GOLD, 2),
                        transaction
                                .createRecord("auction/mailbox/1")
                                .createContainer("1", new ContainerSpec(1, 2, SELLER_ID))));
        placeBid(2, 7);

        world.advanceTicks(200);
        destroyItems(SELLER_ID, stone);
        collectItems(SELLER_ID);

        assertThat(countLots(2)).isEqualTo(1);
        assertThat(world.countPlayerItems(SELLER_ID, GOLD)).isEqualTo(9);
    }

    @Test
    void cancelsSaleWhoseEscrowLacksPayment() {
        placeBid(2, 7);
        world.update(transaction -> transaction
                .getRecord(Auction.getRecordName(auction.id()))
                .getContainer(Auction.ESCROW)
                .moveItems(ItemStack.of(GOLD, 5), transaction.getInventory(3)));

        world.advanceTicks(200);

        assertThat(countLots(SELLER_ID)).isEqualTo(1);
        assertThat(world.countPlayerItems(2, GOLD)).isEqualTo(15);
    }

    @Test
    void restartsRemovedSettlementMachine() {
        world.update(transaction -> transaction.removeMachine(new BlockPosition(0, 0, 0)));

        offerFirstSlot(2);
        world.advanceTicks(200);

        assertThat(countLots(SELLER_ID)).isEqualTo(1);
    }

    @Test
    void vetoesRemovalOfSettlementMachine() {
        var sharedWorld = new TestWorld(
                new AuctionPlugin(),
                registry -> registry.addAction(2000, new Rule<byte[], ActionTransaction>() {
                    @Override
                    public byte[] decodePayload(byte[] payload) {
                        return payload;
                    }

                    @Override
                    public void apply(byte[] payload, ActionTransaction transaction) {
                        transaction.removeMachine(new BlockPosition(0, 0, 0));
                    }
                }));
        sharedWorld.update(SettleAuctions::startMachine);

        assertThat(sharedWorld.runAction(createActor(2), 2000, new byte[0]).reason())
                .startsWith("machine settles auctions");
    }

    private boolean hasMailbox() {
        return world.query(transaction ->
                transaction.findRecord("auction/mailbox/" + SELLER_ID + "/0").isPresent());
    }

    private Outcome collectItems(long playerId) {
        return world.runAction(createActor(playerId), AuctionPlugin.COLLECT_ACTION_ID, new byte[0]);
    }

    private void destroyItems(long playerId, ItemStack items) {
        world.update(transaction -> {
            transaction.getInventory(playerId).removeItems(items);
            transaction.declareDestroyed(items);
        });
    }

    private Outcome offerFirstSlot(long playerId) {
        byte[] offer = ByteBuffer.allocate(12).putInt(0).putInt(5).putInt(10).array();
        return world.runAction(createActor(playerId), AuctionPlugin.OPEN_ACTION_ID, offer);
    }

    private long countLots(long playerId) {
        return world.query(transaction -> transaction.getInventory(playerId).countItems(auction.lot()));
    }

    private byte[] listAuctions() {
        return world.runQuery(createActor(2), AuctionPlugin.LIST_QUERY_ID, new byte[4]);
    }

    private Outcome placeBid(long playerId, int price) {
        return world.runAction(
                createActor(playerId),
                AuctionPlugin.BID_ACTION_ID,
                ByteBuffer.allocate(12).putLong(auction.id()).putInt(price).array());
    }

    private static Actor createActor(long playerId) {
        return new Actor(playerId, new BlockPosition(0, 210, 0), List.of());
    }
}
