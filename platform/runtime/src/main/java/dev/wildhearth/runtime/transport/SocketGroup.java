package dev.wildhearth.runtime.transport;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes a node's sockets once per iteration of its event loop, and drives their keepalives with one timer. */
final class SocketGroup {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketGroup.class);
    private static final int MAX_WARNINGS_PER_PERIOD = 2;

    private final NettyEventLoop loop;
    private final Set<FrameSocket> sockets = new LinkedHashSet<>();
    private final Queue<FrameSocket> unflushedSockets = new ArrayDeque<>();
    private int periodWarningCount;

    SocketGroup(NettyEventLoop loop) {
        this.loop = loop;
        loop.execute(() -> loop.scheduleRepeating(TransportLimits.KEEPALIVE_PERIOD, this::checkKeepalives));
        // A connecting socket has a buffer, but no channel whose closing would release it.
        loop.addShutdownHook(() -> List.copyOf(sockets).forEach(FrameSocket::abort));
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    void addSocket(FrameSocket socket) {
        sockets.add(socket);
    }

    void removeSocket(FrameSocket socket) {
        sockets.remove(socket);
    }

    void requestFlush(FrameSocket socket) {
        if (unflushedSockets.isEmpty()) {
            loop.executeAfterIteration(this::flushSockets);
        }
        unflushedSockets.add(socket);
    }

    /** Logs at a limited rate, because peers reconnect many times a second. */
    void logFailure(String description, String reason) {
        if (periodWarningCount++ < MAX_WARNINGS_PER_PERIOD) {
            LOGGER.warn("closing connection: {} reason={}", description, reason);
        }
    }

    private void flushSockets() {
        while (!unflushedSockets.isEmpty()) {
            unflushedSockets.remove().flush();
        }
    }

    private void checkKeepalives() {
        periodWarningCount = 0;
        List.copyOf(sockets).forEach(FrameSocket::checkKeepalive);
    }
}
