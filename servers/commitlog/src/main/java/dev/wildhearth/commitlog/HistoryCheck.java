package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a new leader may assign positions. Its disks cannot show that a majority of them was rolled back, so it
 * waits until most stores have reported that they know no later history. Once an operator has accepted a rollback, it
 * waits for all stores instead, and continues from their copies.
 */
final class HistoryCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryCheck.class);

    private final NodeContext context;
    private final Leadership leadership;
    private final PartitionTable partitions;
    private final StorePositionGuard positionGuard;
    private final RollbackAcceptance acceptance;
    private final Runnable onConfirmed;

    /** Each store's latest report of this term, until the history is confirmed. */
    private final Map<NodeId, ProgressReport> reports = new TreeMap<>();

    private boolean isRecoveryProposed;

    HistoryCheck(
            NodeContext context,
            Leadership leadership,
            PartitionTable partitions,
            StorePositionGuard positionGuard,
            RollbackAcceptance acceptance,
            Runnable onConfirmed) {
        this.context = context;
        this.leadership = leadership;
        this.partitions = partitions;
        this.positionGuard = positionGuard;
        this.acceptance = acceptance;
        this.onConfirmed = onConfirmed;
    }

    void onLeadershipGained() {
        reports.clear();
        isRecoveryProposed = false;
        positionGuard.onLeadershipGained();
    }

    /** Returns whether {@code report} describes copies of this log's history. */
    boolean checkReport(NodeId store, ProgressReport report, LockWitness storedLockWitness) {
        positionGuard.checkAncestry(store, report);
        if (acceptance.isRequested()) {
            reports.put(store, report);
            proposeRecoveryIfReady(storedLockWitness);
            return false;
        }
        if (!positionGuard.checkReport(store, report)) {
            return false;
        }
        if (!leadership.isHistoryConfirmed()) {
            reports.put(store, report);
            // A lock witness takes no position, so a log that has every position may still have lost one.
            LockWitness lockWitness = report.recoveryState().lockWitness();
            if (!storedLockWitness.includesWitness(lockWitness)) {
                leadership.proposeCommand(new LogCommand.RecordLockWitness(lockWitness));
            }
            if (hasMajorityReported()) {
                leadership.setHistoryConfirmed(true);
                onConfirmed.run();
            }
        }
        return true;
    }

    Optional<String> findWaitReason() {
        if (acceptance.isRequested()) {
            return findRecoveryRefusal()
                    .map(reason -> "the commit log cannot continue from the stores yet, because " + reason);
        }
        return leadership.isHistoryConfirmed()
                ? Optional.empty()
                : Optional.of("the commit log's new leader waits for a majority of the chunk stores: missing_ids="
                        + listMissingStores());
    }

    private void proposeRecoveryIfReady(LockWitness storedLockWitness) {
        if (!isRecoveryProposed && findRecoveryRefusal().isEmpty()) {
            isRecoveryProposed = true;
            var plan = new RecoveryPlan(partitions, reports);
            plan.listLostChoices().forEach(leadership::proposeCommand);
            LogCommand.RecoverFromStores command =
                    plan.createCommand(leadership.getTerm(), context.random().nextLong(), storedLockWitness);
            var positions = Arrays.stream(command.acceptance().copyPositions()).summaryStatistics();
            LOGGER.warn(
                    "continuing from the stores' copies: logPosition={} minCopyPosition={} maxCopyPosition={}",
                    partitions.getPosition(),
                    positions.getMin(),
                    positions.getMax());
            leadership.proposeCommand(command);
        }
    }

    private Optional<String> findRecoveryRefusal() {
        List<NodeId> missingStores = listMissingStores();
        return missingStores.isEmpty()
                ? new RecoveryPlan(partitions, reports).findRefusal(acceptance.allowsPartialEdits())
                : Optional.of("it needs a report of every store: missing_ids=" + missingStores);
    }

    private List<NodeId> listMissingStores() {
        return context.topology().getNodes(Role.CHUNKSTORE).stream()
                .filter(store -> !reports.containsKey(store))
                .toList();
    }

    /** With unequal zones, a minority of each partition's stores can be most of all stores. */
    private boolean hasMajorityReported() {
        List<List<NodeId>> storeSets = partitions
                .streamPartitions()
                .map(partition -> partition.getAssignment().servingStores())
                .distinct()
                .toList();
        Set<NodeId> targetStores = Set.copyOf(context.topology().getTargetNodes(Role.CHUNKSTORE));
        return hasMajorityReported(
                        storeSets.stream().flatMap(List::stream).distinct().toList(), targetStores)
                || storeSets.stream().allMatch(stores -> hasMajorityReported(stores, targetStores));
    }

    /** A store that an operator removes may never return, so only {@code targetStores} are awaited. */
    private boolean hasMajorityReported(List<NodeId> stores, Set<NodeId> targetStores) {
        long missingCount = stores.stream()
                .filter(store -> targetStores.contains(store) && !reports.containsKey(store))
                .count();
        return missingCount == 0 || stores.stream().filter(reports::containsKey).count() > missingCount;
    }
}
