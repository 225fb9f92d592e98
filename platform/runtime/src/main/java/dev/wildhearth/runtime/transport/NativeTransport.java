package dev.wildhearth.runtime.transport;

import dev.wildhearth.runtime.config.ConfigurationException;
import io.netty.bootstrap.AbstractBootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Selects epoll where it is available, and portable NIO elsewhere. */
public final class NativeTransport {
    /**
     * Some hosts default to BBR, whose pacing delays a burst on a mostly idle connection by milliseconds. Reno does not
     * pace, and every Linux kernel allows it without privileges. See journal/design/scale.md.
     */
    private static final String CONGESTION_CONTROL = "reno";

    /** TCP's option 44, which Linux has from version 6.15. */
    private static final ChannelOption<Integer> TCP_RTO_MAX_MS = new IntegerUnixChannelOption("TCP_RTO_MAX_MS", 6, 44);

    /** TCP's option 13, whose value is the name of an algorithm. */
    static final ChannelOption<ByteBuffer> TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, CONGESTION_CONTROL.length());

    /** Netty closes a channel whose bootstrap option fails, and a sandbox may refuse this one. */
    private static final boolean HAS_CONGESTION_CONTROL = supportsCongestionControl(CONGESTION_CONTROL);

    private static final boolean HAS_RETRANSMISSION_LIMIT = Files.exists(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms"));
    private static final int MAX_RETRANSMISSION_MILLIS = 1000;
    private static final int JUMBO_FRAME_BYTES = 9216;

    private NativeTransport() {}

    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    public static Class<? extends SocketChannel> getChannelClass() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Class<? extends ServerSocketChannel> getServerChannelClass() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    /** Listens until {@code loop} closes. Blocks until the port is bound, so it must not be called on the loop. */
    public static void bindPort(NettyEventLoop loop, InetSocketAddress address, Consumer<Channel> initializer) {
        ChannelFuture binding = selectCongestionControl(new ServerBootstrap())
                .group(loop.getNettyLoop())
                .channel(getServerChannelClass())
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(initializer))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new ConfigurationException(
                    "cannot listen: address=%s port=%d cause=%s"
                            .formatted(
                                    address.getHostString(),
                                    address.getPort(),
                                    binding.cause().getMessage()),
                    binding.cause());
        }
    }

    /**
     * The option must precede the handshake, at which BBR enables pacing. Accepted sockets inherit it. Netty consumes the
     * option's buffer, so {@code bootstrap} can open only one channel.
     */
    static <B extends AbstractBootstrap<B, ?>> B selectCongestionControl(B bootstrap) {
        return HAS_CONGESTION_CONTROL
                ? bootstrap.option(TCP_CONGESTION, StandardCharsets.US_ASCII.encode(CONGESTION_CONTROL))
                : bootstrap;
    }

    /** Tries {@code algorithm}, which must be as long as {@link #CONGESTION_CONTROL}, on an unconnected socket. */
    static boolean supportsCongestionControl(String algorithm) {
        if (!Epoll.isAvailable()) {
            return false;
        }
        var channel = new EpollSocketChannel();
        try {
            return channel.config().setOption(TCP_CONGESTION, StandardCharsets.US_ASCII.encode(algorithm));
        } catch (ChannelException _) {
            return false;
        } finally {
            // Channel.close requires an event loop.
            channel.unsafe().closeForcibly();
        }
    }

    /** Without a limit, TCP's backoff keeps a connection silent after a partition for almost as long again. */
    static void limitRetransmissionBackoff(Channel channel) {
        if (HAS_RETRANSMISSION_LIMIT && channel.isOpen()) {
            channel.config().setOption(TCP_RTO_MAX_MS, MAX_RETRANSMISSION_MILLIS);
        }
    }

    /** Returns the size of a full TCP segment on {@code channel}. That of a loopback interface counts as Ethernet's. */
    static int selectPaddingBytes(Channel channel) {
        long segmentBytes = readSegmentBytes(channel);
        return segmentBytes > JUMBO_FRAME_BYTES
                ? TransportLimits.MIN_PADDING_BYTES
                : Math.max((int) segmentBytes, TransportLimits.MIN_PADDING_BYTES);
    }

    /** Returns 0 without epoll, and if the socket has closed or a sandbox refuses the option. */
    private static long readSegmentBytes(Channel channel) {
        try {
            return channel instanceof EpollSocketChannel socket && socket.isOpen()
                    ? socket.tcpInfo().sndMss()
                    : 0;
        } catch (ChannelException _) {
            return 0;
        }
    }

    static ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }
}
