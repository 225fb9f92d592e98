package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.Optional;

/** The comparison of copies, between chunk stores. Each request is answered at once, and in order. */
public final class ComparisonProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("store-comparison", 1, Request.class, Response.class, Role.CHUNKSTORE);

    private ComparisonProtocol() {}

    /**
     * One comparison of a partition. Of two that overlap, the one with the later marker replaces the other.
     *
     * @param isExact see {@link ResourceHasher}
     * @param isRoutine whether nothing waits for the result, so that stores limit its rate
     */
    public record Round(long markerPosition, boolean isExact, boolean isRoutine) {}

    /** Makes the peer take part in {@code round}, and asks for its result. Without a round, asks for {@link Available}. */
    public record Request(int partition, Optional<Round> round) {}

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

    /** The peer has no copy of the partition. */
    @Tag(5)
    public record NoCopy() implements Response {}

    /** The peer may have a copy, but is unreachable, is catching up or has no snapshot at the marker. */
    @Tag(6)
    public record Unavailable() implements Response {}
}
