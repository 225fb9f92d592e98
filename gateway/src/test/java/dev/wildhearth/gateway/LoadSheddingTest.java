package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoadSheddingTest {
    private final GatewayFixture fixture =
            new GatewayFixture(1, 2, config -> config.withField("gateway.idle_timeout", "1h"));
    private int lastPlayerId;

    @Test
    void shedsOldestPlayersDownToThirdOfPeerMean() {
        List<TestClient> clients = logInPlayers(0, 40);
        logInPlayers(1, 30);
        fixture.runMillis(11_000);

        fixture.simulation.getNetwork().setIngressDelay(new NodeId(Role.GATEWAY, 0), Duration.ofMillis(50));
        fixture.runMillis(60_000);

        assertThat(clients.subList(0, 30))
                .allMatch(client -> client.received.getDisconnect().getIsPaced());
        assertThat(clients.subList(30, 40)).noneMatch(client -> client.isClosed);
    }

    private List<TestClient> logInPlayers(int gatewayIndex, int playerCount) {
        return Stream.generate(() ->
                        fixture.createClient(String.valueOf(++lastPlayerId)).logIn(gatewayIndex))
                .limit(playerCount)
                .toList();
    }
}
