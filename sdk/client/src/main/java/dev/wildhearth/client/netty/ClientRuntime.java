package dev.wildhearth.client.netty;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Event loops and a TLS context that any number of clients share. It uses epoll and BoringSSL where they load. */
public final class ClientRuntime implements AutoCloseable {
    private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final EventLoopGroup eventLoopGroup;
    private final GatewayAddresses addresses;
    private final List<ClientLoop> loops = new ArrayList<>();
    private final AtomicBoolean isClosed = new AtomicBoolean();
    private final AtomicInteger nextLoopIndex = new AtomicInteger();

    /**
     * Starts {@code threadCount} event loops.
     *
     * @param gateways their host names or addresses must appear in their certificates. A host name is resolved again
     *     for each connection.
     * @param certificateAuthorityFile the PEM certificate of the cluster's authority, which is the only one trusted
     */
    public ClientRuntime(List<InetSocketAddress> gateways, Path certificateAuthorityFile, int threadCount)
            throws IOException {
        this(gateways, certificateAuthorityFile, threadCount, InetAddress::getAllByName);
    }

    /** Trusts the JVM's default trust store, for gateways whose certificates come from a public authority. */
    public ClientRuntime(List<InetSocketAddress> gateways, int threadCount) throws IOException {
        this(gateways, null, threadCount, InetAddress::getAllByName);
    }

    ClientRuntime(
            List<InetSocketAddress> gateways,
            @Nullable Path certificateAuthorityFile,
            int threadCount,
            GatewayAddress.NameService nameService)
            throws IOException {
        if (gateways.isEmpty() || threadCount < 1) {
            throw new IllegalArgumentException(
                    "at least one gateway and one thread are required: gateways=%s threadCount=%d"
                            .formatted(gateways, threadCount));
        }
        SslContextBuilder tls = SslContextBuilder.forClient()
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols("TLSv1.3", "TLSv1.2");
        if (certificateAuthorityFile != null) {
            try (InputStream certificate = Files.newInputStream(certificateAuthorityFile)) {
                tls.trustManager(certificate);
            }
        }
        SslContext sslContext = tls.build();
        eventLoopGroup = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory("wildhearth-client", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        addresses = new GatewayAddresses(gateways, nameService);
        eventLoopGroup.forEach(executor -> loops.add(new ClientLoop((EventLoop) executor, sslContext, addresses)));
    }

    /** Keeps the clients to the given gateways: they learn no others and follow no redirect. Call it before any starts. */
    public void disableRedirects() {
        addresses.stopLearning();
    }

    public List<ClientLoop> getLoops() {
        return Collections.unmodifiableList(loops);
    }

    /** Returns the loops in rotation. */
    public ClientLoop selectLoop() {
        return loops.get(Math.floorMod(nextLoopIndex.getAndIncrement(), loops.size()));
    }

    /**
     * Closes all clients, so that each unresolved edit gets its result, and stops the threads. It waits for that, unless
     * it is called from a callback.
     */
    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            // A loop that is stopping closes its sockets first, which would make its clients reconnect.
            var remainingCount = new AtomicInteger(loops.size());
            loops.forEach(loop -> loop.execute(() -> {
                loop.runShutdownTasks();
                if (remainingCount.decrementAndGet() == 0) {
                    var _ = eventLoopGroup.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
                }
            }));
        }
        if (loops.stream().noneMatch(ClientLoop::isCurrentThread)) {
            eventLoopGroup.terminationFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }
}
