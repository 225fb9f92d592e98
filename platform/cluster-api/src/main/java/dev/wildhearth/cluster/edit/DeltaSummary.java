package dev.wildhearth.cluster.edit;

import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.util.LinkedHashSet;
import java.util.List;

/** The parts of a resource that a delta changes, without their values. */
public record DeltaSummary(
        ResourceId resourceId, long version, boolean changesBlocks, boolean changesSlots, List<Integer> containerKeys) {
    public static DeltaSummary of(ResourceDelta delta) {
        boolean changesBlocks = false;
        boolean changesSlots = false;
        var containerKeys = new LinkedHashSet<Integer>();
        for (Mutation mutation : delta.mutations()) {
            switch (mutation) {
                case Mutation.SetBlock _ -> changesBlocks = true;
                case Mutation.SetSlot slot -> {
                    changesSlots = true;
                    containerKeys.add(slot.containerKey());
                }
                case Mutation.SetContainer container -> containerKeys.add(container.containerKey());
                default -> {}
            }
        }
        // Clients take each key for a block index.
        containerKeys.removeIf(EntityTable::isEntityKey);
        return new DeltaSummary(
                delta.resourceId(), delta.version(), changesBlocks, changesSlots, List.copyOf(containerKeys));
    }
}
