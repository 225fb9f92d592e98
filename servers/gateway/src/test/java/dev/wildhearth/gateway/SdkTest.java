package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.Actions;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.Outcome;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the SDK against gateways, with ordinary tokens. All durations are simulated. */
class SdkTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final ClientSettings SETTINGS = ClientSettings.DEFAULTS
            .withViewRadiusChunks(0)
            .withEditTimeout(TIMEOUT)
            .withSilenceTimeout(TIMEOUT);

    private final List<CompletableFuture<EditResult>> results = new ArrayList<>();
    private final List<BlockPosition> origins = new ArrayList<>();
    private GatewayFixture fixture = new GatewayFixture();

    @Property(tries = 60, seed = "7")
    void judgesEachEditWhereItWasMade(@ForAll long seed) {
        results.clear();
        origins.clear();
        RandomGenerator random = new SplittableRandom(seed);
        fixture = new GatewayFixture(seed, random.nextInt(1, 4), config -> config);
        boolean canTeleport = random.nextInt(4) == 0;
        var player = new SdkPlayer(fixture, canTeleport ? "1 teleport" : "1", SETTINGS);
        int offsetX = 0;
        for (int step = 0; step < 60; step++) {
            if (random.nextInt(8) == 0) {
                player.isOffline = random.nextBoolean();
                player.client.reconnect();
            }
            submitEdits(player, random.nextInt(30) == 0 ? 300 : random.nextInt(3), 0);
            offsetX = canTeleport ? random.nextInt(-1000, 1000) : offsetX + random.nextInt(-6, 15);
            player.client.moveTo(WireValues.toPosition(offsetSpawn(offsetX)));
            fixture.runMillis(700);
        }
        player.isOffline = false;
        submitEdits(player, 1, 0);

        assertAllSaved();
        assertThat(fixture.workers.stream().flatMap(worker -> worker.receivedEdits.stream()))
                .allSatisfy(edit ->
                        assertThat(edit.actor().position()).isEqualTo(origins.get((int) edit.sequenceNumber() - 1)));
        assertThat(origins.getLast()).isEqualTo(offsetSpawn(offsetX));
        assertThat(player.frames).noneMatch(ServerFrame::hasCorrectedPosition);
    }

    @Test
    void reportsCorrectionOfMoveAboveSpeedLimit() {
        var player = new SdkPlayer(fixture, "1", SETTINGS);

        player.client.moveTo(WireValues.toPosition(offsetSpawn(500)));
        fixture.runMillis(10_000);

        // The burst of 3 s, and the pause between the login and the move.
        assertThat(player.client.getPosition()).contains(WireValues.toPosition(offsetSpawn(61)));
        assertThat(player.frames).anyMatch(ServerFrame::hasCorrectedPosition);
    }

    @Test
    void resumesWithPendingEditOnceExpiredTokenIsReplaced() {
        var player = new SdkPlayer(fixture, "1", SETTINGS);
        player.token = "1 expired";
        player.client.reconnect();
        submitEdits(player, 1, 0);
        fixture.runMillis(120_000);
        assertThat(results.getLast()).isNotDone();
        assertThat(player.connectionCount).isEqualTo(2);

        player.token = "1";

        assertAllSaved();
    }

    @Test
    void staysConnectedAfterPositionsOutsideWorld() {
        var player = new SdkPlayer(fixture, "1 teleport", SETTINGS);
        Position outside = Actions.createPosition(SPAWN.x(), 256, -1);

        player.client.moveTo(outside);
        player.client.openContainer(outside);
        results.add(player.client.submitAsync(Actions.placeBlock(outside, 1)));

        assertAllSaved();
        assertThat(player.client.getPosition()).contains(Actions.createPosition(SPAWN.x(), 255, 0));
        assertThat(player.loginCount).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 1023, 8192})
    void submitsBurstWithoutExceedingAnyLimit(int payloadBytes) {
        var player = new SdkPlayer(fixture, "1", SETTINGS);

        submitEdits(player, 900, payloadBytes);

        assertAllSaved();
        assertThat(player.frames)
                .flatMap(ServerFrame::getEditRepliesList)
                .noneMatch(reply -> reply.getOutcome() == Outcome.RETRY);
        assertThat(player.loginCount).isEqualTo(1);
    }

    @Test
    void resendsLargeEditsWithinRequestLimit() {
        var player = new SdkPlayer(fixture, "1", SETTINGS);
        fixture.workers.forEach(worker -> worker.extraCost = 3);

        submitEdits(player, 900, 8192);
        fixture.runMillis(5000);
        player.client.reconnect();

        assertAllSaved();
        assertThat(player.frames)
                .flatMap(ServerFrame::getEditRepliesList)
                .anyMatch(reply -> reply.getOutcome() == Outcome.RETRY);
        assertThat(player.loginCount).isEqualTo(2);
    }

    @Test
    void staysWithinRequestLimitWhenStalledFramesArriveTogether() {
        var player = new SdkPlayer(fixture, "1", SETTINGS);
        player.uplink.stall(Duration.ofSeconds(20));
        submitEdits(player, 300, 8192);

        for (int count = 0; count < 25_000; count++) {
            Position container = Actions.createPosition(count % 3000, 1, count / 3000);
            player.client.openContainer(container);
            fixture.runMillis(1);
            player.client.closeContainer(container);
        }

        assertAllSaved();
        assertThat(player.loginCount).isEqualTo(1);
    }

    @Test
    void getsEveryOutcomeAlthoughOutputOfConnectionStopsForGood() {
        var player = new SdkPlayer(fixture, "1", SETTINGS);
        player.lastBlockedConnection = player.connectionCount;

        submitEdits(player, 200, 0);
        fixture.runMillis(40_000);

        assertThat(player.client.getPendingEditCount()).isZero();
        assertAllSaved();
    }

    @Test
    void keepsConnectionOfReaderThatStallsRepeatedly() {
        var player = new SdkPlayer(fixture, "1", SETTINGS.withViewRadiusChunks(2));

        for (int count = 0; count < 5; count++) {
            player.downlink.stall(Duration.ofSeconds(20));
            submitEdits(player, 200, 0);
            fixture.runMillis(21_000);
        }

        assertAllSaved();
        assertThat(player.loginCount).isEqualTo(1);
    }

    @Test
    void reportsOversizedPayloadWithoutSendingIt() {
        var player = new SdkPlayer(fixture, "1", SETTINGS);
        CompletableFuture<EditResult> oversized = player.client.submitAsync(createAction(8193));

        submitEdits(player, 1, 0);

        assertAllSaved();
        assertThat(oversized).isCompletedWithValueMatching(result -> result.status() == EditResult.Status.NOT_SENT);
    }

    @Test
    void keepsMessagesWithinDefaultSize() {
        var player = new SdkPlayer(fixture, "1", SETTINGS.withViewRadiusChunks(16));

        fixture.waitUntil(() -> player.frames.stream()
                        .mapToInt(ServerFrame::getChunkSnapshotsCount)
                        .sum()
                >= 33 * 33);

        assertThat(player.maxMessageBytes).isBetween(50_000, 65_535);
    }

    @Test
    void joinsFragmentsOfChunksAboveRequestedSize() {
        var player =
                new SdkPlayer(fixture, "1", SETTINGS.withViewRadiusChunks(1).withMaxFrameBytes(1024));
        fixture.runMillis(1000);

        assertThat(player.maxMessageBytes).isLessThanOrEqualTo(1024);
        assertThat(player.frames)
                .flatMap(ServerFrame::getChunkSnapshotsList)
                .hasSize(9)
                .allSatisfy(chunk -> assertThat(chunk.getTerrain().toByteArray())
                        .isEqualTo(FakeLog.createTerrain(ResourceId.ofChunk(chunk.getChunkX(), chunk.getChunkZ()))));
    }

    private void submitEdits(SdkPlayer player, int editCount, int payloadBytes) {
        Position position = player.client.getPosition().orElseThrow();
        for (int count = 0; count < editCount; count++) {
            var result = new CompletableFuture<EditResult>();
            player.client.submit(createAction(payloadBytes), result::complete);
            results.add(result);
            origins.add(new BlockPosition(position.getX(), position.getY(), position.getZ()));
        }
    }

    private void assertAllSaved() {
        fixture.simulation.waitUntil(results.getLast()::isDone, TIMEOUT);
        assertThat(results).allSatisfy(result -> assertThat(result).isCompletedWithValueMatching(EditResult::isSaved));
    }

    private static Action createAction(int payloadBytes) {
        return new Action(1, ByteString.copyFrom(new byte[payloadBytes]), null);
    }
}
