package dev.wildhearth.examples.auction;

import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * An open auction. Each has a record of its own, so bids on different auctions do not wait for each other.
 *
 * @param endMillis a {@linkplain #getWorldMillis world time} in the record, and a Unix time in the reply of {@link ListAuctions}
 * @param price the highest bid or, while {@code bidderId} is 0, the minimum
 */
public record Auction(long id, long sellerId, ItemStack lot, long endMillis, long bidderId, int price) {
    public static final int SIZE_BYTES = 52;

    /** The record that lists the open auctions, in the order of their ends. */
    static final String INDEX_NAME = "auction/index";

    static final String INDEX_KEY_PREFIX = "end/";

    /** The container with the lot and the highest bid. */
    static final String ESCROW = "escrow";

    private static final String STATE_KEY = "state";

    public static Auction readFrom(ByteBuffer buffer) {
        return new Auction(
                buffer.getLong(),
                buffer.getLong(),
                new ItemStack(buffer.getInt(), buffer.getInt(), buffer.getLong()),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getInt());
    }

    /** Deadlines use the tick, because a step of the wall clock would settle every auction at once. */
    static long getWorldMillis(Transaction transaction) {
        return transaction.getCurrentTick() * Machine.Schedule.TICK_DURATION.toMillis();
    }

    static String getRecordName(long auctionId) {
        return "auction/" + auctionId;
    }

    static Auction loadFrom(NamedRecord auctionRecord) {
        return readFrom(ByteBuffer.wrap(auctionRecord.getData().getValue(STATE_KEY)));
    }

    /** Returns a key that precedes those of all auctions that end at {@code worldMillis} or later. */
    static String getFirstIndexKey(long worldMillis) {
        return INDEX_KEY_PREFIX + HexFormat.of().toHexDigits(worldMillis) + "/";
    }

    static long parseId(String indexKey) {
        return Long.parseLong(indexKey.substring(indexKey.lastIndexOf('/') + 1));
    }

    Auction withUnixEnd(Transaction transaction) {
        long endUnixMillis = endMillis - getWorldMillis(transaction) + transaction.getWallClockMillis();
        return new Auction(id, sellerId, lot, endUnixMillis, bidderId, price);
    }

    String getIndexKey() {
        return getFirstIndexKey(endMillis) + id;
    }

    /** Returns the prefix of the index keys that count the seller's open auctions. */
    String getSellerKeyPrefix() {
        return "seller/" + sellerId + "/";
    }

    String getSellerKey() {
        return getSellerKeyPrefix() + id;
    }

    ItemStack getPayment() {
        return ItemStack.of(AuctionPlugin.CURRENCY, price);
    }

    void saveTo(NamedRecord auctionRecord) {
        auctionRecord.getData().setValue(STATE_KEY, toBytes());
    }

    byte[] toBytes() {
        return ByteBuffer.allocate(SIZE_BYTES)
                .putLong(id)
                .putLong(sellerId)
                .putInt(lot.type())
                .putInt(lot.count())
                .putLong(lot.uniqueId())
                .putLong(endMillis)
                .putLong(bidderId)
                .putInt(price)
                .array();
    }
}
