package dev.wildhearth.examples.survival;

import dev.wildhearth.api.CustomData;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.ItemStack;
import java.nio.ByteBuffer;

/** Encodes and checks the values that clients and rules exchange. */
final class Payloads {
    private Payloads() {}

    static ByteBuffer wrapPayload(byte[] payload, int expectedBytes) {
        if (payload.length != expectedBytes) {
            throw new RejectionException(
                    "wrong payload size: sizeBytes=%d expectedBytes=%d".formatted(payload.length, expectedBytes));
        }
        return ByteBuffer.wrap(payload);
    }

    static byte[] encodeLong(long value) {
        return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
    }

    /** Returns 0 if {@code key} is absent. */
    static long readLong(CustomData data, String key) {
        byte[] value = data.getValue(key);
        return value.length == 0 ? 0 : ByteBuffer.wrap(value).getLong();
    }

    /** Returns the stack in a slot that a client has named, or rejects the edit. */
    static ItemStack getStack(Inventory inventory, int slotIndex) {
        if (slotIndex < 0
                || slotIndex >= inventory.getUsedSlotCount()
                || inventory.getSlot(slotIndex).isEmpty()) {
            throw new RejectionException("slot is empty: slotIndex=" + slotIndex);
        }
        return inventory.getSlot(slotIndex);
    }
}
