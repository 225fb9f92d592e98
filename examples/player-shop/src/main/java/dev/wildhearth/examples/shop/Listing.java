package dev.wildhearth.examples.shop;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;

/** An item for sale in a chest. As a payload it is five big-endian 32-bit integers: x, y, z, item type and price. */
record Listing(BlockPosition chest, int itemType, int unitPrice) {
    static final String KEY_PREFIX = "shop/";

    /** Keeps a migration within the limits of one edit. The next edit continues it. */
    private static final int MAX_MIGRATED_COUNT = 4096;

    static Listing read(ByteBuffer payload) {
        var chest = new BlockPosition(payload.getInt(), payload.getInt(), payload.getInt());
        return new Listing(chest, payload.getInt(), payload.getInt());
    }

    /** Returns the key in the chest's block data, which is removed with the chest. */
    String getKey() {
        return KEY_PREFIX + itemType;
    }

    /** Moves the listings that the first version stored in the chunk's custom data to their chests, and drops the others. */
    static void migrateListings(BlockPosition position, Transaction transaction) {
        CustomData chunkData = transaction.getChunkData(position);
        for (String key : chunkData.listKeys(KEY_PREFIX).stream()
                .limit(MAX_MIGRATED_COUNT)
                .toList()) {
            int separatorIndex = key.lastIndexOf('/');
            int blockIndex = Integer.parseInt(key.substring(KEY_PREFIX.length(), separatorIndex));
            var chest = BlockPosition.ofBlockIndex(position.getChunkId(), blockIndex);
            byte[] terms = chunkData.getValue(key);
            chunkData.removeValue(key);
            String newKey = KEY_PREFIX + key.substring(separatorIndex + 1);
            if (transaction.findContainer(chest).isPresent()
                    && transaction.getBlockData(chest).getValue(newKey).length == 0) {
                transaction.getBlockData(chest).setValue(newKey, terms);
            }
        }
    }

    /** The seller is part of the terms, so that a listing does not apply to another player's later chest. */
    byte[] encodeTerms(long sellerId) {
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(sellerId)
                .putInt(unitPrice)
                .array();
    }
}
