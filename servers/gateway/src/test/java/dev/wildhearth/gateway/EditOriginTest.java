package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EditResult.Status;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Teleport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SDK and the gateway agree on positions through teleports, corrections and stalls. All durations are simulated. */
class EditOriginTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final SdkPlayer player = new SdkPlayer(
            fixture, "1", ClientSettings.DEFAULTS.withViewRadiusChunks(0).withEditTimeout(Duration.ofMinutes(5)));
    private final List<EditResult> results = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {4, 80})
    void ignoresMoveAndRejectsEditFromBeforeTeleport(int destinationX) {
        player.uplink.stall(Duration.ofSeconds(1));
        editAt(2);
        fixture.runMillis(100);

        teleportPlayer(destinationX);
        fixture.runMillis(3000);
        submitEdit();
        fixture.runMillis(1000);

        assertThat(results).map(EditResult::status).containsExactly(Status.REJECTED, Status.SAVED);
        assertThat(results.getFirst().reason()).isEqualTo(Teleport.STALE_POSITION.reason());
        assertPlayerIsAt(destinationX);
    }

    @Test
    void doesNotRepeatTeleportAtReconnection() {
        teleportPlayer(500);
        fixture.runMillis(7000);

        player.client.reconnect();
        editAt(520);
        fixture.runMillis(3000);

        assertThat(results).map(EditResult::status).containsExactly(Status.SAVED);
        assertPlayerIsAt(520);
    }

    @Test
    void keepsTeleportWhenOlderEditIsResentAtReconnection() {
        fixture.runMillis(22_000);
        player.uplink.stall(Duration.ofSeconds(10));
        teleportPlayer(400);
        TestClient client = fixture.createClient("1");
        client.hello
                .addFeatures(Feature.EDIT_ORIGINS)
                .setTeleportNumber(
                        fixture.log.getPlayer(1).findPendingTeleport().number())
                .setPosition(toPosition(0));

        client.logIn(0);

        assertThat(client.received.getWelcome().getPosition()).isEqualTo(toPosition(400));
    }

    @Test
    void ignoresMovesThatWereSentBeforeCorrectionArrived() {
        player.downlink.stall(Duration.ofSeconds(1));
        player.client.moveTo(toPosition(1000));
        fixture.runMillis(500);
        player.client.moveTo(toPosition(64));
        fixture.runMillis(2000);

        submitEdit();
        fixture.runMillis(1000);

        assertThat(results).map(EditResult::status).containsExactly(Status.SAVED);
        assertThat(fixture.log.getPlayer(1).getPosition().map(WireValues::toPosition))
                .isEqualTo(player.client.getPosition());
    }

    @Test
    void rejectsEditWhoseOriginWasNotReached() {
        editAt(1000);
        fixture.runMillis(1000);

        assertThat(results).map(EditResult::status).containsExactly(Status.REJECTED);
    }

    @Test
    void resumesAtCurrentPositionIfOnlyRepliesWereLost() {
        player.lastBlockedConnection = player.connectionCount;
        for (int offsetX = 4; offsetX <= 20; offsetX += 4) {
            editAt(offsetX);
            fixture.runMillis(300);
        }
        player.client.moveTo(toPosition(24));
        fixture.runMillis(300);
        player.frames.clear();

        player.client.reconnect();
        fixture.waitUntil(() -> results.size() == 5);

        assertThat(player.frames.getFirst().getWelcome().getPosition()).isEqualTo(toPosition(24));
    }

    @Test
    void keepsAllowanceOfWelcomeUntilFirstMove() {
        var allowance = new TravelAllowance(20, 15, 0);

        assertThat(allowance.takeDistance(250, Duration.ofSeconds(4).toNanos())).isEqualTo(250);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void savesEditsOnlyAtTheirOriginsUnderRandomFaults(long seed) {
        var random = new SplittableRandom(seed);
        var origins = new ArrayList<Position>();
        for (int step = 0; step < 200; step++) {
            Position position = player.client.getPosition().orElseThrow();
            switch (random.nextInt(40)) {
                case 0, 1 -> teleportPlayer(random.nextInt(100));
                case 2 -> player.uplink.stall(Duration.ofMillis(random.nextInt(6000)));
                case 3 -> player.downlink.stall(Duration.ofMillis(random.nextInt(6000)));
                case 4 -> player.client.reconnect();
                case 5 -> player.client.moveTo(toPosition(random.nextInt(400)));
                default ->
                    player.client.moveTo(
                            position.toBuilder().setX(position.getX() + 1).build());
            }
            origins.add(player.client.getPosition().orElseThrow());
            submitEdit();
            fixture.runMillis(random.nextInt(400));
        }
        fixture.runMillis(60_000);

        assertThat(results).hasSameSizeAs(origins).map(EditResult::status).containsOnly(Status.SAVED, Status.REJECTED);
        fixture.workers.stream()
                .flatMap(worker -> worker.receivedEdits.stream())
                .forEach(edit -> {
                    int index = (int) edit.sequenceNumber() - 1;
                    if (results.get(index).isSaved()) {
                        assertThat(WireValues.toPosition(edit.actor().position()))
                                .isEqualTo(origins.get(index));
                    }
                });
    }

    @Test
    void keepsTeleportThroughTwoReconnectionsWithOlderEdit() {
        fixture.runMillis(22_000);
        player.uplink.stall(Duration.ofSeconds(2));
        submitEdit();
        fixture.runMillis(100);
        teleportPlayer(40);
        fixture.runMillis(1000);
        player.lastBlockedConnection = player.connectionCount + 1;
        fixture.workers.forEach(worker -> worker.interceptor = edit -> new PlayerReply.Retry(edit.requestId()));
        player.client.reconnect();
        fixture.waitUntil(() -> fixture.log.getPlayer(1).findPendingTeleport() == null);
        player.frames.clear();

        player.client.reconnect();
        fixture.waitUntil(() -> !player.frames.isEmpty());

        assertThat(player.frames.getFirst().getWelcome().getPosition()).isEqualTo(toPosition(40));
    }

    @Test
    void appliesTeleportWhoseNumberClientHasSeenInOtherHistory() {
        player.client.close();
        fixture.runMillis(1000);
        teleportPlayer(400);
        TestClient client = fixture.createClient("1");
        client.hello
                .addFeatures(Feature.EDIT_ORIGINS)
                .setCursor(new GatewayFixture().logIn("1").hello.getCursor())
                .setTeleportNumber(
                        fixture.log.getPlayer(1).findPendingTeleport().number());

        client.logIn(0);

        assertThat(client.received.getIsTeleport()).isTrue();
        assertThat(client.received.getCorrectedPosition()).isEqualTo(toPosition(400));
    }

    private void assertPlayerIsAt(int offsetX) {
        assertThat(player.client.getPosition()).contains(toPosition(offsetX));
        assertThat(fixture.log.getPlayer(1).getPosition()).contains(offsetSpawn(offsetX));
    }

    private void teleportPlayer(int offsetX) {
        PlayerRecord playerRecord = fixture.log.getPlayer(1);
        var teleport = new Teleport(playerRecord.getVersion() + 1, offsetSpawn(offsetX));
        fixture.log.commit(playerRecord.getId(), new Mutation.SetCustomData(Teleport.DATA_KEY, teleport.encodeValue()));
    }

    private void editAt(int offsetX) {
        player.client.moveTo(toPosition(offsetX));
        submitEdit();
    }

    private void submitEdit() {
        player.client.submit(Actions.placeBlock(toPosition(0), 1), results::add);
    }

    private static Position toPosition(int offsetX) {
        return WireValues.toPosition(offsetSpawn(offsetX));
    }
}
