package dev.wildhearth.undo;

import dev.wildhearth.undo.TransferLog.Transfer;
import dev.wildhearth.world.undo.Claim.Hop;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import java.util.ArrayList;
import java.util.HashMap;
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

    private final TransferLog log;
    private final Predicate<EditId> isIgnored;
    private final Map<TransferKey, Long> usedCounts = new HashMap<>();
    private final Map<Holding, NavigableMap<Long, Transfer>> unusedWithdrawals = new HashMap<>();

    TransferWalker(TransferLog log, Predicate<EditId> isIgnored) {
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
        while (remainingCount > 0 && !withdrawals.isEmpty()) {
            Transfer withdrawal = withdrawals.sequencedValues().getFirst();
            long withdrawnCount = useTransfer(withdrawal, remainingCount);
            if (getUnusedCount(withdrawal) == 0) {
                withdrawals.remove(withdrawal.version());
            }
            remainingCount -= withdrawnCount;
            if (withdrawnCount > 0) {
                followDeposits(withdrawal, withdrawnCount, path, visitor);
            }
        }
        if (remainingCount > 0) {
            log.requestWithdrawals(holder, lastVersion);
        }
        return count - remainingCount;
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
