package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Commits the block changes of the standard scenario's town, 800 players in 30 chunks, around the spawn position. */
final class TownLoad {
    private static final int CHUNK_COUNT = 30;
    private static final Duration STEP = Duration.ofMillis(5);
    private static final int BLOCK_EDITS_PER_STEP = 10;
    private static final int CRATER_BLOCK_COUNT = 40;

    /** Added to the index of a crater's center, nearest first. */
    private static final List<Integer> CRATER_OFFSETS = IntStream.range(0, 125)
            .mapToObj(cell -> new int[] {cell % 5 - 2, cell / 5 % 5 - 2, cell / 25 - 2})
            .sorted(Comparator.comparingInt(cell -> cell[0] * cell[0] + cell[1] * cell[1] + cell[2] * cell[2]))
            .limit(CRATER_BLOCK_COUNT)
            .map(cell -> cell[0] + 16 * cell[1] + 256 * cell[2])
            .toList();

    private final List<ResourceId> chunkIds = new ArrayList<>();
    private final GatewayFixture fixture;
    private final FakeLog log;
    private final RandomGenerator random;
    private boolean isRunning = true;

    TownLoad(GatewayFixture fixture) {
        this.fixture = fixture;
        log = fixture.log;
        random = fixture.simulation.getRandom();
        ResourceId center = SPAWN.getChunkId();
        for (int index = 0; index < CHUNK_COUNT; index++) {
            chunkIds.add(ResourceId.ofChunk(center.getChunkX() - 3 + index % 6, center.getChunkZ() - 2 + index / 6));
        }
        fixture.addClientLoop(999).scheduleRepeating(STEP, this::runStep);
    }

    void stop() {
        isRunning = false;
    }

    /** Ends the changes, and checks that {@code player} then gets all of them. */
    void stopAndVerify(ShapedPlayer player, long catchUpMillis) {
        stop();
        fixture.runMillis(catchUpMillis);
        chunkIds.forEach(player.view::assertChunkIsCurrent);
    }

    private void runStep() {
        if (!isRunning) {
            return;
        }
        for (int index = 0; index < BLOCK_EDITS_PER_STEP; index++) {
            log.commit(drawChunk(), new Mutation.SetBlock(drawBlockIndex(), random.nextInt(2) * random.nextInt(64)));
        }
        int center = drawBlockIndex();
        log.commit(
                drawChunk(),
                CRATER_OFFSETS.stream()
                        .map(offset -> new Mutation.SetBlock(center + offset, random.nextInt(2) * 9))
                        .toArray(Mutation[]::new));
    }

    /** The chunk of rank N is drawn about 1/N as often as the first. */
    private ResourceId drawChunk() {
        return chunkIds.get((int) Math.pow(CHUNK_COUNT + 1, random.nextDouble()) - 1);
    }

    /** Few enough blocks change that a chunk's snapshot stays near the size of a store's compacted copy. */
    private int drawBlockIndex() {
        return 200 << 8 | random.nextInt(5, 11) << 4 | random.nextInt(2, 14);
    }
}
