package dev.wildhearth.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf("io.netty.channel.epoll.Epoll#isAvailable")
class NativeTransportTest {
    @Test
    void usesRenoAtBothEndsOfConnection() {
        var accepted = new CompletableFuture<Channel>();
        try (var loop = new NettyEventLoop("test", accepted::completeExceptionally)) {
            Channel listener = NativeTransport.selectCongestionControl(new ServerBootstrap())
                    .group(loop.getNettyLoop())
                    .channel(NativeTransport.getServerChannelClass())
                    .childHandler(NativeTransport.createInitializer(accepted::complete))
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .syncUninterruptibly()
                    .channel();
            Channel client = NativeTransport.selectCongestionControl(new Bootstrap())
                    .group(loop.getNettyLoop())
                    .channel(NativeTransport.getChannelClass())
                    .handler(NativeTransport.createInitializer(_ -> {}))
                    .connect(listener.localAddress())
                    .syncUninterruptibly()
                    .channel();

            assertThat(getCongestionControl(client)).isEqualTo("reno");
            assertThat(getCongestionControl(accepted.join())).isEqualTo("reno");
        }
    }

    @Test
    void detectsRefusedCongestionControl() {
        assertThat(NativeTransport.supportsCongestionControl("none")).isFalse();
    }

    private static String getCongestionControl(Channel channel) {
        return StandardCharsets.US_ASCII
                .decode(channel.config().getOption(NativeTransport.TCP_CONGESTION))
                .toString();
    }
}
