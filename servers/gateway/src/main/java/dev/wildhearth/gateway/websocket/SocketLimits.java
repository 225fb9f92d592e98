package dev.wildhearth.gateway.websocket;

import dev.wildhearth.gateway.GatewaySettings;

/**
 * Divides the file descriptors that players may use.
 *
 * @param maxConnections at most the configured value
 * @param maxSocketCount also covers the players who resume, and handshakes, so that clients can be told of the limit
 */
public record SocketLimits(int maxConnections, int maxSocketCount) {
    /** Fewer descriptors would leave no room for a single player. */
    public static final int MIN_DESCRIPTOR_COUNT = 2 * AcceptThrottle.MIN_QUEUED_COUNT;

    private static final int MAX_HANDSHAKE_COUNT = 1024;

    /** {@code descriptorCount} must be at least {@link #MIN_DESCRIPTOR_COUNT}. */
    public static SocketLimits fitDescriptors(int configuredMaxConnections, long descriptorCount) {
        long socketCount = descriptorCount - AcceptThrottle.MIN_QUEUED_COUNT;
        int handshakeCount = (int) Math.min(MAX_HANDSHAKE_COUNT, socketCount / 8);
        int playerCount = (int) Math.min(Integer.MAX_VALUE, socketCount - handshakeCount);
        int maxConnections =
                Math.min(configuredMaxConnections, playerCount - GatewaySettings.computeResumeReserve(playerCount));
        return new SocketLimits(
                maxConnections, maxConnections + GatewaySettings.computeResumeReserve(maxConnections) + handshakeCount);
    }
}
