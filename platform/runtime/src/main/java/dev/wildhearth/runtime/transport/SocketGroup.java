package dev.wildhearth.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Flushes a node's sockets once per iteration of its event loop, shares buffers among them, and drives their keepalives. */
final class SocketGroup {
    private static final Logger LOGGER = LoggerFactory.getLogger(SocketGroup.class);
    private static final int MAX_WARNINGS_PER_PERIOD = 2;

    private static final int SHARED_PAYLOAD_BYTES = 256 << 10;
    private static final int MAX_SPARE_BUFFER_COUNT = 32;
    private static final int MAX_SPARE_BUFFER_BYTES = 32 << 10;

    private final NettyEventLoop loop;
    private final TlsSocket.Buffers tlsBuffers = new TlsSocket.Buffers();
    private final PayloadBuffer sharedPayload = new PayloadBuffer(SHARED_PAYLOAD_BYTES);

    /** Empty output buffers, of which the last is the likeliest to be in the CPU cache. */
    private final Deque<ByteBuf> spareBuffers = new ArrayDeque<>();

    private final Set<FrameSocket> sockets = new LinkedHashSet<>();
    private final Queue<FrameSocket> unflushedSockets = new ArrayDeque<>();
    private int periodWarningCount;

    SocketGroup(NettyEventLoop loop) {
        this.loop = loop;
        loop.execute(() -> loop.scheduleRepeating(TransportLimits.KEEPALIVE_PERIOD, this::checkKeepalives));
        // A connecting socket has a buffer, but no channel whose closing would release it.
        loop.addShutdownHook(() -> {
            List.copyOf(sockets).forEach(FrameSocket::abort);
            spareBuffers.forEach(ByteBuf::release);
            spareBuffers.clear();
        });
    }

    NettyEventLoop getLoop() {
        return loop;
    }

    TlsSocket.Buffers getTlsBuffers() {
        return tlsBuffers;
    }

    FrameDecoder createDecoder() {
        return new FrameDecoder(sharedPayload);
    }

    /** Returns an empty direct buffer that grows on demand. */
    ByteBuf takeBuffer() {
        ByteBuf buffer = spareBuffers.pollLast();
        return buffer == null ? ByteBufAllocator.DEFAULT.directBuffer() : buffer;
    }

    void recycleBuffer(ByteBuf buffer) {
        if (spareBuffers.size() < MAX_SPARE_BUFFER_COUNT && buffer.capacity() <= MAX_SPARE_BUFFER_BYTES) {
            spareBuffers.add(buffer.clear());
        } else {
            buffer.release();
        }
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
