package dev.wildhearth.console.http;

import dev.wildhearth.launcher.ClusterException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** The console's HTTP server. It listens on the loopback interface only, where a browser needs no certificate. */
public final class ConsoleServer implements Closeable {
    private static final String HOST = "127.0.0.1";
    private static final int MAX_CONNECTIONS = 128;
    private static final int MAX_BODY_BYTES = 1024;
    private static final int READ_TIMEOUT_SECONDS = 600;

    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final ExecutorService requestExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final ChannelGroup connections = new DefaultChannelGroup(eventLoops.next());
    private final AccessPolicy accessPolicy = new AccessPolicy();
    private final int boundPort;

    /** Listens on {@code port}, or on an unused one if it is 0. */
    public ConsoleServer(int port, Backend backend) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoops)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel, backend);
                    }
                })
                .bind(HOST, port)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            close();
            throw new ClusterException(
                    "the console cannot listen: port=%d cause=%s"
                            .formatted(port, binding.cause().getMessage()),
                    binding.cause());
        }
        boundPort = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    /** Returns the page's address. Its fragment is the access key. */
    public URI getAddress() {
        return URI.create("http://" + HOST + ":" + boundPort + "/#" + accessPolicy.getAccessKey());
    }

    @Override
    public void close() {
        requestExecutor.shutdownNow();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private void acceptConnection(Channel channel, Backend backend) {
        if (connections.size() >= MAX_CONNECTIONS) {
            var _ = channel.close();
            return;
        }
        connections.add(channel);
        channel.pipeline()
                .addLast(
                        new ReadTimeoutHandler(READ_TIMEOUT_SECONDS),
                        new HttpServerCodec(),
                        new HttpObjectAggregator(MAX_BODY_BYTES),
                        new RequestHandler(accessPolicy, backend, requestExecutor));
    }
}
