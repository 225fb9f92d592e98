package dev.wildhearth.cluster.store;

import dev.wildhearth.cluster.log.LogHistory;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A gateway's subscriptions to committed resources. It hides store failures: a resource's versions never decrease, and
 * each delta is the successor of the previous event. Only {@link #offerEdit} runs a callback inside a call.
 */
public interface ViewSource {
    /** Receives the events of subscribed resources, each with a committed log position that includes it. */
    interface Listener {
        /**
         * The first event, which can recur after a change of store. A chunk has state and terrain, and a player has
         * state and custom data.
         */
        void onSnapshot(ResourceImage image, long position);

        /** Nothing that was read of {@code partition} is valid. {@link #onBranchChosen} follows for each subscription. */
        default void onDecision(int partition, long position) {}

        /** Precedes a snapshot that may differ from what was delivered under the same version, or have a lower one. */
        default void onBranchChosen(ResourceId resourceId) {}

        /** Returns whether {@code delta} fits the delivered contents, which may be from a wrong copy. If not, a snapshot replaces them. */
        default boolean canApplyDelta(ResourceDelta delta) {
            return true;
        }

        void onDelta(ResourceDelta delta, long position);

        /** {@link #getWatermark} has advanced for some resources. */
        void onWatermarkAdvanced();
    }

    /** Requests a snapshot at {@code minPosition} or later, and then deltas. If subscribed, requests a new snapshot. */
    void subscribe(ResourceId resourceId, long minPosition);

    /**
     * Like {@link #subscribe}, but snapshots may omit containers and machines, and deltas that set no block may be
     * skipped. It must not follow {@link #subscribe} within one subscription.
     */
    default void subscribeToBlocks(ResourceId chunkId, long minPosition) {
        subscribe(chunkId, minPosition);
    }

    /**
     * Like {@link #subscribeToBlocks}, for a chunk that is not subscribed. If no block of it was ever set, {@code onUnedited}
     * may receive the position in place of the first snapshot.
     */
    default void subscribeToEditedBlocks(ResourceId chunkId, long minPosition, LongConsumer onUnedited) {
        subscribeToBlocks(chunkId, minPosition);
    }

    /**
     * Delivers the deltas of one edit that is committed at or before {@code position}, unless one of them does not
     * continue its subscription, in which case half of the edit would show until the store has caught up. The store's
     * copies of delivered deltas are dropped, and no older snapshot follows. No watermark changes.
     *
     * @return whether the listener now has all of the edit's deltas that it needs
     */
    default boolean offerEdit(List<CommittedDelta> deltas, long position) {
        return false;
    }

    /** Does what a false {@link Listener#canApplyDelta} does, for a delta that was validated after its delivery. */
    default void replaceContents(ResourceId resourceId) {
        subscribe(resourceId, 0);
    }

    /** Ends a subscription. No further event of it is delivered. */
    void unsubscribe(ResourceId resourceId);

    /** Returns the position up to which all changes have been delivered, for a resource that has had its snapshot. */
    long getWatermark(ResourceId resourceId);

    /**
     * Returns a lower bound on {@link #getWatermark} for the resources of {@code partition}, or {@link Long#MAX_VALUE}
     * if none has had its first event.
     */
    long getPartitionWatermark(int partition);

    default StoreReachability computeReachability() {
        return StoreReachability.COMPLETE;
    }

    /** Returns the latest position that the log itself has reported, or 0. It advances also while all stores lag. */
    default long getLogPosition() {
        return 0;
    }

    default LogHistory getLogHistory() {
        return LogHistory.UNKNOWN;
    }

    /** Returns false if {@code position} may belong to a later incarnation than {@link #getLogHistory} has. */
    default boolean knowsLogHistoryAt(long position) {
        return true;
    }

    /** Returns the latest known history of the resource's partition. */
    default PartitionHistory getHistory(ResourceId resourceId) {
        return PartitionHistory.INITIAL;
    }
}
