package dev.wildhearth.examples.shop;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.world.ItemStack;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Buys from a listing. The payload repeats the price, so that the buyer never pays one that has just changed. */
final class BuyItems implements Rule<BuyItems.Order, ActionTransaction> {
    record Order(Listing listing, int count) {}

    @Override
    public Order decodePayload(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        return new Order(Listing.read(buffer), buffer.getInt());
    }

    @Override
    public void authorize(Order order, Authorization authorization) {
        authorization.requireReach(order.listing().chest());
    }

    @Override
    public void declareResources(Order order, ResourceDeclaration resources) {
        resources.addChunk(order.listing().chest());
    }

    @Override
    public void apply(Order order, ActionTransaction transaction) {
        Listing listing = order.listing();
        Inventory chest = transaction.getContainer(listing.chest());
        Listing.migrateListings(listing.chest(), transaction);
        byte[] terms = transaction.getBlockData(listing.chest()).getValue(listing.getKey());
        if (!Arrays.equals(terms, listing.encodeTerms(chest.getSpec().ownerId()))) {
            throw new RejectionException("not for sale at this price: unitPrice=" + listing.unitPrice());
        }
        Inventory buyer = transaction.getActorInventory();
        var goods = ItemStack.of(listing.itemType(), order.count());
        var payment = ItemStack.of(ShopPlugin.COIN, Math.multiplyExact(listing.unitPrice(), order.count()));
        // The buyer pays first, so a rejection tells only a buyer who can afford the goods that the chest lacks them.
        buyer.removeItems(payment);
        chest.moveItems(goods, buyer);
        chest.addItems(payment);
    }
}
