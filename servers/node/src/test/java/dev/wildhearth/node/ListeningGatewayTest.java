package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.gateway.Gateway;
import dev.wildhearth.gateway.websocket.SocketLimits;
import dev.wildhearth.gateway.websocket.WebSocketServer;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A gateway with real player sockets, in a simulated cluster whose nodes have not started. */
class ListeningGatewayTest {
    private static final SimulationSettings SETTINGS = SimulationSettings.DEFAULTS;
    private static final InetAddress LOOPBACK_ADDRESS = InetAddress.getLoopbackAddress();

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, SETTINGS, ServerAssembly::new);
    private final NodeContext context =
            cluster.getNodes(Role.GATEWAY).getFirst().getMachine().start();
    private final Gateway gateway = new ServerAssembly(context, SETTINGS.world())
            .createGateway(SETTINGS.gateway(), _ -> fail("unexpected login"));
    private int listenCount;

    @Test
    void listensOnlyOnceClusterServes() throws IOException {
        var server = createServer(0);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(listenCount).isZero();
        assertThat(server.getState()).isEqualTo(Server.State.RECOVERING);

        cluster.getNodes().stream()
                .filter(node -> node.getId().role() != Role.GATEWAY)
                .forEach(ClusterNode::ensureRunning);
        simulation.waitUntil(() -> server.getState() == Server.State.SERVING, SimulatedCluster.LIVENESS_TIMEOUT);

        assertThat(listenCount).isOne();
        stopServer(server);
    }

    @Test
    void stopsBeforeItListens() throws IOException {
        stopServer(createServer(0));

        assertThat(listenCount).isZero();
    }

    @Test
    void failsAtOnceIfAddressIsInUse() throws IOException {
        try (var other = new ServerSocket(0, 1, LOOPBACK_ADDRESS)) {
            assertThatThrownBy(() -> createServer(other.getLocalPort()))
                    .hasMessageContaining("cannot listen for players");
        }
    }

    @Test
    void startsWhileConnectionOfPreviousListenerRemains() throws IOException {
        var previous = new ServerSocket(0, 1, LOOPBACK_ADDRESS);
        try (previous;
                var _ = new Socket(LOOPBACK_ADDRESS, previous.getLocalPort());
                var _ = previous.accept()) {
            previous.close();

            assertThat(createServer(previous.getLocalPort()).getState()).isEqualTo(Server.State.RECOVERING);
        }
    }

    private ListeningGateway createServer(int port) throws IOException {
        var address = new InetSocketAddress(LOOPBACK_ADDRESS, port);
        return new ListeningGateway(context.loop(), gateway, address, () -> openSockets(address));
    }

    private WebSocketServer openSockets(InetSocketAddress address) throws IOException {
        listenCount++;
        return WebSocketServer.start(
                address,
                () -> fail("unexpected connection"),
                context.loop(),
                SETTINGS.gateway(),
                SocketLimits.fitDescriptors(1, Integer.MAX_VALUE),
                gateway.getHandshakeLimit(),
                gateway::acceptPlayer);
    }

    private void stopServer(Server server) {
        var isStopped = new AtomicBoolean();
        server.stop(() -> isStopped.set(true));
        simulation.waitUntil(isStopped::get, SimulatedCluster.LIVENESS_TIMEOUT);
    }
}
