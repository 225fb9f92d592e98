package dev.wildhearth.gateway.websocket;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.gateway.PlayerConnection;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.QueueDelay;
import dev.wildhearth.runtime.transport.TlsWriter;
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
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Joins a WebSocket channel to its handler on the gateway's event loop. The channel's events run on a handshake thread
 * at first, and then on the I/O thread of its {@link ThreadBridge}.
 */
@SuppressWarnings(
        "FutureReturnValueIgnored") // Every failure of the channel reaches exceptionCaught or channelInactive.
final class WebSocketConnection extends SimpleChannelInboundHandler<Object> implements PlayerConnection {
    /** After this much input, reading stops until the event loop has processed it. */
    private static final int READ_WINDOW_BYTES = 128 << 10;

    private static final int FRAME_OVERHEAD_BYTES = 128;

    private static final byte[] PING_FRAME =
            ClientFrame.newBuilder().setPing(true).build().toByteArray();

    private final Channel channel;
    private final String sourceAddress;
    private final InputMeter meter;
    private final WebSocketGuard guard;
    private final ThreadBridge bridge;
    private final Function<PlayerConnection, ConnectionHandler<byte[]>> acceptor;
    private final TlsWriter writer;

    /** Confined to the event loop, like the next two fields. */
    private @Nullable ConnectionHandler<byte[]> handler;

    private long submittedBytes;
    private boolean isLastMessageUrgent;

    /** How many of the {@code submittedBytes} have reached the writer. Only the I/O thread writes it. */
    private volatile long writtenBytes;

    /**
     * The frames that arrived before the move to the I/O thread, or null once the gateway has the connection. Confined
     * to the channel's thread, like {@code windowBytes}.
     */
    private @Nullable List<byte[]> earlyFrames = new ArrayList<>();

    private int windowBytes;

    /** Only the I/O thread uses it. */
    private long submittedFrameCount;

    /** How many of the {@code submittedFrameCount} the event loop has taken. Only that loop writes it. */
    private volatile long takenFrameCount;

    private volatile boolean isHandshakeComplete;

    WebSocketConnection(
            Channel channel,
            String sourceAddress,
            InputMeter meter,
            TlsWriter writer,
            WebSocketGuard guard,
            ThreadBridge bridge,
            Function<PlayerConnection, ConnectionHandler<byte[]>> acceptor) {
        super(Object.class);
        this.channel = channel;
        this.sourceAddress = sourceAddress;
        this.meter = meter;
        this.writer = writer;
        this.guard = guard;
        this.bridge = bridge;
        this.acceptor = acceptor;
    }

    @Override
    public void send(byte[] frame, int length) {
        submitMessage(OutputBatch.BINARY_OPCODE, frame, length, false);
    }

    @Override
    public void sendReply(byte[] frame, int length) {
        submitMessage(OutputBatch.BINARY_OPCODE, frame, length, submittedBytes == writtenBytes);
    }

    @Override
    public boolean trySubscribeToReceipts(ReceiptListener listener) {
        guard.setPongListener(value -> {
            long arrivalNanos = System.nanoTime();
            bridge.submitToLogicLoop(() -> listener.onReceipt(value, System.nanoTime() - arrivalNanos), true);
        });
        return true;
    }

    /** Every WebSocket client returns the payload of a ping. This one shares the write of the preceding frame. */
    @Override
    public void requestReceipt(long value) {
        byte[] payload = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
        submitMessage(OutputBatch.PING_OPCODE, payload, payload.length, isLastMessageUrgent);
    }

    @Override
    public long getQueuedBytes() {
        return submittedBytes - writtenBytes + writer.getBacklogBytes();
    }

    @Override
    public boolean isWriterSaturated() {
        return bridge.isSaturated();
    }

    @Override
    public long getTransportDelayNanos() {
        return bridge.getInputDelayNanos() + bridge.getOutputDelayNanos();
    }

    @Override
    public String getSourceAddress() {
        return sourceAddress;
    }

    @Override
    public void markAuthenticated() {
        meter.markAuthenticated();
    }

    @Override
    public boolean takeKeepalive() {
        return guard.takeKeepalive();
    }

    @Override
    public void requestKeepalive() {
        bridge.submitToIoThread(guard::sendPing);
    }

    @Override
    public void close() {
        bridge.submitToIoThread(guard::closeGracefully);
    }

    /** Closes a connection that has not completed its TLS and WebSocket handshakes. */
    void closeUnlessUpgraded() {
        if (!isHandshakeComplete) {
            channel.close();
        }
    }

    /** Writes encoded WebSocket messages. Called on the I/O thread. */
    void writeOutput(ByteBuffer plaintext, ByteBuffer ciphertext) {
        long totalBytes = writtenBytes + plaintext.remaining();
        try {
            if (!guard.isClosing()) {
                writer.writePlaintext(plaintext, ciphertext);
            }
        } catch (IOException | RuntimeException | OutOfMemoryError e) {
            // Whatever the cause, the stream has a gap. The other connections of the batch must not get one.

            guard.closeAfterFailure(e);
        }
        writtenBytes = totalBytes;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof HandshakeComplete) {
            isHandshakeComplete = true;
            channel.config().setAutoRead(false);
            channel.deregister()
                    .addListener(_ -> bridge.registerChannel(channel).addListener(_ -> startSession()));
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
        if (message instanceof BinaryWebSocketFrame frame) {
            deliverFrame(ByteBufUtil.getBytes(frame.content()));
        } else if (message instanceof HttpRequest) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NOT_FOUND))
                    .addListener(ChannelFutureListener.CLOSE);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (earlyFrames == null) {
            // Under overload the close overtakes the connection's own frames, which the handler then discards.
            boolean isControl = !hasQueuedFrames() || bridge.getInputDelayNanos() > QueueDelay.TARGET_NANOS;
            bridge.submitToLogicLoop(() -> requireNonNull(handler).onClose(), isControl);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        guard.exceptionCaught(context, cause);
    }

    private void submitMessage(int opcode, byte[] payload, int length, boolean isUrgent) {
        isLastMessageUrgent = isUrgent;
        submittedBytes += bridge.submitMessage(this, opcode, payload, length, isUrgent);
    }

    private void startSession() {
        if (channel.isActive()) {
            List<byte[]> frames = requireNonNull(earlyFrames);
            earlyFrames = null;
            bridge.submitToLogicLoop(() -> handler = acceptor.apply(this), true);
            channel.config().setAutoRead(true);
            frames.forEach(this::deliverFrame);
        }
    }

    private boolean hasQueuedFrames() {
        return takenFrameCount < submittedFrameCount;
    }

    /** Called on the channel's thread. */
    void deliverFrame(byte[] frame) {
        if (earlyFrames != null) {
            earlyFrames.add(frame);
            channel.config().setAutoRead(false);
            return;
        }
        // A pong confirms the connection's earlier frames, so a ping overtakes only those of other connections.
        boolean isControl = submittedFrameCount == 0 || (Arrays.equals(frame, PING_FRAME) && !hasQueuedFrames());
        long frameNumber = ++submittedFrameCount;
        bridge.submitToLogicLoop(
                () -> {
                    takenFrameCount = frameNumber;
                    requireNonNull(handler).onMessage(frame);
                },
                isControl);
        windowBytes += frame.length + FRAME_OVERHEAD_BYTES;
        if (windowBytes >= READ_WINDOW_BYTES) {
            windowBytes = 0;
            channel.config().setAutoRead(false);
            bridge.submitToLogicLoop(
                    () -> bridge.submitToIoThread(() -> channel.config().setAutoRead(true)), false);
        }
    }
}
