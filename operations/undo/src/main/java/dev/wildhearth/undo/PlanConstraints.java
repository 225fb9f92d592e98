package dev.wildhearth.undo;

import dev.wildhearth.undo.TransferWalker.TransferKey;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Reversal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the check of a whole plan's result has added to the next plan. Edits are reverted newest first and for good, so a
 * reversal cannot itself see that an older one will fail.
 *
 * @param skippedIds the edits that are not attempted
 * @param keptPaymentIds the selected {@link SeparatePayments} whose reversal fails
 */
record PlanConstraints(Set<EditId> skippedIds, Set<EditId> keptPaymentIds) {
    static final PlanConstraints NONE = new PlanConstraints(Set.of(), Set.of());

    /** Returns false if {@link #addViolations} adds nothing, whatever the results are. */
    static boolean needsCheck(List<EditEffect> effects, SeparatePayments payments) {
        var deposits = new HashSet<Holding>();
        for (EditEffect effect : effects) {
            if (effect.listWithdrawals().stream()
                    .filter(withdrawal -> isUnclaimable(effect, withdrawal.holding()))
                    .flatMap(withdrawal -> streamRecipients(effect, withdrawal))
                    .anyMatch(deposits::contains)) {
                return true;
            }
            effect.listDeposits().forEach(deposit -> deposits.add(deposit.holding()));
        }
        return !payments.getPendingPayments().isEmpty();
    }

    /**
     * @param effects those of the selected edits, in execution order
     * @param reversals their last results
     * @param ownHoldings their withdrawals from named records' containers that belong to the author
     */
    PlanConstraints addViolations(
            List<EditEffect> effects,
            Map<EditId, Reversal> reversals,
            Set<TransferKey> ownHoldings,
            SeparatePayments payments,
            Set<Long> debitedPlayerIds) {
        var newKeptPaymentIds = new HashSet<>(keptPaymentIds);
        for (PlainTransfer payment : payments.getPendingPayments()) {
            Reversal reversal = reversals.get(payment.effect().id());
            if (reversal != null
                    && !reversal.conflicts().isEmpty()
                    && debitedPlayerIds.contains(payment.sender().resourceId().getPlayerId())) {
                newKeptPaymentIds.add(reversal.editId());
            }
        }
        var newSkippedIds = new HashSet<>(skippedIds);
        newSkippedIds.addAll(findStrandingEdits(effects, reversals, ownHoldings));
        return new PlanConstraints(newSkippedIds, newKeptPaymentIds);
    }

    /**
     * Finds the reversals that leave items in a holder from which no claim takes them, such as a mailbox, while older edits
     * lack those items.
     */
    private static Set<EditId> findStrandingEdits(
            List<EditEffect> effects, Map<EditId, Reversal> reversals, Set<TransferKey> ownHoldings) {
        var editIds = new HashSet<EditId>();
        var lackingCounts = new HashMap<Holding, Long>();
        // What the older reversals have taken from each holding.
        var revertedCounts = new HashMap<Holding, Long>();
        for (EditEffect effect : effects) {
            Reversal reversal = reversals.getOrDefault(effect.id(), Reversal.ofSkipped(effect.id(), List.of()));
            for (ItemChange change : effect.items()) {
                long revertedCount = revertedCounts.getOrDefault(change.holding(), 0L);
                long strandedCount = -change.sumAddedCount() - Math.max(0, revertedCount);
                // A player's own holder may keep any count. Another's only yields what the older edits need.
                boolean isOwn = ownHoldings.contains(new TransferKey(effect.id(), change.holding()));
                if (strandedCount > 0
                        && (isOwn || reversal.isApplied())
                        && isUnclaimable(effect, change.holding())
                        && streamRecipients(effect, change)
                                .anyMatch(recipient ->
                                        lackingCounts.getOrDefault(recipient, 0L) >= (isOwn ? 1 : strandedCount))) {
                    editIds.add(effect.id());
                }
                if (reversal.isApplied()) {
                    revertedCounts.put(change.holding(), revertedCount + change.sumAddedCount());
                }
            }
            for (ItemChange deposit : effect.listDeposits()) {
                lackingCounts.merge(deposit.holding(), countLackingItems(reversal, deposit.holding()), Long::sum);
            }
        }
        return editIds;
    }

    private static long countLackingItems(Reversal reversal, Holding holding) {
        return reversal.conflicts().stream()
                        .filter(conflict ->
                                conflict.kind() == Conflict.Kind.ITEMS_MISSING && conflict.concernsHolding(holding))
                        .mapToLong(Conflict::itemCount)
                        .sum()
                + reversal.usedClaims().stream()
                        .filter(claim -> claim.holding().equals(holding)
                                && !claim.source().equals(holding))
                        .mapToLong(Claim::count)
                        .sum();
    }

    private static boolean isUnclaimable(EditEffect effect, Holding holding) {
        return holding.resourceId().isNamedRecord()
                || (effect.locations().stream()
                                .anyMatch(change -> change.location().equals(holding.getLocation())
                                        && change.findRemovedEntity().isPresent())
                        && Carrier.findCollector(effect).isPresent());
    }

    private static Stream<Holding> streamRecipients(EditEffect effect, ItemChange withdrawal) {
        return effect.listDeposits().stream()
                .map(ItemChange::holding)
                .filter(holding -> holding.item().equals(withdrawal.holding().item()));
    }
}
