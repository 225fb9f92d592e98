package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The movements of items that no undo has reverted, and the present containers. It reads them on demand, in batches. */
final class TransferLog {
    /** An edit's withdrawal or deposit. {@code version} is that of the holding's resource after the edit. */
    record Transfer(EditId editId, Holding holding, long version, long count) {}

    private static final Comparator<Transfer> LOCATION_ORDER = Comparator.comparing(
            Transfer::holding, Comparator.comparing(Holding::resourceId).thenComparingInt(Holding::containerKey));

    /** See {@link TradeOffers}. */
    static final String TRADE_OFFER_PREFIX = PlayerRecord.CLIENT_DATA_PREFIX + "trade/";

    /** A walk needs only the first withdrawals of a holding, which may have millions. */
    private static final int FIRST_READ_WITHDRAWAL_COUNT = 1024;

    /** A withdrawal and its index entries occupy about this fraction of a {@link HeapBudget}'s change. */
    private static final int WITHDRAWALS_PER_CHANGE = 4;

    private final History history;
    private final UndoJournal journal;
    private final UndoTarget target;
    private final EntityLocator locator;
    private final UndoSelection selection;
    private final long startPosition;

    private final Map<Holding, List<Transfer>> withdrawalsByHolding = new HashMap<>();
    private final Map<Holding, NavigableMap<Long, EditId>> escrowExchangesByHolding = new HashMap<>();
    private final Map<Holding, Integer> maxWithdrawalCounts = new HashMap<>();
    private final HeapBudget budget = HeapBudget.createForLaterChanges();
    private final Map<EditId, List<Transfer>> depositsByEdit = new HashMap<>();
    private final Map<EditId, SlotTotals> slotTotalsByEdit = new HashMap<>();
    private final Map<ResourceId, Map<Integer, Container>> containersByResource = new HashMap<>();
    private final Map<Location, Long> containerReplacementVersions = new HashMap<>();
    private final ImportedBoxes importedBoxes = new ImportedBoxes();
    private final Map<ResourceId, Long> lostVersions = new HashMap<>();
    private final Set<EditId> dataWriterIds = new HashSet<>();

    /** By edit: the resources in which it wrote data that may be a payment. */
    private final Map<EditId, Set<ResourceId>> paymentResourceIds = new HashMap<>();

    // The entities that an edit has spawned or removed together with items, such as dropped stacks.
    private final Map<EditId, Set<ResourceId>> spawnedCarrierIds = new HashMap<>();
    private final Map<EditId, Set<ResourceId>> removedCarrierIds = new HashMap<>();

    private final SessionStorage sessionStorage;

    private final Set<Holding> unreadHoldings = new HashSet<>();
    private final Set<EditId> unreadEditIds = new HashSet<>();
    private final Set<ResourceId> unreadResourceIds = new TreeSet<>();

    TransferLog(
            History history,
            UndoJournal journal,
            UndoTarget target,
            EntityLocator locator,
            UndoSelection selection,
            long startPosition) {
        this.locator = locator;
        this.history = history;
        this.journal = journal;
        this.target = target;
        this.selection = selection;
        this.startPosition = startPosition;
        sessionStorage = new SessionStorage(selection.getPlayerIds());
    }

    /** Repeats {@code computation} until it asks for nothing unread, which the other methods report as absent. */
    <T> T computeResult(Supplier<T> computation) {
        T result = computation.get();
        while (!unreadHoldings.isEmpty() || !unreadEditIds.isEmpty() || !unreadResourceIds.isEmpty()) {
            if (unreadResourceIds.isEmpty()) {
                readWithdrawals();
                readDeposits();
            } else {
                // An unread container seemed empty, so the other requests may be needless.
                readContainers();
            }
            unreadHoldings.clear();
            unreadEditIds.clear();
            unreadResourceIds.clear();
            result = computation.get();
        }
        return result;
    }

    /** Requests further withdrawals from {@code holding} if {@link #listWithdrawals} has omitted some up to {@code version}. */
    void requestWithdrawals(Holding holding, long version) {
        List<Transfer> withdrawals = listWithdrawals(holding);
        if (withdrawals.size() == getMaxWithdrawalCount(holding)
                && withdrawals.getLast().version() < version) {
            unreadHoldings.add(holding);
        }
    }

    /** Returns the first withdrawals from {@code holding}, oldest first. */
    List<Transfer> listWithdrawals(Holding holding) {
        return getOrRequest(withdrawalsByHolding, holding, unreadHoldings, List.of());
    }

    /**
     * Returns the first version after {@code version} that both removed and added items of the escrow {@code holding},
     * or {@code Long.MAX_VALUE}. Net counts hide that removal, so later withdrawals may be those of other items.
     */
    long findExchangeVersion(Holding holding, long version, Predicate<EditId> isIgnored) {
        return escrowExchangesByHolding
                .getOrDefault(holding, Collections.emptyNavigableMap())
                .tailMap(version, false)
                .entrySet()
                .stream()
                .filter(exchange -> !isIgnored.test(exchange.getValue()))
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    List<Transfer> listDeposits(EditId editId) {
        return getOrRequest(depositsByEdit, editId, unreadEditIds, List.of());
    }

    /**
     * Returns the holdings that may count as recipients of {@code withdrawal}, or nothing if those are unknown. The trail
     * does not record who paid whom in an edit with several senders and recipients, and a guess could take anyone's own items.
     */
    Optional<List<Holding>> findRecipients(Transfer withdrawal) {
        Holding sender = withdrawal.holding();
        SlotTotals totals = getOrRequest(slotTotalsByEdit, withdrawal.editId(), unreadEditIds, new SlotTotals());
        List<Holding> recipients = totals.listRecipients(sender);
        if (recipients.size() <= 1
                || totals.isOnlySender(sender)
                || areInterchangeable(withdrawal.editId(), recipients)) {
            return Optional.of(recipients);
        }
        return totals.findRecipientByCount(sender).map(List::of);
    }

    @Nullable
    Container findContainer(Holding holding) {
        return getOrRequest(containersByResource, holding.resourceId(), unreadResourceIds, Map.of())
                .get(holding.containerKey());
    }

    long countItems(Holding holding) {
        Container container = findContainer(holding);
        List<ItemStack> slots = container == null ? List.of() : container.getSlots();
        return slots.stream()
                .filter(stack -> !stack.isEmpty() && stack.withCount(1).equals(holding.item()))
                .mapToLong(ItemStack::count)
                .sum();
    }

    /** Returns whether the audit trail has all withdrawals from {@code holding} after {@code version}. */
    boolean isComplete(Holding holding, long version) {
        return lostVersions.getOrDefault(holding.resourceId(), 0L) <= version;
    }

    /** Returns whether the container that received {@code deposit} has been replaced since. */
    boolean isReplaced(Transfer deposit) {
        // The replacements are read with the withdrawals.
        if (!deposit.holding().resourceId().isPlayer() && !withdrawalsByHolding.containsKey(deposit.holding())) {
            unreadHoldings.add(deposit.holding());
        }
        Location container = deposit.holding().getLocation();
        return containerReplacementVersions.getOrDefault(container, 0L) > deposit.version()
                || importedBoxes.isImportedAfter(container, deposit.version())
                || (!isComplete(deposit.holding(), deposit.version()) && importedBoxes.mayBeReplaced(container));
    }

    /** Returns false if a rule may account for the items that {@code hop} deposited, as in an escrow or a bank. */
    boolean isClaimable(Hop hop) {
        ResourceId resourceId = hop.recipient().resourceId();
        if (resourceId.isPlayer()
                || (isInWorld(resourceId) && !dataWriterIds.contains(hop.editId()))
                || isSessionDeposit(hop)) {
            return true;
        }
        Container drop = isDrop(hop) && !isPurchase(hop) ? findContainer(hop.recipient()) : null;
        return drop != null && drop.getSpec().ownerId() == ContainerSpec.NO_OWNER;
    }

    /**
     * Returns whether someone may have paid for the items of {@code hop}. Only a rule knows what its data
     * is worth, so a write of any counts as a payment. Containers that are public or have one owner do not pay each other.
     */
    boolean isPurchase(Hop hop) {
        if (isSessionDeposit(hop)) {
            return false;
        }
        if (paysWithData(hop)
                || excludesHolding(spawnedCarrierIds.get(hop.editId()), hop.recipient())
                || excludesHolding(removedCarrierIds.get(hop.editId()), hop.sender())) {
            return true;
        }
        SlotTotals totals = requireNonNull(slotTotalsByEdit.get(hop.editId()));
        if (totals.listPayers(hop.sender()).isEmpty()) {
            return false;
        }
        return !totals.streamChangedHoldings().allMatch(holding -> isInWorld(holding.resourceId()))
                || totals.streamChangedHoldings()
                                .map(this::findContainer)
                                .filter(Objects::nonNull)
                                .map(container -> container.getSpec().ownerId())
                                .filter(ownerId -> ownerId != ContainerSpec.NO_OWNER)
                                .distinct()
                                .count()
                        > 1;
    }

    /** Returns whether a selected player's login or logout rule only stored the items of {@code hop} for that player. */
    private boolean isSessionDeposit(Hop hop) {
        Holding holding = hop.recipient();
        if (!sessionStorage.isSessionEdit(hop.editId())
                || holding.resourceId().isPlayer()
                || !requireNonNull(slotTotalsByEdit.get(hop.editId()))
                        .listPayers(hop.sender())
                        .isEmpty()) {
            return false;
        }
        // The holding's changes are read with its withdrawals.
        var _ = listWithdrawals(holding);
        return sessionStorage.isExclusive(holding, findContainer(holding), countItems(holding));
    }

    /** A death writes the player's health and the attacker's data, but nobody pays for the loot with those. */
    private boolean paysWithData(Hop hop) {
        return paymentResourceIds.getOrDefault(hop.editId(), Set.of()).stream()
                .anyMatch(id -> !isDrop(hop)
                        || !(id.isEntity() || id.equals(hop.sender().resourceId())));
    }

    private boolean isDrop(Hop hop) {
        return hop.sender().resourceId().isPlayer()
                && spawnedCarrierIds
                        .getOrDefault(hop.editId(), Set.of())
                        .contains(hop.recipient().resourceId());
    }

    /** Returns whether {@code recipients} are plain containers that are public or have one owner, like those of a conveyor. */
    private boolean areInterchangeable(EditId editId, List<Holding> recipients) {
        if (dataWriterIds.contains(editId)
                || !recipients.stream().allMatch(holding -> isInWorld(holding.resourceId()))) {
            return false;
        }
        var ownerIds = new HashSet<Long>();
        for (Transfer deposit : listDeposits(editId)) {
            Container container = recipients.contains(deposit.holding()) ? findContainer(deposit.holding()) : null;
            if (container != null && !isReplaced(deposit) && container.getSpec().ownerId() != ContainerSpec.NO_OWNER) {
                ownerIds.add(container.getSpec().ownerId());
            }
        }
        return ownerIds.size() <= 1;
    }

    private static <K, V> V getOrRequest(Map<K, V> values, K key, Set<K> unreadKeys, V absentValue) {
        if (!values.containsKey(key)) {
            unreadKeys.add(key);
        }
        return values.getOrDefault(key, absentValue);
    }

    /** Returns whether the resource's containers are those of blocks or of an entity. */
    private static boolean isInWorld(ResourceId resourceId) {
        return resourceId.isChunk() || resourceId.isEntity();
    }

    private void readContainers() {
        List<ResourceId> entityIds =
                unreadResourceIds.stream().filter(ResourceId::isEntity).toList();
        entityIds.forEach(entityId -> containersByResource.put(entityId, Map.of()));
        locator.readContainers(history, target, entityIds)
                .forEach((entityId, container) ->
                        containersByResource.put(entityId, Map.of(Location.ENTITY_KEY, container)));
        target.readResources(
                unreadResourceIds.stream().filter(id -> !id.isEntity()).toList(),
                resource -> containersByResource.put(resource.getId(), new HashMap<>(resource.getContainers())));
    }

    private void readWithdrawals() {
        for (Holding holding : unreadHoldings) {
            sessionStorage.resetHolding(holding);
            if (withdrawalsByHolding.put(holding, new ArrayList<>()) != null) {
                maxWithdrawalCounts.put(holding, 8 * getMaxWithdrawalCount(holding));
            }
        }
        Map<ResourceId, Long> newLostVersions = history.readChanges(
                unreadHoldings.stream().map(Holding::resourceId).collect(Collectors.toSet()),
                startPosition,
                this::addWithdrawals);
        lostVersions.putAll(newLostVersions);
        importedBoxes.readReceipts(history.clients(), newLostVersions);
    }

    private void addWithdrawals(EditId editId, ResourceDelta delta) {
        importedBoxes.addDelta(delta);
        DeltaEffects.forEachItemChange(delta, (holding, addedCount) -> {
            if (unreadHoldings.contains(holding)) {
                sessionStorage.addItemChange(delta.cause(), holding, addedCount);
            }
            if (addedCount < 0 && unreadHoldings.contains(holding)) {
                List<Transfer> withdrawals = requireNonNull(withdrawalsByHolding.get(holding));
                if (withdrawals.size() < getMaxWithdrawalCount(holding)) {
                    withdrawals.add(createTransfer(editId, delta, holding, addedCount));
                    budget.addChanges(withdrawals.size() % WITHDRAWALS_PER_CHANGE == 0 ? 1 : 0);
                }
            }
        });
        if (delta.resourceId().isNamedRecord() || (isInWorld(delta.resourceId()) && writesData(delta))) {
            var totals = new SlotTotals();
            totals.addDelta(delta);
            totals.streamExchangingHoldings()
                    .filter(holding -> unreadHoldings.contains(holding)
                            && listWithdrawals(holding).size() < getMaxWithdrawalCount(holding))
                    .forEach(holding -> escrowExchangesByHolding
                            .computeIfAbsent(holding, _ -> new TreeMap<>())
                            .put(delta.version(), editId));
        }
        DeltaEffects.computeEffects(delta, Mutation.SetContainer.class::isInstance)
                .locations()
                .forEach((location, values) -> {
                    if (new LocationChange(location, values, false).replacesContainer()
                            && journal.keepsLocation(editId, location)) {
                        containerReplacementVersions.put(location, delta.version());
                    }
                });
    }

    private int getMaxWithdrawalCount(Holding holding) {
        return maxWithdrawalCounts.getOrDefault(holding, FIRST_READ_WITHDRAWAL_COUNT);
    }

    private void readDeposits() {
        unreadEditIds.forEach(editId -> depositsByEdit.put(editId, new ArrayList<>()));
        unreadEditIds.forEach(editId -> slotTotalsByEdit.put(editId, new SlotTotals()));
        history.readWholeEdits(unreadEditIds, this::addDeposits);
        unreadEditIds.forEach(
                editId -> requireNonNull(depositsByEdit.get(editId)).sort(LOCATION_ORDER));
    }

    private void addDeposits(EditId editId, ResourceDelta delta) {
        DeltaEffects.forEachItemChange(delta, (holding, addedCount) -> {
            if (addedCount > 0) {
                requireNonNull(depositsByEdit.get(editId)).add(createTransfer(editId, delta, holding, addedCount));
            }
        });
        requireNonNull(slotTotalsByEdit.get(editId)).addDelta(delta);
        sessionStorage.addEditDelta(editId, delta);
        if (writesData(delta)) {
            dataWriterIds.add(editId);
        }
        if (spawnsOrRemovesCarrier(delta)) {
            (removesEntity(delta) ? removedCarrierIds : spawnedCarrierIds)
                    .computeIfAbsent(editId, _ -> new HashSet<>())
                    .add(delta.resourceId());
        } else if (streamDataWrites(delta).anyMatch(mutation -> !isTradeOffer(delta.resourceId(), mutation))) {
            paymentResourceIds.computeIfAbsent(editId, _ -> new HashSet<>()).add(delta.resourceId());
        }
    }

    private static boolean isTradeOffer(ResourceId resourceId, Mutation mutation) {
        return mutation instanceof Mutation.SetCustomData set && TradeOffers.isOffer(Location.of(resourceId, set));
    }

    /** Carriers are the price of items, unless {@code holding} is in one of them, as for a drop or a pickup. */
    private static boolean excludesHolding(@Nullable Set<ResourceId> carrierIds, Holding holding) {
        return carrierIds != null && !carrierIds.contains(holding.resourceId());
    }

    private static boolean removesEntity(ResourceDelta delta) {
        return delta.mutations().contains(new Mutation.SetEntity(Location.ENTITY_KEY, Optional.empty()));
    }

    private static boolean spawnsOrRemovesCarrier(ResourceDelta delta) {
        return delta.mutations().stream().anyMatch(Mutation.SetEntity.class::isInstance)
                && delta.mutations().stream().anyMatch(Mutation.SetSlot.class::isInstance);
    }

    private boolean writesData(ResourceDelta delta) {
        return streamDataWrites(delta).findAny().isPresent();
    }

    private Stream<Mutation> streamDataWrites(ResourceDelta delta) {
        return delta.mutations().stream()
                .filter(mutation -> mutation instanceof Mutation.SetCustomData
                        || mutation instanceof Mutation.SetBlockData
                        || mayPayWithEntity(delta, mutation))
                .filter(selection::revertsMutation);
    }

    /** An entity, or its data, may be what someone got or gave for items. A removed carrier accounts for none. */
    private static boolean mayPayWithEntity(ResourceDelta delta, Mutation mutation) {
        return (mutation instanceof Mutation.SetEntity || mutation instanceof Mutation.SetEntityData)
                && !(removesEntity(delta) && spawnsOrRemovesCarrier(delta));
    }

    private Transfer createTransfer(EditId editId, ResourceDelta delta, Holding holding, long addedCount) {
        return new Transfer(
                editId, holding, delta.version(), journal.computeRemainingCount(editId, holding, addedCount));
    }
}
