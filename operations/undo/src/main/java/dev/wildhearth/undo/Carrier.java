package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.SlotChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * An entity that one edit spawned with items from a player's inventory, at no price and open to everyone, such as a dropped
 * stack. Players have since only taken items from it.
 *
 * @param source the inventory that the items came from
 * @param withdrawals by edit, oldest first
 * @param removalId the edit that removed the entity, unless another has changed it since
 */
record Carrier(
        ResourceId entityId,
        EditEffect spawn,
        Location source,
        Map<EditId, List<ItemChange>> withdrawals,
        Optional<EditId> removalId) {
    private static final long FIRST_SEARCH_POSITION_COUNT = 1 << 14;

    /** What the changes of an entity in a range say about it. */
    private static final class Trail {
        final Map<EditId, List<ItemChange>> withdrawals = new LinkedHashMap<>();
        Optional<EditId> spawnId = Optional.empty();
        Optional<EditId> removalId = Optional.empty();
        boolean isCarrier = true;

        void addDelta(EditId editId, ResourceDelta delta) {
            List<ItemChange> changes = DeltaEffects.computeItemChanges(delta);
            removalId = Optional.empty();
            for (Mutation mutation : delta.mutations()) {
                if (mutation instanceof Mutation.SetEntity set && set.entity().isPresent()) {
                    spawnId = Optional.of(editId);
                } else if (mutation instanceof Mutation.SetEntity) {
                    removalId = Optional.of(editId);
                } else if (mutation instanceof Mutation.SetContainer set) {
                    isCarrier &= set.spec().stream().allMatch(spec -> spec.ownerId() == ContainerSpec.NO_OWNER);
                }
            }
            if (!changes.isEmpty() && !spawnId.equals(Optional.of(editId))) {
                isCarrier &= changes.stream().allMatch(change -> change.sumAddedCount() < 0);
                withdrawals.put(editId, changes);
            }
            isCarrier &=
                    !changes.isEmpty() || removalId.isPresent() || delta.cause().isMachineStep();
        }
    }

    /** Returns the carriers among {@code entityIds}. It searches ever longer ranges before {@code position} for their spawns. */
    static List<Carrier> readCarriers(
            History history, LaterChanges laterChanges, Set<ResourceId> entityIds, long position) {
        var trails = new TreeMap<ResourceId, Trail>();
        var unknownIds = new HashSet<>(entityIds);
        long startPosition = Long.MAX_VALUE;
        for (long count = FIRST_SEARCH_POSITION_COUNT; startPosition > 1 && !unknownIds.isEmpty(); count *= 16) {
            startPosition = Math.max(1, position - count);
            unknownIds.forEach(entityId -> trails.put(entityId, new Trail()));
            history.readChanges(
                    unknownIds,
                    startPosition,
                    (editId, delta) ->
                            requireNonNull(trails.get(delta.resourceId())).addDelta(editId, delta));
            trails.values().removeIf(trail -> !trail.isCarrier);
            unknownIds.removeIf(entityId -> !trails.containsKey(entityId)
                    || requireNonNull(trails.get(entityId)).spawnId.isPresent());
        }
        Map<EditId, EditEffect> spawns = history
                .readRecordedEdits(trails.values().stream()
                        .flatMap(trail -> trail.spawnId.stream())
                        .collect(Collectors.toSet()))
                .stream()
                .collect(Collectors.toMap(RecordedEdit::id, laterChanges::computeEffect));
        var carriers = new ArrayList<Carrier>();
        trails.forEach((entityId, trail) -> trail.spawnId
                .map(spawns::get)
                .ifPresent(spawn -> findSource(spawn)
                        .ifPresent(source -> carriers.add(
                                new Carrier(entityId, spawn, source, trail.withdrawals, trail.removalId)))));
        return carriers;
    }

    /** Returns the inventory from which {@code spawn} only moved items to entities. */
    static Optional<Location> findSource(EditEffect spawn) {
        List<Location> senders = PlainTransfer.listLocations(spawn.listWithdrawals());
        boolean isDrop = senders.size() == 1
                && senders.getFirst().resourceId().isPlayer()
                && spawn.sumCreatedItems().isEmpty()
                && spawn.listDeposits().stream()
                        .allMatch(deposit -> deposit.holding().resourceId().isEntity());
        return isDrop ? Optional.of(senders.getFirst()) : Optional.empty();
    }

    /** Returns the container to which {@code pickup} moved items from entities, if it changed nothing but those. */
    static Optional<Location> findCollector(EditEffect pickup) {
        List<Location> recipients = PlainTransfer.listLocations(pickup.listDeposits());
        Set<ResourceId> senderIds = pickup.listWithdrawals().stream()
                .map(change -> change.holding().resourceId())
                .collect(Collectors.toSet());
        boolean isPickup = recipients.size() == 1
                && pickup.sumCreatedItems().isEmpty()
                && senderIds.stream().allMatch(ResourceId::isEntity)
                && pickup.locations().stream()
                        .allMatch(change -> senderIds.contains(change.location().resourceId()));
        return isPickup ? Optional.of(recipients.getFirst()) : Optional.empty();
    }

    /** Returns the deposits of the spawn in this entity. */
    List<ItemChange> listContents() {
        return spawn.listDeposits().stream()
                .filter(change -> change.holding().resourceId().equals(entityId))
                .toList();
    }

    Hop createSpawnHop(Holding holding) {
        return new Hop(spawn.id(), Holding.of(source, holding.item()), holding);
    }

    /** Returns the slot of {@link #source} that {@code item} came from. */
    int findSourceSlotIndex(ItemStack item) {
        return spawn.listWithdrawals().stream()
                .filter(change -> change.holding().item().equals(item))
                .flatMap(change -> change.slots().stream())
                .mapToInt(SlotChange::slotIndex)
                .findFirst()
                .orElse(0);
    }
}
