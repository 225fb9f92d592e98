package dev.wildhearth.engine;

import dev.wildhearth.world.Container;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.ChangeCounts;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.EditEffect.ValueChange;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

/** Restores the blocks, containers, machines and data that one edit changed, except where they have changed since. */
final class LocationReverter {
    private final WorkingSet workingSet;
    private final SequencedMap<Location, LocationChange> pendingChanges = new LinkedHashMap<>();
    private final List<Conflict> conflicts = new ArrayList<>();
    private final Set<NamedResource> restoredRecords = new LinkedHashSet<>();
    private int blockCount;
    private int containerCount;
    private int machineCount;
    private int dataCount;

    /** Finds the locations that have changed since, and mutates nothing. */
    LocationReverter(WorkingSet workingSet, List<LocationChange> changes) {
        this.workingSet = workingSet;
        var keptChanges = new ArrayDeque<LocationChange>();
        for (LocationChange change : changes) {
            if (isUnchangedSince(change)) {
                pendingChanges.put(change.location(), change);
            } else {
                keptChanges.add(change);
                conflicts.add(Conflict.ofLocation(Conflict.Kind.CHANGED_SINCE, change.location()));
            }
        }
        if (!keptChanges.isEmpty()) {
            excludeMovedBlocks(keptChanges);
        }
    }

    static boolean setsBlock(LocationChange change) {
        return change.values().stream().anyMatch(value -> value.newValue() instanceof Mutation.SetBlock);
    }

    /** Restores each location unless its container has items that the old one could not hold. */
    void restoreFittingLocations() {
        pendingChanges.values().removeIf(this::tryRestoreLocation);
    }

    void restoreRemainingLocations() {
        restoreFittingLocations();
        pendingChanges
                .keySet()
                .forEach(location -> conflicts.add(Conflict.ofLocation(Conflict.Kind.CONTAINER_NOT_EMPTY, location)));
        for (NamedResource record : restoredRecords) {
            // No rule could reach the contents of a record without a name.
            if (record.findName().isEmpty() && record.getContentBytes() > 0) {
                conflicts.add(Conflict.ofLocation(Conflict.Kind.CHANGED_SINCE, Location.ofBlock(record.getId(), 0)));
            }
        }
    }

    List<Conflict> getConflicts() {
        return conflicts;
    }

    ChangeCounts getChanges() {
        return new ChangeCounts(blockCount, containerCount, machineCount, dataCount, 0, 0, 0);
    }

    private boolean isUnchangedSince(LocationChange change) {
        Resource resource = getResource(change);
        return !change.isOverwritten()
                && change.values().stream()
                        .allMatch(value -> value.hasNewValue(resource.computeInverse(value.newValue())));
    }

    /** For each block that the edit set and that cannot be removed, one block of that type is not restored. */
    private void excludeMovedBlocks(ArrayDeque<LocationChange> keptChanges) {
        var changesByOldType = new HashMap<Integer, ArrayDeque<LocationChange>>();
        for (LocationChange change : pendingChanges.values()) {
            changesByOldType
                    .computeIfAbsent(findBlockType(change, ValueChange::oldValue), _ -> new ArrayDeque<>())
                    .add(change);
        }
        changesByOldType.remove(NaturalBlocks.AIR);
        while (!keptChanges.isEmpty()) {
            ArrayDeque<LocationChange> origins =
                    changesByOldType.get(findBlockType(keptChanges.remove(), ValueChange::newValue));
            if (origins != null && !origins.isEmpty()) {
                LocationChange origin = origins.remove();
                pendingChanges.remove(origin.location());
                keptChanges.add(origin);
                conflicts.add(Conflict.ofLocation(Conflict.Kind.BLOCK_MOVED, origin.location()));
            }
        }
    }

    private static int findBlockType(LocationChange change, Function<ValueChange, Mutation> valueSelector) {
        for (ValueChange value : change.values()) {
            if (valueSelector.apply(value) instanceof Mutation.SetBlock set) {
                return set.blockType();
            }
        }
        return NaturalBlocks.AIR;
    }

    private boolean tryRestoreLocation(LocationChange change) {
        Resource resource = getResource(change);
        for (ValueChange value : change.values()) {
            if (value.oldValue() instanceof Mutation.SetContainer set && !canHoldContents(set, resource)) {
                return false;
            }
        }
        if (resource instanceof NamedResource record) {
            restoredRecords.add(record);
        }
        for (ValueChange value : change.values()) {
            workingSet.applyMutation(resource, value.oldValue());
            switch (value.oldValue()) {
                case Mutation.SetBlock _ -> blockCount++;
                case Mutation.SetContainer _ -> containerCount++;
                case Mutation.SetMachine _ -> machineCount++;
                default -> dataCount++;
            }
        }
        return true;
    }

    private static boolean canHoldContents(Mutation.SetContainer replacement, Resource resource) {
        Container container = resource.getContainer(replacement.containerKey());
        List<ItemStack> slots = container == null ? List.of() : container.getSlots();
        return replacement
                .spec()
                .map(spec -> ContainerAccess.canHold(spec, slots))
                .orElse(slots.isEmpty());
    }

    private Resource getResource(LocationChange change) {
        ResourceId resourceId = change.location().resourceId();
        return change.location().dataKey().isPresent()
                ? workingSet.getResourceWithCustomData(resourceId)
                : workingSet.getResource(resourceId, setsBlock(change));
    }
}
