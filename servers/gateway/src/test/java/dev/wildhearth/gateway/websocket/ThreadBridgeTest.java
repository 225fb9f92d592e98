package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.Simulation;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.channel.embedded.EmbeddedChannel;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

class ThreadBridgeTest {
    @Test
    void queuesMassDisconnectInBoundedMemory() throws Exception {
        var channel = new EmbeddedChannel();
        NodeContext context =
                new Simulation(1).addNode(new NodeId(Role.GATEWAY, 0)).start();
        var bridge = new ThreadBridge(channel.eventLoop(), context.loop());
        var connection = WebSocketConnectionTest.createConnection(
                channel, SSLContext.getDefault().createSSLEngine(), bridge);
        ByteBufAllocatorMetric memory = ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric();
        long initialBytes = memory.usedDirectMemory();

        // The embedded loop runs no task meanwhile, like an I/O thread that is behind.
        for (int count = 0; count < 3000; count++) {
            connection.sendReply(new byte[64], 64);
            connection.close();
        }

        assertThat(memory.usedDirectMemory() - initialBytes).isLessThan(64 << 20);
    }
}
