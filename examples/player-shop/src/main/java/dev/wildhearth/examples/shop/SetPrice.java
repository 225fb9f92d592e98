package dev.wildhearth.examples.shop;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import java.nio.ByteBuffer;

/** Lists an item in the player's own chest. A price of 0 or less removes the listing. */
final class SetPrice implements Rule<Listing, ActionTransaction> {
    @Override
    public Listing decodePayload(byte[] payload) {
        return Listing.read(ByteBuffer.wrap(payload));
    }

    @Override
    public void authorize(Listing listing, Authorization authorization) {
        authorization.requireReach(listing.chest());
    }

    @Override
    public void apply(Listing listing, ActionTransaction transaction) {
        long sellerId = transaction.getActor().playerId();
        if (transaction.openContainer(listing.chest()).getSpec().ownerId() != sellerId) {
            throw new RejectionException("a shared chest cannot be a shop: position=" + listing.chest());
        }
        CustomData chunkData = transaction.getChunkData(listing.chest());
        if (listing.unitPrice() > 0) {
            chunkData.setValue(listing.getKey(), listing.encodeTerms(sellerId));
        } else {
            chunkData.removeValue(listing.getKey());
        }
    }
}
