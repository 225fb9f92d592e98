package dev.wildhearth.world.undo;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The net changes of one edit that is to be reverted.
 *
 * @param authorId the sender or the machine's owner, or 0
 * @param stoppedMachine the machine that made the edit, if the reversal is to stop it
 * @param allowsPartialReversal whether a divisible edit is reverted in part if it has conflicts
 */
public record EditEffect(
        EditId id,
        long authorId,
        List<LocationChange> locations,
        List<ItemChange> items,
        Optional<Location> stoppedMachine,
        boolean allowsPartialReversal) {
    /** Two mutations of the same value. */
    public record ValueChange(Mutation.Reversible oldValue, Mutation.Reversible newValue) {
        private static final Codec<Mutation> CODEC = Codecs.derive(Mutation.class);

        /** Returns whether this is the stop of a machine, which is restored with that machine and is no rule's data. */
        public boolean isMachineStop() {
            return UndoKeys.isMachineStop(newValue);
        }

        /** Compares by content, which {@code equals} does not for the arrays in a mutation. */
        public boolean hasNewValue(Mutation.Reversible value) {
            if (newValue instanceof Mutation.SetEntity expected && value instanceof Mutation.SetEntity actual) {
                // The rest of an entity is constant, or changes as it moves and steps.
                return expected.entity()
                        .map(EntityState::id)
                        .equals(actual.entity().map(EntityState::id));
            }
            return newValue.equals(value) || Arrays.equals(CODEC.encode(newValue), CODEC.encode(value));
        }
    }

    /** {@code isOverwritten} is whether an edit that is not reverted has written {@code location} since. */
    public record LocationChange(Location location, List<ValueChange> values, boolean isOverwritten) {
        /** Returns false if the edit only wrote the values that the location already had. */
        public boolean changesValue() {
            return values.stream().anyMatch(value -> !value.hasNewValue(value.oldValue()));
        }

        /** Returns whether the edit turned a block into air, and installed nothing there. */
        public boolean isRemoval() {
            return values.stream()
                            .anyMatch(value -> value.oldValue() instanceof Mutation.SetBlock set
                                    && set.blockType() != NaturalBlocks.AIR)
                    && values.stream().allMatch(value -> switch (value.newValue()) {
                        case Mutation.SetBlock set -> set.blockType() == NaturalBlocks.AIR;
                        case Mutation.SetContainer set -> set.spec().isEmpty();
                        case Mutation.SetMachine set -> set.machine().isEmpty();
                        case Mutation.SetBlockData set -> set.value().length == 0;
                        case Mutation.SetCustomData set -> set.value().length == 0;
                        default -> false;
                    });
        }

        /** Returns the entity that the edit removed from this location. */
        public Optional<EntityState> findRemovedEntity() {
            return values.stream()
                    .flatMap(value -> value.oldValue() instanceof Mutation.SetEntity set && !value.hasNewValue(set)
                            ? set.entity().stream()
                            : Stream.empty())
                    .findFirst();
        }

        public boolean spawnsEntity() {
            return values.stream()
                    .anyMatch(value -> value.oldValue() instanceof Mutation.SetEntity set
                            && set.entity().isEmpty()
                            && !value.hasNewValue(set));
        }

        /** Returns whether the edit created or removed a container, or gave it another owner. */
        public boolean replacesContainer() {
            return values.stream()
                    .anyMatch(value -> value.oldValue() instanceof Mutation.SetContainer before
                            && value.newValue() instanceof Mutation.SetContainer after
                            && !before.spec()
                                    .map(ContainerSpec::ownerId)
                                    .equals(after.spec().map(ContainerSpec::ownerId)));
        }
    }

    /** {@code addedCount} is negative if the edit removed items. */
    public record SlotChange(int slotIndex, int addedCount) {}

    /**
     * The edit's change to one holding.
     *
     * @param isContainerReplaced whether an edit that is not reverted has replaced the container since
     * @param reservedCount the items of {@code holding} that newer edits need, which are taken only after the claims
     * @param claims where the added items may be taken if {@code holding} lacks them
     */
    public record ItemChange(
            Holding holding,
            List<SlotChange> slots,
            boolean isContainerReplaced,
            long reservedCount,
            List<Claim> claims) {
        public long sumAddedCount() {
            return slots.stream().mapToLong(SlotChange::addedCount).sum();
        }

        public ItemChange withClaims(List<Claim> newClaims) {
            return new ItemChange(holding, slots, isContainerReplaced, reservedCount, newClaims);
        }

        /** {@code addedCount} is between 0 and {@link #sumAddedCount}. */
        public ItemChange subtractCount(long addedCount) {
            var newSlots = new ArrayList<SlotChange>(slots.size());
            long remainingCount = addedCount;
            for (SlotChange slot : slots) {
                int count = Math.clamp(remainingCount, Math.min(0, slot.addedCount()), Math.max(0, slot.addedCount()));
                newSlots.add(new SlotChange(slot.slotIndex(), slot.addedCount() - count));
                remainingCount -= count;
            }
            return new ItemChange(holding, newSlots, isContainerReplaced, reservedCount, claims);
        }
    }

    public EditEffect withItems(List<ItemChange> newItems) {
        return new EditEffect(id, authorId, locations, newItems, stoppedMachine, allowsPartialReversal);
    }

    public EditEffect withLocations(List<LocationChange> newLocations) {
        return new EditEffect(id, authorId, newLocations, items, stoppedMachine, allowsPartialReversal);
    }

    public EditEffect withAllowsPartialReversal(boolean newAllowsPartialReversal) {
        return new EditEffect(id, authorId, locations, items, stoppedMachine, newAllowsPartialReversal);
    }

    /** Marks further locations as overwritten, and further containers as replaced. */
    public EditEffect withLaterWrites(Predicate<Location> isOverwritten, Predicate<Location> isContainerReplaced) {
        List<LocationChange> newLocations = locations.stream()
                .map(change -> change.location().streamWithRecordName().anyMatch(isOverwritten)
                        ? new LocationChange(change.location(), change.values(), true)
                        : change)
                .toList();
        List<ItemChange> newItems = items.stream()
                .map(change -> isContainerReplaced.test(change.holding().getLocation())
                        ? new ItemChange(
                                change.holding(), change.slots(), true, change.reservedCount(), change.claims())
                        : change)
                .toList();
        return new EditEffect(id, authorId, newLocations, newItems, stoppedMachine, allowsPartialReversal);
    }

    public List<ItemChange> listDeposits() {
        return items.stream().filter(change -> change.sumAddedCount() > 0).toList();
    }

    public List<ItemChange> listWithdrawals() {
        return items.stream().filter(change -> change.sumAddedCount() < 0).toList();
    }

    /** Returns this effect, which is derived from {@code original}. Its reversal would duplicate or lose items if that had changed only one side of a transfer. */
    public EditEffect requireCreatedItemsOf(EditEffect original) {
        if (!sumCreatedItems().equals(original.sumCreatedItems())) {
            throw new IllegalStateException(
                    "a reduced effect creates other items than its edit: editId=%s expected=%s actual=%s"
                            .formatted(id, original.sumCreatedItems(), sumCreatedItems()));
        }
        return this;
    }

    public List<Claim> listClaims() {
        return items.stream().flatMap(change -> change.claims().stream()).toList();
    }

    public boolean hasChanges() {
        return !items.isEmpty() || locations.stream().anyMatch(LocationChange::changesValue);
    }

    /**
     * Returns the owner of the container of {@code change}, or {@link ContainerSpec#NO_OWNER} if it is shared or unknown.
     *
     * @param container the one that is at that location now
     */
    public long findOwnerId(ItemChange change, @Nullable Container container) {
        Location location = change.holding().getLocation();
        return locations.stream()
                .filter(locationChange -> locationChange.location().equals(location))
                .flatMap(locationChange -> locationChange.values().stream())
                .flatMap(value ->
                        value.oldValue() instanceof Mutation.SetContainer set ? set.spec().stream() : Stream.empty())
                .findFirst()
                .or(() -> Optional.ofNullable(change.isContainerReplaced() ? null : container)
                        .map(Container::getSpec))
                .map(ContainerSpec::ownerId)
                .orElse(ContainerSpec.NO_OWNER);
    }

    /** Returns the resources that the edit changed, without repetitions. */
    public List<ResourceId> listResourceIds() {
        return Stream.concat(
                        locations.stream().map(change -> change.location().resourceId()),
                        items.stream().map(change -> change.holding().resourceId()))
                .distinct()
                .toList();
    }

    /** Returns the entities that the edit changed or that its claims take from, without repetitions. */
    public List<ResourceId> listEntityIds() {
        return Stream.concat(
                        listResourceIds().stream(),
                        listClaims().stream().map(claim -> claim.source().resourceId()))
                .filter(ResourceId::isEntity)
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
