package dev.wildhearth.client;

import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import org.jspecify.annotations.Nullable;

/** A part of the view that has a version of its own, and so can include an edit earlier or later than the others. */
sealed interface ViewPart {
    ViewPart INVENTORY = new Inventory();

    /** Its version is the last sequence number that it includes. */
    record Inventory() implements ViewPart {}

    /** The blocks of a chunk. */
    record Blocks(int chunkX, int chunkZ) implements ViewPart {}

    /** The slots of a container. */
    record Container(Position position) implements ViewPart {}

    static ViewPart ofBlock(Position position) {
        return new Blocks(position.getX() / BlockPosition.CHUNK_SIDE, position.getZ() / BlockPosition.CHUNK_SIDE);
    }

    static ViewPart ofSlots(@Nullable Position container) {
        return container == null ? INVENTORY : new Container(container);
    }
}
