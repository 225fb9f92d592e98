package dev.wildhearth.undo;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.SlotChange;
import dev.wildhearth.world.undo.EditEffect.ValueChange;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** The net changes of one delta that has old values. {@code locations} includes writes of an equal value. */
record DeltaEffects(Map<Location, List<ValueChange>> locations, Map<Holding, List<SlotChange>> items) {
    /** Names one value. {@code element} distinguishes those of one kind at a location. */
    private record ValueKey(Location location, Class<?> kind, Object element) {}

    static DeltaEffects computeEffects(ResourceDelta delta, Predicate<Mutation> mutationFilter) {
        List<Mutation.Reversible> mutations = delta.listReversibleMutations();
        List<Mutation.Reversible> inverses = delta.decodeInverses();
        var values = new LinkedHashMap<ValueKey, ValueChange>();
        for (int index = 0; index < inverses.size(); index++) {
            Mutation.Reversible mutation = mutations.get(index);
            if (mutationFilter.test(mutation)) {
                values.merge(
                        createKey(delta.resourceId(), mutation),
                        new ValueChange(inverses.get(index), mutation),
                        (first, last) -> new ValueChange(first.oldValue(), last.newValue()));
            }
        }
        var effects = new DeltaEffects(new LinkedHashMap<>(), new LinkedHashMap<>());
        values.forEach((key, value) -> {
            if (value.oldValue() instanceof Mutation.SetSlot before
                    && value.newValue() instanceof Mutation.SetSlot after) {
                effects.addSlotChange(delta.resourceId(), before, after);
            } else {
                effects.locations
                        .computeIfAbsent(key.location(), _ -> new ArrayList<>(1))
                        .add(value);
            }
        });
        effects.items.values().removeIf(slots -> sumAddedCount(slots) == 0);
        return effects;
    }

    static List<EditEffect.ItemChange> computeItemChanges(ResourceDelta delta) {
        return computeEffects(delta, Mutation.SetSlot.class::isInstance).items.entrySet().stream()
                .map(entry -> new EditEffect.ItemChange(entry.getKey(), entry.getValue(), false, 0, List.of()))
                .toList();
    }

    /** Passes each holding that {@code delta} changed to {@code consumer}, with the signed change of its count. */
    static void forEachItemChange(ResourceDelta delta, BiConsumer<Holding, Long> consumer) {
        computeItemChanges(delta).forEach(change -> consumer.accept(change.holding(), change.sumAddedCount()));
    }

    /** Like {@link #forEachItemChange}, but passes the change of each mutation, also if a later one cancels it. */
    static void forEachSlotWrite(ResourceDelta delta, BiConsumer<Holding, Long> consumer) {
        List<Mutation.Reversible> mutations = delta.listReversibleMutations();
        List<Mutation.Reversible> inverses = delta.decodeInverses();
        var effects = new DeltaEffects(Map.of(), new LinkedHashMap<>());
        for (int index = 0; index < inverses.size(); index++) {
            if (inverses.get(index) instanceof Mutation.SetSlot before
                    && mutations.get(index) instanceof Mutation.SetSlot after) {
                effects.addSlotChange(delta.resourceId(), before, after);
            }
        }
        effects.items.forEach(
                (holding, slots) -> slots.forEach(slot -> consumer.accept(holding, (long) slot.addedCount())));
    }

    private static long sumAddedCount(List<SlotChange> slots) {
        return slots.stream().mapToLong(SlotChange::addedCount).sum();
    }

    private static ValueKey createKey(ResourceId resourceId, Mutation.Reversible mutation) {
        return new ValueKey(Location.of(resourceId, mutation), mutation.getClass(), identifyElement(mutation));
    }

    /** Returns what distinguishes the value of {@code mutation} from others of its kind at its location. */
    static Object identifyElement(Mutation.Reversible mutation) {
        return switch (mutation) {
            case Mutation.SetSlot set -> set.slotIndex();
            case Mutation.SetBlockData set -> set.key();
            case Mutation.SetEntityData set -> set.key();
            default -> "";
        };
    }

    private void addSlotChange(ResourceId resourceId, Mutation.SetSlot before, Mutation.SetSlot after) {
        if (before.stack().type() == after.stack().type()
                && before.stack().uniqueId() == after.stack().uniqueId()) {
            addItems(resourceId, after, after.stack().count() - before.stack().count());
        } else {
            addItems(resourceId, before, -before.stack().count());
            addItems(resourceId, after, after.stack().count());
        }
    }

    private void addItems(ResourceId resourceId, Mutation.SetSlot slot, int addedCount) {
        if (addedCount != 0) {
            items.computeIfAbsent(
                            new Holding(
                                    resourceId,
                                    slot.containerKey(),
                                    slot.stack().withCount(1)),
                            _ -> new ArrayList<>(1))
                    .add(new SlotChange(slot.slotIndex(), addedCount));
        }
    }
}
