package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.WorldSettings;
import java.util.List;
import java.util.Optional;

/** Reads and machine listings, from a worker or gateway to a chunk store. The store sends empty {@link Replies} as it accepts, and when it starts to serve further partitions. */
public final class ReadProtocol {
    public static final Protocol<Request, Response> PROTOCOL =
            Protocol.of("store-read", 8, Request.class, Response.class, Role.WORKER, Role.GATEWAY, Role.ADMIN);

    private ReadProtocol() {}

    /** A message to the store. */
    public sealed interface Request {}

    /** Each call gets one reply, in any order, unless the connection closes. */
    @Tag(1)
    public record Calls(List<Call> calls) implements Request {}

    /** Requests {@link AreasChanged} for every partition that the store serves, now or later. */
    @Tag(2)
    public record WatchAreas() implements Request {}

    /** Requests a comparison, because answers of the partition's copies contradict each other. */
    @Tag(3)
    public record ReportMismatch(int partition) implements Request {}

    /**
     * A query that waits until the store has applied {@code minPosition}.
     *
     * @param needsContent if false, the store returns only a digest
     */
    public record Call(long callId, long minPosition, Query query, boolean needsContent, Optional<Recheck> recheck) {
        public boolean needsExactHash() {
            return recheck.isPresent() && recheck.get().needsExactHash();
        }
    }

    /**
     * Requests an answer at {@code targetPosition}, if the store reaches that within {@code maxWaitNanos}.
     *
     * @param needsExactHash whether the store must decode a chunk's blocks for {@link ReadDigest#exactHash}
     */
    public record Recheck(long targetPosition, long maxWaitNanos, boolean needsExactHash) {}

    /** What a call reads. */
    public sealed interface Query {
        int getPartition(WorldSettings world);
    }

    /**
     * Answered by {@link Image}.
     *
     * @param needsCustomData if false, the store may omit a chunk's large custom data
     * @param isBlocksOnly if true, only the image's blocks and block version are valid. Copies then agree however often
     *     the chunk's other contents change.
     */
    @Tag(1)
    public record ReadResource(
            ResourceId resourceId, boolean includesTerrain, boolean needsCustomData, boolean isBlocksOnly)
            implements Query {
        public ReadResource(ResourceId resourceId, boolean includesTerrain, boolean needsCustomData) {
            this(resourceId, includesTerrain, needsCustomData, false);
        }

        @Override
        public int getPartition(WorldSettings world) {
            return world.getPartition(resourceId);
        }
    }

    /** Answered by {@link Machines}. */
    @Tag(2)
    public record ListMachines(AreaId areaId, List<MachineIndex.KnownChunk> knownChunks) implements Query {
        @Override
        public int getPartition(WorldSettings world) {
            return world.getPartition(areaId.getFirstChunk());
        }
    }

    /** Answered by an {@link Image} with the parts of a {@link ViewProtocol.Snapshot}. */
    @Tag(3)
    public record ReadView(ResourceId resourceId, boolean isBlocksOnly) implements Query {
        @Override
        public int getPartition(WorldSettings world) {
            return world.getPartition(resourceId);
        }
    }

    /** Answered by {@link Version}, which is the block version if {@code isBlocksOnly}. */
    @Tag(4)
    public record ReadVersion(ResourceId resourceId, boolean isBlocksOnly) implements Query {
        @Override
        public int getPartition(WorldSettings world) {
            return world.getPartition(resourceId);
        }
    }

    /** A message from the store. */
    public sealed interface Response {}

    /** A batch of replies. */
    @Tag(1)
    public record Replies(List<Reply> replies) implements Response {}

    /**
     * Areas whose machines changed at or before {@code position}.
     *
     * @param isComplete whether these are all of the partition's areas that have machines
     */
    @Tag(2)
    public record AreasChanged(int partition, long position, boolean isComplete, long[] mortonCodes)
            implements Response {}

    /** Sent while the store has no log leader, so that its copies may be stale, and once when that ends. */
    @Tag(3)
    public record LogReachability(boolean hasLeader) implements Response {}

    /** The reply to one call. */
    public record Reply(long callId, Result result) {}

    /** The result of a query. */
    public sealed interface Result {}

    /** One copy's answer. */
    @Tag(1)
    public record Vote(ReadDigest digest, Optional<Content> content) implements Result {
        public long countImageBytes() {
            return content.orElse(null) instanceof Image read ? read.image().getByteCount() : 0;
        }
    }

    /** The store has no copy of the partition that it serves and that counts. */
    @Tag(2)
    public record Unavailable() implements Result {}

    /** What a query has read. */
    public sealed interface Content {}

    /**
     * A resource that reflects exactly the log up to {@code position}.
     *
     * @param omittedBytes the size of the custom data if {@code image} lacks it, and otherwise 0
     */
    @Tag(1)
    public record Image(ResourceImage image, int omittedBytes, long position) implements Content {
        /** Returns why the image lacks the terrain that {@code query} asked for, if it does. Another read would fail too. */
        public Optional<String> findTerrainFailure(ReadResource query) {
            return query.includesTerrain() && query.resourceId().isChunk() && image.terrain().length == 0
                    ? Optional.of("the terrain generator failed: chunkId=" + query.resourceId())
                    : Optional.empty();
        }

        public Resource toResource() {
            Resource resource = image.toResource();
            if (omittedBytes > 0) {
                resource.markCustomDataOmitted(omittedBytes);
            }
            return resource;
        }
    }

    /** An area's machines. */
    @Tag(2)
    public record Machines(MachineIndex.Listing listing) implements Content {}

    /** A resource's version. */
    @Tag(3)
    public record Version(long version) implements Content {}
}
