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

    /** Appends the value of {@link #toSlot} as a field, without creating it. */
    static void writeSlot(FrameBuilder output, int fieldNumber, int slotIndex, ItemStack stack) {
        int slotOffset = output.startMessage(fieldNumber);
        output.appendVarint(Slot.INDEX_FIELD_NUMBER, slotIndex);
        if (!stack.isEmpty()) {
            int itemsOffset = output.startMessage(Slot.ITEMS_FIELD_NUMBER);
            output.appendVarint(Items.TYPE_FIELD_NUMBER, Integer.toUnsignedLong(stack.type()));
            output.appendVarint(Items.COUNT_FIELD_NUMBER, stack.count());
            if (stack.uniqueId() != 0) {
                output.appendVarint(Items.UNIQUE_ID_FIELD_NUMBER, stack.uniqueId());
            }
            output.finishMessageUnlessEmpty(itemsOffset);
        }
        output.finishMessageUnlessEmpty(slotOffset);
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
