package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;

/** The comparison of copies, between chunk stores. Each request is answered at once, and in order. */
public final class ComparisonProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("store-comparison", 2, Request.class, Response.class, Role.CHUNKSTORE);

    private ComparisonProtocol() {}

    /**
     * One comparison of a partition. Of two that overlap, the one with the later marker replaces the other.
     *
     * @param isExact see {@link ResourceHasher}
     * @param isRoutine whether nothing waits for the result, so that stores limit its rate
     */
    public record Round(long markerPosition, boolean isExact, boolean isRoutine) {}

    /** A message about the peer's copy of one partition. */
    public sealed interface Request {
        int partition();
    }

    /** Asks for {@link Available}. */
    @Tag(1)
    public record CheckAvailability(int partition) implements Request {}

    /** Makes the peer take part in {@code round}, and asks for its result. */
    @Tag(2)
    public record Poll(int partition, Round round) implements Request {}

    /** Asks for {@link Confirmed}, and makes the peer start the comparison after {@code afterPosition} that this needs. */
    @Tag(3)
    public record Confirm(int partition, long afterPosition) implements Request {}

    /** A {@link CheckAvailability} that also adds the sender to the peer's {@link FormerHolderTable}. */
    @Tag(60)
    public record Offer(int partition) implements Request {}

    /** A message from the peer. */
    public sealed interface Response {}

    /** The peer could take part in a comparison. */
    @Tag(1)
    public record Available(NodeId origin, long branchPosition) implements Response {}

    /** The peer has not finished. {@code progress} changes while it catches up with the marker or reads its copy. */
    @Tag(2)
    public record Pending(long progress) implements Response {}

    /** The peer's result. */
    @Tag(3)
    public record Finished(CopyReport report) implements Response {}

    /** The peer takes part in a later round instead. */
    @Tag(4)
    public record Superseded(Round round) implements Response {}

    /** The peer has no copy of the partition that can be compared. It keeps a damaged one if {@code isDamaged}. */
    @Tag(5)
    public record NoCopy(boolean isDamaged) implements Response {}

    /** The peer may have a copy, but is unreachable, is catching up or has no snapshot at the marker. */
    @Tag(6)
    public record Unavailable() implements Response {}

    /** The peer has a verified copy, all of which it has read in a comparison after the requested position. */
    @Tag(7)
    public record Confirmed() implements Response {}
}
