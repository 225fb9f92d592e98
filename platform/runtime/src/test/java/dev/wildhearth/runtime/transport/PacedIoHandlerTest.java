package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PacedIoHandlerTest {
    private MultiThreadIoEventLoopGroup group;

    @AfterEach
    void stopThread() {
        var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Test
    void runsTasksAndTimersDuringReadInterval() throws Exception {
        startReadInterval(PacedIoHandler.createFactory(Duration.ofHours(1)));

        // An idle loop wakes up once a second, so lost wake-ups would exceed the timeout.
        for (int index = 0; index < 200; index++) {
            assertThat(group.submit(() -> "task").get()).isEqualTo("task");
            assertThat(group.schedule(() -> "timer", 1, TimeUnit.MILLISECONDS).get())
                    .isEqualTo("timer");
        }
    }

    /** Returns once the loop has read the input that starts the interval. */
    private void startReadInterval(IoHandlerFactory factory) throws Exception {
        group = new MultiThreadIoEventLoopGroup(1, factory);
        var acceptingThread = new CompletableFuture<Thread>();
        SocketAddress address = new ServerBootstrap()
                .group(group)
                .channel(NativeTransport.getServerChannelClass())
                .childHandler(NativeTransport.createInitializer(_ -> acceptingThread.complete(Thread.currentThread())))
                .bind(InetAddress.getLoopbackAddress(), 0)
                .sync()
                .channel()
                .localAddress();
        SocketChannel.open(address).close();
        assertThat(acceptingThread.get()).isNotSameAs(Thread.currentThread());
    }
}
