package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.undo.TransferWalker.TransferKey;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.undo.CancelledTransfers;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Offsets the selected transfers against kept ones in the opposite direction. To revert a transfer whose items have
 * returned already would repay its sender twice, with other items of the recipient.
 */
final class ReturnedTransfers {
    /** Exceeds any count, so a reversal uses its claims before the items of the holding itself. */
    private static final long ALL_ITEMS = 1L << 48;

    record Route(Holding sender, Holding recipient) {}

    /** {@code version} is that of the recipient's resource after the edit. */
    private record OpenTransfer(EditEffect effect, long version) {}

    private final boolean selectsArea;

    /** Each queue is in execution order. */
    private final Map<Route, ArrayDeque<OpenTransfer>> openTransfers = new HashMap<>();

    private final Map<TransferKey, Long> openCounts = new HashMap<>();
    private final Map<TransferKey, List<Claim>> offsets = new HashMap<>();

    /** {@code effects} are those of {@code edits}, in execution order. */
    ReturnedTransfers(UndoSelection selection, Map<EditId, RecordedEdit> edits, List<EditEffect> effects) {
        selectsArea = selection.query().filter().rectangle().isPresent();
        for (EditEffect effect : effects) {
            for (Route route : listRoutes(effect)) {
                long version = requireNonNull(edits.get(effect.id()))
                        .getVersion(route.recipient().resourceId());
                openTransfers.computeIfAbsent(route, _ -> new ArrayDeque<>()).add(new OpenTransfer(effect, version));
            }
            effect.items()
                    .forEach(change -> openCounts.put(
                            new TransferKey(effect.id(), change.holding()), Math.abs(change.sumAddedCount())));
        }
    }

    Set<Route> getOpenRoutes() {
        return openTransfers.keySet();
    }

    /** Returns whether a transfer that precedes the selected edits can be an offset. */
    boolean needsEarlierTransfers() {
        return openTransfers.keySet().stream().anyMatch(this::crossesArea);
    }

    /** Returns whether a kept transfer from {@code startPosition} on offsets any. */
    boolean readOffsets(KeptTransferReader reader, History history, long startPosition) {
        // One side of a return suffices to find it, and machines change a player's inventory less often than a
        // container.
        var receivingHoldings = new HashSet<Holding>();
        var returningHoldings = new HashSet<Holding>();
        for (Route route : openTransfers.keySet()) {
            if (route.recipient().resourceId().isPlayer()) {
                returningHoldings.add(route.recipient());
            } else {
                receivingHoldings.add(route.sender());
            }
        }
        reader.readTransfers(
                history,
                startPosition,
                Stream.concat(receivingHoldings.stream(), returningHoldings.stream())
                        .map(Holding::resourceId)
                        .collect(Collectors.toSet()),
                change ->
                        (change.sumAddedCount() > 0 ? receivingHoldings : returningHoldings).contains(change.holding()),
                (edit, transfer) -> {
                    transfer.effect().listDeposits().forEach(deposit -> addOffsets(edit, transfer, deposit));
                    return !openTransfers.isEmpty();
                });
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

    private void addOffsets(RecordedEdit edit, PlainTransfer transfer, ItemChange deposit) {
        var route = new Route(
                deposit.holding(),
                Holding.of(transfer.sender(), deposit.holding().item()));
        ArrayDeque<OpenTransfer> transfers = openTransfers.getOrDefault(route, new ArrayDeque<>(0));
        long version = edit.getVersion(transfer.sender().resourceId());
        long remainingCount = deposit.sumAddedCount();
        for (Iterator<OpenTransfer> iterator = transfers.iterator(); iterator.hasNext() && remainingCount > 0; ) {
            OpenTransfer open = iterator.next();
            boolean isEarlier = version < open.version();
            if (isEarlier && !crossesArea(route)) {
                break;
            }
            if (!isEarlier || transfer.effect().authorId() == open.effect().authorId()) {
                var senderKey = new TransferKey(open.effect().id(), route.sender());
                var recipientKey = new TransferKey(open.effect().id(), route.recipient());
                long openCount =
                        Math.min(openCounts.getOrDefault(senderKey, 0L), openCounts.getOrDefault(recipientKey, 0L));
                long count = Math.min(remainingCount, openCount);
                if (count > 0) {
                    offsets.computeIfAbsent(recipientKey, _ -> new ArrayList<>())
                            .add(new Claim(
                                    route.recipient(),
                                    route.sender(),
                                    count,
                                    List.of(new Hop(edit.id(), route.recipient(), route.sender()))));
                }
                openCounts.merge(senderKey, -count, Long::sum);
                openCounts.merge(recipientKey, -count, Long::sum);
                remainingCount -= count;
                if (count == openCount) {
                    iterator.remove();
                }
            }
        }
        if (transfers.isEmpty()) {
            openTransfers.remove(route);
        }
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
