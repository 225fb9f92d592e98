package dev.wildhearth.cluster.store;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Subscriptions of a gateway at a chunk store. Snapshots and deltas share one ordered stream, so a delta cannot overtake
 * its snapshot. Snapshots are flow-controlled, which bounds how long they delay the deltas of other resources.
 */
public final class ViewProtocol {
    public static final Protocol<Commands, Update> PROTOCOL =
            Protocol.of("store-view", 4, Commands.class, Update.class, Role.GATEWAY, Role.ADMIN);

    /** The store sends an update at this interval, unless it has sent one in the last half of it. */
    public static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(50);

    /** The store starts no snapshot while this many snapshot bytes are unacknowledged. */
    public static final int SNAPSHOT_WINDOW_BYTES = 768 << 10;

    private ViewProtocol() {}

    /** A message to the store. */
    public record Commands(List<Command> commands) {}

    /** A change to the connection's subscriptions. */
    public sealed interface Command {}

    /**
     * Starts a subscription once the store has applied {@code minPosition}. An existing one continues meanwhile.
     *
     * @param nextVersion one more than the version that the subscriber has, or 0 if it needs a snapshot
     * @param isBlocksOnly omits a chunk's containers and machines, and the deltas that set no block
     */
    @Tag(1)
    public record Subscribe(
            ResourceId resourceId, long requestId, long minPosition, long nextVersion, boolean isBlocksOnly)
            implements Command {}

    /** Ends one subscription. */
    @Tag(2)
    public record Unsubscribe(ResourceId resourceId) implements Command {}

    /** Ends all subscriptions in a partition. */
    @Tag(3)
    public record UnsubscribePartition(int partition) implements Command {}

    /** Returns the {@link ResourceImage#getByteCount} of received snapshots to the window. */
    @Tag(4)
    public record AcknowledgeSnapshots(long byteCount) implements Command {}

    /** Requests a comparison, because the store's events contradict what the subscriber has from another copy. */
    @Tag(5)
    public record ReportMismatch(int partition) implements Command {}

    /**
     * A message from the store.
     *
     * @param watermarks alternating partitions and positions, which hold once {@code events} have been processed
     * @param minPosition the lowest applied position among the partitions that the store serves
     */
    public record Update(List<Event> events, long[] watermarks, long minPosition) {}

    /** An event of the connection's subscriptions. */
    public sealed interface Event {}

    /**
     * Starts a subscription with the resource's contents.
     *
     * @param isNewBranch whether an operator has chosen a branch after the requested position
     * @param digest that of a {@link ReadProtocol.ReadView}, if the copy counts
     */
    @Tag(1)
    public record Snapshot(
            long requestId, ResourceImage image, long position, boolean isNewBranch, Optional<ReadDigest> digest)
            implements Event {}

    /**
     * Starts a subscription whose subscriber already has the version at {@code position}.
     *
     * @param digest that of a {@link ReadProtocol.ReadVersion}, if the copy counts
     */
    @Tag(2)
    public record Resumed(long requestId, ResourceId resourceId, long position, Optional<ReadDigest> digest)
            implements Event {}

    /** Alternating positions and encodings of {@code ResourceDelta}. */
    @Tag(3)
    public record Deltas(byte[] encoding) implements Event {}

    /** The store does not serve the partition, and has ended all subscriptions in it. */
    @Tag(4)
    public record PartitionUnavailable(int partition) implements Event {}

    /** Answers a request with no subscription, because the generator fails for the chunk. */
    @Tag(5)
    public record TerrainFailed(long requestId, ResourceId chunkId) implements Event {}
}
