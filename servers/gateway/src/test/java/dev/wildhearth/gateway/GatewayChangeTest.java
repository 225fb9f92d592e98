package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gateway 1 replaces gateway 0, which is the only one that the clients were given. */
class GatewayChangeTest {
    private static final NodeId OLD_GATEWAY = new NodeId(Role.GATEWAY, 0);
    private static final NodeId NEW_GATEWAY = new NodeId(Role.GATEWAY, 1);

    private final GatewayFixture fixture = new GatewayFixture();
    private final SimulatedTopology topology = fixture.simulation.getTopology();
    private DirectPlayer player;

    @BeforeEach
    void logInWhileOnlyOldGatewayIsListed() {
        topology.removeNode(NEW_GATEWAY);
        fixture.runMillis(2000);
        player = new DirectPlayer(fixture, "1");
        fixture.waitUntil(player.client::isConnected);
    }

    @Test
    void continuesAtAddedGatewayAfterLosingConnection() {
        topology.addNode(NEW_GATEWAY, "");
        fixture.runMillis(2000);

        player.connectionResetter.run();

        fixture.waitUntil(player.client::isConnected);
        assertThat(player.lastGatewayIndex).isEqualTo(1);
    }

    @Test
    void learnsOfReplacementFromDisconnect() {
        replaceGateway();

        fixture.gateways.getFirst().stop(() -> {});

        fixture.waitUntil(() -> player.lastGatewayIndex == 1);
        assertThat(player.connectionCount).isEqualTo(2);
    }

    @Test
    void learnsOfReplacementAtGatewayThatIsNoLongerListed() {
        replaceGateway();
        fixture.runMillis(2000);
        var latePlayer = new DirectPlayer(fixture, "2");
        fixture.waitUntil(latePlayer.client::isConnected);

        fixture.gateways.getFirst().stop(() -> {});

        fixture.waitUntil(() -> latePlayer.lastGatewayIndex == 1);
        assertThat(latePlayer.connectionCount).isEqualTo(2);
    }

    @Test
    void revealsNoChangeToClientOfLoadBalancer() {
        TestClient client = fixture.createClient("2");
        client.hello.setGatewayAddress("balancer:443");
        client.logIn(0);

        replaceGateway();
        fixture.runMillis(2000);

        assertThat(client.received.hasGatewayAddresses()).isFalse();
    }

    private void replaceGateway() {
        topology.addNode(NEW_GATEWAY, "");
        topology.removeNode(OLD_GATEWAY);
    }
}
