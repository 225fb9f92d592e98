package dev.wildhearth.examples.shop;

import dev.wildhearth.world.BlockPosition;
import java.nio.ByteBuffer;

/** An item for sale in a chest. As a payload it is five big-endian 32-bit integers: x, y, z, item type and price. */
record Listing(BlockPosition chest, int itemType, int unitPrice) {
    static Listing read(ByteBuffer payload) {
        var chest = new BlockPosition(payload.getInt(), payload.getInt(), payload.getInt());
        return new Listing(chest, payload.getInt(), payload.getInt());
    }

    /** Returns the key in the chunk's custom data. */
    String getKey() {
        return "shop/" + chest.getBlockIndex() + "/" + itemType;
    }

    /** The seller is part of the terms, so that a listing does not apply to another player's later chest. */
    byte[] encodeTerms(long sellerId) {
        return ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(sellerId)
                .putInt(unitPrice)
                .array();
    }
}
