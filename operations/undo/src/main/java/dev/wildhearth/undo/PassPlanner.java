package dev.wildhearth.undo;

import dev.wildhearth.undo.TransferWalker.TransferKey;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.ReturnGuard;
import dev.wildhearth.world.undo.Reversal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Computes the effects that one pass over the pending edits sends, from the results so far. */
final class PassPlanner {
    /** Each kind runs only if those before it revert nothing more. */
    enum Pass {
        /** Follows only the items that would be missing even if every selected edit were reverted. */
        WHOLE,
        /** Also follows items through the selected edits that were skipped. */
        THROUGH_SKIPPED_EDITS,
        /** Also reverts divisible edits as far as possible, which is final. */
        PARTIAL
    }

    /**
     * @param effects in execution order
     * @param purchases by edit, the items that are not claimed because their holders paid for them
     * @param claimOwnerIds the owners of the claims' sources, except selected players
     * @param endPosition the plan knows the edits up to this position
     */
    record Plan(
            List<EditEffect> effects,
            Map<EditId, List<Claim>> purchases,
            Map<Holding, Long> claimOwnerIds,
            ReturnedTransfers returnedTransfers,
            long endPosition) {}

    private final UndoSelection selection;
    private final UndoJournal journal;
    private final LaterChanges laterChanges;
    private final UndoTarget target;
    private final EntityLocator locator;
    private final Map<EditId, RecordedEdit> pendingEdits;

    private final KeptTransferReader keptTransfers;
    private final CarrierTransfers carriers;
    private final SeparatePayments payments;
    private final EntityAges entityAges = new EntityAges();
    private final Map<EditId, Set<Location>> changedOffers = new HashMap<>();

    /** The first position of the selected range, or 0 until it is needed. */
    private long rangeStartPosition;

    PassPlanner(
            UndoSelection selection,
            UndoJournal journal,
            LaterChanges laterChanges,
            UndoTarget target,
            EntityLocator locator,
            Map<EditId, RecordedEdit> pendingEdits) {
        this.selection = selection;
        this.journal = journal;
        this.laterChanges = laterChanges;
        this.target = target;
        this.locator = locator;
        this.pendingEdits = pendingEdits;
        keptTransfers = new KeptTransferReader(laterChanges, journal, pendingEdits.keySet());
        carriers = new CarrierTransfers(selection, journal, pendingEdits.keySet());
        payments = new SeparatePayments(selection);
    }

    SeparatePayments getPayments() {
        return payments;
    }

    /** {@code edits} are the selected ones that are pending or reverted, in execution order. There is at least one. */
    void readRelatedEdits(History history, List<RecordedEdit> edits) {
        carriers.readCarriers(
                history.withoutTrimmingReports(),
                laterChanges,
                edits.stream()
                        .filter(edit -> edit.deltas().keySet().stream().anyMatch(ResourceId::isEntity))
                        .map(laterChanges::computeEffect)
                        .toList(),
                edits.getFirst().id().position());
        List<EditEffect> effects = listPendingEffects();
        entityAges.readRemovalTimes(history.clients(), effects);
        payments.readPayments(keptTransfers, history, () -> findRangeStartPosition(history), effects);
    }

    /** Returns what remains of the pending edits, in execution order and without claims. */
    List<EditEffect> listPendingEffects() {
        carriers.cancelReturnedDrops();
        return pendingEdits.values().stream()
                .map(edit -> carriers.omitCarriers(journal.reduceEffect(laterChanges.computeEffect(edit))))
                .map(effect -> TradeOffers.omitChangedOffers(effect, changedOffers.getOrDefault(effect.id(), Set.of())))
                .map(entityAges::advanceSpawnTicks)
                .filter(EditEffect::hasChanges)
                .toList();
    }

    /** Returns the effects of {@code edits} as if no undo had run, so that a repeated command finds the same constraints. */
    List<EditEffect> listOriginalEffects(List<RecordedEdit> edits) {
        return edits.stream()
                .map(edit -> carriers.omitCarriers(laterChanges.computeEffect(edit)))
                .filter(effect -> !effect.items().isEmpty())
                .toList();
    }

    /** Returns whether the next plan for the skipped {@code effect} differs because of {@code reversal}. */
    boolean recordSkip(EditEffect effect, Reversal reversal) {
        List<Location> offers = reversal.conflicts().stream()
                .map(Conflict::location)
                .filter(TradeOffers::isOffer)
                .toList();
        return !offers.isEmpty()
                && !effect.items().isEmpty()
                && changedOffers
                        .computeIfAbsent(effect.id(), _ -> new HashSet<>())
                        .addAll(offers);
    }

    /** {@code effects} is the result of {@link #listPendingEffects}, and is not empty. */
    Plan planPass(Pass pass, History history, List<EditEffect> effects) {
        long startPosition = effects.getFirst().id().position();
        var returnedTransfers = new ReturnedTransfers(selection, pendingEdits, effects);
        returnedTransfers.readOffsets(
                keptTransfers,
                history,
                createTransferLog(history, startPosition),
                returnedTransfers.needsEarlierTransfers()
                        ? Math.min(startPosition, findRangeStartPosition(history))
                        : startPosition);
        List<EditEffect> offsetEffects = effects.stream()
                .map(effect ->
                        returnedTransfers.addOffsetClaims(effect).withAllowsPartialReversal(pass == Pass.PARTIAL))
                .toList();
        if (pass == Pass.WHOLE && !selection.followsItems()) {
            return new Plan(offsetEffects, Map.of(), Map.of(), returnedTransfers, history.endPosition());
        }
        TransferLog log = createTransferLog(history, startPosition);
        ItemTracer.Result result = log.computeResult(
                () -> new ItemTracer(log, selection, carriers, payments, pendingEdits, pass == Pass.WHOLE)
                        .traceEffects(offsetEffects));
        return new Plan(
                result.effects(), result.purchases(), result.claimOwnerIds(), returnedTransfers, history.endPosition());
    }

    /**
     * Returns the guards for a step with {@code effects}, or nothing if items have returned to their senders since {@code plan}
     * was made. The trail is read after the counts, so the guards detect every return that it lacks.
     */
    Optional<List<ReturnGuard>> createGuards(Plan plan, List<EditEffect> effects, Supplier<History> latestHistory) {
        var transfers = new ReturnedTransfers(
                selection,
                pendingEdits,
                effects.stream().map(plan.returnedTransfers()::subtractOffsets).toList());
        if (transfers.getOpenRoutes().isEmpty()) {
            return Optional.of(List.of());
        }
        TransferLog log = createTransferLog(latestHistory.get(), plan.endPosition() + 1);
        List<ReturnGuard> guards = log.computeResult(() -> transfers.getOpenRoutes().stream()
                .map(route -> new ReturnGuard(
                        route.sender(),
                        log.countItems(route.sender()),
                        route.recipient(),
                        log.countItems(route.recipient())))
                .toList());
        return transfers.readOffsets(keptTransfers, latestHistory.get(), log, plan.endPosition() + 1)
                ? Optional.empty()
                : Optional.of(guards);
    }

    /** Returns the withdrawals of {@code effects} from containers of named records that belong to the edit's author. */
    Set<TransferKey> listOwnRecordHoldings(History history, List<EditEffect> effects) {
        TransferLog log = createTransferLog(history, history.endPosition());
        return log.computeResult(() -> effects.stream()
                .filter(effect -> effect.authorId() != 0)
                .flatMap(effect -> effect.listWithdrawals().stream()
                        .filter(change -> change.holding().resourceId().isNamedRecord()
                                && effect.findOwnerId(change, log.findContainer(change.holding())) == effect.authorId())
                        .map(change -> new TransferKey(effect.id(), change.holding())))
                .collect(Collectors.toSet()));
    }

    private TransferLog createTransferLog(History history, long startPosition) {
        return new TransferLog(history, journal, target, locator, selection, startPosition);
    }

    private long findRangeStartPosition(History history) {
        if (rangeStartPosition == 0) {
            rangeStartPosition = new TimeBoundaries(history, selection.query()).findStartPosition();
        }
        return rangeStartPosition;
    }
}
