package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.undo.TransferWalker.TransferKey;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.undo.CancelledTransfers;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Offsets the selected transfers against kept ones in the opposite direction. To revert a transfer whose items have
 * returned already would repay its sender twice, with other items of the recipient.
 */
final class ReturnedTransfers {
    /** Exceeds any count, so a reversal uses its claims before the items of the holding itself. */
    private static final long ALL_ITEMS = 1L << 48;

    record Route(Holding sender, Holding recipient) {
        Route reverseDirection() {
            return new Route(recipient, sender);
        }
    }

    /** {@code version} is that of the recipient's resource after the edit. */
    private record OpenTransfer(EditEffect effect, long version) {}

    private static final class KeptTransfer {
        final EditId editId;
        final long authorId;
        long count;

        KeptTransfer(EditId editId, long authorId, long count) {
            this.editId = editId;
            this.authorId = authorId;
            this.count = count;
        }
    }

    /** A route at the last kept transfer that was read. Each queue is in execution order. */
    private static final class RouteState {
        final ArrayDeque<OpenTransfer> pastTransfers = new ArrayDeque<>(1);
        final ArrayDeque<OpenTransfer> futureTransfers = new ArrayDeque<>(1);

        // The kept transfers on the route that nothing has matched, before and after its last past selected transfer.
        final ArrayDeque<KeptTransfer> olderKeptTransfers = new ArrayDeque<>(1);
        final ArrayDeque<KeptTransfer> newerKeptTransfers = new ArrayDeque<>(1);
    }

    private final boolean selectsArea;

    private final Map<Route, RouteState> routeStates = new HashMap<>();
    private final Set<Route> openRoutes = new LinkedHashSet<>();

    private final Map<TransferKey, Long> openCounts = new HashMap<>();
    private final Map<TransferKey, List<Claim>> offsets = new HashMap<>();

    /** {@code effects} are those of {@code edits}, in execution order. */
    ReturnedTransfers(UndoSelection selection, Map<EditId, RecordedEdit> edits, List<EditEffect> effects) {
        selectsArea = selection.query().filter().rectangle().isPresent();
        for (EditEffect effect : effects) {
            for (Route route : listRoutes(effect)) {
                long version = requireNonNull(edits.get(effect.id()))
                        .getVersion(route.recipient().resourceId());
                openRoutes.add(route);
                getState(route).futureTransfers.add(new OpenTransfer(effect, version));
            }
            effect.items()
                    .forEach(change -> openCounts.put(
                            new TransferKey(effect.id(), change.holding()), Math.abs(change.sumAddedCount())));
        }
    }

    Set<Route> getOpenRoutes() {
        return openRoutes;
    }

    /** Returns whether a transfer that precedes the selected edits can be an offset. */
    boolean needsEarlierTransfers() {
        return openRoutes.stream().anyMatch(this::crossesArea);
    }

    /** Returns whether a kept transfer from {@code startPosition} on offsets any. {@code log} supplies the containers' owners. */
    boolean readOffsets(KeptTransferReader reader, History history, TransferLog log, long startPosition) {
        // One side of a transfer suffices to find it, and machines change a player's inventory less often than a
        // container.
        Set<Holding> holdings = openRoutes.stream()
                .map(route -> route.recipient().resourceId().isPlayer() ? route.recipient() : route.sender())
                .collect(Collectors.toSet());
        reader.readTransfers(
                history,
                startPosition,
                holdings.stream().map(Holding::resourceId).collect(Collectors.toSet()),
                change -> holdings.contains(change.holding()),
                (edit, effect) -> {
                    if (PlainTransfer.ofEffect(effect).isPresent() || isUnpricedExchange(effect, log)) {
                        effect.listDeposits()
                                .forEach(deposit -> effect.listWithdrawals().stream()
                                        .map(ItemChange::holding)
                                        .filter(sender -> sender.item()
                                                .equals(deposit.holding().item()))
                                        .forEach(sender -> addKeptTransfer(
                                                edit,
                                                effect,
                                                new Route(sender, deposit.holding()),
                                                deposit.sumAddedCount())));
                    }
                    return !openRoutes.isEmpty();
                });
        List.copyOf(openRoutes).forEach(route -> advanceRoute(route, Long.MAX_VALUE));
        return !offsets.isEmpty();
    }

    /** An offset is a claim on the sender, which a reversal settles without moving an item. */
    EditEffect addOffsetClaims(EditEffect effect) {
        return effect.withItems(effect.items().stream()
                .map(change -> {
                    List<Claim> claims = offsets.get(new TransferKey(effect.id(), change.holding()));
                    return claims == null
                            ? change
                            : new ItemChange(change.holding(), change.slots(), false, ALL_ITEMS, claims);
                })
                .toList());
    }

    /** Returns {@code effect} without the parts that its offsets settle. */
    EditEffect subtractOffsets(EditEffect effect) {
        var cancelledTransfers = new CancelledTransfers();
        effect.items().stream()
                .flatMap(change ->
                        offsets.getOrDefault(new TransferKey(effect.id(), change.holding()), List.of()).stream())
                .forEach(claim -> cancelledTransfers.addHop(
                        new Hop(effect.id(), claim.source(), claim.holding()), claim.count()));
        return cancelledTransfers.reduceEffect(effect);
    }

    /** Returns whether a player only swapped items with a container that is public or their own, so that neither is a price. */
    private static boolean isUnpricedExchange(EditEffect effect, TransferLog log) {
        List<Location> locations = PlainTransfer.listLocations(effect.items());
        List<ItemChange> containerChanges = effect.items().stream()
                .filter(change -> change.holding().resourceId().isChunk()
                        || change.holding().resourceId().isEntity())
                .toList();
        if (locations.size() != 2
                || containerChanges.isEmpty()
                || locations.stream()
                        .map(Location::resourceId)
                        .noneMatch(id -> id.isPlayer() && id.getPlayerId() == effect.authorId())
                || !effect.sumCreatedItems().isEmpty()
                || !effect.locations().stream()
                        .allMatch(change -> change.location().isEntityMotion())) {
            return false;
        }
        return log.computeResult(() -> Optional.ofNullable(
                        log.findContainer(containerChanges.getFirst().holding())))
                .map(container -> container.getSpec().ownerId())
                .filter(ownerId -> ownerId == ContainerSpec.NO_OWNER || ownerId == effect.authorId())
                .isPresent();
    }

    /** A kept round trip offsets nothing, so a return first matches the kept transfers since the last selected one. */
    private void addKeptTransfer(RecordedEdit edit, EditEffect effect, Route keptRoute, long count) {
        Route route = keptRoute.reverseDirection();
        if (!openRoutes.contains(route) && !openRoutes.contains(keptRoute)) {
            return;
        }
        advanceRoute(keptRoute, edit.getVersion(keptRoute.recipient().resourceId()));
        advanceRoute(route, edit.getVersion(route.recipient().resourceId()));
        RouteState state = getState(route);
        var kept = new KeptTransfer(edit.id(), effect.authorId(), count);
        matchRoundTrips(kept, state.newerKeptTransfers);
        while (kept.count > 0 && !state.pastTransfers.isEmpty()) {
            if (addOffset(route, state.pastTransfers.getFirst(), kept)) {
                state.pastTransfers.removeFirst();
            }
        }
        matchRoundTrips(kept, state.olderKeptTransfers);
        closeSettledRoute(route);
        ArrayDeque<KeptTransfer> unmatchedTransfers = getState(keptRoute).newerKeptTransfers;
        if (!crossesArea(route) && !unmatchedTransfers.isEmpty()) {
            // These offset no later transfer, so their sum suffices.
            unmatchedTransfers.getLast().count += kept.count;
        } else if (kept.count > 0) {
            unmatchedTransfers.add(kept);
        }
    }

    private static void matchRoundTrips(KeptTransfer kept, ArrayDeque<KeptTransfer> oppositeTransfers) {
        while (kept.count > 0 && !oppositeTransfers.isEmpty()) {
            KeptTransfer opposite = oppositeTransfers.getLast();
            long count = Math.min(kept.count, opposite.count);
            kept.count -= count;
            opposite.count -= count;
            if (opposite.count == 0) {
                oppositeTransfers.removeLast();
            }
        }
    }

    /** Passes the selected transfers before {@code version}, and offsets them against their authors' earlier opposite ones. */
    private void advanceRoute(Route route, long version) {
        RouteState state = getState(route);
        RouteState opposite = getState(route.reverseDirection());
        while (!state.futureTransfers.isEmpty()
                && state.futureTransfers.getFirst().version() < version) {
            OpenTransfer open = state.futureTransfers.removeFirst();
            state.olderKeptTransfers.addAll(state.newerKeptTransfers);
            state.newerKeptTransfers.clear();
            boolean isSettled = crossesArea(route)
                    && (addEarlierOffsets(route, open, opposite.olderKeptTransfers)
                            || addEarlierOffsets(route, open, opposite.newerKeptTransfers));
            if (!isSettled) {
                state.pastTransfers.add(open);
            }
        }
        closeSettledRoute(route);
    }

    /** Returns whether nothing of {@code open} remains on {@code route}. */
    private boolean addEarlierOffsets(Route route, OpenTransfer open, ArrayDeque<KeptTransfer> oppositeTransfers) {
        boolean isSettled = false;
        for (Iterator<KeptTransfer> iterator = oppositeTransfers.iterator(); iterator.hasNext() && !isSettled; ) {
            KeptTransfer kept = iterator.next();
            isSettled = kept.authorId == open.effect().authorId() && addOffset(route, open, kept);
            if (kept.count == 0) {
                iterator.remove();
            }
        }
        return isSettled;
    }

    private void closeSettledRoute(Route route) {
        RouteState state = getState(route);
        if (state.futureTransfers.isEmpty() && state.pastTransfers.isEmpty()) {
            openRoutes.remove(route);
        }
    }

    private RouteState getState(Route route) {
        return routeStates.computeIfAbsent(route, _ -> new RouteState());
    }

    /** Subtracts the offset from {@code kept}, and returns whether nothing of {@code open} remains on {@code route}. */
    private boolean addOffset(Route route, OpenTransfer open, KeptTransfer kept) {
        var senderKey = new TransferKey(open.effect().id(), route.sender());
        var recipientKey = new TransferKey(open.effect().id(), route.recipient());
        long openCount = Math.min(openCounts.getOrDefault(senderKey, 0L), openCounts.getOrDefault(recipientKey, 0L));
        long count = Math.min(kept.count, openCount);
        if (count > 0) {
            offsets.computeIfAbsent(recipientKey, _ -> new ArrayList<>())
                    .add(new Claim(
                            route.recipient(),
                            route.sender(),
                            count,
                            List.of(new Hop(kept.editId, route.recipient(), route.sender()))));
        }
        openCounts.merge(senderKey, -count, Long::sum);
        openCounts.merge(recipientKey, -count, Long::sum);
        kept.count -= count;
        return count == openCount;
    }

    /** An entity may enter the selected area between the two halves of its user's round trip. */
    private boolean crossesArea(Route route) {
        return selectsArea
                && (route.sender().resourceId().isEntity()
                        || route.recipient().resourceId().isEntity());
    }

    private static List<Route> listRoutes(EditEffect effect) {
        Map<ItemStack, List<Holding>> sendersByItem = effect.listWithdrawals().stream()
                .filter(withdrawal -> !withdrawal.isContainerReplaced())
                .map(ItemChange::holding)
                .collect(Collectors.groupingBy(Holding::item));
        return effect.listDeposits().stream()
                .filter(deposit -> !deposit.isContainerReplaced())
                .flatMap(deposit -> sendersByItem.getOrDefault(deposit.holding().item(), List.of()).stream()
                        .map(sender -> new Route(sender, deposit.holding())))
                .toList();
    }
}
