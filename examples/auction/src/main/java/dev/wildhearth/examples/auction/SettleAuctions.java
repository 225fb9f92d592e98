package dev.wildhearth.examples.auction;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.MachineTransaction;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;
import java.util.List;

/** One machine that ends the auctions that are due, whether or not their players are online. */
final class SettleAuctions implements Rule<byte[], MachineTransaction> {
    /** In the bedrock, which no player can break. */
    private static final BlockPosition POSITION = new BlockPosition(0, 0, 0);

    private static final int PERIOD_TICKS = 20;
    private static final int MAX_AUCTIONS_PER_STEP = 16;

    static void startMachine(Transaction transaction) {
        transaction.setMachine(
                POSITION,
                new Machine(
                        AuctionPlugin.SETTLEMENT_RULE_ID,
                        "auction",
                        new Machine.Schedule(PERIOD_TICKS, 0),
                        new byte[0]));
    }

    @Override
    public byte[] decodePayload(byte[] payload) {
        return payload;
    }

    @Override
    public void apply(byte[] payload, MachineTransaction transaction) {
        CustomData index = transaction.getRecord(Auction.INDEX_NAME).getData();
        String firstOpenKey = Auction.getFirstIndexKey(transaction.getWallClockMillis() + 1);
        List<String> dueKeys = index.listKeys(Auction.INDEX_KEY_PREFIX).stream()
                .takeWhile(key -> key.compareTo(firstOpenKey) < 0)
                .limit(MAX_AUCTIONS_PER_STEP)
                .toList();
        for (String key : dueKeys) {
            index.removeValue(key);
            settleAuction(Auction.getRecordName(Auction.parseId(key)), index, transaction);
        }
    }

    /** The engine checks that the deliveries equal what the removed record held. */
    private static void settleAuction(String recordName, CustomData index, Transaction transaction) {
        Auction auction = Auction.loadFrom(transaction.getRecord(recordName));
        index.removeValue(auction.getSellerKey());
        transaction.removeRecord(recordName);
        if (auction.bidderId() == 0) {
            Mailbox.deliverItems(transaction, auction.sellerId(), auction.lot());
        } else {
            Mailbox.deliverItems(transaction, auction.sellerId(), auction.getPayment());
            Mailbox.deliverItems(transaction, auction.bidderId(), auction.lot());
            transaction.sendMessage(
                    Audience.ofPlayer(auction.bidderId()), AuctionPlugin.ENDED_TOPIC, auction.toBytes());
        }
        transaction.sendMessage(Audience.ofPlayer(auction.sellerId()), AuctionPlugin.ENDED_TOPIC, auction.toBytes());
    }
}
