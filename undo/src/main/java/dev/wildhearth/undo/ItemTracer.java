package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.ClaimTable;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Follows items that the selected edits put into a container, and that other edits have moved on. Of interchangeable
 * items, it follows only as many as the container now lacks, and assumes that they were the first to leave.
 */
final class ItemTracer {
    private static final int MAX_HOP_COUNT = 16;

    /** {@code count} items, which the undo needs at {@code origin}, reached {@code holder} at {@code position}. */
    private record Trace(Holding origin, Holding holder, long position, long count) {}

    /** An edit's change to one holding. {@code count} is the part that no trace has used. */
    private static final class Transfer {
        final EditId editId;
        final Holding holding;
        long count;

        Transfer(EditId editId, Holding holding, long count) {
            this.editId = editId;
            this.holding = holding;
            this.count = count;
        }
    }

    private record Departure(Holding origin, EditId editId, long count) {}

    private final History history;
    private final UndoTarget target;
    private final List<Long> playerIds;
    private final ClaimTable claims = new ClaimTable();

    /** The net change by the selected edits, plus the claims so far: what a holding must give up. */
    private final Map<Holding, Long> requiredCounts = new LinkedHashMap<>();

    private final Map<Holding, Long> presentCounts = new HashMap<>();
    private final Set<Holding> selectedPlayersHoldings = new HashSet<>();
    private final Map<Holding, List<Transfer>> withdrawalsByHolding = new HashMap<>();
    private final Map<EditId, List<Transfer>> depositsByEdit = new HashMap<>();

    private ItemTracer(History history, UndoTarget target, List<Long> playerIds) {
        this.history = history;
        this.target = target;
        this.playerIds = playerIds;
    }

    /** {@code effects} is in execution order, and {@code playerIds} are the selected players. */
    static ClaimTable findClaims(History history, UndoTarget target, List<EditEffect> effects, List<Long> playerIds) {
        var tracer = new ItemTracer(history, target, playerIds);
        List<Trace> traces = tracer.findMissingItems(effects);
        for (int hopCount = 0; hopCount < MAX_HOP_COUNT && !traces.isEmpty(); hopCount++) {
            traces = tracer.claimItems(tracer.findArrivals(
                    tracer.findDepartures(traces, effects.getFirst().id().position())));
        }
        return tracer.claims;
    }

    private List<Trace> findMissingItems(List<EditEffect> effects) {
        var arrivalPositions = new LinkedHashMap<Holding, Long>();
        for (EditEffect effect : effects) {
            for (EditEffect.ItemChange change : effect.items()) {
                requiredCounts.merge(change.holding(), change.sumAddedCount(), Long::sum);
                if (change.sumAddedCount() > 0) {
                    arrivalPositions.putIfAbsent(change.holding(), effect.id().position());
                }
                if (change.isContainerReplaced()) {
                    presentCounts.put(change.holding(), 0L);
                }
            }
        }
        readCounts(requiredCounts.keySet());
        Map<ItemStack, Long> owedCounts = sumOwedItems();
        requiredCounts.values().removeIf(count -> count < 0);
        var traces = new ArrayList<Trace>();
        arrivalPositions.forEach((holding, position) -> {
            long count = Math.min(-computeSurplus(holding), owedCounts.getOrDefault(holding.item(), 0L));
            if (count > 0) {
                owedCounts.merge(holding.item(), -count, Long::sum);
                traces.add(new Trace(holding, holding, position, count));
            }
        });
        return traces;
    }

    /** Returns what the edits created or took from others. Nobody loses items only to repay a selected player. */
    private Map<ItemStack, Long> sumOwedItems() {
        var owedCounts = new HashMap<ItemStack, Long>();
        requiredCounts.forEach((holding, count) -> owedCounts.merge(holding.item(), count, Long::sum));
        owedCounts.values().removeIf(createdCount -> createdCount < 0);
        requiredCounts.forEach((holding, count) -> {
            if (count < 0 && !selectedPlayersHoldings.contains(holding)) {
                owedCounts.merge(holding.item(), -count, Long::sum);
            }
        });
        return owedCounts;
    }

    private List<Departure> findDepartures(List<Trace> traces, long startPosition) {
        Set<Holding> unreadHoldings = traces.stream()
                .map(Trace::holder)
                .filter(holder -> !withdrawalsByHolding.containsKey(holder))
                .collect(Collectors.toSet());
        unreadHoldings.forEach(holding -> withdrawalsByHolding.put(holding, new ArrayList<>()));
        if (!unreadHoldings.isEmpty()) {
            history.readChanges(
                    unreadHoldings.stream().map(Holding::resourceId).collect(Collectors.toSet()),
                    startPosition,
                    (editId, delta) -> DeltaEffects.forEachItemChange(delta, (holding, addedCount) -> {
                        if (addedCount < 0 && unreadHoldings.contains(holding)) {
                            requireNonNull(withdrawalsByHolding.get(holding))
                                    .add(new Transfer(editId, holding, -addedCount));
                        }
                    }));
        }
        var departures = new ArrayList<Departure>();
        for (Trace trace : traces) {
            allocateCount(
                    trace.count(),
                    requireNonNull(withdrawalsByHolding.get(trace.holder())),
                    withdrawal -> withdrawal.editId.position() >= trace.position(),
                    (withdrawal, count) -> departures.add(new Departure(trace.origin(), withdrawal.editId, count)));
        }
        return departures;
    }

    /** Items that an edit consumed arrive nowhere. */
    private List<Trace> findArrivals(List<Departure> departures) {
        Set<EditId> unreadIds = departures.stream()
                .map(Departure::editId)
                .filter(editId -> !depositsByEdit.containsKey(editId))
                .collect(Collectors.toSet());
        unreadIds.forEach(editId -> depositsByEdit.put(editId, new ArrayList<>()));
        history.readEdits(
                unreadIds,
                DeltaFilter.ALL,
                UndoProgress.Phase.TRACING,
                (editId, delta) -> DeltaEffects.forEachItemChange(delta, (holding, addedCount) -> {
                    if (addedCount > 0) {
                        requireNonNull(depositsByEdit.get(editId)).add(new Transfer(editId, holding, addedCount));
                    }
                }));
        var arrivals = new LinkedHashMap<List<Holding>, Trace>();
        for (Departure departure : departures) {
            Holding origin = departure.origin();
            allocateCount(
                    departure.count(),
                    requireNonNull(depositsByEdit.get(departure.editId())),
                    deposit -> deposit.holding.item().equals(origin.item()),
                    (deposit, count) -> arrivals.merge(
                            List.of(origin, deposit.holding),
                            new Trace(origin, deposit.holding, deposit.editId.position(), count),
                            ItemTracer::mergeTraces));
        }
        return List.copyOf(arrivals.values());
    }

    private static Trace mergeTraces(Trace first, Trace second) {
        return new Trace(
                first.origin(),
                first.holder(),
                Math.min(first.position(), second.position()),
                first.count() + second.count());
    }

    /** Claims what the holders of {@code arrivals} still have, and returns the traces of the rest. */
    private List<Trace> claimItems(List<Trace> arrivals) {
        readCounts(arrivals.stream().map(Trace::holder).toList());
        var traces = new ArrayList<Trace>();
        for (Trace arrival : arrivals) {
            long claimedCount = Math.clamp(computeSurplus(arrival.holder()), 0, arrival.count());
            requiredCounts.merge(arrival.holder(), claimedCount, Long::sum);
            claims.addClaim(new Claim(arrival.origin(), arrival.holder(), claimedCount));
            if (claimedCount < arrival.count()) {
                traces.add(new Trace(
                        arrival.origin(), arrival.holder(), arrival.position(), arrival.count() - claimedCount));
            }
        }
        return traces;
    }

    /** Subtracts up to {@code totalCount} from the first eligible {@code transfers}, and reports each share. */
    private static void allocateCount(
            long totalCount,
            List<Transfer> transfers,
            Predicate<Transfer> isEligible,
            BiConsumer<Transfer, Long> consumer) {
        long remainingCount = totalCount;
        for (Transfer transfer : transfers) {
            long count = Math.min(remainingCount, transfer.count);
            if (count > 0 && isEligible.test(transfer)) {
                transfer.count -= count;
                remainingCount -= count;
                consumer.accept(transfer, count);
            }
        }
    }

    private long computeSurplus(Holding holding) {
        return presentCounts.getOrDefault(holding, 0L) - requiredCounts.getOrDefault(holding, 0L);
    }

    private void readCounts(Collection<Holding> holdings) {
        Map<ResourceId, List<Holding>> unreadHoldings = holdings.stream()
                .filter(holding -> !presentCounts.containsKey(holding))
                .collect(Collectors.groupingBy(Holding::resourceId, TreeMap::new, Collectors.toList()));
        target.readResources(unreadHoldings.keySet(), resource -> {
            for (Holding holding : requireNonNull(unreadHoldings.get(resource.getId()))) {
                Container container = resource.getContainer(holding.containerKey());
                List<ItemStack> slots = container == null ? List.of() : container.getSlots();
                presentCounts.put(
                        holding,
                        slots.stream()
                                .filter(stack ->
                                        !stack.isEmpty() && stack.withCount(1).equals(holding.item()))
                                .mapToLong(ItemStack::count)
                                .sum());
                if (container != null && playerIds.contains(container.getSpec().ownerId())) {
                    selectedPlayersHoldings.add(holding);
                }
            }
        });
    }
}
