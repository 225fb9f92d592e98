package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.ProgressReport;
import dev.wildhearth.runtime.NodeId;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;

/** The positions from which a rolled-back log can continue, according to the reports of all stores. */
final class RecoveryPlan {
    /** Nodes that do not report, such as backups and clients, may know positions beyond those of the stores. */
    private static final long SKIPPED_POSITION_COUNT = 1L << 32;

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
        LongSummaryStatistics positions = Arrays.stream(copyPositions).summaryStatistics();
        if (positions.getMin() < positions.getMax() && !allowsPartialEdits) {
            return Optional.of(
                    "partitions end at different positions, so the edits between those may be incomplete; see the runbook: min_position=%d max_position=%d"
                            .formatted(positions.getMin(), positions.getMax()));
        }
        return Optional.empty();
    }

    LogCommand.AcceptRollback createCommand(int term, long incarnation) {
        long lastPosition = reports.values().stream()
                .mapToLong(ProgressReport::getLastPosition)
                .reduce(partitions.getPosition(), Math::max);
        return new LogCommand.AcceptRollback(term, incarnation, lastPosition + SKIPPED_POSITION_COUNT, copyPositions);
    }
}
