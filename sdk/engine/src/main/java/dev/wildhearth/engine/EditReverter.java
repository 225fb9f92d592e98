package dev.wildhearth.engine;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.RuleValue;
import dev.wildhearth.world.undo.ChangeCounts;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.Reversal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reverts one edit, and decides which parts of it may be reverted without the others. */
final class EditReverter {
    private final WorkingSet workingSet;
    private final EditEffect effect;
    private final List<LocationChange> locationChanges;

    /** Like a player's position, a motion that has changed since prevents no reversal of the edit's other changes. */
    private final List<LocationChange> optionalMotionChanges;

    private final Map<ItemStack, Long> createdItems;
    private final Map<Holding, Long> ownerIds = new HashMap<>();
    private final Set<Long> debitedPlayerIds = new HashSet<>();

    // What stays as it is, because items that were given for it cannot return.
    private final Set<Holding> withheldHoldings = new HashSet<>();
    private final Set<Location> withheldLocations = new HashSet<>();

    EditReverter(WorkingSet workingSet, EditEffect effect) {
        this.workingSet = workingSet;
        this.effect = effect;
        List<LocationChange> changes =
                effect.locations().stream().filter(LocationChange::changesValue).toList();
        boolean changesOnlyMotions = effect.items().isEmpty()
                && changes.stream().allMatch(change -> change.location().isEntityMotion());
        Map<Boolean, List<LocationChange>> changesByIsOptional = changes.stream()
                .collect(Collectors.partitioningBy(
                        change -> !changesOnlyMotions && change.location().isEntityMotion()));
        locationChanges = requireNonNull(changesByIsOptional.get(false));
        optionalMotionChanges = requireNonNull(changesByIsOptional.get(true));
        createdItems = effect.sumCreatedItems();
        for (ItemChange change : effect.items()) {
            Holding holding = change.holding();
            ownerIds.put(
                    holding,
                    effect.findOwnerId(
                            change,
                            workingSet.getResource(holding.resourceId(), false).getContainer(holding.containerKey())));
        }
    }

    /** Changes nothing unless the result is applied. Returns nothing if that would debit a player who fails {@code isConfirmed}. */
    Optional<Reversal> revertEdit(Predicate<Long> isConfirmed) {
        WorkingSet.Savepoint savepoint = workingSet.createSavepoint();
        Reversal reversal = attemptReversal(savepoint);
        boolean isAllowed = debitedPlayerIds.stream().allMatch(isConfirmed);
        if (reversal.isApplied() && isAllowed) {
            // The commit fails unless the step has changed each item's total by exactly the opposite of its edits.
            createdItems.forEach(workingSet.ledger::adjustBalance);
            effect.stoppedMachine()
                    .ifPresent(location -> new MachineStops(workingSet).stopMachine(location, effect.authorId()));
        } else {
            workingSet.rollBackTo(savepoint);
        }
        return isAllowed ? Optional.of(reversal) : Optional.empty();
    }

    /** Returns the players whose inventories or containers lose items by the reversal. */
    Set<Long> getDebitedPlayerIds() {
        return debitedPlayerIds;
    }

    /** Returns the records of the players whose data the reversal may restore: its author's, and those of its entities' owners. */
    static Stream<ResourceId> streamDataOwners(EditEffect effect) {
        return effect.locations().stream()
                .filter(change ->
                        change.changesValue() && change.values().stream().anyMatch(EditReverter::restoresData))
                .flatMap(change -> Stream.concat(
                        Stream.of(effect.authorId()), change.findRemovedEntity().map(EntityState::ownerId).stream()))
                .filter(playerId -> playerId >= 1 && playerId <= ResourceId.MAX_PLAYER_ID)
                .distinct()
                .map(ResourceId::ofPlayer);
    }

    private static boolean restoresData(EditEffect.ValueChange value) {
        return !ErasureEdit.isEngineData(value.oldValue())
                && RuleValue.findIn(value.oldValue())
                        .filter(old -> old.bytes().length > 0)
                        .isPresent();
    }

    /** The step holds these records, so the check also covers an erasure that follows the undo's start. */
    private Optional<ResourceId> findErasedPlayer() {
        return Stream.concat(
                        streamDataOwners(effect),
                        locationChanges.stream().map(change -> change.location().resourceId()))
                .filter(id -> id.isPlayer() && ErasureEdit.isTombstone(workingSet.getResource(id, false)))
                .findFirst();
    }

    private Reversal attemptReversal(WorkingSet.Savepoint savepoint) {
        Optional<ResourceId> erasedId = findErasedPlayer();
        if (erasedId.isPresent()) {
            return Reversal.ofSkipped(
                    effect.id(),
                    List.of(Conflict.ofLocation(Conflict.Kind.PLAYER_ERASED, Location.ofBlock(erasedId.get(), 0))));
        }
        // Only an edit's rule knows the worth of what it wrote. A partial reversal could return inputs and leave
        // outputs.
        boolean isIndivisible = !effect.allowsPartialReversal()
                || !createdItems.isEmpty()
                || !locationChanges.stream().allMatch(LocationChange::isRemoval);
        var locations = new LocationReverter(workingSet, locationChanges, withheldLocations);
        if (isIndivisible && !locations.getConflicts().isEmpty()) {
            return Reversal.ofSkipped(effect.id(), locations.getConflicts());
        }
        // A container must exist before its items return, and must be empty before it is removed.
        locations.restoreFittingLocations();
        var items = new ItemReverter(workingSet, createdItems, withheldHoldings);
        boolean isBalanced = items.revertChanges(effect.items().stream()
                .sorted(Comparator.comparing(change -> belongsToAuthor(change.holding())))
                .toList());
        locations.restoreRemainingLocations();

        var conflicts = new ArrayList<Conflict>(locations.getConflicts());
        conflicts.addAll(items.getConflicts());
        if (!isBalanced || (isIndivisible && !conflicts.isEmpty())) {
            return Reversal.ofSkipped(effect.id(), conflicts);
        }
        if (withholdItems(items.getUnpaidHoldings()) || withholdBlockData(items.getUnpaidHoldings())) {
            workingSet.rollBackTo(savepoint);
            return attemptReversal(savepoint);
        }
        items.streamDebitedHoldings()
                .map(holding -> ownerIds.computeIfAbsent(holding, this::readOwnerId))
                .filter(ownerId -> ownerId != ContainerSpec.NO_OWNER)
                .forEach(debitedPlayerIds::add);
        ChangeCounts changes = locations.getChanges().add(items.getChanges());
        return new Reversal(
                effect.id(),
                changes.equals(ChangeCounts.ZERO) ? changes : changes.add(restoreMotions()),
                items.listUsedClaims(),
                conflicts);
    }

    private ChangeCounts restoreMotions() {
        var motions = new LocationReverter(workingSet, optionalMotionChanges, Set.of());
        motions.restoreFittingLocations();
        return motions.getChanges();
    }

    private long readOwnerId(Holding holding) {
        Container container =
                workingSet.getResource(holding.resourceId(), false).getContainer(holding.containerKey());
        return container == null ? ContainerSpec.NO_OWNER : container.getSpec().ownerId();
    }

    /**
     * Only the author may give without receiving. So an unpaid party keeps what it got, and while there is one, the
     * author gets nothing back from others. Returns whether that withholds further items.
     */
    private boolean withholdItems(List<Holding> unpaidHoldings) {
        List<Holding> unpaidOthers = unpaidHoldings.stream()
                .filter(holding -> !belongsToAuthor(holding))
                .toList();
        Set<ItemStack> authorsItems = effect.items().stream()
                .filter(change -> change.sumAddedCount() < 0 && belongsToAuthor(change.holding()))
                .map(change -> change.holding().item())
                .collect(Collectors.toSet());
        return withheldHoldings.addAll(effect.items().stream()
                .filter(change -> change.sumAddedCount() > 0 && !belongsToAuthor(change.holding()))
                .map(ItemChange::holding)
                .filter(holding -> unpaidOthers.stream()
                        .anyMatch(unpaid -> authorsItems.contains(holding.item()) || isSameParty(holding, unpaid)))
                .toList());
    }

    /**
     * A removed block's data may be a balance for the items that the edit took, unless those came from another removed
     * block. Returns whether that withholds further locations.
     */
    private boolean withholdBlockData(List<Holding> unpaidHoldings) {
        Set<Location> unpaidLocations =
                unpaidHoldings.stream().map(Holding::getLocation).collect(Collectors.toSet());
        boolean areAllRemoved = locationChanges.stream()
                .map(LocationChange::location)
                .collect(Collectors.toSet())
                .containsAll(unpaidLocations);
        return withheldLocations.addAll(locationChanges.stream()
                .filter(change -> change.values().stream()
                        .anyMatch(value -> value.newValue() instanceof Mutation.SetBlockData && !value.isMachineStop()))
                .map(LocationChange::location)
                .filter(location -> !areAllRemoved || unpaidLocations.contains(location))
                .toList());
    }

    private boolean belongsToAuthor(Holding holding) {
        return effect.authorId() != 0 && getOwnerId(holding) == effect.authorId();
    }

    private boolean isSameParty(Holding first, Holding second) {
        return getOwnerId(first) == ContainerSpec.NO_OWNER
                ? first.getLocation().equals(second.getLocation())
                : getOwnerId(first) == getOwnerId(second);
    }

    private long getOwnerId(Holding holding) {
        return ownerIds.getOrDefault(holding, ContainerSpec.NO_OWNER);
    }
}
