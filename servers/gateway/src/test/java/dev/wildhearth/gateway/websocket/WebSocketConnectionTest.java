package dev.wildhearth.gateway.websocket;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.transport.TlsWriter;
import dev.wildhearth.simulation.Simulation;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;

class WebSocketConnectionTest {
    @Test
    void closesChannelWithoutErrorWhenOutputFollowsTlsClose() throws Exception {
        var channel = new EmbeddedChannel();
        SSLEngine engine = SSLContext.getDefault().createSSLEngine();
        engine.setUseClientMode(false);
        engine.closeOutbound();
        NodeContext context =
                new Simulation(1).addNode(new NodeId(Role.GATEWAY, 0)).start();
        var connection = createConnection(channel, engine, new ThreadBridge(channel.eventLoop(), context.loop()));

        connection.writeOutput(ByteBuffer.allocate(1), ByteBuffer.allocateDirect(OutputBatch.CAPACITY_BYTES));

        channel.checkException();
        assertThat(channel.isOpen()).isFalse();
    }

    static WebSocketConnection createConnection(EmbeddedChannel channel, SSLEngine engine, ThreadBridge bridge) {
        var guard = new WebSocketGuard(channel);
        var meter = new InputMeter(guard, new UnauthenticatedConnections(1 << 20, () -> 0).addConnection("", () -> {}));
        return new WebSocketConnection(channel, "", meter, new TlsWriter(engine), guard, bridge, _ -> {
            throw new AssertionError("unexpected session");
        });
    }
}
