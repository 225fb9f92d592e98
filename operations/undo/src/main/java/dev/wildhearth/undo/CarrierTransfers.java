package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.CancelledTransfers;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.SlotChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Treats a drop and its selected pickup as one transfer from the dropper to the collector. A restored {@link Carrier} would
 * hold the items where no claim can take them, until anyone picks them up or they expire.
 *
 * <p>The journal names only the holdings that an edit really changed. So the plan must put no rewritten holding into a hop.
 */
final class CarrierTransfers {
    private final UndoSelection selection;
    private final UndoJournal journal;
    private final Set<EditId> pendingIds;

    private final Map<ResourceId, Carrier> carriers = new TreeMap<>();
    private final Map<EditId, EditEffect> pickups = new HashMap<>();

    /** What selected players dropped before the selected edits. An undo restores those entities as they were then. */
    private final Set<ResourceId> earlierDropIds = new HashSet<>();

    CarrierTransfers(UndoSelection selection, UndoJournal journal, Set<EditId> pendingIds) {
        this.selection = selection;
        this.journal = journal;
        this.pendingIds = pendingIds;
    }

    /** {@code effects} are the whole effects of the selected edits, of which the oldest is at {@code firstPosition}. */
    void readCarriers(History history, LaterChanges laterChanges, List<EditEffect> effects, long firstPosition) {
        var entityIds = new HashSet<ResourceId>();
        for (EditEffect effect : effects) {
            if (Carrier.findCollector(effect).isPresent()) {
                pickups.put(effect.id(), effect);
                effect.listWithdrawals()
                        .forEach(change -> entityIds.add(change.holding().resourceId()));
            } else if (Carrier.findSource(effect).isPresent()
                    && !effect.locations().isEmpty()) {
                effect.listDeposits()
                        .forEach(change -> entityIds.add(change.holding().resourceId()));
            }
        }
        Set<EditId> otherIds = effects.stream()
                .map(EditEffect::id)
                .filter(editId -> !pickups.containsKey(editId))
                .collect(Collectors.toSet());
        for (Carrier carrier : Carrier.readCarriers(history, laterChanges, entityIds, firstPosition)) {
            if (carrier.spawn().id().position() < firstPosition
                    && selection.getPlayerIds().contains(carrier.spawn().authorId())) {
                earlierDropIds.add(carrier.entityId());
            } else if (carrier.withdrawals().keySet().stream()
                    .noneMatch(editId ->
                            otherIds.contains(editId) && !carrier.removalId().equals(Optional.of(editId)))) {
                // Any other selected withdrawal would need the entity for its reversal.
                carriers.put(carrier.entityId(), carrier);
            }
        }
    }

    boolean isSelectedPlayersDrop(Holding holding) {
        return earlierDropIds.contains(holding.resourceId());
    }

    /** Cancels in the journal each drop whose items are back with the dropper, by that player's pickup or by a reversal. */
    void cancelReturnedDrops() {
        for (Carrier carrier : carriers.values()) {
            carrier.withdrawals().forEach((editId, changes) -> {
                if (isPendingPickup(editId) && isRoundTrip(carrier, requireNonNull(pickups.get(editId)))) {
                    changes.forEach(change -> cancelRoundTrip(carrier, editId, change));
                }
            });
            if (isRemoved(carrier)) {
                for (ItemChange content : carrier.listContents()) {
                    long returnedCount = countRemainingItems(carrier.spawn().id(), content)
                            - sumWithdrawals(carrier, content.holding(), _ -> true);
                    journal.cancelHop(carrier.createSpawnHop(content.holding()), Math.max(0, returnedCount));
                }
            }
        }
    }

    /** {@code effect} is what the journal has left of a pending edit. */
    EditEffect omitCarriers(EditEffect effect) {
        EditEffect result = effect;
        for (ResourceId resourceId : effect.listResourceIds()) {
            Carrier carrier = carriers.get(resourceId);
            if (carrier != null && isRemoved(carrier)) {
                if (pickups.containsKey(effect.id())) {
                    result = omitLocations(redirectPickup(result, carrier), carrier);
                } else if (carrier.spawn().id().equals(effect.id())) {
                    result = reduceSpawn(result, carrier);
                } else if (effect.listResourceIds().size() == 1
                        && effect.items().isEmpty()
                        && staysRemoved(carrier)) {
                    result = omitLocations(result, carrier);
                }
            }
        }
        return result.requireCreatedItemsOf(effect);
    }

    /** Returns whether the withdrawals of {@code editId} may name other holdings than the edit changed. */
    boolean isPendingPickup(EditId editId) {
        return pickups.containsKey(editId) && pendingIds.contains(editId);
    }

    /** The data of an entity that stays may account for its items. */
    private boolean isRoundTrip(Carrier carrier, EditEffect pickup) {
        return Carrier.findCollector(pickup).orElseThrow().equals(carrier.source())
                && (isRemoved(carrier) || pickup.locations().isEmpty());
    }

    private void cancelRoundTrip(Carrier carrier, EditId pickupId, ItemChange withdrawal) {
        Holding holding = withdrawal.holding();
        Hop spawnHop = carrier.createSpawnHop(holding);
        long count = countRemainingItems(pickupId, withdrawal);
        long spawnedCount = carrier.listContents().stream()
                .filter(content -> content.holding().equals(holding))
                .mapToLong(content -> countRemainingItems(spawnHop.editId(), content))
                .sum();
        journal.cancelHop(new Hop(pickupId, holding, spawnHop.sender()), count);
        journal.cancelHop(spawnHop, Math.min(count, spawnedCount));
    }

    /** Returns false if the entity exists, also because an undo has restored it. */
    private boolean isRemoved(Carrier carrier) {
        return carrier.removalId()
                .filter(editId -> journal.findReversal(editId).stream()
                        .allMatch(reversal -> reversal.changes().entityCount() == 0))
                .isPresent();
    }

    private static EditEffect redirectPickup(EditEffect pickup, Carrier carrier) {
        var slotsByHolding = new LinkedHashMap<Holding, List<SlotChange>>();
        var items = new ArrayList<ItemChange>();
        for (ItemChange change : pickup.items()) {
            Holding holding = change.holding();
            if (holding.resourceId().equals(carrier.entityId())) {
                slotsByHolding
                        .computeIfAbsent(Holding.of(carrier.source(), holding.item()), _ -> new ArrayList<>())
                        .addAll(change.slots().stream()
                                .map(slot ->
                                        new SlotChange(carrier.findSourceSlotIndex(holding.item()), slot.addedCount()))
                                .toList());
            } else if (holding.getLocation().equals(carrier.source())) {
                slotsByHolding.computeIfAbsent(holding, _ -> new ArrayList<>()).addAll(change.slots());
            } else {
                items.add(change);
            }
        }
        slotsByHolding.forEach((holding, slots) -> items.add(new ItemChange(holding, slots, false, 0, List.of())));
        return pickup.withItems(items);
    }

    /** The pending pickups return their part of the items. */
    private EditEffect reduceSpawn(EditEffect spawn, Carrier carrier) {
        var redirectedTransfers = new CancelledTransfers();
        for (ItemChange content : carrier.listContents()) {
            redirectedTransfers.addHop(
                    carrier.createSpawnHop(content.holding()),
                    Math.min(
                            countRemainingItems(spawn.id(), content),
                            sumWithdrawals(carrier, content.holding(), this::isPendingPickup)));
        }
        EditEffect reducedSpawn = redirectedTransfers.reduceEffect(spawn);
        return staysRemoved(carrier) ? omitLocations(reducedSpawn, carrier) : reducedSpawn;
    }

    /** Returns whether the removal of {@code carrier}, which {@link #isRemoved}, is reverted without restoring it. */
    private boolean staysRemoved(Carrier carrier) {
        EditId removalId = carrier.removalId().orElseThrow();
        return isPendingPickup(removalId) || journal.findReversal(removalId).isPresent();
    }

    private static EditEffect omitLocations(EditEffect effect, Carrier carrier) {
        return effect.withLocations(effect.locations().stream()
                .filter(change -> !change.location().resourceId().equals(carrier.entityId()))
                .toList());
    }

    private long sumWithdrawals(Carrier carrier, Holding holding, Predicate<EditId> editFilter) {
        return carrier.withdrawals().entrySet().stream()
                .filter(entry -> editFilter.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue().stream()
                        .filter(change -> change.holding().equals(holding))
                        .mapToLong(change -> countRemainingItems(entry.getKey(), change))
                        .sum())
                .sum();
    }

    private long countRemainingItems(EditId editId, ItemChange change) {
        return Math.max(0, journal.computeRemainingCount(editId, change.holding(), change.sumAddedCount()));
    }
}
