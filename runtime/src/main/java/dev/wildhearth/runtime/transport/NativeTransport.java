package dev.wildhearth.runtime.transport;

import dev.wildhearth.runtime.config.ConfigurationException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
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
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Selects epoll where it is available, and portable NIO elsewhere. */
public final class NativeTransport {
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
        ChannelFuture binding = new ServerBootstrap()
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

    static ChannelHandler createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }
}
