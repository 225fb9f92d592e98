package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.runtime.NodeId;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The positions from which a rolled-back log can continue, according to the reports of all stores. */
final class RecoveryPlan {

    private final PartitionTable partitions;
    private final Map<NodeId, ProgressReport> reports;
    private final long[] copyPositions;

    RecoveryPlan(PartitionTable partitions, Map<NodeId, ProgressReport> reports) {
        this.partitions = partitions;
        this.reports = reports;
        copyPositions = new long[partitions.getPartitionCount()];
        Arrays.fill(copyPositions, partitions.getPosition());
        reports.forEach((store, report) -> {
            for (ProgressReport.Entry entry : report.entries()) {
                int index = entry.partition();
                if (partitions
                        .getPartition(index)
                        .getAssignment()
                        .servingStores()
                        .contains(store)) {
                    copyPositions[index] = Math.max(copyPositions[index], entry.position());
                }
            }
        });
    }

    /** Returns why the log must not continue from these copies, if so. */
    Optional<String> findRefusal(boolean allowsPartialEdits) {
        for (Map.Entry<NodeId, ProgressReport> report : reports.entrySet()) {
            if (!report.getValue().isFlushed()) {
                return Optional.of("a store has not flushed yet: store=" + report.getKey());
            }
            for (ProgressReport.Entry entry : report.getValue().entries()) {
                if (entry.position() > copyPositions[entry.partition()]) {
                    return Optional.of(
                            "the latest copy of a partition is on a store that the log's map lacks; restore a backup: partition=%d store=%s"
                                    .formatted(entry.partition(), report.getKey()));
                }
            }
        }
        List<ProgressReport> advancedReports = reports.values().stream()
                .filter(report -> report.getLastPosition() > partitions.getPosition())
                .toList();
        if (!allowsPartialEdits
                && !advancedReports.isEmpty()
                && advancedReports.stream()
                        .allMatch(report ->
                                report.findWitnessAt(partitions.getPosition()).isEmpty())) {
            return Optional.of("no store can show that its history continues the log's; see the runbook: log_position="
                    + partitions.getPosition());
        }
        LongSummaryStatistics positions = Arrays.stream(copyPositions).summaryStatistics();
        if (positions.getMin() < positions.getMax() && !allowsPartialEdits) {
            return Optional.of(
                    "partitions end at different positions, so the edits between those may be incomplete; see the runbook: min_position=%d max_position=%d"
                            .formatted(positions.getMin(), positions.getMax()));
        }
        return Optional.empty();
    }

    /** Returns the commands that restore the choices after the log's position. */
    List<LogCommand.RestoreBranch> listLostChoices() {
        return reports.entrySet().stream()
                .flatMap(report -> report.getValue().branches().stream()
                        .filter(branch -> branch.position() > partitions.getPosition())
                        .map(branch ->
                                new LogCommand.RestoreBranch(branch.partition(), report.getKey(), branch.position())))
                .toList();
    }

    LogCommand.RecoverFromStores createCommand(int term, long incarnation, LockWitness storedLockWitness) {
        long lastPosition = reports.values().stream()
                .mapToLong(ProgressReport::getLastPosition)
                .reduce(partitions.getPosition(), Math::max);
        return new LogCommand.RecoverFromStores(
                new LogCommand.AcceptRollback(
                        term, incarnation, lastPosition + QualifiedPosition.SKIPPED_POSITION_COUNT, copyPositions),
                listRecoveredStarts(),
                createLockWitness(incarnation, storedLockWitness));
    }

    /** Positions that every partition has keep their incarnations, so that a backup which ends at one can continue. */
    private List<QualifiedPosition> listRecoveredStarts() {
        ProgressReport latest = Collections.max(
                reports.values(),
                Comparator.comparingLong(report -> report.witness().position()));
        long firstPosition = partitions.getPosition() + 1;
        long lastPosition = Arrays.stream(copyPositions).reduce(latest.witness().position(), Math::min);
        if (lastPosition < firstPosition) {
            return List.of();
        }
        return Stream.concat(
                        latest.recoveryState().incarnationStarts().stream()
                                .filter(start -> start.position() <= lastPosition)
                                .map(start -> new QualifiedPosition(
                                        Math.max(start.position(), firstPosition), start.incarnation())),
                        Stream.of(new QualifiedPosition(lastPosition + 1, QualifiedPosition.LOST_INCARNATION)))
                .toList();
    }

    /**
     * The lock service may have been rolled back too, and a store can have items of sessions that its witness lacks. No
     * lock history includes the result, so the service always skips session ids past it, and restores its rollout.
     */
    private LockWitness createLockWitness(long incarnation, LockWitness storedWitness) {
        List<LockWitness> witnesses = Stream.concat(
                        reports.values().stream()
                                .map(report -> report.recoveryState().lockWitness()),
                        Stream.of(storedWitness))
                .toList();
        return new LockWitness(
                List.of(new LockWitness.Incarnation(incarnation, 1)),
                witnesses.stream().mapToLong(LockWitness::lastSessionId).max().orElseThrow(),
                witnesses.stream().mapToLong(LockWitness::lastToken).max().orElseThrow(),
                witnesses.stream()
                        .mapToLong(LockWitness::placementVersion)
                        .max()
                        .orElseThrow(),
                witnesses.stream()
                        .map(LockWitness::rollout)
                        .max(Comparator.comparingLong(LockWitness.Rollout::number))
                        .orElseThrow(),
                witnesses.stream().mapToLong(LockWitness::worldMillis).max().orElseThrow());
    }
}
