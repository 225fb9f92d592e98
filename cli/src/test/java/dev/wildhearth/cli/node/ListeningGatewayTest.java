package dev.wildhearth.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.gateway.Gateway;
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
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A gateway with real player sockets, in a simulated cluster whose nodes have not started. */
class ListeningGatewayTest {
    private static final SimulationSettings SETTINGS = SimulationSettings.DEFAULTS;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, SETTINGS, ServerAssembly::new);
    private final NodeContext context =
            cluster.getNodes(Role.GATEWAY).getFirst().getMachine().start();
    private final Gateway gateway = new ServerAssembly(context, SETTINGS.world())
            .createGateway(SETTINGS.gateway(), _ -> fail("unexpected login"));
    private int bindCount;

    @Test
    void listensOnlyOnceClusterServes() throws IOException {
        var server = new ListeningGateway(context.loop(), gateway, () -> openSockets(0));
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(bindCount).as("only the address check has bound").isOne();
        assertThat(server.getState()).isEqualTo(Server.State.RECOVERING);

        cluster.getNodes().stream()
                .filter(node -> node.getId().role() != Role.GATEWAY)
                .forEach(ClusterNode::ensureRunning);
        simulation.waitUntil(() -> server.getState() == Server.State.SERVING, SimulatedCluster.LIVENESS_TIMEOUT);

        assertThat(bindCount).isEqualTo(2);
        stopServer(server);
    }

    @Test
    void stopsBeforeItListens() throws IOException {
        stopServer(new ListeningGateway(context.loop(), gateway, () -> openSockets(0)));

        assertThat(bindCount).isOne();
    }

    @Test
    void failsAtOnceIfAddressIsInUse() throws IOException {
        try (WebSocketServer other = openSockets(0)) {
            assertThatThrownBy(() -> new ListeningGateway(context.loop(), gateway, () -> openSockets(other.getPort())))
                    .hasMessageContaining("cannot listen for players");
        }
    }

    private WebSocketServer openSockets(int port) throws IOException {
        bindCount++;
        return WebSocketServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                () -> fail("unexpected connection"),
                context.loop(),
                SETTINGS.gateway(),
                gateway::acceptPlayer);
    }

    private void stopServer(Server server) {
        var isStopped = new AtomicBoolean();
        server.stop(() -> isStopped.set(true));
        simulation.waitUntil(isStopped::get, SimulatedCluster.LIVENESS_TIMEOUT);
    }
}
