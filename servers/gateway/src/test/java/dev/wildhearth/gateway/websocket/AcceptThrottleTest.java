package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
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

    private List<Channel> acceptUntilPaused() {
        var channels = new ArrayList<Channel>();
        while (serverChannel.config().isAutoRead() && channels.size() <= MAX_SOCKET_COUNT) {
            var channel = new EmbeddedChannel();
            serverChannel.pipeline().fireChannelRead(channel);
            throttle.onRegistered(channel);
            channels.add(channel);
        }
        return channels;
    }
}
