package dev.wildhearth.cluster.log;

import dev.wildhearth.codec.Tag;

/** A request from an administrator or a chunk store to the leader. The answer repeats the random {@code requestId}. */
public sealed interface LogAdminRequest {
    long requestId();

    /** Appends a marker to every partition. */
    @Tag(0)
    record AppendMarker(long requestId) implements LogAdminRequest {}

    /** Reads a {@link LogStatus} that includes every batch accepted before the request. */
    @Tag(1)
    record FetchStatus(long requestId) implements LogAdminRequest {}

    /** Appends a step of a bulk load to one partition. Answered like a marker. */
    @Tag(20)
    record AppendLoadStep(long requestId, int partition, LoadStep step) implements LogAdminRequest {}

    /** Appends a marker to one partition, or changes its history. */
    @Tag(2)
    record ChangePartition(long requestId, int partition, PartitionChange change) implements LogAdminRequest {}

    /** Reads a {@link LogHead} that includes every batch accepted before the request. */
    @Tag(30)
    record FetchHead(long requestId) implements LogAdminRequest {}

    /** Reads the arrival times that the log still has of the positions above {@code afterPosition}, up to {@code endPosition}. */
    @Tag(31)
    record FetchArrivalTimes(long requestId, long afterPosition, long endPosition) implements LogAdminRequest {}

    /** Reads the latest state of the lock service that the log has stored. */
    @Tag(35)
    record FetchLockWitness(long requestId) implements LogAdminRequest {}
}
