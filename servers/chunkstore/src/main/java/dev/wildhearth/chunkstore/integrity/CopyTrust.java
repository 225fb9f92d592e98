package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.comparison.ComparisonProtocol.Round;
import dev.wildhearth.chunkstore.comparison.CopyAssessment;
import dev.wildhearth.chunkstore.comparison.CopyStatus;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.cluster.log.ComparisonLog;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.PartitionHistory.StopReason;
import dev.wildhearth.runtime.Metrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes how far copies are trusted, because of conflicts, assessments and the operator's choices. Each change is
 * written before any later flush of its partition.
 */
public final class CopyTrust implements PartitionTable.Listener {

    private static final Logger LOGGER = LoggerFactory.getLogger(CopyTrust.class);

    private final StoreContext context;
    private final ComparisonLog log;
    private final DamageHandler damageHandler;
    private final Consumer<Partition> changeListener;
    private final Metrics.Counter replacedCopies;

    /** By partition: the marker of the last comparison that replaced this store's copy, or 0. */
    private final long[] replacedPositions;

    /** By partition: the branch position at the last change of the view in which the partition was not being resumed, or -1. */
    private final long[] knownBranchPositions;

    /** {@code changeListener} runs after each change that may alter {@link Partition#isCounted}. */
    public CopyTrust(
            StoreContext context, ComparisonLog log, DamageHandler damageHandler, Consumer<Partition> changeListener) {
        this.context = context;
        this.log = log;
        this.damageHandler = damageHandler;
        this.changeListener = changeListener;
        replacedCopies = context.getMetrics()
                .getCounter("store_outvoted_copies_total", "Copies replaced because they differed from the others");
        replacedPositions = new long[context.world().partitionCount()];
        knownBranchPositions = new long[replacedPositions.length];
        Arrays.fill(knownBranchPositions, -1);
        context.partitions().addListener(this);
        context.partitionView().addListener(this::discardUnchosenCopies);
    }

    @Override
    public void onUndecodableRow(Partition partition, String cause) {
        replacedPositions[partition.index] = partition.getPosition();
        damageHandler.reportDamage(partition.index, cause);
    }

    @Override
    public void onHistoryDiscarded(Partition partition) {
        damageHandler.reportDamage(
                partition.index,
                "an accepted rollback has discarded the copy's last records: position=" + partition.getPosition());
    }

    @Override
    public void onHistoryUnconfirmed(Partition partition) {
        if (partition.status.branchPosition() != CopyStatus.UNKNOWN_BRANCH_POSITION) {
            LOGGER.warn(
                    "A rollback may have discarded records of this copy; it is not served until it matches another: partition={} position={}",
                    partition.index,
                    partition.getPosition());
            setStatus(partition, partition.status.withUnknownBranch(), false);
        }
    }

    boolean wasReplacedAfter(int partition, long position) {
        return replacedPositions[partition] > position;
    }

    /**
     * Acts on the assessment of {@code round}.
     *
     * @param hasEvictedFences whether no worker can write after the marker what it has read from this copy
     * @return false if a further round must confirm the assessment
     */
    boolean applyAssessment(Partition partition, Round round, CopyAssessment assessment, boolean hasEvictedFences) {
        long position = round.markerPosition();
        switch (assessment) {
            case MATCHED -> {
                if (round.isRoutine()) {
                    // Every copy has flushed the records below the marker.
                    partition.auditCheckPosition = position - 1;
                }
                setStatus(partition, createVerifiedStatus(partition.status.branchPosition(), position), false);
                if (partition.history.isStopped() && partition.conflicts.isEmpty()) {
                    reportAssessment(partition, position, Optional.empty());
                }
            }
            case MATCHED_ORIGIN -> {
                partition.isProvisional = true;
                setStatus(
                        partition,
                        partition.status.withComparison(
                                position, context.getLoop().getWallClockMillis()),
                        false);
            }
            case MATCHED_BRANCH -> {
                if (partition.conflicts.hasSkippedAfter(position)) {
                    return false;
                }
                setStatus(partition, createVerifiedStatus(partition.history.branchPosition(), position), true);
            }
            case OUTVOTED -> {
                suspectCopy(partition, position);
                if (!hasEvictedFences
                        || !(round.isExact()
                                || !partition.conflicts.listConflicts(position).isEmpty())) {
                    return false;
                }
                // The decision makes gateways replace what they may have loaded from this copy.
                if (!partition.history.isStopped()) {
                    reportAssessment(partition, position, Optional.empty());
                }
                replacedCopies.increment();
                replacedPositions[partition.index] = position;
                damageHandler.reportDamage(
                        partition.index, "the copy differs from the others: markerPosition=" + position);
                if (partition.status.branchPosition() < partition.history.branchPosition()) {
                    damageHandler.discardCopy(partition.index);
                }
            }
            case NO_AGREEMENT -> {
                suspectCopy(partition, position);
                if (!round.isExact()) {
                    return false;
                }
                reportAssessment(partition, position, Optional.of(StopReason.NO_AGREEMENT));
            }
            case FORKED -> {
                suspectCopy(partition, position);
                reportAssessment(partition, position, Optional.of(StopReason.FORKED));
            }
            case UNDECIDED -> {}
        }
        return true;
    }

    /** Makes this copy the partition's content, and resumes it. Requires a flush at the position of the choice. */
    void adoptChosenBranch(Partition partition) {
        long position = partition.history.branchPosition();
        LOGGER.warn(
                "Adopting the branch that an operator chose: partition={} branchPosition={}",
                partition.index,
                position);
        setStatus(partition, createVerifiedStatus(position, position), true);
        // With the old conflicts still on disk, a restart would skip deltas that follow the resumption.
        context.storage()
                .submitCommand(
                        _ -> {}, () -> log.reportAssessment(partition.index, position, position, Optional.empty()));
    }

    /** Starts the interval until the first routine comparison of a copy that has had none. */
    void startInterval(Partition partition) {
        setStatus(
                partition, partition.status.withComparison(0, context.getLoop().getWallClockMillis()), false);
    }

    /** A damaged copy waits for two intact peers, unless an operator has just chosen the one that remains. */
    private void discardUnchosenCopies() {
        for (int index = 0; index < knownBranchPositions.length; index++) {
            PartitionHistory history = context.partitionView().getHistory(index);
            if (!history.stopReason().equals(Optional.of(StopReason.BRANCH_CHOSEN))) {
                if (knownBranchPositions[index] >= 0 && history.branchPosition() > knownBranchPositions[index]) {
                    damageHandler.discardCopy(index);
                }
                knownBranchPositions[index] = history.branchPosition();
            }
        }
    }

    private CopyStatus createVerifiedStatus(long branchPosition, long markerPosition) {
        return CopyStatus.createVerified(
                branchPosition, markerPosition, context.getLoop().getWallClockMillis());
    }

    private void suspectCopy(Partition partition, long markerPosition) {
        if (!partition.status.isSuspect()) {
            LOGGER.warn(
                    "Copies differ; this one is not served until that is resolved: partition={} markerPosition={}",
                    partition.index,
                    markerPosition);
            setStatus(partition, partition.status.withSuspicion(true), false);
        }
    }

    private void reportAssessment(Partition partition, long markerPosition, Optional<StopReason> stopReason) {
        log.reportAssessment(partition.index, partition.status.branchPosition(), markerPosition, stopReason);
    }

    private void setStatus(Partition partition, CopyStatus status, boolean clearsConflicts) {
        context.partitions().applyChange(partition, () -> {
            var changes = new ArrayList<RowChange>(clearsConflicts ? partition.conflicts.clearConflicts() : List.of());
            changes.add(status.toChange(partition.index));
            context.storage().submitCommand(rows -> rows.writeChanges(changes), () -> {});
            partition.status = status;
        });
        changeListener.accept(partition);
    }
}
