package dev.wildhearth.undo;

import dev.wildhearth.undo.TransferLog.Transfer;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Follows items through a {@link TransferLog}, and assumes that they were the first to leave. It uses no count twice. */
final class TransferWalker {
    private static final int MAX_HOP_COUNT = 16;

    interface Visitor {
        /** {@code count} items have arrived by {@code path}. Returns how many of them are to be followed further. */
        long visitArrival(Transfer deposit, long count, List<Hop> path);

        /** An edit has consumed followed items, and {@code otherCount} more from the same holding. */
        default void visitConsumption(Transfer withdrawal, long otherCount) {}
    }

    record TransferKey(EditId editId, Holding holding) {}

    private record Move(Transfer withdrawal, Transfer deposit) {}

    private final TransferLog log;
    private final Predicate<EditId> isIgnored;
    private final Predicate<EditId> allowsRoundTrip;
    private final Map<TransferKey, Long> usedCounts = new HashMap<>();
    private final Map<Holding, NavigableMap<Long, Transfer>> unusedWithdrawals = new HashMap<>();

    /** The walker omits a round trip through a container if both of its edits satisfy {@code allowsRoundTrip}. */
    TransferWalker(TransferLog log, Predicate<EditId> isIgnored, Predicate<EditId> allowsRoundTrip) {
        this.allowsRoundTrip = allowsRoundTrip;
        this.log = log;
        this.isIgnored = isIgnored;
    }

    /** Follows up to {@code count} items that {@code holder} received at {@code version}, and returns how many left. */
    long followItems(Holding holder, long version, long count, Visitor visitor) {
        return followWithdrawals(holder, version, count, List.of(), visitor);
    }

    long getUsedCount(EditId editId, Holding holding) {
        return usedCounts.getOrDefault(new TransferKey(editId, holding), 0L);
    }

    void addUsedCount(EditId editId, Holding holding, long count) {
        usedCounts.merge(new TransferKey(editId, holding), count, Long::sum);
    }

    private long followWithdrawals(Holding holder, long version, long count, List<Hop> path, Visitor visitor) {
        if (count <= 0 || path.size() == MAX_HOP_COUNT || !log.isComplete(holder, version)) {
            return 0;
        }
        long lastVersion = log.findExchangeVersion(holder, version, isIgnored);
        NavigableMap<Long, Transfer> withdrawals = unusedWithdrawals
                .computeIfAbsent(holder, this::indexWithdrawals)
                .subMap(version, false, lastVersion, true);
        long remainingCount = count;
        long roundTripCount = 0;
        while (remainingCount > 0 && !withdrawals.isEmpty()) {
            Transfer withdrawal = withdrawals.sequencedValues().getFirst();
            roundTripCount += omitRoundTrip(withdrawal) ? 1 : 0;
            long withdrawnCount = useTransfer(withdrawal, remainingCount);
            if (getUnusedCount(withdrawal) == 0) {
                withdrawals.remove(withdrawal.version());
            }
            remainingCount -= withdrawnCount;
            if (withdrawnCount > 0) {
                followDeposits(withdrawal, withdrawnCount, path, visitor);
            }
        }
        // This read-ahead keeps the number of the log's batches logarithmic in roundTripCount.
        withdrawals.values().stream()
                .limit(roundTripCount)
                .forEach(withdrawal -> findPlainMove(withdrawal).ifPresent(this::listReturns));
        if (remainingCount > 0) {
            log.requestWithdrawals(holder, lastVersion);
        }
        return count - remainingCount;
    }

    /**
     * Uses up the part of {@code withdrawal} that its recipient container returned, and returns whether there is one. To
     * follow that part would take the container's other items.
     */
    private boolean omitRoundTrip(Transfer withdrawal) {
        Optional<Move> move = findPlainMove(withdrawal);
        List<Move> returns = move.map(this::listReturns).orElse(List.of());
        for (Move returnMove : returns) {
            List<Transfer> transfers =
                    List.of(withdrawal, move.orElseThrow().deposit(), returnMove.withdrawal(), returnMove.deposit());
            long count =
                    transfers.stream().mapToLong(this::getUnusedCount).min().orElseThrow();
            transfers.forEach(transfer -> useTransfer(transfer, count));
        }
        return !returns.isEmpty();
    }

    /** Returns the recipient container's next withdrawals up to the first that does not go to the sender of {@code move}. */
    private List<Move> listReturns(Move move) {
        Transfer deposit = move.deposit();
        Holding container = deposit.holding();
        if (container.resourceId().isPlayer()
                || !log.isComplete(container, deposit.version())
                || log.isReplaced(deposit)) {
            return List.of();
        }
        Iterator<Transfer> withdrawals = unusedWithdrawals
                .computeIfAbsent(container, this::indexWithdrawals)
                .tailMap(deposit.version(), false)
                .values()
                .iterator();
        // The loop does not stop at an unread edit, so the log reads all candidates in one batch.
        var candidates = new ArrayList<Optional<Move>>();
        long remainingCount = getUnusedCount(deposit);
        while (remainingCount > 0 && withdrawals.hasNext()) {
            Transfer withdrawal = withdrawals.next();
            if (getUnusedCount(withdrawal) > 0) {
                remainingCount -= getUnusedCount(withdrawal);
                candidates.add(findPlainMove(withdrawal)
                        .filter(next -> next.deposit()
                                .holding()
                                .equals(move.withdrawal().holding())));
            }
        }
        if (remainingCount > 0) {
            log.requestWithdrawals(container, Long.MAX_VALUE);
        }
        return candidates.stream()
                .takeWhile(Optional::isPresent)
                .flatMap(Optional::stream)
                .toList();
    }

    /** Returns nothing unless {@code withdrawal} has one recipient, which neither paid nor accounts for the items. */
    private Optional<Move> findPlainMove(Transfer withdrawal) {
        if (getUnusedCount(withdrawal) == 0 || !allowsRoundTrip.test(withdrawal.editId())) {
            return Optional.empty();
        }
        List<Holding> recipients = log.findRecipients(withdrawal).orElse(List.of());
        return log.listDeposits(withdrawal.editId()).stream()
                .filter(deposit -> recipients.equals(List.of(deposit.holding())))
                .filter(deposit -> {
                    var hop = new Hop(withdrawal.editId(), withdrawal.holding(), deposit.holding());
                    return log.isClaimable(hop) && !log.isPurchase(hop);
                })
                .findFirst()
                .map(deposit -> new Move(withdrawal, deposit));
    }

    private void followDeposits(Transfer withdrawal, long count, List<Hop> path, Visitor visitor) {
        Optional<List<Holding>> recipients = log.findRecipients(withdrawal);
        if (recipients.isEmpty()) {
            return;
        }
        long remainingCount = count;
        for (Transfer deposit : log.listDeposits(withdrawal.editId())) {
            long depositedCount =
                    recipients.get().contains(deposit.holding()) ? useTransfer(deposit, remainingCount) : 0;
            if (depositedCount > 0) {
                remainingCount -= depositedCount;
                var longerPath = new ArrayList<>(path);
                longerPath.add(new Hop(withdrawal.editId(), withdrawal.holding(), deposit.holding()));
                long followedCount = visitor.visitArrival(deposit, depositedCount, longerPath);
                followWithdrawals(deposit.holding(), deposit.version(), followedCount, longerPath, visitor);
            }
        }
        if (remainingCount > 0) {
            visitor.visitConsumption(withdrawal, getUnusedCount(withdrawal));
        }
    }

    private long useTransfer(Transfer transfer, long maxCount) {
        long count = Math.min(maxCount, getUnusedCount(transfer));
        addUsedCount(transfer.editId(), transfer.holding(), count);
        return count;
    }

    private long getUnusedCount(Transfer transfer) {
        return Math.max(0, transfer.count() - getUsedCount(transfer.editId(), transfer.holding()));
    }

    private NavigableMap<Long, Transfer> indexWithdrawals(Holding holder) {
        var withdrawalsByVersion = new TreeMap<Long, Transfer>();
        log.listWithdrawals(holder).stream()
                .filter(withdrawal -> !isIgnored.test(withdrawal.editId()))
                .forEach(withdrawal -> withdrawalsByVersion.put(withdrawal.version(), withdrawal));
        return withdrawalsByVersion;
    }
}
