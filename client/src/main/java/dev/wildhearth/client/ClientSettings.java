package dev.wildhearth.client;

import java.time.Duration;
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
 */
public record ClientSettings(
        int viewRadiusChunks,
        boolean omitViews,
        OptionalInt initialGatewayIndex,
        Duration editTimeout,
        Duration loginTimeout,
        Duration silenceTimeout,
        int maxQueuedEdits) {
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
    }

    public ClientSettings withViewRadiusChunks(int radiusChunks) {
        return new ClientSettings(
                radiusChunks,
                omitViews,
                initialGatewayIndex,
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits);
    }

    public ClientSettings withoutViews() {
        return new ClientSettings(
                0, true, initialGatewayIndex, editTimeout, loginTimeout, silenceTimeout, maxQueuedEdits);
    }

    public ClientSettings withInitialGatewayIndex(int gatewayIndex) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                OptionalInt.of(gatewayIndex),
                editTimeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits);
    }

    public ClientSettings withEditTimeout(Duration timeout) {
        return new ClientSettings(
                viewRadiusChunks,
                omitViews,
                initialGatewayIndex,
                timeout,
                loginTimeout,
                silenceTimeout,
                maxQueuedEdits);
    }

    public ClientSettings withLoginTimeout(Duration timeout) {
        return new ClientSettings(
                viewRadiusChunks, omitViews, initialGatewayIndex, editTimeout, timeout, silenceTimeout, maxQueuedEdits);
    }

    public ClientSettings withSilenceTimeout(Duration timeout) {
        return new ClientSettings(
                viewRadiusChunks, omitViews, initialGatewayIndex, editTimeout, loginTimeout, timeout, maxQueuedEdits);
    }
}
