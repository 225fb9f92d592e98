package dev.wildhearth.examples.auction;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;

/** Holds the deliveries that did not fit a player's inventory. The action, without a payload, collects those that fit. */
final class Mailbox implements Rule<byte[], ActionTransaction> {
    /** Never rejects for lack of room, so a full inventory cannot block a bid or a settlement. */
    static void deliverItems(Transaction transaction, long playerId, ItemStack items) {
        if (!transaction.getInventory(playerId).tryAddItems(items)) {
            NamedRecord mailbox = transaction.getOrCreateRecord(getRecordName(playerId));
            mailbox.createContainer(
                            Integer.toString(mailbox.listContainers().size()),
                            new ContainerSpec(1, items.count(), playerId))
                    .addItems(items);
        }
    }

    @Override
    public byte[] decodePayload(byte[] payload) {
        return payload;
    }

    @Override
    public void apply(byte[] payload, ActionTransaction transaction) {
        long playerId = transaction.getActor().playerId();
        Inventory inventory = transaction.getActorInventory();
        for (ItemStack items : transaction.removeRecord(getRecordName(playerId))) {
            int remainingCount = items.count();
            for (int count = Integer.highestOneBit(remainingCount); count > 0; count /= 2) {
                if (count <= remainingCount && inventory.tryAddItems(items.withCount(count))) {
                    remainingCount -= count;
                }
            }
            deliverItems(transaction, playerId, items.withCount(remainingCount));
        }
    }

    private static String getRecordName(long playerId) {
        return "auction/mailbox/" + playerId;
    }
}
