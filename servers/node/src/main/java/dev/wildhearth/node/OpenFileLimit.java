package dev.wildhearth.node;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.wildhearth.gateway.websocket.SocketLimits;
import dev.wildhearth.runtime.config.ConfigurationException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operating system's limit on this process's file descriptors, and how many were open when it was read. */
record OpenFileLimit(long maxCount, long openCount) {
    private static final Logger LOG = LoggerFactory.getLogger(OpenFileLimit.class);

    /** A chunk store keeps up to 2,048 table files open. */
    private static final int MIN_RECOMMENDED_COUNT = 4096;

    /** For a gateway's socket threads, its operations port, commands and reloaded files. */
    private static final int BASE_RESERVE = 96;

    /** A gateway has several connections to each other node, and replaces them before the old ones have closed. */
    private static final int RESERVE_PER_NODE = 6;

    static OpenFileLimit readLimit() {
        // An unlimited count is negative.
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                        && system.getMaxFileDescriptorCount() > 0
                ? new OpenFileLimit(system.getMaxFileDescriptorCount(), system.getOpenFileDescriptorCount())
                : new OpenFileLimit(Integer.MAX_VALUE, 0);
    }

    List<String> listWarnings() {
        return maxCount >= MIN_RECOMMENDED_COUNT
                ? List.of()
                : List.of(
                        "the limit on open files is low; raise it with ulimit -n or LimitNOFILE: limit=%d recommended_minimum=%d"
                                .formatted(maxCount, MIN_RECOMMENDED_COUNT));
    }

    /** Reserves the descriptors that a gateway needs for a cluster of {@code nodeCount}, and leaves the rest to players. */
    SocketLimits computeSocketLimits(int maxConnections, int nodeCount) {
        long reservedCount = openCount + BASE_RESERVE + (long) RESERVE_PER_NODE * nodeCount;
        long requiredCount = reservedCount + SocketLimits.MIN_DESCRIPTOR_COUNT;
        if (maxCount < requiredCount) {
            throw new ConfigurationException(
                    "the limit on open files leaves none for players; raise it with ulimit -n or LimitNOFILE: limit=%d minimum=%d"
                            .formatted(maxCount, requiredCount));
        }
        SocketLimits limits = SocketLimits.fitDescriptors(maxConnections, maxCount - reservedCount);
        if (limits.maxConnections() < maxConnections) {
            LOG.info(
                    "the limit on open files lowers gateway.max_connections: limit={} configured={} max_connections={}",
                    maxCount,
                    maxConnections,
                    limits.maxConnections());
        }
        return limits;
    }
}
