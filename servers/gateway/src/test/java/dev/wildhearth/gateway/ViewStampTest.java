package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.WORLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stamp is about as old as the first change that the player's chunk lacks in the client's view. */
class ViewStampTest implements ClientListener {
    /** Covers the interval at which the gateway learns of the log's position, and the clock's synchronization. */
    private static final long TOLERANCE_MILLIS = 100;

    private static final long CURRENT_AGE_MILLIS = 500;

    /** Only chunks beyond the reach from here are in other areas. */
    private static final BlockPosition CENTER = new BlockPosition(SPAWN.x() + 40, SPAWN.y(), SPAWN.z() + 40);

    private final GatewayFixture fixture = new GatewayFixture();
    private final ShapedPlayer player = new ShapedPlayer(fixture, "1", 1_000_000, 50);
    private final WorldView view = new WorldView();

    /** The time of each change of the player's chunk, by the version that precedes it. */
    private final List<Long> changeMillis = new ArrayList<>();

    private long stampMillis;
    private long maxAgeMillis;

    @BeforeEach
    void logIn() {
        player.loop.scheduleRepeating(
                Duration.ofMillis(1),
                () -> fixture.workers.forEach(worker -> worker.deadlineClockMillis = getClockMillis()));
        fixture.runMillis(1000);
        player.logIn(ClientSettings.DEFAULTS.withViewRadiusChunks(3).withMaxEditAge(Duration.ofSeconds(1)), view, this)
                .waitForChunks(49);
        player.client.moveTo(WireValues.toPosition(CENTER));
        fixture.runMillis(2000);
        runEdits(1000);
    }

    @Test
    void agesWhileStoresAreStalled() {
        limitStores(fixture.log.getPosition());
        runEdits(4000);
        limitStores(Long.MAX_VALUE);
        fixture.waitUntil(() -> getViewVersion() == changeMillis.size());
        fixture.runMillis(100);

        assertThat(maxAgeMillis).isGreaterThan(3500);
        assertThat(getClockMillis() - stampMillis).isLessThan(CURRENT_AGE_MILLIS);
    }

    @Test
    void followsStoresThatLagByConstantTime() {
        for (int step = 0; step < 50; step++) {
            long position = fixture.log.getPosition();
            runEdits(200);
            limitStores(position);
        }

        assertThat(maxAgeMillis).isBetween(400L, 400 + CURRENT_AGE_MILLIS);
    }

    @Test
    void ignoresStaleChunksBeyondReach() {
        int stalePartition = WORLD.getPartition(getChunkId(-3));
        fixture.viewSources.forEach(store -> store.isPartitionLimited = partition -> partition == stalePartition);

        limitStores(fixture.log.getPosition());
        runEdits(4000);

        assertThat(view.hasStaleParts()).isTrue();
        assertThat(maxAgeMillis).isLessThan(CURRENT_AGE_MILLIS);
    }

    @Test
    void agesWhileSlowLinkHoldsChangesBack() {
        player.link.bytesPerSecond = 8000;
        runEdits(8000);
        player.link.bytesPerSecond = 1_000_000;
        fixture.runMillis(5000);

        assertThat(maxAgeMillis).isGreaterThan(1000);
        assertThat(getClockMillis() - stampMillis).isLessThan(CURRENT_AGE_MILLIS);
    }

    @Test
    void isNotRenewedByWelcomeOfResumedLogin() {
        player.link.stall(Duration.ofSeconds(3));
        runEdits(2000);
        player.client.reconnect();
        runEdits(4000);

        assertThat(player.connectionCount).isEqualTo(2);
        assertThat(getClockMillis() - stampMillis).isLessThan(CURRENT_AGE_MILLIS);
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        stampMillis = frame.getStampUnixMillis() == 0 ? stampMillis : frame.getStampUnixMillis();
        long version = getViewVersion();
        if (version < changeMillis.size()) {
            assertThat(stampMillis - changeMillis.get((int) version))
                    .as("milliseconds from the first missing change to the stamp")
                    .isLessThanOrEqualTo(TOLERANCE_MILLIS);
        }
    }

    private long getViewVersion() {
        ResourceId chunkId = getChunkId(0);
        return view.getChunkVersion(chunkId.getChunkX(), chunkId.getChunkZ()).orElse(Long.MAX_VALUE);
    }

    private void limitStores(long position) {
        fixture.viewSources.forEach(store -> store.maxChunkPosition = position);
    }

    private long getClockMillis() {
        return 1_000_000 + player.getMonotonicNanos() / 1_000_000;
    }

    private static ResourceId getChunkId(int offsetChunks) {
        return ResourceId.ofChunk(
                CENTER.getChunkId().getChunkX() + offsetChunks,
                CENTER.getChunkId().getChunkZ());
    }

    private void runEdits(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
            changeMillis.add(getClockMillis());
            for (int offset = -3; offset <= 3; offset++) {
                fixture.log.commit(
                        getChunkId(offset),
                        IntStream.range(0, 40)
                                .mapToObj(block -> new Mutation.SetBlock(1000 * block, changeMillis.size() % 64))
                                .toArray(Mutation[]::new));
            }
            fixture.runMillis(20);
            maxAgeMillis = Math.max(maxAgeMillis, getClockMillis() - stampMillis);
        }
    }
}
