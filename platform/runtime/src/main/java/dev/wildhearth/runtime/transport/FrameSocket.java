package dev.wildhearth.runtime.transport;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.tls.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One TLS socket: its authentication, send queue, keepalive and closing. Used only on the event loop. */
final class FrameSocket extends ChannelInboundHandlerAdapter {
    /** Receives the socket's events. No method is called from inside a call to the socket. */
    interface Listener {
        void onFrame(FrameDecoder.Frame frame);

        default void onWritable() {}

        default void onClose() {}
    }

    /** A larger buffer is written without waiting for the end of the iteration, since growing it costs a copy. */
    private static final int MAX_COALESCED_BYTES = 256 << 10;

    private final SocketGroup group;
    private final FrameDecoder decoder = new FrameDecoder();
    private final Predicate<NodeId> isExpectedPeer;
    private Listener listener = _ -> {};
    private @Nullable Channel channel;
    /** Null until the peer's certificate is verified. Nothing is written before that. */
    private @Nullable NodeId peer;

    private @Nullable ByteBuf unflushedFrames;
    /** Bytes of frames that the kernel has not accepted yet. */
    private long queuedBytes;

    private int silentPeriodCount;
    private boolean hasSentInPeriod;
    private boolean hasInputSincePoll;
    private boolean isWritable = true;
    private boolean isClosed;

    FrameSocket(SocketGroup group, Predicate<NodeId> isExpectedPeer) {
        this.group = group;
        this.isExpectedPeer = isExpectedPeer;
        group.addSocket(this);
    }

    void setListener(Listener newListener) {
        listener = newListener;
    }

    /** Builds the pipeline of {@code newChannel}. {@code interceptor} may add handlers behind the TLS handler. */
    void attachChannel(Channel newChannel, SslContext tlsContext, NettyNetwork.Interceptor interceptor) {
        channel = newChannel;
        NativeTransport.limitRetransmissionBackoff(newChannel);
        SslHandler tlsHandler = tlsContext.newHandler(newChannel.alloc());
        newChannel.pipeline().addLast(tlsHandler, new ActivityDetector(), decoder, this);
        var _ = tlsHandler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess()) {
                group.getLoop()
                        .runCallback(() ->
                                authenticatePeer(newChannel, tlsHandler.engine().getSession(), interceptor));
            }
        });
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
        if (queuedBytes > TransportLimits.MAX_QUEUED_BYTES) {
            fail("send queue exceeds the limit: queuedBytes=" + queuedBytes);
            return;
        }
        if (unflushedFrames == null) {
            unflushedFrames = ByteBufAllocator.DEFAULT.directBuffer(FrameType.HEADER_BYTES + length);
            group.requestFlush(this);
        }
        type.writeFrame(unflushedFrames, payload, length);
        queuedBytes += FrameType.HEADER_BYTES + length;
        isWritable &= queuedBytes <= TransportLimits.HIGH_WATERMARK_BYTES;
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
        int byteCount = frames.readableBytes();
        var _ = requireNonNull(channel).writeAndFlush(frames).addListener(write -> {
            if (write.isSuccess()) {
                releaseQueuedBytes(byteCount);
            } else {
                abort();
            }
        });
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
        if (channel != null && channel.isOpen()) {
            var _ = channel.close();
        }
    }

    void checkKeepalive() {
        if (++silentPeriodCount > TransportLimits.MAX_SILENT_PERIODS) {
            fail("keepalive timeout");
        } else if (!hasSentInPeriod) {
            sendFrame(FrameType.PING, new byte[0], 0);
        }
        hasSentInPeriod = false;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var frame = (FrameDecoder.Frame) message;
        if (peer == null) {
            fail("frame before authentication");
        } else if (!isClosed && frame.type() != FrameType.PING) {
            group.getLoop().runCallback(() -> listener.onFrame(frame));
        }
        frame.payload().release();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        abort();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException && !(cause instanceof SSLException)) {
            abort();
        } else {
            fail(cause.toString());
        }
    }

    private void authenticatePeer(Channel connectedChannel, SSLSession session, NettyNetwork.Interceptor interceptor) {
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
        interceptor.onAuthenticated(certifiedId, connectedChannel);
        flush();
        if (isClosed) {
            abort();
        }
    }

    private void releaseQueuedBytes(int byteCount) {
        queuedBytes -= byteCount;
        if (!isWritable && queuedBytes < TransportLimits.LOW_WATERMARK_BYTES) {
            isWritable = true;
            group.getLoop().execute(() -> {
                if (isWritable()) {
                    listener.onWritable();
                }
            });
        }
    }

    /** Counts part of a frame as input, so that a large message on a slow link does not time out. */
    private final class ActivityDetector extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            silentPeriodCount = 0;
            hasInputSincePoll = true;
            context.fireChannelRead(bytes);
        }
    }
}
