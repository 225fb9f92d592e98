package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.presence.PlayerListProtocol;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.NearbyPlayer;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PresenceTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final TestClient observer = fixture.createClient("1");

    @BeforeEach
    void logInObserver() {
        observer.hello.setViewRadiusChunks(6);
        observer.logIn(0);
    }

    @Test
    void followsPlayerOnAnotherGateway() {
        TestClient other = logInAt(2, SPAWN);
        fixture.waitUntil(() -> observer.nearbyPlayers.containsKey(2L) && other.nearbyPlayers.containsKey(1L));

        other.moveTo(offsetSpawn(3));
        fixture.runMillis(600);
        assertThat(observer.nearbyPlayers).isEqualTo(Map.of(2L, WireValues.toPosition(offsetSpawn(3))));

        other.moveTo(offsetSpawn(1000));
        fixture.waitUntil(observer.nearbyPlayers::isEmpty);
        other.moveTo(SPAWN);
        fixture.waitUntil(() -> observer.nearbyPlayers.containsKey(2L));
        other.closeConnection();
        fixture.waitUntil(observer.nearbyPlayers::isEmpty);
    }

    @Test
    void hidesPlayerWithinTenSecondsOfSilenceUntilNextFrame() {
        observer.answersKeepaliveRequests = true;
        TestClient silent = logInAt(2, offsetSpawn(70));
        logInAt(3, SPAWN).answersKeepaliveRequests = true;
        silent.moveTo(offsetSpawn(71));
        fixture.runMillis(4000);
        assertThat(observer.nearbyPlayers).containsOnlyKeys(2L, 3L);

        fixture.runMillis(6000);
        assertThat(observer.nearbyPlayers).containsOnlyKeys(3L);

        silent.sendFrame(ClientFrame.newBuilder().setPing(true));
        fixture.runMillis(3000);
        assertThat(observer.nearbyPlayers).containsOnlyKeys(2L, 3L);
    }

    @Test
    void forgetsPlayersOfCrashedGateway() {
        logInAt(2, SPAWN);
        fixture.waitUntil(() -> observer.nearbyPlayers.containsKey(2L));

        fixture.simulation.getNode(new NodeId(Role.GATEWAY, 1)).crash();
        fixture.runMillis(1000);

        assertThat(observer.nearbyPlayers).isEmpty();
    }

    @Test
    void showsOnlyNearestPlayersInCrowd() {
        for (int playerId = 2; playerId <= 60; playerId++) {
            logInAt(playerId, offsetSpawn(playerId));
        }
        fixture.runMillis(2000);

        assertThat(observer.nearbyPlayers)
                .containsOnlyKeys(LongStream.rangeClosed(2, 33).boxed().toList());
    }

    @Test
    void forgetsPlayersWhoLeaveWhileRoundsTakeSeveralBatches() {
        var others = new ArrayList<TestClient>();
        for (int index = 0; index < 600; index++) {
            others.add(logInAt(100 + index, offsetSpawn(index % 8)));
        }
        fixture.waitUntil(() -> !observer.nearbyPlayers.isEmpty());

        for (TestClient other : others) {
            other.moveTo(offsetSpawn(9));
            other.closeConnection();
            fixture.runMillis(1);
        }

        fixture.waitUntil(observer.nearbyPlayers::isEmpty);
    }

    @Test
    void updatesDistantPlayersLessOften() {
        TestClient near = logInAt(2, SPAWN);
        TestClient distant = logInAt(3, offsetSpawn(70));
        fixture.waitUntil(() -> observer.nearbyPlayers.size() == 2);
        observer.received.clear();

        for (int step = 0; step < 100; step++) {
            near.moveTo(offsetSpawn(step % 17));
            distant.moveTo(offsetSpawn(70 + step % 17));
            fixture.runMillis(100);
        }

        Map<Long, Long> updateCounts = observer.received.getNearbyPlayers().getMovedPlayersList().stream()
                .collect(Collectors.groupingBy(NearbyPlayer::getPlayerId, Collectors.counting()));
        assertThat(updateCounts.get(2L)).isBetween(36L, 41L);
        assertThat(updateCounts.get(3L)).isBetween(8L, 11L);
    }

    @Test
    void listsPlayersInRectangleForAdministrator() {
        logInAt(2, offsetSpawn(500));
        logInAt(3, offsetSpawn(-500));
        fixture.runMillis(200);
        var results = new ArrayList<PlayerListProtocol.Result>();
        NodeContext administrator =
                fixture.simulation.addNode(new NodeId(Role.ADMIN, 0)).start();

        administrator
                .network()
                .connect(new NodeId(Role.GATEWAY, 1), PlayerListProtocol.PROTOCOL, new ConnectionHandler<>() {
                    @Override
                    public void onMessage(PlayerListProtocol.Result result) {
                        results.add(result);
                    }

                    @Override
                    public void onClose() {}
                })
                .send(new PlayerListProtocol.Query(7, SPAWN.x(), 0, 9999, 9999, 10));
        fixture.waitUntil(() -> !results.isEmpty());

        assertThat(results)
                .containsExactly(new PlayerListProtocol.Result(
                        7, 2, List.of(new PlayerListProtocol.OnlinePlayer(2, offsetSpawn(500)))));
    }

    private TestClient logInAt(long playerId, BlockPosition position) {
        TestClient client = fixture.createClient(playerId + " teleport");
        client.hello.setPosition(WireValues.toPosition(position));
        return client.logIn(1);
    }
}
