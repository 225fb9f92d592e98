package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.undo.TransferLog.Transfer;
import dev.wildhearth.undo.TransferWalker.TransferKey;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the claims of one pass: where the items are that the selected edits put into a container which now lacks them.
 * Nobody loses items only to repay a selected player, nor by default items that they have paid for.
 */
final class ItemTracer {
    /** What an older selected edit put into a container. A newer one that takes it out again owes nobody for it. */
    private record Credit(EditEffect effect, ItemChange deposit) {}

    /** {@code party} is the owner of the credits' source, or its location if it has no owner. */
    private record CreditKey(Holding holding, Object party) {}

    private record ReturnableCredit(Credit credit, ItemChange source) {}

    /** See {@link PassPlanner.Plan}. */
    record Result(List<EditEffect> effects, Map<EditId, List<Claim>> purchases, Map<Holding, Long> claimOwnerIds) {}

    private final TransferLog log;
    private final UndoSelection selection;
    private final CarrierTransfers carriers;
    private final SeparatePayments payments;
    private final Map<EditId, RecordedEdit> edits;
    private final boolean expectsReversals;
    private final TransferWalker walker;

    /** The items that no edit or claim of this pass will take. */
    private final Map<Holding, Long> availableCounts = new HashMap<>();

    /** The part of each selected deposit that its own container supplies. */
    private final Map<TransferKey, Long> suppliedCounts = new HashMap<>();

    private final Map<Holding, ArrayDeque<Credit>> creditsByHolding = new HashMap<>();
    private final Map<CreditKey, ArrayDeque<ReturnableCredit>> creditsByParty = new HashMap<>();

    /** The edits that consumed items which an older edit owes. */
    private final Set<EditId> requiredIds = new HashSet<>();

    /** What selected purchases paid with items that an older edit owes, by the payer's holding. */
    private final Map<TransferKey, Long> requiredPriceCounts = new HashMap<>();

    /** Where the latest edit so far left a selected player's own property. */
    private final Set<Location> selectedPlayersLocations = new HashSet<>();

    /** Where a reversal may restore a container. */
    private final Set<Location> restorableLocations = new HashSet<>();

    private final Map<EditId, List<Claim>> purchases = new HashMap<>();

    /** {@code expectsReversals} is whether {@code edits} count as about to return what they took, and not as transfers. */
    ItemTracer(
            TransferLog log,
            UndoSelection selection,
            CarrierTransfers carriers,
            SeparatePayments payments,
            Map<EditId, RecordedEdit> edits,
            boolean expectsReversals) {
        this.carriers = carriers;
        this.payments = payments;
        this.log = log;
        this.selection = selection;
        this.edits = edits;
        this.expectsReversals = expectsReversals;
        walker = new TransferWalker(
                log, editId -> expectsReversals && edits.containsKey(editId), editId -> !edits.containsKey(editId));
    }

    /** Adds claims to {@code effects}, which are in execution order and have only those of {@link ReturnedTransfers}. */
    Result traceEffects(List<EditEffect> effects) {
        for (EditEffect effect : effects) {
            effect.listClaims().forEach(offset -> useOffset(effect, offset));
            effect.locations().stream()
                    .filter(change -> change.replacesContainer() && !change.isOverwritten())
                    .forEach(change -> restorableLocations.add(change.location()));
            if (expectsReversals) {
                effect.listWithdrawals()
                        .forEach(change -> addAvailableCount(change.holding(), getUnusedCount(effect, change)));
            }
        }
        // What left a container arrived before it left, so the newest edits get the items that are still there.
        effects.reversed().forEach(this::supplyDeposits);
        var tracedEffects = new ArrayList<EditEffect>();
        for (EditEffect effect : effects) {
            tracedEffects.add(traceEffect(effect)
                    .withAllowsPartialReversal(effect.allowsPartialReversal() && !isAuthorProtectedBuyer(effect)));
        }
        return new Result(tracedEffects, purchases, findClaimOwners(tracedEffects));
    }

    private void supplyDeposits(EditEffect effect) {
        for (ItemChange deposit : effect.listDeposits()) {
            suppliedCounts.merge(
                    new TransferKey(effect.id(), deposit.holding()),
                    takeAvailableItems(
                            deposit.holding(), deposit.isContainerReplaced() ? 0 : getMissingCount(effect, deposit)),
                    Long::sum);
        }
    }

    private void useOffset(EditEffect effect, Claim offset) {
        for (EditId editId : List.of(effect.id(), offset.path().getFirst().editId())) {
            walker.addUsedCount(editId, offset.holding(), offset.count());
            walker.addUsedCount(editId, offset.source(), offset.count());
        }
    }

    private Map<Holding, Long> findClaimOwners(List<EditEffect> effects) {
        var ownerIds = new HashMap<Holding, Long>();
        effects.stream().flatMap(effect -> effect.listClaims().stream()).forEach(claim -> {
            Container container = log.findContainer(claim.source());
            long ownerId = container == null
                    ? ContainerSpec.NO_OWNER
                    : container.getSpec().ownerId();
            if (ownerId != ContainerSpec.NO_OWNER && !selection.getPlayerIds().contains(ownerId)) {
                ownerIds.put(claim.source(), ownerId);
            }
        });
        return ownerIds;
    }

    /** A partial reversal may take from the author without a refund, which only a selected player must accept. */
    private boolean isAuthorProtectedBuyer(EditEffect effect) {
        if (selection.takesFromBuyers()
                || effect.authorId() == 0
                || selection.getPlayerIds().contains(effect.authorId())) {
            return false;
        }
        var authorsAddedCounts = new HashMap<ItemStack, Long>();
        effect.items().stream()
                .filter(change -> effect.findOwnerId(change, log.findContainer(change.holding())) == effect.authorId())
                .forEach(
                        change -> authorsAddedCounts.merge(change.holding().item(), change.sumAddedCount(), Long::sum));
        return authorsAddedCounts.values().stream().anyMatch(count -> count < 0)
                && effect.listDeposits().stream()
                        .anyMatch(deposit -> authorsAddedCounts.getOrDefault(
                                        deposit.holding().item(), 0L)
                                >= 0);
    }

    private EditEffect traceEffect(EditEffect effect) {
        var claims = new ArrayList<>(effect.listClaims());
        boolean repaysOnlySelectedPlayers = repaysOnlySelectedPlayers(effect);
        Map<ItemStack, Long> owedCounts = repaysOnlySelectedPlayers ? new HashMap<>() : sumOwedItems(effect, claims);
        for (ItemChange deposit : effect.listDeposits()) {
            owedCounts.merge(deposit.holding().item(), -getSuppliedCount(effect.id(), deposit.holding()), Long::sum);
        }
        for (ItemChange deposit : effect.listDeposits()) {
            Holding holding = deposit.holding();
            if (selection.followsItems()) {
                long followedCount = walker.followItems(
                        holding,
                        requireNonNull(edits.get(effect.id())).getVersion(holding.resourceId()),
                        Math.min(getMissingCount(effect, deposit), owedCounts.getOrDefault(holding.item(), 0L)),
                        new ClaimCollector(effect, holding, claims));
                walker.addUsedCount(effect.id(), holding, followedCount);
                owedCounts.merge(holding.item(), -followedCount, Long::sum);
            }
            if (!deposit.isContainerReplaced() && !isExchange(effect)) {
                addCredit(new Credit(effect, deposit));
            }
        }
        for (LocationChange change : effect.locations()) {
            if (!repaysOnlySelectedPlayers) {
                selectedPlayersLocations.remove(change.location());
            } else if (!change.location().resourceId().isEntity() || change.spawnsEntity()) {
                selectedPlayersLocations.add(change.location());
            }
        }
        return effect.withItems(effect.items().stream()
                .map(change -> change.withClaims(claims.stream()
                        .filter(claim -> claim.holding().equals(change.holding()))
                        .toList()))
                .toList());
    }

    private boolean repaysOnlySelectedPlayers(EditEffect effect) {
        if (requiredIds.contains(effect.id())) {
            return false;
        }
        List<ItemChange> withdrawals = effect.listWithdrawals();
        return withdrawals.isEmpty()
                ? changesOnlySelectedPlayersLocations(effect)
                : withdrawals.stream().allMatch(change -> belongsToSelectedPlayer(effect, change));
    }

    private boolean changesOnlySelectedPlayersLocations(EditEffect effect) {
        return !effect.locations().isEmpty()
                && effect.locations().stream().allMatch(change -> selectedPlayersLocations.contains(change.location()));
    }

    /** Returns what the edit created or took from others. Adds to {@code claims} those that take nothing. */
    private Map<ItemStack, Long> sumOwedItems(EditEffect effect, List<Claim> claims) {
        Map<ItemStack, Long> owedCounts = effect.sumCreatedItems();
        // A selected player's own container refunds its price, whoever has filled it.
        boolean isRefund = !requiredIds.contains(effect.id()) && changesOnlySelectedPlayersLocations(effect);
        owedCounts.values().removeIf(createdCount -> createdCount < 0 || isRefund);
        List<ItemChange> withdrawals = effect.listWithdrawals();
        // A selected player would receive the claimed items for which others have no room.
        boolean requiresRoom = withdrawals.stream().anyMatch(change -> belongsToSelectedPlayer(effect, change));
        for (ItemChange withdrawal : withdrawals) {
            if (belongsToSelectedPlayer(effect, withdrawal)) {
                owedCounts.merge(
                        withdrawal.holding().item(),
                        requiredPriceCounts.getOrDefault(new TransferKey(effect.id(), withdrawal.holding()), 0L),
                        Long::sum);
            } else if (!requiresRoom || hasRoom(effect, withdrawal)) {
                if (!expectsReversals) {
                    effect.listDeposits().stream()
                            .filter(deposit -> deposit.holding()
                                    .item()
                                    .equals(withdrawal.holding().item()))
                            .forEach(deposit -> offsetCredits(effect, withdrawal, deposit, claims));
                }
                useCredits(effect, withdrawal);
                owedCounts.merge(withdrawal.holding().item(), getUnusedCount(effect, withdrawal), Long::sum);
            }
        }
        return owedCounts;
    }

    private void addCredit(Credit credit) {
        Holding holding = credit.deposit().holding();
        creditsByHolding.computeIfAbsent(holding, _ -> new ArrayDeque<>()).add(credit);
        if (carriers.isPendingPickup(credit.effect().id())) {
            return;
        }
        for (ItemChange source : credit.effect().listWithdrawals()) {
            creditsByParty
                    .computeIfAbsent(
                            new CreditKey(holding, identifyParty(credit.effect(), source)), _ -> new ArrayDeque<>())
                    .add(new ReturnableCredit(credit, source));
        }
    }

    private void useCredits(EditEffect effect, ItemChange withdrawal) {
        ArrayDeque<Credit> credits = creditsByHolding.getOrDefault(withdrawal.holding(), new ArrayDeque<>());
        while (!credits.isEmpty() && getUnusedCount(effect, withdrawal) > 0) {
            if (useCredit(effect, withdrawal, credits.getFirst(), Long.MAX_VALUE) == 0) {
                credits.remove();
            }
        }
    }

    /**
     * Cancels the missing items of {@code deposit} against opposite transfers from the same party. To revert only those
     * would repay that party twice.
     */
    private void offsetCredits(EditEffect effect, ItemChange withdrawal, ItemChange deposit, List<Claim> claims) {
        Holding holding = withdrawal.holding();
        ArrayDeque<ReturnableCredit> credits =
                creditsByParty.getOrDefault(new CreditKey(holding, identifyParty(effect, deposit)), new ArrayDeque<>());
        while (!credits.isEmpty() && getUnusedCount(effect, withdrawal) > 0 && getMissingCount(effect, deposit) > 0) {
            Credit credit = credits.getFirst().credit();
            ItemChange source = credits.getFirst().source();
            long count = useCredit(
                    effect,
                    withdrawal,
                    credit,
                    Math.min(getMissingCount(effect, deposit), getUnusedCount(credit.effect(), source)));
            if (count == 0) {
                credits.remove();
            } else {
                claims.add(new Claim(
                        deposit.holding(),
                        holding,
                        count,
                        List.of(new Hop(credit.effect().id(), source.holding(), holding))));
                walker.addUsedCount(effect.id(), deposit.holding(), count);
                walker.addUsedCount(credit.effect().id(), source.holding(), count);
            }
        }
    }

    private long useCredit(EditEffect effect, ItemChange withdrawal, Credit credit, long maxCount) {
        long count = Math.min(
                maxCount,
                Math.min(getUnusedCount(effect, withdrawal), getUnusedCount(credit.effect(), credit.deposit())));
        walker.addUsedCount(effect.id(), withdrawal.holding(), count);
        walker.addUsedCount(credit.effect().id(), withdrawal.holding(), count);
        return count;
    }

    /** Claims what the later holders of one deposit's items still have. */
    private final class ClaimCollector implements TransferWalker.Visitor {
        private final EditEffect effect;
        private final Holding origin;
        private final List<Claim> claims;

        ClaimCollector(EditEffect effect, Holding origin, List<Claim> claims) {
            this.effect = effect;
            this.origin = origin;
            this.claims = claims;
        }

        @Override
        public long visitArrival(Transfer deposit, long count, List<Hop> path) {
            Holding holder = deposit.holding();
            if (!selection.takesFromBuyers() && log.isClaimable(path.getLast()) && includesPurchase(path)) {
                purchases
                        .computeIfAbsent(effect.id(), _ -> new ArrayList<>())
                        .add(new Claim(origin, holder, count, path));
                requirePrice(path, count);
                return 0;
            }
            // A selected edit on the path no longer needs the items of its cancelled part.
            long releasedCount = Math.min(count, getSuppliedCount(deposit.editId(), holder));
            suppliedCounts.merge(new TransferKey(deposit.editId(), holder), -releasedCount, Long::sum);
            addAvailableCount(holder, releasedCount);
            long heldCount = takeAvailableItems(holder, log.isReplaced(deposit) ? 0 : count);
            if (heldCount > 0 && log.isClaimable(path.getLast())) {
                claims.add(new Claim(origin, holder, heldCount, path));
            }
            return count - heldCount;
        }

        /** If {@code path} ends with a selected purchase, its own reversal follows the price, and returns the goods for it. */
        private void requirePrice(List<Hop> path, long count) {
            Hop hop = path.getLast();
            if (edits.containsKey(hop.editId()) && !includesPurchase(path.subList(0, path.size() - 1))) {
                requiredPriceCounts.merge(new TransferKey(hop.editId(), hop.sender()), count, Long::sum);
                walker.addUsedCount(hop.editId(), hop.recipient(), -count);
            }
        }

        /**
         * A purchase may deliver to a container that is not claimable, such as a mailbox, and its buyer then collects the
         * items without a payment. A selected player's purchase, and any before it, protects no later holder.
         */
        private boolean includesPurchase(List<Hop> path) {
            List<Hop> hops = path.reversed().stream()
                    .takeWhile(hop -> !isSelectedInventory(hop.recipient()))
                    .toList()
                    .reversed();
            // A delivery may pass through a drop or another container before it reaches a player.
            return hops.stream().anyMatch(log::isPurchase)
                    || hops.stream()
                            .map(Hop::recipient)
                            .filter(recipient -> recipient.resourceId().isPlayer())
                            .limit(1)
                            .anyMatch(buyer -> payments.isPaid(hops.getFirst().sender(), buyer));
        }

        /** A reversal of the consuming edit must not return more than its author then gives up. */
        @Override
        public void visitConsumption(Transfer withdrawal, long otherCount) {
            if (otherCount <= log.countItems(withdrawal.holding())
                    && (effect.locations().isEmpty()
                            || !effect.locations().stream().allMatch(LocationChange::isOverwritten))
                    && effect.listWithdrawals().stream().allMatch(change -> hasRoom(effect, change))) {
                requiredIds.add(withdrawal.editId());
            }
        }
    }

    private boolean hasRoom(EditEffect effect, ItemChange withdrawal) {
        Holding holding = withdrawal.holding();
        Container container = log.findContainer(holding);
        if (withdrawal.isContainerReplaced() || container == null) {
            return !withdrawal.isContainerReplaced() && restorableLocations.contains(holding.getLocation());
        }
        return container.getSlots().size() < container.getSpec().slotCount()
                || container.getSlots().stream()
                        .anyMatch(stack -> stack.isEmpty()
                                || (stack.withCount(1).equals(holding.item())
                                        && stack.count() < container.getSpec().stackLimit()))
                || effect.listDeposits().stream()
                        .anyMatch(deposit -> deposit.holding().getLocation().equals(holding.getLocation()));
    }

    private Object identifyParty(EditEffect effect, ItemChange change) {
        long ownerId = effect.findOwnerId(change, log.findContainer(change.holding()));
        return ownerId == ContainerSpec.NO_OWNER ? change.holding().getLocation() : ownerId;
    }

    private boolean belongsToSelectedPlayer(EditEffect effect, ItemChange change) {
        return carriers.isSelectedPlayersDrop(change.holding())
                || selection.getPlayerIds().contains(effect.findOwnerId(change, log.findContainer(change.holding())));
    }

    private boolean isSelectedInventory(Holding holding) {
        return holding.resourceId().isPlayer()
                && selection.getPlayerIds().contains(holding.resourceId().getPlayerId());
    }

    private long getMissingCount(EditEffect effect, ItemChange deposit) {
        return getUnusedCount(effect, deposit) - getSuppliedCount(effect.id(), deposit.holding());
    }

    private long getUnusedCount(EditEffect effect, ItemChange change) {
        return Math.max(0, Math.abs(change.sumAddedCount()) - walker.getUsedCount(effect.id(), change.holding()));
    }

    private long getSuppliedCount(EditId editId, Holding holding) {
        return suppliedCounts.getOrDefault(new TransferKey(editId, holding), 0L);
    }

    private long takeAvailableItems(Holding holding, long maxCount) {
        long count = Math.min(maxCount, availableCounts.computeIfAbsent(holding, log::countItems));
        addAvailableCount(holding, -count);
        return count;
    }

    private void addAvailableCount(Holding holding, long count) {
        availableCounts.put(holding, availableCounts.computeIfAbsent(holding, log::countItems) + count);
    }

    /** Returns whether the edit's deposits may be payments for other items or for data. */
    private static boolean isExchange(EditEffect effect) {
        return !effect.locations().isEmpty()
                || effect.items().stream()
                                .map(change -> change.holding().item())
                                .distinct()
                                .count()
                        > 1;
    }
}
