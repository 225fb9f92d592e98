package dev.wildhearth.examples.auction;

import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import java.nio.ByteBuffer;

/**
 * Holds the deliveries that did not fit a player's inventory. The action, without a payload, collects those that fit.
 * A mailbox is a stack of pages, each a record with one container, so it never reaches a record's size limit.
 */
final class Mailbox implements Rule<byte[], ActionTransaction> {
    private static final String ITEMS = "items";
    private static final int PAGE_SLOT_COUNT = 4096;

    /** An entry of page 0. It is absent while that is the only page. */
    private static final String LAST_PAGE_KEY = "last_page";

    /** Bounds one collection from a mailbox of format 1, which has a container for each delivery. */
    private static final int MAX_COLLECTED_CONTAINER_COUNT = 256;

    /** Never rejects for lack of room, so a full inventory cannot block a bid or a settlement. */
    static void deliverItems(Transaction transaction, long playerId, ItemStack items) {
        // An erased player's open auctions and bids still end as usual, but must not create another mailbox.
        if (transaction.isPlayerErased(playerId)) {
            transaction.declareDestroyed(items);
            return;
        }
        if (transaction.getInventory(playerId).tryAddItems(items)) {
            return;
        }
        int pageIndex = readLastPageIndex(transaction, playerId);
        ItemStack remainder = addFittingItems(openPage(transaction, playerId, pageIndex), items);
        while (!remainder.isEmpty()) {
            writeLastPageIndex(transaction, playerId, ++pageIndex);
            remainder = addFittingItems(openPage(transaction, playerId, pageIndex), remainder);
        }
    }

    /** Removes the mailbox of a player who is being erased, with its items. */
    static void destroyMailbox(ActionTransaction transaction) {
        long playerId = transaction.getActor().playerId();
        destroyRecord(transaction, getRecordName(playerId));
        for (int pageIndex = readLastPageIndex(transaction, playerId); pageIndex >= 0; pageIndex--) {
            destroyRecord(transaction, getPageName(playerId, pageIndex));
        }
    }

    @Override
    public byte[] decodePayload(byte[] payload) {
        return payload;
    }

    @Override
    public void apply(byte[] payload, ActionTransaction transaction) {
        long playerId = transaction.getActor().playerId();
        collectRecord(transaction, getRecordName(playerId));
        int pageIndex = readLastPageIndex(transaction, playerId);
        while (collectRecord(transaction, getPageName(playerId, pageIndex)) && pageIndex > 0) {
            writeLastPageIndex(transaction, playerId, --pageIndex);
        }
    }

    /** Moves what fits to the actor's inventory. Returns whether nothing remains, in which case the record is removed. */
    private static boolean collectRecord(ActionTransaction transaction, String recordName) {
        NamedRecord source = transaction.findRecord(recordName).orElse(null);
        if (source == null) {
            return true;
        }
        for (String name : source.listContainers().stream()
                .limit(MAX_COLLECTED_CONTAINER_COUNT)
                .toList()) {
            Inventory container = source.getContainer(name);
            collectContainer(container, transaction.getActorInventory());
            if (container.getUsedSlotCount() == 0) {
                source.removeContainer(name);
            }
        }
        boolean isEmpty = source.listContainers().isEmpty();
        if (isEmpty) {
            transaction.removeRecord(recordName);
        }
        return isEmpty;
    }

    private static void destroyRecord(Transaction transaction, String recordName) {
        if (transaction.findRecord(recordName).isPresent()) {
            transaction.removeRecord(recordName).forEach(transaction::declareDestroyed);
        }
    }

    private static void collectContainer(Inventory source, Inventory target) {
        for (int slotIndex = source.getUsedSlotCount() - 1; slotIndex >= 0; slotIndex--) {
            ItemStack items = source.getSlot(slotIndex);
            ItemStack remainder = addFittingItems(target, items);
            if (remainder.count() < items.count()) {
                source.setSlot(slotIndex, remainder);
            }
        }
    }

    /** Returns the items that did not fit. */
    private static ItemStack addFittingItems(Inventory target, ItemStack items) {
        if (target.tryAddItems(items)) {
            return ItemStack.EMPTY;
        }
        int remainingCount = items.count();
        for (int count = Integer.highestOneBit(remainingCount - 1); count > 0; count /= 2) {
            if (count <= remainingCount && target.tryAddItems(items.withCount(count))) {
                remainingCount -= count;
            }
        }
        return items.withCount(remainingCount);
    }

    private static Inventory openPage(Transaction transaction, long playerId, int pageIndex) {
        NamedRecord page = transaction.getOrCreateRecord(getPageName(playerId, pageIndex));
        return page.findContainer(ITEMS)
                .orElseGet(() ->
                        page.createContainer(ITEMS, new ContainerSpec(PAGE_SLOT_COUNT, Integer.MAX_VALUE, playerId)));
    }

    private static int readLastPageIndex(Transaction transaction, long playerId) {
        return transaction
                .findRecord(getPageName(playerId, 0))
                .map(page -> ByteBuffer.wrap(page.getData().getValue(LAST_PAGE_KEY)))
                .filter(ByteBuffer::hasRemaining)
                .map(ByteBuffer::getInt)
                .orElse(0);
    }

    private static void writeLastPageIndex(Transaction transaction, long playerId, int pageIndex) {
        byte[] value = pageIndex == 0
                ? new byte[0]
                : ByteBuffer.allocate(Integer.BYTES).putInt(pageIndex).array();
        transaction.getOrCreateRecord(getPageName(playerId, 0)).getData().setValue(LAST_PAGE_KEY, value);
    }

    private static String getPageName(long playerId, int pageIndex) {
        return getRecordName(playerId) + "/" + pageIndex;
    }

    /** Returns the name of the player's mailbox of format 1, which is only collected. */
    private static String getRecordName(long playerId) {
        return "auction/mailbox/" + playerId;
    }
}
