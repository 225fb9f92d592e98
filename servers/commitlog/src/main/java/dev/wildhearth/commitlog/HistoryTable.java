package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.log.PartitionChange;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.PartitionHistory.StopReason;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.NodeId;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Optional;

/** Replicated: the partitions that are stopped, and the branches that operators have chosen. */
final class HistoryTable {
    private static final Codec<List<PartitionHistory.Entry>> CODEC =
            Codecs.createListCodec(Codecs.derive(PartitionHistory.Entry.class));

    private final Int2ObjectMap<PartitionHistory> historiesByPartition = new Int2ObjectAVLTreeMap<>();

    private long lastBranchPosition;

    /** Returns the position of the latest choice in any partition, or 0. */
    long getLastBranchPosition() {
        return lastBranchPosition;
    }

    PartitionHistory getHistory(int partition) {
        return historiesByPartition.getOrDefault(partition, PartitionHistory.INITIAL);
    }

    List<PartitionHistory.Entry> listHistories() {
        return historiesByPartition.int2ObjectEntrySet().stream()
                .map(entry -> new PartitionHistory.Entry(entry.getIntKey(), entry.getValue()))
                .toList();
    }

    List<PartitionHistory.Entry> listStoppedPartitions() {
        return listHistories().stream()
                .filter(entry -> entry.history().isStopped())
                .toList();
    }

    /** Copies reach their assessments independently, so of two from one marker, the one that stops the partition prevails. */
    void recordAssessment(int partition, PartitionChange.RecordAssessment assessment) {
        PartitionHistory history = getHistory(partition);
        boolean isCurrent = assessment.stopReason().isPresent()
                ? assessment.markerPosition() >= history.decisionPosition()
                : assessment.markerPosition() > history.decisionPosition();
        if (isCurrent
                && assessment.branchPosition() == history.branchPosition()
                && !history.stopReason().equals(Optional.of(StopReason.FORKED))) {
            historiesByPartition.put(
                    partition,
                    new PartitionHistory(
                            history.branchPosition(),
                            history.chosenStore(),
                            assessment.markerPosition(),
                            assessment.stopReason()));
        }
    }

    /** The chosen store resumes the partition with an assessment from {@code markerPosition}. */
    void chooseBranch(int partition, NodeId store, long markerPosition) {
        lastBranchPosition = markerPosition;
        historiesByPartition.put(
                partition,
                new PartitionHistory(
                        markerPosition, Optional.of(store), markerPosition - 1, Optional.of(StopReason.BRANCH_CHOSEN)));
    }

    /** Resumes the partition with the branch of {@code branchPosition}, unless it has that choice or a later one. */
    void restoreBranch(int partition, NodeId store, long branchPosition) {
        if (branchPosition > getHistory(partition).branchPosition()) {
            lastBranchPosition = Math.max(lastBranchPosition, branchPosition);
            historiesByPartition.put(
                    partition,
                    new PartitionHistory(branchPosition, Optional.of(store), branchPosition, Optional.empty()));
        }
    }

    byte[] takeSnapshot() {
        return CODEC.encode(listHistories());
    }

    /** An empty {@code snapshot} holds no history. */
    void restoreSnapshot(byte[] snapshot) {
        historiesByPartition.clear();
        if (snapshot.length > 0) {
            CODEC.decode(snapshot).forEach(entry -> historiesByPartition.put(entry.partition(), entry.history()));
        }
        lastBranchPosition = historiesByPartition.values().stream()
                .mapToLong(PartitionHistory::branchPosition)
                .reduce(0, Math::max);
    }
}
