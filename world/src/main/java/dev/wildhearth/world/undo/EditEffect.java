package dev.wildhearth.world.undo;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The net changes of one edit that is to be reverted. */
public record EditEffect(EditId id, List<LocationChange> locations, List<ItemChange> items) {
    /** Two mutations of the same value. */
    public record ValueChange(Mutation.Reversible oldValue, Mutation.Reversible newValue) {
        private static final Codec<Mutation> CODEC = Codecs.derive(Mutation.class);

        /** Compares by content, which {@code equals} does not for the arrays in a mutation. */
        public boolean hasNewValue(Mutation.Reversible value) {
            return newValue.equals(value) || Arrays.equals(CODEC.encode(newValue), CODEC.encode(value));
        }
    }

    /** {@code isOverwritten} is whether an edit that is not reverted has written {@code location} since. */
    public record LocationChange(Location location, List<ValueChange> values, boolean isOverwritten) {}

    /** {@code addedCount} is negative if the edit removed items. */
    public record SlotChange(int slotIndex, int addedCount) {}

    /** {@code isContainerReplaced} is whether an edit that is not reverted has removed or created the container since. */
    public record ItemChange(Holding holding, List<SlotChange> slots, boolean isContainerReplaced) {
        public long sumAddedCount() {
            return slots.stream().mapToLong(SlotChange::addedCount).sum();
        }
    }

    /** Returns the resources that the edit changed, without repetitions. */
    public List<ResourceId> listResourceIds() {
        return Stream.concat(
                        locations.stream().map(change -> change.location().resourceId()),
                        items.stream().map(change -> change.holding().resourceId()))
                .distinct()
                .toList();
    }

    /** Returns how many of each item the edit created, or destroyed if negative. No value is 0. */
    public Map<ItemStack, Long> sumCreatedItems() {
        var counts = new LinkedHashMap<ItemStack, Long>();
        items.forEach(change -> counts.merge(change.holding().item(), change.sumAddedCount(), Long::sum));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }
}
