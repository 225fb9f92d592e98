package dev.wildhearth.undo;

import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The items that other players gave to selected ones in the selected range. Two gifts and a sale leave the same trail, so
 * each such gift that is not reverted counts as the payment for any other item that its sender received in return.
 */
final class SeparatePayments {
    private record Parties(Location buyer, Location seller) {}

    private final UndoSelection selection;
    private final Map<Parties, Set<ItemStack>> keptPayments = new HashMap<>();

    /** The payments that this command attempts to revert. */
    private final List<PlainTransfer> pendingPayments = new ArrayList<>();

    SeparatePayments(UndoSelection selection) {
        this.selection = selection;
    }

    void readPayments(
            KeptTransferReader reader, History history, LongSupplier startPosition, List<EditEffect> effects) {
        if (selection.takesFromBuyers()
                || selection.getPlayerIds().isEmpty()
                || effects.stream().allMatch(effect -> effect.items().isEmpty())) {
            return;
        }
        effects.stream()
                .flatMap(effect -> PlainTransfer.ofEffect(effect).stream())
                .filter(this::isPayment)
                .forEach(pendingPayments::add);
        reader.readTransfers(
                history,
                startPosition.getAsLong(),
                selection.getPlayerIds().stream().map(ResourceId::ofPlayer).collect(Collectors.toSet()),
                change -> change.sumAddedCount() > 0,
                (_, effect) -> {
                    PlainTransfer.ofEffect(effect).filter(this::isPayment).ifPresent(this::addKeptPayment);
                    return true;
                });
    }

    /** The reversals of {@code editIds} are known to fail. */
    void keepPayments(Set<EditId> editIds) {
        pendingPayments.stream()
                .filter(payment -> editIds.contains(payment.effect().id()))
                .forEach(this::addKeptPayment);
    }

    List<PlainTransfer> getPendingPayments() {
        return pendingPayments;
    }

    boolean isPaid(Holding sender, Holding recipient) {
        return keptPayments.getOrDefault(new Parties(recipient.getLocation(), sender.getLocation()), Set.of()).stream()
                .anyMatch(item -> !item.equals(sender.item()));
    }

    /** Returns whether {@code effect} only delivered items that were paid for. */
    boolean isPaidDelivery(EditEffect effect) {
        return PlainTransfer.ofEffect(effect)
                .filter(transfer -> transfer.listItems().stream()
                        .anyMatch(item ->
                                isPaid(Holding.of(transfer.sender(), item), Holding.of(transfer.recipient(), item))))
                .isPresent();
    }

    private void addKeptPayment(PlainTransfer payment) {
        keptPayments
                .computeIfAbsent(new Parties(payment.sender(), payment.recipient()), _ -> new HashSet<>())
                .addAll(payment.listItems());
    }

    private boolean isPayment(PlainTransfer transfer) {
        ResourceId senderId = transfer.sender().resourceId();
        return senderId.isPlayer()
                && !isSelectedPlayer(senderId)
                && isSelectedPlayer(transfer.recipient().resourceId());
    }

    private boolean isSelectedPlayer(ResourceId resourceId) {
        return resourceId.isPlayer() && selection.getPlayerIds().contains(resourceId.getPlayerId());
    }
}
