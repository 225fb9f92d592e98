package dev.wildhearth.gateway.websocket;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.gateway.PlayerConnection;
import dev.wildhearth.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler.HandshakeComplete;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Joins a WebSocket channel, whose events run on an I/O thread, to its handler on the gateway's event loop. */
@SuppressWarnings(
        "FutureReturnValueIgnored") // Every failure of the channel reaches exceptionCaught or channelInactive.
final class WebSocketConnection extends SimpleChannelInboundHandler<Object> implements PlayerConnection {
    /** After this much input, reading stops until the event loop has processed it. */
    private static final int READ_WINDOW_BYTES = 128 << 10;

    private static final int FRAME_OVERHEAD_BYTES = 128;

    private final Channel channel;
    private final WebSocketGuard guard;
    private final ThreadBridge bridge;
    private final Function<PlayerConnection, ConnectionHandler<byte[]>> acceptor;
    private final AtomicLong queuedBytes = new AtomicLong();

    /** The frames that the I/O thread has not written yet. The last of them flushes, so they share a system call. */
    private final AtomicInteger unwrittenFrameCount = new AtomicInteger();

    /** Confined to the event loop. */
    private @Nullable ConnectionHandler<byte[]> handler;

    /** Confined to the I/O thread, like {@code windowBytes}. */
    private boolean isAccepted;

    private int windowBytes;

    WebSocketConnection(
            Channel channel,
            WebSocketGuard guard,
            ThreadBridge bridge,
            Function<PlayerConnection, ConnectionHandler<byte[]>> acceptor) {
        super(Object.class);
        this.channel = channel;
        this.guard = guard;
        this.bridge = bridge;
        this.acceptor = acceptor;
    }

    @Override
    public void send(List<byte[]> parts) {
        int sizeBytes = computeSizeBytes(parts);
        queuedBytes.addAndGet(sizeBytes + (long) FRAME_OVERHEAD_BYTES);
        unwrittenFrameCount.incrementAndGet();
        bridge.submitToIoThread(() -> writeFrame(parts, sizeBytes));
    }

    @Override
    public long getQueuedBytes() {
        return queuedBytes.get();
    }

    @Override
    public void close() {
        bridge.submitToIoThread(guard::closeGracefully);
    }

    /** Closes a connection that has not completed its TLS and WebSocket handshakes. */
    void closeUnlessAccepted() {
        if (!isAccepted) {
            channel.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HandshakeComplete) {
            ensureAccepted();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (message instanceof BinaryWebSocketFrame frame) {
            ensureAccepted();
            deliverFrame(ByteBufUtil.getBytes(frame.content()));
        } else if (message instanceof HttpRequest) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NOT_FOUND))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (isAccepted) {
            bridge.submitToLogicLoop(() -> requireNonNull(handler).onClose());
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        guard.exceptionCaught(context, cause);
    }

    private void ensureAccepted() {
        if (!isAccepted) {
            isAccepted = true;
            bridge.submitToLogicLoop(() -> handler = acceptor.apply(this));
        }
    }

    private void deliverFrame(byte[] frame) {
        bridge.submitToLogicLoop(() -> requireNonNull(handler).onMessage(frame));
        windowBytes += frame.length + FRAME_OVERHEAD_BYTES;
        if (windowBytes >= READ_WINDOW_BYTES) {
            windowBytes = 0;
            channel.config().setAutoRead(false);
            bridge.submitToLogicLoop(
                    () -> bridge.submitToIoThread(() -> channel.config().setAutoRead(true)));
        }
    }

    private void writeFrame(List<byte[]> parts, int sizeBytes) {
        if (guard.isClosing() || !channel.isActive()) {
            return;
        }
        ByteBuf content = channel.alloc().directBuffer(sizeBytes);
        parts.forEach(content::writeBytes);
        channel.write(new BinaryWebSocketFrame(content))
                .addListener(_ -> queuedBytes.addAndGet(-(sizeBytes + (long) FRAME_OVERHEAD_BYTES)));
        if (unwrittenFrameCount.decrementAndGet() == 0) {
            channel.flush();
        }
    }

    private static int computeSizeBytes(List<byte[]> parts) {
        int sizeBytes = 0;
        for (byte[] part : parts) {
            sizeBytes += part.length;
        }
        return sizeBytes;
    }
}
