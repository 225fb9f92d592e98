package dev.wildhearth.client;

import dev.wildhearth.client.cache.ChunkCache;
import dev.wildhearth.protocol.limit.RequestLimits;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Settings of one client.
 *
 * @param omitViews requests replies only: no chunks, containers, inventory or nearby players
 * @param initialGatewayIndex the gateway of the first connection; random if empty
 * @param editTimeout from submission until an edit without a final outcome is reported as unknown or not sent
 * @param loginTimeout from the start of a connection attempt until the {@code Welcome}
 * @param silenceTimeout a ping is sent after half of this without a frame, and must be answered in the other half
 * @param maxQueuedEdits limit on edits that wait for a connection or for space in the window
 * @param maxFrameBytes limit on one message from the gateway, for a transport that has one; 0 for the default
 * @param maxEditAge an edit expires unless it runs within this time of the view from which it was submitted
 * @param chunkCache keeps chunks across sessions; any number of clients may share one
 */
public record ClientSettings(
        int viewRadiusChunks,
        boolean omitViews,
        OptionalInt initialGatewayIndex,
        Duration editTimeout,
        Duration loginTimeout,
        Duration silenceTimeout,
        int maxQueuedEdits,
        int maxFrameBytes,
        Optional<Duration> maxEditAge,
        Optional<ChunkCache> chunkCache) {
    public static final ClientSettings DEFAULTS = new ClientSettings(
            6, false, OptionalInt.empty(), Duration.ofSeconds(10), Duration.ofSeconds(5), Duration.ofSeconds(6), 4096);

    public ClientSettings {
        if (viewRadiusChunks < 0 || maxQueuedEdits < 1) {
            throw new IllegalArgumentException(
                    "viewRadiusChunks must be at least 0 and maxQueuedEdits at least 1: viewRadiusChunks=%d maxQueuedEdits=%d"
                            .formatted(viewRadiusChunks, maxQueuedEdits));
        }
        if (!editTimeout.isPositive() || !loginTimeout.isPositive() || !silenceTimeout.isPositive()) {
            throw new IllegalArgumentException(
                    "timeouts must be positive: editTimeout=%s loginTimeout=%s silenceTimeout=%s"
                            .formatted(editTimeout, loginTimeout, silenceTimeout));
        }
        if (maxEditAge.isPresent() && !maxEditAge.get().isPositive()) {
            throw new IllegalArgumentException("maxEditAge must be positive: maxEditAge=" + maxEditAge.get());
        }
        if (maxFrameBytes != 0 && maxFrameBytes < RequestLimits.MIN_SERVER_FRAME_LIMIT_BYTES) {
            throw new IllegalArgumentException("maxFrameBytes must be 0 or at least %d: maxFrameBytes=%d"
                    .formatted(RequestLimits.MIN_SERVER_FRAME_LIMIT_BYTES, maxFrameBytes));
        }
    }

    /** Creates settings without a {@code maxEditAge} and a {@code chunkCache}. */
    public ClientSettings(
            int viewRadiusChunks,
            boolean omitViews,
            OptionalInt initialGatewayIndex,
            Duration editTimeout,
            Duration loginTimeout,
            Duration silenceTimeout,
            int maxQueuedEdits,
            int maxFrameBytes) {
        this(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                Optional.empty(),
                Optional.empty());
    }

    /** Creates settings with the default {@code maxFrameBytes}. */
    public ClientSettings(
            int viewRadiusChunks,
            boolean omitViews,
            OptionalInt initialGatewayIndex,
            Duration editTimeout,
            Duration loginTimeout,
            Duration silenceTimeout,
            int maxQueuedEdits) {
        this(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                0);
    }

    public ClientSettings withChunkCache(ChunkCache cache) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                maxEditAge,
                Optional.of(cache));
    }

    public ClientSettings withMaxEditAge(Duration age) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                Optional.of(age),
                chunkCache);
    }

    public ClientSettings withMaxFrameBytes(int byteCount) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                byteCount,
                maxEditAge,
                chunkCache);
    }

    public ClientSettings withViewRadiusChunks(int radiusChunks) {
        return new ClientSettings(
                radiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                maxEditAge,
                chunkCache);
    }

    public ClientSettings withoutViews() {
        return new ClientSettings(
                0,
                true,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                maxEditAge,
                chunkCache);
    }

    public ClientSettings withInitialGatewayIndex(int gatewayIndex) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                OptionalInt.of(gatewayIndex),
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                maxEditAge,
                chunkCache);
    }

    public ClientSettings withEditTimeout(Duration timeout) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                timeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                maxEditAge,
                chunkCache);
    }

    public ClientSettings withLoginTimeout(Duration timeout) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                timeout,
                silenceTimeout,
                maxQueuedEdits,
                maxFrameBytes,
                maxEditAge,
                chunkCache);
    }

    public ClientSettings withSilenceTimeout(Duration timeout) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                timeout,
                maxQueuedEdits,
                maxFrameBytes,
                maxEditAge,
                chunkCache);
    }
}
