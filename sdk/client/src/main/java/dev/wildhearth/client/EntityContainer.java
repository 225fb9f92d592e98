package dev.wildhearth.client;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.EntityContainerUpdate;
import dev.wildhearth.protocol.Items;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entity's container as a client sees it.
 *
 * @param slots one for each slot; an empty one has a count of 0
 * @param closeReason empty if the container is open. Otherwise it has no slots.
 * @param isStale whether it is from an earlier connection, and so may lack edits even if its chunk is current
 */
public record EntityContainer(List<Items> slots, int stackLimit, String closeReason, boolean isStale) {
    public boolean isOpen() {
        return closeReason.isEmpty();
    }

    EntityContainer asStale() {
        return new EntityContainer(slots, stackLimit, closeReason, true);
    }

    static EntityContainer applyUpdate(@Nullable EntityContainer previous, EntityContainerUpdate update) {
        if (!update.getCloseReason().isEmpty()) {
            return new EntityContainer(List.of(), 0, update.getCloseReason(), false);
        }
        EntityContainer base = update.getIsSnapshot()
                ? new EntityContainer(
                        Collections.nCopies(update.getSlotCount(), Items.getDefaultInstance()),
                        update.getStackLimit(),
                        "",
                        false)
                : requireNonNull(previous);
        var slots = new ArrayList<>(base.slots);
        update.getSlotsList().forEach(slot -> slots.set(slot.getIndex(), slot.getItems()));
        return new EntityContainer(List.copyOf(slots), base.stackLimit, "", false);
    }
}
