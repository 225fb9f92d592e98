package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptThrottleTest {
    private static final int MAX_SOCKET_COUNT = 300;
    private static final int MAX_QUEUED_COUNT = 200;

    private final AcceptThrottle throttle = new AcceptThrottle(MAX_SOCKET_COUNT, MAX_QUEUED_COUNT);
    private final EmbeddedChannel serverChannel = new EmbeddedChannel(throttle);

    @Test
    void acceptsOneSocketForEachThatLeavesFullQueue() {
        List<Channel> channels = acceptUntilPaused();
        assertThat(channels).hasSize(MAX_QUEUED_COUNT).allMatch(Channel::isOpen);

        throttle.onHandshakeStarted(channels.getFirst());
        channels.getLast().close().syncUninterruptibly();

        assertThat(acceptUntilPaused()).hasSize(2);
    }

    @Test
    void boundsSocketsAndCountsOnlyStartedOnesTowardLimit() {
        acceptUntilPaused().forEach(throttle::onHandshakeStarted);
        List<Channel> channels = acceptUntilPaused();
        assertThat(channels).hasSize(MAX_SOCKET_COUNT - MAX_QUEUED_COUNT);
        channels.forEach(throttle::onHandshakeStarted);

        List<Channel> excessChannels = acceptUntilPaused();

        assertThat(excessChannels).hasSize(AcceptThrottle.MIN_QUEUED_COUNT);
        assertThat(throttle.exceedsSocketLimit()).isFalse();
        throttle.onHandshakeStarted(excessChannels.getFirst());
        assertThat(throttle.exceedsSocketLimit()).isTrue();
    }

    @Test
    void releasesSocketsThatFailToRegister() {
        EventLoopGroup stoppedThreads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        stoppedThreads.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        serverChannel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (message instanceof NioSocketChannel channel) {
                    assertThat(stoppedThreads.register(channel).cause()).isNotNull();
                }
            }
        });

        serverChannel.pipeline().fireChannelRead(new NioSocketChannel());

        serverChannel.checkException();
        assertThat(acceptUntilPaused()).hasSize(MAX_QUEUED_COUNT);
    }

    private List<Channel> acceptUntilPaused() {
        var channels = new ArrayList<Channel>();
        while (serverChannel.config().isAutoRead() && channels.size() <= MAX_SOCKET_COUNT) {
            var channel = new EmbeddedChannel();
            serverChannel.pipeline().fireChannelRead(channel);
            channels.add(channel);
        }
        return channels;
    }
}
