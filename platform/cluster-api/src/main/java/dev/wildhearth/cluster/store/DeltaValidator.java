package dev.wildhearth.cluster.store;

import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceDelta;
import java.util.List;

/** Decides whether a delta fits a resource before anything changes, so that a conflict leaves no partial edit. */
public final class DeltaValidator {
    private DeltaValidator() {}

    /** Returns whether {@link Resource#apply(ResourceDelta)} would succeed. */
    public static boolean canApply(Resource resource, ResourceDelta delta) {
        if (delta.version() != resource.getVersion() + 1) {
            return false;
        }
        List<Mutation> mutations = delta.mutations();
        long lastSequenceNumber = resource instanceof PlayerRecord player ? player.getLastSequenceNumber() : 0;
        boolean hasChangedContainer = false;
        for (int index = 0; index < mutations.size(); index++) {
            Mutation mutation = mutations.get(index);
            hasChangedContainer |= mutation instanceof Mutation.SetContainer;
            if (mutation instanceof Mutation.SetSlot slot
                    && slot.slotIndex()
                            >= countSlots(resource, slot.containerKey(), mutations, hasChangedContainer ? index : 0)) {
                return false;
            }
            if (mutation instanceof Mutation.RecordOutcome outcome
                    && outcome.sequenceNumber() != ++lastSequenceNumber) {
                return false;
            }
        }
        return true;
    }

    /** Returns the slot count of a container after the first {@code mutationCount} mutations, or 0 if it is absent. */
    private static int countSlots(Resource resource, int containerKey, List<Mutation> mutations, int mutationCount) {
        for (int index = mutationCount - 1; index >= 0; index--) {
            if (mutations.get(index) instanceof Mutation.SetContainer change && change.containerKey() == containerKey) {
                return change.spec().map(ContainerSpec::slotCount).orElse(0);
            }
        }
        Container container = resource.getContainer(containerKey);
        return container == null ? 0 : container.getSpec().slotCount();
    }
}
