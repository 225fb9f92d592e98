package dev.wildhearth.simulator.cluster;

import com.google.protobuf.ByteString;
import dev.wildhearth.api.ActionTransaction;
import dev.wildhearth.api.GamePlugin;
import dev.wildhearth.api.GameRegistry;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.NamedRecord;
import dev.wildhearth.api.Rule;
import dev.wildhearth.client.Action;
import dev.wildhearth.protocol.Position;
import java.nio.charset.StandardCharsets;

/** Moves stacks between inventories and a few named records, which it also creates and removes. */
public final class EscrowPlugin implements GamePlugin, Rule<String, ActionTransaction> {
    public static final int ACTION_ID = 9000;

    private static final int CONTAINER_COUNT = 3;

    /** The payload is {@code recordName}. */
    public static Action createAction(String recordName, Position anchor) {
        return new Action(ACTION_ID, ByteString.copyFromUtf8(recordName), anchor);
    }

    @Override
    public void registerRules(GameRegistry registry) {
        registry.addAction(ACTION_ID, this);
    }

    @Override
    public String decodePayload(byte[] payload) {
        return new String(payload, StandardCharsets.UTF_8);
    }

    /** Deposits the player's last stack or, if the record is full, takes all of its items. */
    @Override
    public void apply(String recordName, ActionTransaction transaction) {
        Inventory inventory = transaction.getActorInventory();
        NamedRecord escrow = transaction.getOrCreateRecord(recordName);
        int containerCount = escrow.listContainers().size();
        if (containerCount == CONTAINER_COUNT || inventory.getUsedSlotCount() == 0) {
            transaction.removeRecord(recordName).forEach(inventory::addItems);
        } else {
            inventory.moveItems(
                    inventory.getSlot(inventory.getUsedSlotCount() - 1),
                    escrow.createContainer("deposit/" + containerCount, inventory.getSpec()));
        }
        transaction.setReply(new byte[] {(byte) containerCount});
    }
}
