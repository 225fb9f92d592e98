package dev.wildhearth.runtime.transport;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.tls.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One TLS socket: its authentication, send queue, keepalive and closing. Used only on the event loop. */
final class FrameSocket {
    /** Receives the socket's events. No method is called from inside a call to the socket. */
    interface Listener {
        void onFrame(FrameDecoder.Frame frame);

        default void onWritable() {}

        default void onClose() {}
    }

    /** A larger buffer is written without waiting for the end of the iteration, since growing it costs a copy. */
    private static final int MAX_COALESCED_BYTES = 256 << 10;

    /** Bounds the life of a socket whose close the {@link TrafficGate} holds. */
    private static final Duration MAX_CLOSE_DELAY = Duration.ofSeconds(30);

    private final SocketGroup group;
    private final FrameDecoder decoder;
    private final Predicate<NodeId> isExpectedPeer;
    private Listener listener = _ -> {};
    private @Nullable Channel channel;
    private @Nullable TlsSocket tls;
    private TrafficGate gate = TrafficGate.OPEN;
    /** Null until the peer's certificate is verified. Nothing is written before that. */
    private @Nullable NodeId peer;

    private @Nullable ByteBuf unflushedFrames;
    /** Bytes of frames that are unflushed, or that the gate holds. */
    private long unwrittenBytes;

    private int silentPeriodCount;
    private int periodCount;
    private boolean hasSentInPeriod;
    private boolean hasSentPadding;
    private boolean hasInputSincePoll;
    private boolean isWritable = true;
    private boolean isClosed;
    private boolean isAborted;

    FrameSocket(SocketGroup group, Predicate<NodeId> isExpectedPeer) {
        this.group = group;
        this.isExpectedPeer = isExpectedPeer;
        decoder = group.createDecoder();
        group.addSocket(this);
    }

    void setListener(Listener newListener) {
        listener = newListener;
    }

    /** Starts the TLS handshake on {@code newChannel}. */
    void attachChannel(Channel newChannel, SslContext tlsContext, NettyNetwork.Interceptor interceptor) {
        channel = newChannel;
        NativeTransport.limitRetransmissionBackoff(newChannel);
        tls = new TlsSocket(newChannel, tlsContext, group.getTlsBuffers(), new TlsEvents(interceptor));
        tls.startHandshake();
    }

    NodeId getPeer() {
        return requireNonNull(peer);
    }

    boolean isWritable() {
        return isWritable && !isClosed;
    }

    boolean pollPartialFrame() {
        boolean hasAdvanced = hasInputSincePoll && decoder.hasPartialFrame();
        hasInputSincePoll = false;
        return hasAdvanced;
    }

    boolean hasUnflushedFrames() {
        return unflushedFrames != null;
    }

    boolean isClosed() {
        return isClosed;
    }

    void sendFrame(FrameType type, byte[] payload, int length) {
        sendFrame(type, List.of(ByteBuffer.wrap(payload, 0, length)), length);
    }

    /** {@code length} is the total of the remaining bytes of {@code payload}. */
    void sendFrame(FrameType type, List<ByteBuffer> payload, int length) {
        if (isClosed) {
            return;
        }
        long queuedBytes = countQueuedBytes();
        if (queuedBytes > TransportLimits.MAX_QUEUED_BYTES) {
            fail("send queue exceeds the limit: queuedBytes=" + queuedBytes);
            return;
        }
        if (unflushedFrames == null) {
            unflushedFrames = group.takeBuffer();
            group.requestFlush(this);
        }
        type.writeFrame(unflushedFrames, payload, length);
        unwrittenBytes += FrameType.HEADER_BYTES + length;
        isWritable &= queuedBytes + FrameType.HEADER_BYTES + length <= TransportLimits.HIGH_WATERMARK_BYTES;
        hasSentInPeriod = true;
        if (unflushedFrames.isReadable(MAX_COALESCED_BYTES)) {
            flush();
        }
    }

    void flush() {
        ByteBuf frames = unflushedFrames;
        if (frames == null || peer == null) {
            return;
        }
        unflushedFrames = null;
        if (!hasSentPadding) {
            sendPadding();
        }
        if (gate.isOpen()) {
            writeFrames(frames.internalNioBuffer(0, frames.readableBytes()));
        } else {
            ByteBuffer copy = ByteBuffer.wrap(ByteBufUtil.getBytes(frames));
            gate.submitOutbound(() -> writeFrames(copy));
        }
        group.recycleBuffer(frames);
    }

    /** Closes after the queued frames, which may still await the TLS handshake. The listener is not notified. */
    void close() {
        isClosed = true;
        flush();
        if (unflushedFrames == null) {
            abort();
        }
    }

    void fail(String reason) {
        if (!isClosed) {
            group.logFailure(
                    "peer=%s address=%s".formatted(peer, channel == null ? null : channel.remoteAddress()), reason);
        }
        abort();
    }

    /** Releases all resources, and notifies the listener unless it closed the socket itself. */
    void abort() {
        if (!isClosed) {
            isClosed = true;
            group.getLoop().execute(() -> listener.onClose());
        }
        group.removeSocket(this);
        ReferenceCountUtil.release(unflushedFrames);
        unflushedFrames = null;
        decoder.close();
        if (tls != null && !isAborted) {
            isAborted = true;
            if (!gate.isOpen()) {
                group.getLoop().schedule(MAX_CLOSE_DELAY, tls::close);
            }
            gate.submitOutbound(tls::close);
        }
    }

    void checkKeepalive() {
        if (++silentPeriodCount > TransportLimits.MAX_SILENT_PERIODS) {
            fail("keepalive timeout");
        } else if (++periodCount % TransportLimits.PADDING_PERIODS == 0 && peer != null && !isClosed) {
            sendPadding();
        } else if (!hasSentInPeriod) {
            sendFrame(FrameType.PING, new byte[0], 0);
        }
        hasSentInPeriod = false;
    }

    /**
     * Fills a TCP segment with pings. A link that drops only large packets thereby fails for all its connections, instead
     * of passing the heartbeats that keep leaders and sessions alive. See journal/design/padded-keepalives.md.
     */
    private void sendPadding() {
        ByteBuffer pings = FrameType.encodePings(NativeTransport.selectPaddingBytes(requireNonNull(channel)));
        hasSentPadding = true;
        unwrittenBytes += pings.remaining();
        gate.submitOutbound(() -> writeFrames(pings));
    }

    private long countQueuedBytes() {
        return unwrittenBytes + (tls == null ? 0 : tls.getBacklogBytes());
    }

    private void writeFrames(ByteBuffer frames) {
        unwrittenBytes -= frames.remaining();
        requireNonNull(tls).writePlaintext(frames);
        updateWritability();
    }

    /** Counts part of a frame as input, so that a large message on a slow link does not time out. */
    private void receiveBytes(ByteBuffer bytes) {
        silentPeriodCount = 0;
        hasInputSincePoll = true;
        while (bytes.hasRemaining() && !isClosed) {
            FrameDecoder.Frame frame;
            try {
                frame = decoder.decodeFrame(bytes);
            } catch (DecodingException e) {
                fail("malformed frame: " + e.getMessage());
                return;
            }
            if (frame != null && frame.type() != FrameType.PING) {
                group.getLoop().runCallback(() -> listener.onFrame(frame));
            }
        }
    }

    private void authenticatePeer(SSLSession session, NettyNetwork.Interceptor interceptor) {
        NodeId certifiedId;
        try {
            certifiedId = NodeId.parse(TlsContexts.findPeerName(session).orElse(""));
        } catch (IllegalArgumentException e) {
            fail("certificate names no node: " + e.getMessage());
            return;
        }
        if (!isExpectedPeer.test(certifiedId)) {
            fail("certificate names another node: certifiedId=" + certifiedId);
            return;
        }
        peer = certifiedId;
        silentPeriodCount = 0;
        gate = interceptor.createGate(certifiedId);
        flush();
        if (isClosed) {
            abort();
        }
    }

    private void updateWritability() {
        if (!isWritable && countQueuedBytes() < TransportLimits.LOW_WATERMARK_BYTES) {
            isWritable = true;
            group.getLoop().execute(() -> {
                if (isWritable()) {
                    listener.onWritable();
                }
            });
        }
    }

    private final class TlsEvents implements TlsSocket.Listener {
        private final NettyNetwork.Interceptor interceptor;

        TlsEvents(NettyNetwork.Interceptor interceptor) {
            this.interceptor = interceptor;
        }

        @Override
        public void onHandshakeFinished(SSLSession session) {
            group.getLoop().runCallback(() -> authenticatePeer(session, interceptor));
        }

        @Override
        public void onPlaintext(ByteBuffer plaintext) {
            if (peer == null) {
                fail("frame before authentication");
            } else if (gate.isOpen()) {
                receiveBytes(plaintext);
            } else {
                ByteBuffer copy = ByteBuffer.allocate(plaintext.remaining())
                        .put(plaintext)
                        .flip();
                gate.submitInbound(() -> receiveBytes(copy));
            }
        }

        @Override
        public void onBacklogReduced() {
            updateWritability();
        }

        @Override
        public void onInputEnded() {
            gate.submitInbound(FrameSocket.this::abort);
        }

        @Override
        public void onFailure(Throwable cause) {
            if (cause instanceof IOException && !(cause instanceof SSLException)) {
                abort();
            } else {
                fail(cause.toString());
            }
        }

        @Override
        public void onChannelClosed() {
            gate.close();
            gate = TrafficGate.OPEN;
            abort();
        }
    }
}
