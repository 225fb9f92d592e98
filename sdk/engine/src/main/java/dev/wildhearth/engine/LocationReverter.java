package dev.wildhearth.engine;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.ChangeCounts;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.EditEffect.ValueChange;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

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
    private int entityCount;

    /** Finds the locations that have changed since, and mutates nothing. {@code withheldLocations} are not restored. */
    LocationReverter(WorkingSet workingSet, List<LocationChange> changes, Set<Location> withheldLocations) {
        this.workingSet = workingSet;
        for (LocationChange change : changes) {
            if (!isUnchangedSince(change)) {
                conflicts.add(Conflict.ofLocation(Conflict.Kind.CHANGED_SINCE, change.location()));
            } else if (withheldLocations.contains(change.location())) {
                conflicts.add(Conflict.ofLocation(Conflict.Kind.NOT_REPAID, change.location()));
            } else {
                pendingChanges.put(change.location(), change);
            }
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
        for (LocationChange change : pendingChanges.values()) {
            for (ValueChange value : change.values()) {
                if (value.oldValue() instanceof Mutation.SetContainer set) {
                    set.spec()
                            .ifPresent(spec -> shrinkContainer(
                                    new ContainerAccess(workingSet, getResource(change), set.containerKey()), spec));
                }
            }
        }
        restoreFittingLocations();
        pendingChanges
                .keySet()
                .forEach(location -> conflicts.add(Conflict.ofLocation(Conflict.Kind.CONTAINER_NOT_EMPTY, location)));
        for (NamedResource record : restoredRecords) {
            // No rule could reach the contents of a record without a name.
            if (record.findName().isEmpty() && hasContents(record)) {
                conflicts.add(Conflict.ofLocation(Conflict.Kind.CHANGED_SINCE, Location.ofBlock(record.getId(), 0)));
            }
        }
    }

    List<Conflict> getConflicts() {
        return conflicts;
    }

    ChangeCounts getChanges() {
        return new ChangeCounts(blockCount, containerCount, machineCount, dataCount, 0, 0, 0, entityCount);
    }

    private boolean isUnchangedSince(LocationChange change) {
        Resource resource = getResource(change);
        return !change.isOverwritten()
                && keepsEntityWhole(change, resource)
                && change.values().stream()
                        .filter(value -> !value.isMachineStop())
                        // A machine that an undo with a journal of format 1 has restored lacks its charge.
                        .filter(value -> change.location().dataKey().isPresent()
                                || !(value.newValue() instanceof Mutation.SetCustomData))
                        .allMatch(value -> value.hasNewValue(resource.computeInverse(value.newValue())));
    }

    /** Returns false if restoring {@code change} would leave data, a container or a motion without its entity. */
    private static boolean keepsEntityWhole(LocationChange change, Resource resource) {
        int key = change.location().blockIndex();
        if (!EntityTable.isEntityKey(key)) {
            return true;
        }
        EntityTable entities = ((Chunk) resource).getEntities();
        boolean hasEntity = entities.get(key) != null;
        if (change.location().isEntityMotion()) {
            return hasEntity;
        }
        boolean hasContainer = resource.getContainer(key) != null;
        var dataKeys = new HashSet<>(entities.listDataKeys(key, ""));
        for (ValueChange value : change.values()) {
            switch (value.oldValue()) {
                case Mutation.SetEntity set -> hasEntity = set.entity().isPresent();
                case Mutation.SetContainer set -> hasContainer = set.spec().isPresent();
                case Mutation.SetEntityData set when set.value().length == 0 -> dataKeys.remove(set.key());
                case Mutation.SetEntityData set -> dataKeys.add(set.key());
                default -> {}
            }
        }
        return hasEntity || (!hasContainer && dataKeys.isEmpty());
    }

    private static boolean hasContents(NamedResource record) {
        return !record.getContainers().isEmpty()
                || record.listCustomKeys("").stream().anyMatch(key -> !key.startsWith(UndoKeys.PREFIX));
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
        // Stops are last, because restoring a machine's charge clears them.
        change.values().stream()
                .sorted(Comparator.comparing(ValueChange::isMachineStop))
                .forEach(value -> restoreValue(resource, change.location(), value.oldValue()));
        return true;
    }

    private void restoreValue(Resource resource, Location location, Mutation.Reversible oldValue) {
        QuotaLedger ledger = QuotaLedger.createForUndo(workingSet);
        switch (oldValue) {
            case Mutation.SetBlock _ -> blockCount++;
            case Mutation.SetEntity set -> {
                restoreEntity(resource, set);
                return;
            }
            // A worker makes the crossing that the old motion requires, once the undo has ended.
            case Mutation.SetEntityMotion _ -> entityCount++;
            case Mutation.SetContainer set -> {
                ledger.settleRestoredContainer(resource, set);
                containerCount++;
            }
            case Mutation.SetMachine set -> {
                if (set.machine().isEmpty()) {
                    new MachineStops(workingSet).clearStops((Chunk) resource, set.blockIndex());
                }
                machineCount++;
            }
            case Mutation.SetCustomData set
            when location.dataKey().isEmpty() -> {
                ledger.settleRestoredCharge((Chunk) resource, location.blockIndex(), set.value());
                // The steps that were reverted so far belong to the replaced installation.
                new MachineStops(workingSet).clearStops((Chunk) resource, location.blockIndex());
            }
            case Mutation.SetBlockData set when UndoKeys.isMachineStop(set) -> {}
            default -> dataCount++;
        }
        workingSet.applyMutation(resource, oldValue);
    }

    /** The entity may have made steps since {@code oldValue}, which it must not repeat. Its removal had a version.
     * The command advances the spawn tick by its own clock, which may be ahead. */
    private void restoreEntity(Resource chunk, Mutation.SetEntity oldValue) {
        long tick = workingSet.getEntities().getTick();
        workingSet.applyMutation(
                chunk,
                new Mutation.SetEntity(
                        oldValue.entityKey(),
                        oldValue.entity()
                                .map(entity -> entity.withLastStepTick(Math.max(tick, entity.lastStepTick()))
                                        .withSpawnTick(Math.min(tick, entity.spawnTick()))
                                        .withVersion(entity.version() + 1))));
        entityCount++;
    }

    /** Moves the stacks that {@code spec} cannot hold to other slots. It changes nothing unless all of them fit. */
    private void shrinkContainer(ContainerAccess container, ContainerSpec spec) {
        WorkingSet.Savepoint savepoint = workingSet.createSavepoint();
        var displacedStacks = new ArrayList<ItemStack>();
        for (int slotIndex = container.getUsedSlotCount() - 1; slotIndex >= 0; slotIndex--) {
            ItemStack stack = container.getSlot(slotIndex);
            if (!stack.isEmpty() && (slotIndex >= spec.slotCount() || stack.count() > spec.stackLimit())) {
                displacedStacks.add(stack);
                container.setSlot(slotIndex, ItemStack.EMPTY);
            }
        }
        container.setSpec(new ContainerSpec(
                spec.slotCount(), spec.stackLimit(), container.getSpec().ownerId()));
        if (!displacedStacks.stream().allMatch(container::tryAddItems)) {
            workingSet.rollBackTo(savepoint);
        }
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
        return change.location().dataKey().isPresent() && !change.location().isEntityMotion()
                ? workingSet.getResourceWithCustomData(resourceId)
                : workingSet.getResource(resourceId, setsBlock(change));
    }
}
