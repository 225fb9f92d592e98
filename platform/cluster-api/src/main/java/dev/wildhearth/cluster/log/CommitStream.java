package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.OpenSessions;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.Optional;

/**
 * A worker's connection to the commit log. It resends across leader changes until it has an answer, because a timeout
 * never means that a request failed. No callback runs inside a call.
 */
public interface CommitStream {
    /** Receives committed answers. Batches are answered in submission order. */
    interface Listener {
        /**
         * No lower token can write the resource any more. A copy read at {@code minReadPosition} or later is current.
         */
        void onFenced(ResourceId resourceId, FencingToken token, long minReadPosition);

        /** The token is stale or at most its bucket's floor, or a transfer's condition has failed. The worker needs a new grant. */
        void onFenceRefused(ResourceId resourceId, FencingToken token);

        /** The oldest unanswered batch is durable at or before {@code position}, which is a committed position. */
        void onBatchAccepted(long position);

        /**
         * The oldest unanswered batch was refused, and no batch submitted after it will land or be answered. The next
         * {@link #submitBatch} starts a new stream in the same session.
         */
        void onBatchRefused(String reason);

        /** The log accepts nothing under the current session, so the worker needs another. */
        default void onSessionRefused() {}

        /** The lock service may have lost {@code storedWitness}. The log refuses new sessions until it is restored. */
        default void onLockWitnessConflict(LockWitness storedWitness) {}
    }

    /** Sends {@code witness} once. The next {@link #startSession} requires one that has its session. */
    default void recordLockWitness(LockWitness witness) {}

    /** No batch of a session that had ended in {@code sessions} is accepted after a later batch of this stream. */
    default void endOtherSessions(OpenSessions sessions) {}

    /** The log records {@code report} before it accepts a later batch of this stream. */
    default void reportRollout(CommitRequest.ReportRollout report) {}

    /** Tells every replica whether this worker could save edits through it, so that the log elects a leader with such a worker. */
    default void reportUsability(boolean isUsable) {}

    /** Abandons all unanswered requests, which may still land, and sends later ones under {@code sessionId}. */
    void startSession(SessionId sessionId);

    void fenceResource(ResourceId resourceId, FencingToken token);

    /**
     * Like {@link #fenceResource}, but the fence is refused unless the log's entry still has {@code previousToken}. It
     * precedes every later batch, so those may use {@code token} without waiting for the answer.
     */
    void transferFence(ResourceId resourceId, FencingToken token, FencingToken previousToken);

    /** Reports that an uncontended lease has ended and has no unanswered batch, so the log may evict its entry. */
    void retireFence(ResourceId resourceId, FencingToken token);

    /** Sends {@code batch} at once, without waiting for earlier batches. */
    void submitBatch(Batch batch);

    /** Returns whether the log retains so much for {@code partition} that new edits to it must wait. */
    boolean isPartitionBlocked(int partition);

    /** Returns whether {@link #describeStop} is present for any partition. */
    default boolean hasStoppedPartition() {
        return false;
    }

    /** Returns why no store serves {@code partition} and the log refuses its edits, if it is stopped. */
    default Optional<String> describeStop(int partition) {
        return Optional.empty();
    }

    /** Returns whether a connection to the latest known leader is open. */
    boolean isConnected();
}
