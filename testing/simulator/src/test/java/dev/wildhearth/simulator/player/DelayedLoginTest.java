package dev.wildhearth.simulator.player;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.runtime.ClusterVersion;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Network;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.Proxies;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client abandons its first connection and logs in elsewhere. The first gateway sees the old Hello much later. */
class DelayedLoginTest {
    private static final NodeId SLOW_GATEWAY = new NodeId(Role.GATEWAY, 1);

    private final List<Runnable> delayedDeliveries = new ArrayList<>();
    private final TestCluster cluster = new TestCluster(SimulationSettings.DEFAULTS, this::createAssembly);
    private final PlayerClient client = cluster.startClient(1, SLOW_GATEWAY.index());

    @BeforeEach
    void waitForLoginThroughOtherGateway() {
        cluster.waitUntil(client.getSdk()::isConnected);
        assertThat(delayedDeliveries).hasSize(1);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void doesNotLetSupersededClientResume() {
        Fault outage =
                cluster.links.blockBothWays(List.of(client.getHostId()), cluster.servers.getNodeIds(Role.GATEWAY));
        client.getSdk().reconnect();
        var edit = cluster.startEdit(client, Town.installChest(Town.CHESTS.getFirst(), 1, 0));
        cluster.saveEdit(cluster.logIn(1), Town.changeAllChunks());

        deliverOldHello();
        outage.reversal().run();

        assertThat(cluster.waitForResult(edit).status()).isEqualTo(EditResult.Status.NOT_SENT);
        assertThat(client.isClosed()).isTrue();
    }

    @Test
    void doesNotDisconnectItsOwnClient() {
        deliverOldHello();

        assertThat(client.getSdk().isConnected()).isTrue();
        cluster.saveEdit(client, Town.changeAllChunks());
        cluster.assertInvariantsHold();
    }

    private void deliverOldHello() {
        delayedDeliveries.getFirst().run();
        cluster.runMillis(80);
    }

    private ServerAssembly createAssembly(NodeContext node, WorldSettings world) {
        Network network = new Network() {
            @Override
            public ClusterVersion getClusterVersion() {
                return node.network().getClusterVersion();
            }

            @Override
            public void probePort(NodeId peer, Consumer<Boolean> onResult) {
                node.network().probePort(peer, onResult);
            }

            @Override
            public <Q, R> void listen(Protocol<Q, R> protocol, Function<Connection<R>, ConnectionHandler<Q>> acceptor) {
                node.network()
                        .listen(
                                protocol,
                                protocol.name().equals("player")
                                        ? acceptor.andThen(DelayedLoginTest.this::delayMessages)
                                        : acceptor);
            }

            @Override
            public <Q, R> Connection<Q> connect(NodeId peer, Protocol<Q, R> protocol, ConnectionHandler<R> handler) {
                return node.network().connect(peer, protocol, handler);
            }
        };
        return new ServerAssembly(
                node.nodeId().equals(SLOW_GATEWAY) ? Proxies.replaceDevices(node, network, node.disk()) : node, world);
    }

    private <Q> ConnectionHandler<Q> delayMessages(ConnectionHandler<Q> handler) {
        return new ConnectionHandler<>() {
            @Override
            public void onMessage(Q message) {
                delayedDeliveries.add(() -> handler.onMessage(message));
            }

            @Override
            public void onClose() {}
        };
    }
}
