package dev.wildhearth.gateway.websocket;

import dev.wildhearth.gateway.PlayerConnection;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.limit.TokenBucket;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Refuses input that is invalid at the WebSocket level, and closes connections so that the last frame arrives. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is already being closed.
final class WebSocketGuard extends ChannelDuplexHandler {
    private static final Logger LOG = LoggerFactory.getLogger(WebSocketGuard.class);

    /** Closing a socket that has unread input resets it and can discard the last frame, so the client closes first. */
    private static final int CLOSE_TIMEOUT_MILLIS = 1000;

    /** Control frames and fragments do not reach the gateway's request limit. */
    private static final int MAX_AUXILIARY_FRAMES_PER_SECOND = 1000;

    /** Some libraries write a frame's header and payload separately, and a proxy can split either. */
    private static final int FREE_RECORDS_PER_FRAME = 4;

    /** Small TLS records beyond the free ones. No other limit would count a message that is sent byte by byte. */
    private static final int MAX_EXTRA_RECORDS_PER_SECOND = 1000;

    /** Each ping costs a socket write. */
    private static final int MAX_PINGS_PER_SECOND = 20;

    private static final int PING_BURST = 256;

    private final Channel channel;
    private final TokenBucket pingLimit = new TokenBucket(MAX_PINGS_PER_SECOND, PING_BURST);
    private final AtomicBoolean hasKeepalive = new AtomicBoolean();
    private final TokenBucket auxiliaryFrameLimit =
            new TokenBucket(MAX_AUXILIARY_FRAMES_PER_SECOND, MAX_AUXILIARY_FRAMES_PER_SECOND);
    private final TokenBucket extraRecordLimit =
            new TokenBucket(MAX_EXTRA_RECORDS_PER_SECOND, MAX_EXTRA_RECORDS_PER_SECOND);
    private final long startNanos = System.nanoTime();
    private volatile LongConsumer pongListener = _ -> {};
    private boolean isClosing;

    /** The frames since the last call of {@link #chargeSmallRecords}. */
    private int frameCount;

    /** The encoded size of all frames that the decoder has produced. */
    private long decodedBytes;

    /** Whether the last data frame was not final. */
    private boolean isMessageOpen;

    private boolean hasCloseFrame;

    WebSocketGuard(Channel channel) {
        this.channel = channel;
    }

    boolean isClosing() {
        return isClosing;
    }

    /** Returns whether a message may follow, and the decoder holds no part of one after {@code decoderInputBytes}. */
    boolean isBetweenMessages(long decoderInputBytes) {
        return decodedBytes == decoderInputBytes && !isMessageOpen && !hasCloseFrame && !isClosing;
    }

    /** Counts a whole binary message that has bypassed this handler. */
    void countDirectMessage() {
        frameCount++;
    }

    /** Returns whether a ping or pong has arrived since the last call. May be called on any thread. */
    boolean takeKeepalive() {
        return hasKeepalive.get() && hasKeepalive.getAndSet(false);
    }

    void sendPing() {
        if (!isClosing) {
            channel.writeAndFlush(new PingWebSocketFrame());
        }
    }

    /** {@code listener} gets each pong whose payload is a 64-bit value. May be called on any thread. */
    void setPongListener(LongConsumer listener) {
        pongListener = listener;
    }

    /** Charges the small TLS records of one read, after its frames have passed this handler. */
    void chargeSmallRecords(int recordCount) {
        int extraCount = recordCount - FREE_RECORDS_PER_FRAME * frameCount;
        frameCount = 0;
        if (extraCount > 0 && !extraRecordLimit.tryConsume(extraCount, System.nanoTime() - startNanos)) {
            refuseInput(
                    Disconnect.Code.LIMIT_EXCEEDED,
                    "too many small TLS records: limit_per_second=" + MAX_EXTRA_RECORDS_PER_SECOND);
        }
    }

    /** Sends a close frame after everything that is queued, and discards further input. */
    void closeGracefully() {
        if (!isClosing) {
            isClosing = true;
            channel.writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE));
            channel.eventLoop().schedule(() -> channel.close(), CLOSE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof WebSocketFrame frame && !admitFrame(frame)) {
            frame.release();
        } else {
            context.fireChannelRead(message);
        }
    }

    /** Netty requests another read after each ping, pong or fragment, which would bypass the read window. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (channel.config().isAutoRead()) {
            context.read();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof TooLongFrameException
                || (cause instanceof CorruptedWebSocketFrameException corrupted
                        && corrupted.closeStatus().equals(WebSocketCloseStatus.MESSAGE_TOO_BIG))) {
            refuseInput(
                    Disconnect.Code.LIMIT_EXCEEDED,
                    "frame is too large: limit=" + PlayerConnection.MAX_CLIENT_FRAME_BYTES);
        } else if (cause instanceof CorruptedWebSocketFrameException) {
            refuseInput(Disconnect.Code.MALFORMED_REQUEST, "invalid WebSocket frame: " + cause.getMessage());
        } else {
            closeAfterFailure(cause);
        }
    }

    void closeAfterFailure(Throwable cause) {
        LOG.debug("player connection failed: address={} cause={}", channel.remoteAddress(), cause.toString());
        isClosing = true;
        channel.close();
    }

    private boolean admitFrame(WebSocketFrame frame) {
        recordFrame(frame);
        boolean isWholeMessage = frame instanceof BinaryWebSocketFrame && frame.isFinalFragment();
        if (frame instanceof TextWebSocketFrame) {
            refuseInput(Disconnect.Code.MALFORMED_REQUEST, "WebSocket messages must be binary");
        } else if (!isWholeMessage && !auxiliaryFrameLimit.tryConsume(1, System.nanoTime() - startNanos)) {
            refuseInput(
                    Disconnect.Code.LIMIT_EXCEEDED,
                    "too many control frames or fragments: limit_per_second=" + MAX_AUXILIARY_FRAMES_PER_SECOND);
        } else if (isClosing && frame instanceof CloseWebSocketFrame) {
            channel.close();
        }
        if (frame instanceof PingWebSocketFrame || frame instanceof PongWebSocketFrame) {
            hasKeepalive.set(true);
        }
        if (frame instanceof PongWebSocketFrame && !isClosing && frame.content().readableBytes() == Long.BYTES) {
            pongListener.accept(frame.content().getLong(frame.content().readerIndex()));
        }
        return !isClosing && (!(frame instanceof PingWebSocketFrame) || shouldAnswerPing());
    }

    /** The decoder requires a mask and the shortest length field, so the payload determines the header's size. */
    private void recordFrame(WebSocketFrame frame) {
        frameCount++;
        int payloadBytes = frame.content().readableBytes();
        decodedBytes += OutputBatch.computeHeaderBytes(payloadBytes) + DirectReader.MASK_BYTES + payloadBytes;
        hasCloseFrame |= frame instanceof CloseWebSocketFrame;
        if (frame instanceof BinaryWebSocketFrame || frame instanceof ContinuationWebSocketFrame) {
            isMessageOpen = !frame.isFinalFragment();
        }
    }

    /** Pongs for a client that does not read would be queued without bound. */
    private boolean shouldAnswerPing() {
        return channel.isWritable() && pingLimit.tryConsume(1, System.nanoTime() - startNanos);
    }

    private void refuseInput(Disconnect.Code code, String message) {
        if (!isClosing) {
            ServerFrame frame = ServerFrame.newBuilder()
                    .setDisconnect(Disconnect.newBuilder().setCode(code).setMessage(message))
                    .build();
            channel.write(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame.toByteArray())));
            closeGracefully();
        }
    }
}
