package dev.wildhearth.checker;

import dev.wildhearth.protocol.Items;

/** Interchangeable items of one type if {@code uniqueId} is 0; otherwise a single item. */
record Item(int type, long uniqueId) {
    static Item of(Items items) {
        return new Item(items.getType(), items.getUniqueId());
    }

    static Item ofType(int type) {
        return new Item(type, 0);
    }
}
