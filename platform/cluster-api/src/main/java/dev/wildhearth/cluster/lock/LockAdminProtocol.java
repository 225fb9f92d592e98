package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;
import java.util.List;
import java.util.Optional;

/** Read-only queries of the lock service. Each request has one response. */
public final class LockAdminProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("lock-admin", 2, Request.class, Response.class, Role.ADMIN);
    public static final int MAX_AREA_LIMIT = 10_000;
    public static final int MAX_INSPECTED_LEASES = 2048;

    private LockAdminProtocol() {}

    /** Any replica answers {@link ReadJournal}; only the leader answers the others. */
    public sealed interface Request {}

    /** Asks for {@link LeaseDetails}. */
    @Tag(1)
    public record InspectLease(ResourceId resourceId) implements Request {}

    /** Asks for a {@link SessionList}. */
    @Tag(2)
    public record ListSessions() implements Request {}

    /** Asks for {@link BusiestAreas} with at most {@code limit} areas in each list. */
    @Tag(3)
    public record ListBusiestAreas(int limit) implements Request {
        public ListBusiestAreas {
            if (limit < 1 || limit > MAX_AREA_LIMIT) {
                throw new IllegalArgumentException(
                        "limit must be from 1 to %d: limit=%d".formatted(MAX_AREA_LIMIT, limit));
            }
        }
    }

    /** Asks for the first {@link JournalPage} at or after a position. */
    @Tag(4)
    public record ReadJournal(long segmentNumber, long offset) implements Request {
        public static final ReadJournal FROM_START = new ReadJournal(0, 0);

        public ReadJournal {
            if (offset < 0) {
                throw new IllegalArgumentException("offset must not be negative: offset=" + offset);
            }
        }
    }

    /** Asks for a {@link LeaseList}. */
    @Tag(5)
    public record InspectLeases(List<ResourceId> resourceIds) implements Request {
        public InspectLeases {
            if (resourceIds.size() > MAX_INSPECTED_LEASES) {
                throw new IllegalArgumentException(
                        "too many resourceIds: count=%d limit=%d".formatted(resourceIds.size(), MAX_INSPECTED_LEASES));
            }
        }
    }

    /** Asks for the {@link WorldTime}. */
    @Tag(6)
    public record ReadWorldTime() implements Request {}

    /** A message from a replica. */
    public sealed interface Response {}

    /** A resource's lease, if it has one, and its waiters in grant order. */
    @Tag(1)
    public record LeaseDetails(Optional<Holder> holder, List<SessionSummary> waiters) implements Response {}

    /** The open sessions in ascending order of id. */
    @Tag(2)
    public record SessionList(List<SessionSummary> sessions) implements Response {}

    /** Areas in descending order of recent edits ({@code hottest}) and revocations ({@code mostContended}). */
    @Tag(3)
    public record BusiestAreas(List<AreaRate> hottest, List<AreaRate> mostContended) implements Response {}

    /** Entries in the order written. {@code nextRequest} is absent at the end of the journal. */
    @Tag(4)
    public record JournalPage(List<LeaseJournalEntry> entries, Optional<ReadJournal> nextRequest) implements Response {}

    /** The replica cannot answer. */
    @Tag(5)
    public record Refused(String reason) implements Response {}

    /** One entry for each resource of an {@link InspectLeases}, in its order. */
    @Tag(6)
    public record LeaseList(List<LeaseDetails> leases) implements Response {}

    /** A reading of the leader's {@link WorldClock}. */
    @Tag(7)
    public record WorldTime(long worldMillis) implements Response {}

    /** The session that holds a lease, and the lease's token. */
    public record Holder(SessionSummary session, FencingToken token) {}

    /** {@code waitCount} is the number of leases that the session waits for. */
    public record SessionSummary(
            SessionId sessionId, NodeId worker, boolean isDraining, int leaseCount, int waitCount) {}

    /** An area's rate over about the last second, and the worker that placement assigns to it. */
    public record AreaRate(AreaId areaId, Optional<NodeId> owner, long countPerSecond) {}
}
