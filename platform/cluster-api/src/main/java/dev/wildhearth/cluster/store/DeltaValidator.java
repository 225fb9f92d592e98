package dev.wildhearth.cluster.store;

import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntMaps;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** Decides whether a delta fits a resource before anything changes, so that a conflict leaves no partial edit. */
public final class DeltaValidator {
    private DeltaValidator() {}

    /** Returns whether {@link Resource#apply(ResourceDelta)} would succeed. */
    public static boolean canApply(Resource resource, ResourceDelta delta) {
        if (delta.version() != resource.getVersion() + 1) {
            return false;
        }
        long lastSequenceNumber = resource instanceof PlayerRecord player ? player.getLastSequenceNumber() : 0;
        // By container key, for the containers that the delta has set so far. A removed one has 0 slots.
        Int2IntMap changedSlotCounts = Int2IntMaps.EMPTY_MAP;
        for (Mutation mutation : delta.mutations()) {
            if (mutation instanceof Mutation.SetContainer change) {
                changedSlotCounts = changedSlotCounts.isEmpty() ? new Int2IntOpenHashMap(2) : changedSlotCounts;
                changedSlotCounts.put(change.containerKey(), (int)
                        change.spec().map(ContainerSpec::slotCount).orElse(0));
            } else if (mutation instanceof Mutation.SetSlot slot
                    && slot.slotIndex() >= countSlots(resource, slot.containerKey(), changedSlotCounts)) {
                return false;
            } else if (mutation instanceof Mutation.RecordOutcome outcome
                    && outcome.sequenceNumber() != ++lastSequenceNumber) {
                return false;
            }
        }
        return true;
    }

    /** Returns 0 if the container is absent. */
    private static int countSlots(Resource resource, int containerKey, Int2IntMap changedSlotCounts) {
        if (changedSlotCounts.containsKey(containerKey)) {
            return changedSlotCounts.get(containerKey);
        }
        Container container = resource.getContainer(containerKey);
        return container == null ? 0 : container.getSpec().slotCount();
    }
}
