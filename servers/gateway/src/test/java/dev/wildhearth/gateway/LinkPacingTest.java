package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static dev.wildhearth.gateway.ShapedLink.ONE_GIGABIT;
import static dev.wildhearth.gateway.ShapedLink.ONE_MEGABIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.gateway.view.WireValues;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the SDK on slow and unreliable links. All durations are simulated. */
class LinkPacingTest {
    private static final int VIEW_CHUNK_COUNT = 169;
    private static final int VIEW_BYTES = VIEW_CHUNK_COUNT * 5600;
    private static final int MAX_ADDED_MILLIS = 150;

    private final GatewayFixture fixture = new GatewayFixture();

    @ParameterizedTest
    @CsvSource({"125000,100,0,0", "125000,100,20,0", "125000,100,0,4000", "125000,20,0,0", "1250000,50,10,0"})
    void keepsRepliesFastAndLinkBusyDuringViewLoad(
            int bytesPerSecond, int roundTripMillis, int jitterMillis, int burstBytes) {
        var player = new ShapedPlayer(fixture, "1", bytesPerSecond, roundTripMillis);
        player.link.jitter = Duration.ofMillis(jitterMillis);
        player.link.burstBytes = burstBytes;
        player.logIn(ClientSettings.DEFAULTS).startEditing();

        long replyMillis = player.measureReplyMillis(() -> assertThat(player.waitForChunks(VIEW_CHUNK_COUNT))
                .isLessThan(1200L * VIEW_BYTES / bytesPerSecond + 5L * roundTripMillis));

        assertThat(replyMillis).isLessThan(roundTripMillis + MAX_ADDED_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void catchesUpWithDeltasAfterStall(boolean isRelease) {
        var town = new TownLoad(fixture);
        var player = new ShapedPlayer(fixture, "1", ONE_MEGABIT, 100);
        player.isRelease = isRelease;
        player.logIn(ClientSettings.DEFAULTS).startEditing();
        long loadReplyMillis = player.measureReplyMillis(() -> player.waitForChunks(VIEW_CHUNK_COUNT));

        player.link.stall(Duration.ofSeconds(3));
        fixture.runMillis(8000);
        long replyMillis = player.measureReplyMillis(() -> fixture.runMillis(5000));

        assertThat(loadReplyMillis).isLessThan(100 + MAX_ADDED_MILLIS);
        assertThat(replyMillis).isLessThan(100 + MAX_ADDED_MILLIS);
        assertThat(player.view.received.getChunkSnapshotsCount()).isEqualTo(VIEW_CHUNK_COUNT);
        assertThat(player.connectionCount).isEqualTo(1);
        town.stopAndVerify(player, 200);
    }

    @Test
    void returnsToDeltasAfterStallThatOutlastsRetainedChanges() {
        var town = new TownLoad(fixture);
        var player = new ShapedPlayer(fixture, "1", ONE_MEGABIT, 100);
        player.isRelease = true;
        player.logIn(ClientSettings.DEFAULTS.withSilenceTimeout(Duration.ofMinutes(1)));
        player.waitForChunks(VIEW_CHUNK_COUNT);

        player.link.stall(Duration.ofSeconds(20));
        fixture.runMillis(30_000);
        int snapshotCount = player.view.received.getChunkSnapshotsCount();
        fixture.runMillis(10_000);

        assertThat(snapshotCount).isGreaterThan(VIEW_CHUNK_COUNT);
        assertThat(player.view.received.getChunkSnapshotsCount()).isEqualTo(snapshotCount);
        town.stopAndVerify(player, 200);
    }

    @Test
    void answersEditsOnLinkThatCannotCarryChanges() {
        var town = new TownLoad(fixture);
        var player = new ShapedPlayer(fixture, "1", 30_000, 100);
        player.isRelease = true;
        player.logIn(ClientSettings.DEFAULTS.withViewRadiusChunks(3)).startEditing();

        long replyMillis = player.measureReplyMillis(() -> fixture.runMillis(40_000));

        assertThat(replyMillis).isLessThan(2000);
        assertThat(player.connectionCount).isEqualTo(1);
        town.stopAndVerify(player, 30_000);
    }

    @Test
    void replacesChunkThatLeftViewWithUnsentChanges() {
        var town = new TownLoad(fixture);
        var player = new ShapedPlayer(fixture, "1 teleport", ONE_MEGABIT, 100);
        player.logIn(ClientSettings.DEFAULTS.withViewRadiusChunks(3)).waitForChunks(49);
        player.link.bytesPerSecond = 8000;
        fixture.runMillis(5000);
        town.stop();

        player.client.moveTo(WireValues.toPosition(offsetSpawn(48)));
        fixture.runMillis(200);
        player.link.bytesPerSecond = ONE_MEGABIT;
        player.client.moveTo(WireValues.toPosition(SPAWN));

        town.stopAndVerify(player, 15_000);
    }

    @Test
    void keepsLoadingBehindQueueOfAnotherFlow() {
        var player = new ShapedPlayer(fixture, "1", ONE_MEGABIT, 50);
        player.logIn(ClientSettings.DEFAULTS).waitForChunks(20);

        player.link.roundTrip = Duration.ofMillis(350);

        assertThat(player.waitForChunks(VIEW_CHUNK_COUNT)).isLessThan(14_000);
    }

    @Test
    void followsRateThatFallsAndRises() {
        var player = new ShapedPlayer(fixture, "1", 4 * ONE_MEGABIT, 50);
        player.logIn(ClientSettings.DEFAULTS.withViewRadiusChunks(12)).startEditing();
        fixture.runMillis(1000);

        player.link.bytesPerSecond = ONE_MEGABIT;
        fixture.runMillis(1000);
        long replyMillis = player.measureReplyMillis(() -> fixture.runMillis(3000));
        player.link.bytesPerSecond = 100 * ONE_MEGABIT;

        assertThat(replyMillis).isLessThan(50 + MAX_ADDED_MILLIS);
        assertThat(player.waitForChunks(25 * 25)).isLessThan(600);
    }

    @ParameterizedTest
    @CsvSource({"0,1200", "0.5,30000"})
    void servesClientThatOmitsReceipts(double receiptProbability, long maxLoadMillis) {
        var player = new ShapedPlayer(fixture, "1", ONE_GIGABIT, 10);
        player.receiptProbability = receiptProbability;

        assertThat(player.logIn(ClientSettings.DEFAULTS).waitForChunks(VIEW_CHUNK_COUNT))
                .isLessThan(maxLoadMillis);
    }

    @Test
    void costsFastLinkLittleTimeAndFewPackets() {
        var unpaced = new ShapedPlayer(new GatewayFixture(), "1", ONE_GIGABIT, 2);
        unpaced.hasReceipts = false;
        var paced = new ShapedPlayer(new GatewayFixture(), "1", ONE_GIGABIT, 2);

        long unpacedMillis = unpaced.logIn(ClientSettings.DEFAULTS).waitForChunks(VIEW_CHUNK_COUNT);
        long pacedMillis = paced.logIn(ClientSettings.DEFAULTS).waitForChunks(VIEW_CHUNK_COUNT);
        int loginFrameCount = paced.frameCount - unpaced.frameCount;
        int loginReceiptCount = paced.receiptCount;
        unpaced.walkEast(30);
        paced.walkEast(30);

        assertThat(pacedMillis).isLessThanOrEqualTo(unpacedMillis + 5);
        assertThat(loginFrameCount).isLessThan(8);
        assertThat(paced.frameCount - unpaced.frameCount).isLessThanOrEqualTo(loginFrameCount);
        assertThat(paced.receiptCount - loginReceiptCount).isLessThanOrEqualTo(10);
    }
}
