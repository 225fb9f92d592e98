package dev.wildhearth.examples.auction;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.Audience;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;

/** Puts a bid in escrow, and refunds the previous one. The payload is a 64-bit auction id and a 32-bit price. */
final class PlaceBid implements Rule<PlaceBid.Bid, ActionTransaction> {
    record Bid(long auctionId, int price) {}

    @Override
    public Bid decodePayload(byte[] payload) throws IOException {
        var input = new DataInputStream(new ByteArrayInputStream(payload));
        return new Bid(input.readLong(), input.readInt());
    }

    @Override
    public void declareResources(Bid bid, ResourceDeclaration resources) {
        resources.addRecord(Auction.getRecordName(bid.auctionId()));
    }

    @Override
    public void apply(Bid bid, ActionTransaction transaction) {
        NamedRecord auctionRecord = transaction.getRecord(Auction.getRecordName(bid.auctionId()));
        Auction previous = Auction.loadFrom(auctionRecord);
        if (Auction.getWorldMillis(transaction) >= previous.endMillis()) {
            throw new RejectionException("auction has ended: auctionId=" + bid.auctionId());
        }
        long minPrice = previous.price() + (previous.bidderId() == 0 ? 0L : 1L);
        if (bid.price() < minPrice) {
            throw new RejectionException("bid is too low: price=" + bid.price() + " minPrice=" + minPrice);
        }
        var auction = new Auction(
                previous.id(),
                previous.sellerId(),
                previous.lot(),
                previous.endMillis(),
                transaction.getActor().playerId(),
                bid.price());
        Inventory escrow = auctionRecord.getContainer(Auction.ESCROW);
        if (previous.bidderId() != 0) {
            escrow.removeItems(previous.getPayment());
            Mailbox.deliverItems(transaction, previous.bidderId(), previous.getPayment());
            transaction.sendMessage(
                    Audience.ofPlayer(previous.bidderId()), AuctionPlugin.OUTBID_TOPIC, auction.toBytes());
        }
        transaction.getActorInventory().moveItems(auction.getPayment(), escrow);
        auction.saveTo(auctionRecord);
    }
}
