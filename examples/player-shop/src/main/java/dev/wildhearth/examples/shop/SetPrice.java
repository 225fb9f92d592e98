package dev.wildhearth.examples.shop;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.Rule;
import java.nio.ByteBuffer;

/** Lists an item in the player's own chest. A price of 0 or less removes the listing. */
final class SetPrice implements Rule<Listing, ActionTransaction> {
    static final int MAX_LISTING_COUNT = 27;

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
        Listing.migrateListings(listing.chest(), transaction);
        CustomData chestData = transaction.getBlockData(listing.chest());
        if (listing.unitPrice() > 0) {
            if (chestData.getValue(listing.getKey()).length == 0
                    && chestData.listKeys(Listing.KEY_PREFIX).size() >= MAX_LISTING_COUNT) {
                throw new RejectionException("chest has too many listings: maxListingCount=" + MAX_LISTING_COUNT);
            }
            chestData.setValue(listing.getKey(), listing.encodeTerms(sellerId));
        } else {
            chestData.removeValue(listing.getKey());
        }
    }
}
