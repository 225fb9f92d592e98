package dev.wildhearth.checker.format;

import dev.wildhearth.codec.Tag;
import java.util.List;

/** One lock replica's journal. Times are those of the replicas' wall clocks. */
public sealed interface LeaseRecord {
    /** What a {@link LeaseEvent} does. Events of a session have no resource and no token. */
    enum EventKind {
        SESSION_START,
        SESSION_END,
        GRANT,
        RELEASE
    }

    /** The first record. {@code members} are the lock replicas, of which a majority is required. */
    @Tag(1)
    record JournalHeader(String replica, List<String> members) implements LeaseRecord {}

    @Tag(2)
    record SessionOwner(long sessionId, String worker) implements LeaseRecord {}

    /**
     * A replicated event, which a majority accepted between the two times.
     *
     * @param eventIndex consecutive from 0 in the union of all journals; one journal may repeat or omit events
     */
    @Tag(3)
    record LeaseEvent(
            long eventIndex,
            EventKind kind,
            long sessionId,
            long resourceId,
            long token,
            long proposedMillis,
            long appliedMillis)
            implements LeaseRecord {}

    /** An extension of all of a session's leases, which a majority confirmed between the two times. */
    @Tag(4)
    record Renewal(long sessionId, long receivedMillis, long answeredMillis) implements LeaseRecord {}

    /** The last record of a journal that was not read to its end. */
    @Tag(5)
    record CollectionFailure(String reason) implements LeaseRecord {}
}
