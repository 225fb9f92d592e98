package dev.wildhearth.client.netty;

import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.protocol.ClientFrame;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler.ClientHandshakeStateEvent;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TLS WebSocket connection to a gateway. */
@SuppressWarnings(
        "FutureReturnValueIgnored") // Every failure of the channel reaches exceptionCaught or channelInactive.
final class WebSocketConnection extends SimpleChannelInboundHandler<BinaryWebSocketFrame>
        implements Transport.Connection {
    private static final Logger LOGGER = LoggerFactory.getLogger(WebSocketConnection.class);
    private static final String PATH = "/play";
    private static final int MAX_FRAME_BYTES = 16 << 20;
    private static final int MAX_HTTP_RESPONSE_BYTES = 8 << 10;

    private final Transport.Handler handler;
    private final ReceivedFrame receivedFrame;
    private final Channel channel;
    private final GatewayAddress gateway;

    /** The address in use, until the handshake completes. */
    private @Nullable InetSocketAddress unconfirmedAddress;

    private boolean isClosed;

    /** A ping does not show that the gateway is serving the player, so a read with one is not reported. */
    private boolean hasReadPing;

    WebSocketConnection(
            Bootstrap bootstrap,
            SslContext sslContext,
            GatewayAddress gateway,
            ReceivedFrame receivedFrame,
            Transport.Handler handler) {
        super(BinaryWebSocketFrame.class);
        this.receivedFrame = receivedFrame;
        this.handler = handler;
        this.gateway = gateway;
        var webSocketConfig = WebSocketClientProtocolConfig.newBuilder()
                .webSocketUri("wss://" + NetUtil.toSocketAddressString(gateway.getHost(), gateway.getPort()) + PATH)
                .maxFramePayloadLength(MAX_FRAME_BYTES)
                .withUTF8Validator(false)
                .build();
        bootstrap.handler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel newChannel) {
                newChannel
                        .pipeline()
                        .addLast(
                                new ProgressHandler(),
                                sslContext.newHandler(newChannel.alloc(), gateway.getHost(), gateway.getPort()),
                                new HttpClientCodec(),
                                new HttpObjectAggregator(MAX_HTTP_RESPONSE_BYTES),
                                new PingHandler(),
                                new WebSocketClientProtocolHandler(webSocketConfig),
                                new WebSocketFrameAggregator(MAX_FRAME_BYTES),
                                WebSocketConnection.this);
            }
        });
        ChannelFuture registration = bootstrap.register();
        channel = registration.channel();
        // No event may precede the return of Transport.connect, so even a known address is used in a later task.
        gateway.resolveAddress()
                .whenCompleteAsync(
                        (address, failure) -> {
                            Throwable cause = failure != null ? failure.getCause() : registration.cause();
                            if (cause != null) {
                                reportClose(cause.toString());
                            } else if (!isClosed) {
                                connectSocket(address);
                            }
                        },
                        bootstrap.config().group());
    }

    @Override
    public void send(ClientFrame frame) {
        sendMessage(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame.toByteArray())));
    }

    @Override
    public void setReading(boolean isReading) {
        channel.config().setAutoRead(isReading);
    }

    @Override
    public void setReceiveBufferBytes(int byteCount) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_RCVBUF, byteCount);
        }
    }

    @Override
    public void close() {
        isClosed = true;
        if (unconfirmedAddress != null) {
            gateway.recordFailure(unconfirmedAddress);
            unconfirmedAddress = null;
        }
        if (channel.isRegistered()) {
            channel.close();
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame message) {
        if (isClosed) {
            return;
        }
        receivedFrame.decodeBytes(message.content().nioBuffer());
        try {
            handler.onFrameReceived(receivedFrame);
        } catch (RuntimeException e) {
            LOGGER.error("frame handler failed: gateway={}", channel.remoteAddress(), e);
            reportClose(e.toString());
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event == ClientHandshakeStateEvent.HANDSHAKE_COMPLETE && !isClosed) {
            unconfirmedAddress = null;
            handler.onOpen();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        reportClose("connection closed by the gateway");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        reportClose(cause.toString());
    }

    private void sendMessage(WebSocketFrame message) {
        if (!isClosed) {
            channel.writeAndFlush(message, channel.voidPromise());
        }
    }

    private void connectSocket(InetSocketAddress address) {
        unconfirmedAddress = address;
        channel.connect(address).addListener(future -> {
            if (!future.isSuccess()) {
                reportClose(future.cause().toString());
            }
        });
    }

    private void reportClose(String reason) {
        if (!isClosed) {
            close();
            handler.onClose(reason);
        }
    }

    /** Precedes TLS, because even one of its records can take seconds on a slow link. */
    private final class ProgressHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            hasReadPing = false;
            context.fireChannelRead(bytes);
            if (!isClosed && unconfirmedAddress == null && !hasReadPing) {
                handler.onBytesReceived();
            }
        }
    }

    private final class PingHandler extends SimpleChannelInboundHandler<PingWebSocketFrame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, PingWebSocketFrame ping) {
            hasReadPing = true;
            byte[] payload = ByteBufUtil.getBytes(ping.content());
            if (!isClosed) {
                handler.onPing(() -> sendMessage(new PongWebSocketFrame(Unpooled.wrappedBuffer(payload))));
            }
        }
    }
}
