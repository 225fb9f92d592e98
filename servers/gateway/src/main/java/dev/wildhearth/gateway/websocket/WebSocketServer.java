package dev.wildhearth.gateway.websocket;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.gateway.GatewaySettings;
import dev.wildhearth.gateway.PlayerConnection;
import dev.wildhearth.gateway.admission.HandshakeLimit;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.config.HeapBudget;
import dev.wildhearth.runtime.os.AffinityGroup;
import dev.wildhearth.runtime.os.NodeThreads;
import dev.wildhearth.runtime.transport.NativeTransport;
import dev.wildhearth.runtime.transport.PacedIoHandler;
import dev.wildhearth.runtime.transport.TlsWriter;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Accepts players' TLS WebSocket connections. Their encryption and system calls run on its own threads. */
public final class WebSocketServer implements Closeable {
    private static final WebSocketServerProtocolConfig PROTOCOL_CONFIG = WebSocketServerProtocolConfig.newBuilder()
            .websocketPath("/play")
            .maxFramePayloadLength(PlayerConnection.MAX_CLIENT_FRAME_BYTES)
            .closeOnProtocolViolation(false)
            .withUTF8Validator(false)
            .build();

    /** A sixteenth of the heap at 2 KiB for each socket, and at least twice the default of the kernel's accept queue. */
    private static final long MAX_QUEUED_HANDSHAKES = Math.max(8192, HeapBudget.limitBytes(Long.MAX_VALUE, 16) >> 11);

    private static final int ACCEPTS_PER_ITERATION = 256;
    private static final int NIO_ACCEPTS_PER_ITERATION = 16;

    /** Keeps a slow client's backlog out of the kernel, where the gateway could not see it. */
    private static final long MAX_UNSENT_KERNEL_BYTES = 16 << 10;

    private static final ChannelOption<Integer> TCP_MAXSEG = new IntegerUnixChannelOption("TCP_MAXSEG", 6, 2);

    /**
     * A jumbo frame's payload. Larger segments, as on loopback, can exceed a slow reader's whole window, and Linux then
     * sends only when a timer fires that backs off to two minutes. See journal/design/gateway-limits.md.
     */
    private static final int MAX_SEGMENT_BYTES = 8960;

    /** At least 2,048 concurrent handshakes, which is more than a second of a mass reconnect. */
    private static final long UNAUTHENTICATED_BUDGET_BYTES =
            Math.max(64 << 20, HeapBudget.limitBytes(Long.MAX_VALUE, 8));

    /** One IPv6 customer usually has a whole /64 network. */
    private static final int IPV6_PREFIX_BYTES = 8;

    private final UnauthenticatedConnections unauthenticatedConnections =
            new UnauthenticatedConnections(UNAUTHENTICATED_BUDGET_BYTES, System::nanoTime);
    private final GatewaySettings settings;
    private final Supplier<SslContext> sslContexts;
    private final Function<PlayerConnection, ConnectionHandler<byte[]>> acceptor;
    private final EventLoopGroup ioThreads;
    private final List<ThreadBridge> bridges = new ArrayList<>();
    private final AtomicInteger nextBridgeIndex = new AtomicInteger();

    /** A handshake costs as much as dozens of frames, so many logins at once would delay the I/O threads' replies. */
    private final EventLoopGroup handshakeThreads;

    private final Map<EventExecutor, HandshakeScheduler> schedulersByThread = new HashMap<>();
    private final AcceptThrottle acceptThrottle;
    private final ProxyHeaders proxyHeaders;
    private int port;

    private WebSocketServer(
            Supplier<SslContext> sslContexts,
            EventLoop logicLoop,
            GatewaySettings settings,
            SocketLimits limits,
            HandshakeLimit handshakeLimit,
            Function<PlayerConnection, ConnectionHandler<byte[]>> acceptor) {
        this.settings = settings;
        this.sslContexts = sslContexts;
        this.acceptor = acceptor;
        acceptThrottle = new AcceptThrottle(limits.maxSocketCount(), MAX_QUEUED_HANDSHAKES);
        proxyHeaders = new ProxyHeaders(settings.listProxyRanges(), settings.loginTimeout());
        // Output wakes a busy thread once per interval. Its own timer is later, so that it does not wake up twice.
        Duration maxPollInterval = settings.readInterval().multipliedBy(3).dividedBy(2);
        ioThreads = new MultiThreadIoEventLoopGroup(
                settings.ioThreadCount(),
                (ThreadFactory) task ->
                        new AffinityGroup().createThreadFactory("player-io").newThread(task),
                PacedIoHandler.createFactory(maxPollInterval));
        ioThreads.forEach(ioThread -> bridges.add(new ThreadBridge((io.netty.channel.EventLoop) ioThread, logicLoop)));
        handshakeThreads = new MultiThreadIoEventLoopGroup(
                settings.ioThreadCount(),
                NodeThreads.createFactory("player-handshake"),
                NativeTransport.createIoHandlerFactory());
        handshakeThreads.forEach(thread -> schedulersByThread.put(
                thread, new HandshakeScheduler(thread, handshakeLimit, createInitializer(this::initializeChannel))));
    }

    /**
     * Listens on {@code address}. It may be called on any thread, including {@code logicLoop}.
     *
     * @param sslContexts called for each connection, so that a rotated certificate takes effect
     * @param acceptor called on {@code logicLoop}, like the handlers that it returns
     */
    public static WebSocketServer start(
            InetSocketAddress address,
            Supplier<SslContext> sslContexts,
            EventLoop logicLoop,
            GatewaySettings settings,
            SocketLimits limits,
            HandshakeLimit handshakeLimit,
            Function<PlayerConnection, ConnectionHandler<byte[]>> acceptor)
            throws IOException {
        var server = new WebSocketServer(sslContexts, logicLoop, settings, limits, handshakeLimit, acceptor);
        server.bindAddress(address);
        return server;
    }

    /** Throws if {@code address} cannot be bound. It does not listen, so no client can connect during the check. */
    public static void checkAddress(InetSocketAddress address) throws IOException {
        try (var socket = new Socket()) {
            // As in start, the connections of a previous process must not prevent the bind.
            socket.setReuseAddress(true);
            socket.bind(address);
        } catch (IOException e) {
            throw createBindFailure(address, e);
        }
    }

    public int getPort() {
        return port;
    }

    /** Closes all sockets, and waits for the I/O threads to end. */
    @Override
    public void close() {
        var _ = handshakeThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        var _ = ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void bindAddress(InetSocketAddress address) throws IOException {
        var bootstrap = new ServerBootstrap()
                .group(handshakeThreads)
                .channel(NativeTransport.getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        // With respectMaybeMoreData, the epoll transport accepts one socket per iteration.
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                // NIO accepts a whole batch before the throttle can stop it.
                                .maxMessagesPerRead(
                                        Epoll.isAvailable() ? ACCEPTS_PER_ITERATION : NIO_ACCEPTS_PER_ITERATION))
                .handler(acceptThrottle)
                .childHandler(
                        createInitializer(channel -> proxyHeaders.readHeader(channel, () -> enqueueChannel(channel))));
        if (Epoll.isAvailable()) {
            bootstrap.option(TCP_MAXSEG, MAX_SEGMENT_BYTES);
            bootstrap.childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
            // The gateway's own timeout sees only the output that the kernel has not accepted.
            bootstrap.childOption(EpollChannelOption.TCP_USER_TIMEOUT, (int)
                    settings.idleTimeout().toMillis());
        }
        ChannelFuture binding = bootstrap.bind(address).awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw createBindFailure(address, binding.cause());
        }
        port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    private static IOException createBindFailure(InetSocketAddress address, Throwable cause) {
        return new IOException(
                "cannot listen for players: address=%s cause=%s".formatted(address, cause.getMessage()), cause);
    }

    private static String formatSourceAddress(Channel channel) {
        byte[] address = ProxyHeaders.getClientAddress(channel).getAddress();
        return HexFormat.of().formatHex(address, 0, Math.min(address.length, IPV6_PREFIX_BYTES));
    }

    /** Closes from the start of the pipeline, which skips the close frame and the TLS shutdown. Those could wait. */
    private static void closeImmediately(Channel channel) {
        ChannelHandlerContext firstContext = channel.pipeline().context(InputMeter.class);
        var _ = firstContext == null ? channel.close() : firstContext.close();
    }

    /** If {@code action} throws, Netty logs the exception and closes the channel. */
    static ChannelInitializer<Channel> createInitializer(Consumer<Channel> action) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                action.accept(channel);
            }
        };
    }

    private void enqueueChannel(Channel channel) {
        requireNonNull(schedulersByThread.get(channel.eventLoop()))
                .enqueueChannel(formatSourceAddress(channel), channel);
    }

    private void initializeChannel(Channel channel) {
        acceptThrottle.onHandshakeStarted(channel);
        String sourceAddress = formatSourceAddress(channel);
        UnauthenticatedConnections.Reservation reservation =
                unauthenticatedConnections.addConnection(sourceAddress, () -> closeImmediately(channel));
        var _ = channel.closeFuture().addListener(_ -> reservation.release());
        if (acceptThrottle.exceedsSocketLimit()) {
            unauthenticatedConnections.evictConnection();
        }
        if (!channel.isOpen()) {
            return;
        }
        var guard = new WebSocketGuard(channel);
        var meter = new InputMeter(guard, reservation);
        SslHandler tlsHandler = sslContexts.get().newHandler(channel.alloc());
        var writer = new TlsWriter(tlsHandler.engine());
        ThreadBridge bridge = bridges.get(Math.floorMod(nextBridgeIndex.getAndIncrement(), bridges.size()));
        var connection = new WebSocketConnection(channel, sourceAddress, meter, writer, guard, bridge, acceptor);
        var reader =
                new DirectReader(tlsHandler.engine(), guard, bridge.getPlaintextBuffer(), connection::deliverFrame);
        meter.setDirectReader(reader);
        channel.pipeline()
                .addLast(
                        meter,
                        writer,
                        tlsHandler,
                        reader.createPlaintextCounter(),
                        new HttpServerCodec(),
                        new SingleRequestFilter(),
                        new HttpObjectAggregator(0),
                        guard,
                        new WebSocketServerProtocolHandler(PROTOCOL_CONFIG),
                        new WebSocketFrameAggregator(PlayerConnection.MAX_CLIENT_FRAME_BYTES),
                        connection,
                        meter.createReadShortcut());
        Future<?> handshakeTimer = channel.eventLoop()
                .schedule(
                        connection::closeUnlessUpgraded, settings.loginTimeout().toMillis(), TimeUnit.MILLISECONDS);
        var _ = channel.closeFuture().addListener(_ -> handshakeTimer.cancel(false));
        ProxyHeaders.forwardEarlyInput(channel);
    }
}
