package dev.wildhearth.client.netty;

import dev.wildhearth.client.AddressBook;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Scheduler;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One event loop of a {@link ClientRuntime}: the scheduler and the TLS WebSocket transport of the clients on it. */
public final class ClientLoop implements Scheduler, Transport {
    private final EventLoop eventLoop;
    private final SslContext sslContext;
    private final ReceivedFrame receivedFrame = new ReceivedFrame();
    private final GatewayAddresses gateways;
    private final Set<Runnable> shutdownTasks = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopping;

    ClientLoop(EventLoop eventLoop, SslContext sslContext, GatewayAddresses gateways) {
        this.eventLoop = eventLoop;
        this.sslContext = sslContext;
        this.gateways = gateways;
    }

    /** Creates and starts a client on this loop. Thread-safe. */
    public WildhearthClient startClient(
            Supplier<String> tokenSupplier, ClientSettings settings, ClientListener... listeners) {
        var random = new SplittableRandom(new SecureRandom().nextLong());
        var client = new WildhearthClient(this, this, random, tokenSupplier, settings, listeners);
        client.start();
        return client;
    }

    /** Returns {@link System#nanoTime}. */
    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The future would hide an exception of the task; execute logs it.
    public void schedule(Duration delay, Runnable task) {
        eventLoop.schedule(() -> eventLoop.execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public Runnable registerShutdownTask(Runnable task) {
        shutdownTasks.add(task);
        if (isStopping) {
            throw new IllegalStateException("the ClientRuntime is closed");
        }
        return () -> shutdownTasks.remove(task);
    }

    @Override
    public Optional<AddressBook> findAddressBook() {
        return gateways.isLearning() ? Optional.of(gateways) : Optional.empty();
    }

    @Override
    public int getGatewayCount() {
        return gateways.getGivenCount();
    }

    @Override
    public Transport.Connection connect(int gatewayIndex, Handler handler) {
        var bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true);
        return new WebSocketConnection(
                bootstrap, sslContext, gateways.getGateway(gatewayIndex), receivedFrame, handler);
    }

    @Override
    public boolean isCurrentThread() {
        return eventLoop.inEventLoop();
    }

    /** Closes the clients on this loop. Call it on the loop's thread. */
    void runShutdownTasks() {
        isStopping = true;
        List.copyOf(shutdownTasks).forEach(Runnable::run);
    }
}
