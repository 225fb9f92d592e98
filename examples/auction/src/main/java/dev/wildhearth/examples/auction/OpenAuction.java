package dev.wildhearth.examples.auction;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.ContainerSpec;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;

/** Puts a slot of the inventory in escrow. The payload is three 32-bit integers, and the reply the {@link Auction}. */
final class OpenAuction implements Rule<OpenAuction.Offer, ActionTransaction> {
    /** Per seller, so that one player cannot fill the index record. */
    static final int MAX_OPEN_AUCTION_COUNT = 8;

    private static final int MAX_DURATION_SECONDS = 7 * 86_400;
    private static final ContainerSpec ESCROW_SPEC = new ContainerSpec(2, Integer.MAX_VALUE, ContainerSpec.NO_OWNER);

    /** The index entry with the id of the last auction whose opening restarted the settlement machine. */
    private static final String RESTART_KEY = "restart";

    record Offer(int slotIndex, int minPrice, int durationSeconds) {
        Offer {
            if (slotIndex < 0 || minPrice < 1 || durationSeconds < 1 || durationSeconds > MAX_DURATION_SECONDS) {
                throw new RejectionException("invalid offer: slotIndex=%d minPrice=%d durationSeconds=%d"
                        .formatted(slotIndex, minPrice, durationSeconds));
            }
        }
    }

    @Override
    public Offer decodePayload(byte[] payload) throws IOException {
        var input = new DataInputStream(new ByteArrayInputStream(payload));
        return new Offer(input.readInt(), input.readInt(), input.readInt());
    }

    @Override
    public void apply(Offer offer, ActionTransaction transaction) {
        Inventory inventory = transaction.getActorInventory();
        if (offer.slotIndex() >= inventory.getUsedSlotCount()
                || inventory.getSlot(offer.slotIndex()).isEmpty()) {
            throw new RejectionException("slot is empty: slotIndex=" + offer.slotIndex());
        }
        boolean hasIndex = transaction.findRecord(Auction.INDEX_NAME).isPresent();
        if (!hasIndex) {
            transaction.createRecord(Auction.INDEX_NAME);
        }
        boolean isRestart = SettleAuctions.startMachine(transaction) && hasIndex;
        CustomData index = transaction.getRecord(Auction.INDEX_NAME).getData();
        var auction = new Auction(
                computeAuctionId(transaction),
                transaction.getActor().playerId(),
                inventory.getSlot(offer.slotIndex()),
                Auction.getWorldMillis(transaction) + 1000L * offer.durationSeconds(),
                0,
                offer.minPrice());
        if (index.listKeys(auction.getSellerKeyPrefix()).size() >= MAX_OPEN_AUCTION_COUNT) {
            throw new RejectionException("too many open auctions: maxOpenAuctionCount=" + MAX_OPEN_AUCTION_COUNT);
        }
        index.setValue(auction.getSellerKey(), new byte[1]);
        index.setValue(auction.getIndexKey(), new byte[1]);
        // The write of an equal value keeps an undo of the restart from removing the machine that this auction needs.
        // The opening that created the index needs no entry, because it is reverted only if the index becomes empty.
        byte[] restartId = isRestart
                ? ByteBuffer.allocate(Long.BYTES).putLong(auction.id()).array()
                : index.getValue(RESTART_KEY);
        if (restartId.length > 0) {
            index.setValue(RESTART_KEY, restartId);
        }

        NamedRecord auctionRecord = transaction.createRecord(Auction.getRecordName(auction.id()));
        inventory.moveItems(auction.lot(), auctionRecord.createContainer(Auction.ESCROW, ESCROW_SPEC));
        auction.saveTo(auctionRecord);
        transaction.setReply(auction.toBytes());
    }

    /** An undo would lower a stored counter, and a delayed bid could then buy another lot. Sequence numbers stay,
     * but recur after an accepted rollback, which the tick does not. */
    private static long computeAuctionId(ActionTransaction transaction) {
        UUID hash = UUID.nameUUIDFromBytes(ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(transaction.getActor().playerId())
                .putLong(transaction.getSequenceNumber())
                .putLong(transaction.getCurrentTick())
                .array());
        return (hash.getMostSignificantBits() ^ hash.getLeastSignificantBits()) & Long.MAX_VALUE;
    }
}
