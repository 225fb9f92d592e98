package dev.wildhearth.cluster.log;

import dev.wildhearth.codec.Tag;

/** A store's request to the replica that feeds it. */
public sealed interface FeedRequest {
    /** Starts or restarts a partition's delivery after {@code position}. */
    @Tag(0)
    record Follow(int partition, long position) implements FeedRequest {}

    /** Ends a partition's delivery. */
    @Tag(1)
    record Unfollow(int partition) implements FeedRequest {}

    /** Permits {@code byteCount} more bytes of records. A connection starts without credit. */
    @Tag(2)
    record AddCredit(long byteCount) implements FeedRequest {}

    /** Begins a connection. The replica serves no partition until its log has reached {@code witness} and agrees. */
    @Tag(3)
    record ExpectHistory(QualifiedPosition witness) implements FeedRequest {}
}
