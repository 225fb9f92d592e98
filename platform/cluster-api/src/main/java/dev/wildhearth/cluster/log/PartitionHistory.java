package dev.wildhearth.cluster.log;

import dev.wildhearth.runtime.NodeId;
import java.util.Optional;

/**
 * What comparisons and operators have decided about the history of one partition. It is replicated by the commit log.
 *
 * @param branchPosition the position at which an operator last chose a branch, or 0; a copy with a lower one is not served
 * @param chosenStore the store whose copy was chosen at {@code branchPosition}
 * @param decisionPosition the marker of the last decision; an assessment from an earlier marker is ignored
 * @param stopReason present while no copy is served and the log refuses the partition's edits
 */
public record PartitionHistory(
        long branchPosition, Optional<NodeId> chosenStore, long decisionPosition, Optional<StopReason> stopReason) {
    public static final PartitionHistory INITIAL = new PartitionHistory(0, Optional.empty(), 0, Optional.empty());

    /** Why a partition is stopped. Ordinals are part of the log's format. */
    public enum StopReason {
        /** Ends without an operator if a further copy returns and matches another. */
        NO_AGREEMENT("no two copies agree"),
        /** Ends only by an operator's choice. */
        FORKED("the history has forked"),
        /** Ends once the chosen store has made its branch durable. */
        BRANCH_CHOSEN("the chosen store has not confirmed its branch yet");

        private final String description;

        StopReason(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    /** The history of {@code partition}, which differs from {@link #INITIAL}. */
    public record Entry(int partition, PartitionHistory history) {}

    public boolean isStopped() {
        return stopReason.isPresent();
    }

    /** Returns the message with which requests for {@code partition} are refused, if it is stopped. */
    public Optional<String> describeStop(int partition) {
        return stopReason.map(
                reason -> "partition is stopped because %s: partition=%d".formatted(reason.description, partition));
    }
}
