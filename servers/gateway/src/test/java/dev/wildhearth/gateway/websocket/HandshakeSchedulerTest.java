package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.gateway.admission.HandshakeLimit;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandshakeSchedulerTest {
    private static final int CAPACITY = 10;

    private final EmbeddedChannel serverChannel = new EmbeddedChannel();
    private final List<Channel> startedChannels = new ArrayList<>();
    private final List<Channel> failingChannels = new ArrayList<>();
    private final HandshakeLimit limit = new HandshakeLimit();
    private final HandshakeScheduler scheduler =
            new HandshakeScheduler(serverChannel.eventLoop(), limit, WebSocketServer.createInitializer(channel -> {
                if (failingChannels.contains(channel)) {
                    throw new IllegalStateException("injected initializer failure");
                }
                startedChannels.add(channel);
            }));

    @Test
    void alternatesBetweenAddressesAndReadsOnlyAfterStart() {
        List<Channel> proxy = enqueueChannels("proxy", 3);
        List<Channel> player = enqueueChannels("player", 2);
        assertThat(proxy).noneMatch(channel -> channel.config().isAutoRead());

        drainQueue();

        assertThat(startedChannels)
                .containsExactly(proxy.get(0), player.get(0), proxy.get(1), player.get(1), proxy.get(2))
                .allMatch(channel -> channel.config().isAutoRead());
    }

    @Test
    void startsNewestHandshakeFirstWhileThereIsBacklog() {
        List<Channel> channels = enqueueChannels("proxy", 1000);
        assertThat(limit.hasBacklog()).isTrue();

        serverChannel.runPendingTasks();
        assertThat(startedChannels).startsWith(channels.getLast());

        channels.forEach(channel -> channel.close().syncUninterruptibly());
        drainQueue();
        assertThat(limit.hasBacklog()).isFalse();
    }

    @Test
    void skipsClosedChannels() {
        enqueueChannels("proxy", CAPACITY).forEach(channel -> channel.close().syncUninterruptibly());
        List<Channel> openChannels = enqueueChannels("proxy", CAPACITY);

        drainQueue();

        assertThat(startedChannels).isEqualTo(openChannels);
    }

    @Test
    void continuesAfterInitializerFailure() {
        List<Channel> channels = enqueueChannels("proxy", CAPACITY);
        failingChannels.add(channels.getFirst());

        drainQueue();

        assertThat(channels.getFirst().isOpen()).isFalse();
        assertThat(startedChannels).isEqualTo(channels.subList(1, CAPACITY));
    }

    /** Netty logs a stack trace for each exception that no handler takes. */
    @Test
    void handlesResetOfQueuedChannel() {
        var channel = new EmbeddedChannel();
        scheduler.enqueueChannel("flood", channel);

        channel.pipeline().fireExceptionCaught(new IOException("connection reset"));

        channel.checkException();
        assertThat(channel.isOpen()).isFalse();
    }

    private List<Channel> enqueueChannels(String sourceAddress, int channelCount) {
        List<Channel> channels = Stream.<Channel>generate(EmbeddedChannel::new)
                .limit(channelCount)
                .toList();
        channels.forEach(channel -> scheduler.enqueueChannel(sourceAddress, channel));
        return channels;
    }

    private void drainQueue() {
        for (int count = 0; count < CAPACITY; count++) {
            serverChannel.runPendingTasks();
        }
    }
}
