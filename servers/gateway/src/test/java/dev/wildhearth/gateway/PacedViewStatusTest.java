package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static dev.wildhearth.gateway.GatewayFixture.offsetSpawn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.PartStatus;
import dev.wildhearth.client.WorldView;
import dev.wildhearth.gateway.view.WireValues;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every edit changes all chunks of a row, so those that include the same edits have equal versions. */
class PacedViewStatusTest implements ClientListener {
    private static final int VIEW_CHUNK_COUNT = 49;
    private static final List<ResourceId> CHUNK_IDS = IntStream.rangeClosed(-3, 3)
            .mapToObj(offset -> offsetSpawn(16 * offset).getChunkId())
            .toList();

    private final GatewayFixture fixture = new GatewayFixture();
    private final ShapedPlayer player = new ShapedPlayer(fixture, "1 teleport", 1_000_000, 50);
    private final WorldView view = new WorldView();
    private final Set<PartStatus> firstChunkStatuses = new LinkedHashSet<>();
    private int staleFrameCount;
    private int unequalFrameCount;

    @Test
    void reportsChunksThatSlowLinkHoldsBackAsStale() {
        logIn();
        runEdits(200);
        assertThat(staleFrameCount).isZero();

        player.link.bytesPerSecond = 20_000;
        runEdits(400);
        player.link.bytesPerSecond = 1_000_000;
        fixture.runMillis(5000);

        assertThat(unequalFrameCount).isPositive();
        assertThat(view.hasStaleParts()).isFalse();
        CHUNK_IDS.forEach(player.view::assertChunkIsCurrent);
    }

    @Test
    void reportsChunksInMarginAsRetained() {
        logIn();
        player.client.moveTo(WireValues.toPosition(offsetSpawn(16)));
        runEdits(50);
        assertThat(getStatus(CHUNK_IDS.getFirst())).isEqualTo(PartStatus.RETAINED);

        player.client.moveTo(WireValues.toPosition(SPAWN));
        runEdits(50);

        assertThat(CHUNK_IDS).map(this::getStatus).containsOnly(PartStatus.CURRENT);
        assertThat(unequalFrameCount).isPositive();
        assertThat(staleFrameCount).isZero();
    }

    /** The reconnection ends the gateway's subscription to the retained chunk, so its snapshot needs a fetch. */
    @Test
    void reportsRetainedChunkAsStaleFromReturnUntilSnapshot() {
        logIn();
        player.client.moveTo(WireValues.toPosition(offsetSpawn(16)));
        runEdits(50);
        player.client.reconnect();
        runEdits(100);
        firstChunkStatuses.clear();
        runEdits(10);

        player.client.moveTo(WireValues.toPosition(SPAWN));
        runEdits(50);

        assertThat(firstChunkStatuses).containsExactly(PartStatus.RETAINED, PartStatus.STALE, PartStatus.CURRENT);
        assertThat(view.hasStaleParts()).isFalse();
    }

    @Test
    void reportsRetainedChunkAsStaleIfNewConnectionHasItInView() {
        logIn();
        player.client.moveTo(WireValues.toPosition(offsetSpawn(16)));
        runEdits(50);
        assertThat(getStatus(CHUNK_IDS.getFirst())).isEqualTo(PartStatus.RETAINED);

        player.client.reconnect();
        player.client.moveTo(WireValues.toPosition(SPAWN));
        fixture.waitUntil(view::hasStaleParts);

        assertThat(getStatus(CHUNK_IDS.getFirst())).isEqualTo(PartStatus.STALE);
        assertThat(getStatus(offsetSpawn(4 * 16).getChunkId())).isEqualTo(PartStatus.RETAINED);
        fixture.waitUntil(() -> !view.hasStaleParts());
        assertThat(CHUNK_IDS).map(this::getStatus).containsOnly(PartStatus.CURRENT);
    }

    @Test
    void sendsNoStatusesToReleasedSdk() {
        player.isRelease = true;
        player.logIn(ClientSettings.DEFAULTS.withViewRadiusChunks(3)).waitForChunks(VIEW_CHUNK_COUNT);

        player.client.moveTo(WireValues.toPosition(offsetSpawn(16)));
        player.link.stall(Duration.ofSeconds(2));
        runEdits(400);

        assertThat(player.view.messages).noneMatch(ServerFrame::hasPartStatuses);
    }

    @Override
    public void onFrame(ServerFrame frame, int frameBytes) {
        assertThat(countVersions(CHUNK_IDS.stream()
                        .filter(chunkId -> getStatus(chunkId) == PartStatus.CURRENT)
                        .toList()))
                .as("distinct versions of the current chunks")
                .isLessThan(2);
        firstChunkStatuses.add(getStatus(CHUNK_IDS.getFirst()));
        staleFrameCount += view.hasStaleParts() ? 1 : 0;
        unequalFrameCount += countVersions(CHUNK_IDS) > 1 ? 1 : 0;
    }

    private void logIn() {
        player.logIn(ClientSettings.DEFAULTS.withViewRadiusChunks(3), view, this)
                .waitForChunks(VIEW_CHUNK_COUNT);
    }

    private PartStatus getStatus(ResourceId chunkId) {
        return view.getChunkStatus(chunkId.getChunkX(), chunkId.getChunkZ());
    }

    private long countVersions(List<ResourceId> chunkIds) {
        return chunkIds.stream()
                .flatMapToLong(chunkId -> view.getChunkVersion(chunkId.getChunkX(), chunkId.getChunkZ()).stream())
                .distinct()
                .count();
    }

    private void runEdits(int editCount) {
        for (int index = 0; index < editCount; index++) {
            var cause = new ResourceDelta.Cause(99, fixture.log.getPosition(), 1, CHUNK_IDS.size() + 1);
            Mutation[] crater = IntStream.range(0, 40)
                    .mapToObj(block -> new Mutation.SetBlock(
                            1000 * block, fixture.simulation.getRandom().nextInt(64)))
                    .toArray(Mutation[]::new);
            CHUNK_IDS.forEach(chunkId -> fixture.log.commitWithCause(chunkId, cause, crater));
            fixture.runMillis(20);
        }
    }
}
