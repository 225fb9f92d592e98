package dev.wildhearth.gateway.view;

import dev.wildhearth.protocol.Items;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.Slot;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ItemStack;
import java.util.ArrayList;
import java.util.List;

/** Converts values of the world model to messages of the player protocol. */
public final class WireValues {
    private WireValues() {}

    public static Position toPosition(BlockPosition position) {
        return Position.newBuilder()
                .setX(position.x())
                .setY(position.y())
                .setZ(position.z())
                .build();
    }

    static Slot toSlot(int slotIndex, ItemStack stack) {
        Slot.Builder slot = Slot.newBuilder().setIndex(slotIndex);
        if (!stack.isEmpty()) {
            slot.setItems(Items.newBuilder()
                    .setType(stack.type())
                    .setCount(stack.count())
                    .setUniqueId(stack.uniqueId()));
        }
        return slot.build();
    }

    static List<Slot> toOccupiedSlots(Container container) {
        var slots = new ArrayList<Slot>();
        for (int slotIndex = 0; slotIndex < container.getSpec().slotCount(); slotIndex++) {
            ItemStack stack = container.getSlot(slotIndex);
            if (!stack.isEmpty()) {
                slots.add(toSlot(slotIndex, stack));
            }
        }
        return slots;
    }
}
