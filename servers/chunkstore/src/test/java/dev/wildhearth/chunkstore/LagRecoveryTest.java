package dev.wildhearth.chunkstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads and views of busy chunks end, and are right, within a second of the end of any lags and pauses of stores. */
class LagRecoveryTest {
    private static final int SEED_COUNT = Integer.getInteger("wildhearth.seedCount", 40);
    private static final Duration STEP = Duration.ofMillis(20);
    private static final Duration MAX_RECOVERY = Duration.ofSeconds(1);
    private static final List<ResourceId> CHUNK_IDS = IntStream.range(0, 6)
            .mapToObj(index -> ResourceId.ofChunk(16 * index, 1))
            .toList();

    private StoreCluster cluster;
    private SplittableRandom random;
    private boolean subscribesToBlocks;
    private int pendingReadCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsReadsAndViewsSoonAfterStoresRecover(boolean continuesEdits) {
        List<Duration> recoveries = LongStream.rangeClosed(1, SEED_COUNT)
                .mapToObj(seed -> measureRecovery(seed, continuesEdits))
                .toList();

        assertThat(recoveries).as("recovery of each seed").allMatch(time -> time.compareTo(MAX_RECOVERY) <= 0);
    }

    private Duration measureRecovery(long seed, boolean continuesEdits) {
        cluster = new StoreCluster(seed);
        random = new SplittableRandom(seed);
        subscribesToBlocks = seed % 2 == 0;
        pendingReadCount = 0;
        cluster.simulation.getNetwork().setDelay(Duration.ofMillis(1), Duration.ofMillis(20));
        CHUNK_IDS.forEach(chunkId -> subscribe(chunkId));
        for (int phase = 0; phase < 5; phase++) {
            drawFaults();
            for (int step = random.nextInt(25, 200); step > 0; step--) {
                runEditAndRandomRead();
            }
        }

        for (StoreCluster.Store store : cluster.stores) {
            store.feed.lagPositionCount = 0;
            store.node.resume();
        }
        long recoveryPosition = cluster.log.getPosition();
        Duration elapsed = Duration.ZERO;
        while ((pendingReadCount > 0 || !cluster.viewer.hasReached(recoveryPosition))
                && elapsed.compareTo(StoreCluster.TIMEOUT) < 0) {
            if (continuesEdits) {
                commitEdit();
            }
            cluster.simulation.runFor(STEP);
            elapsed = elapsed.plus(STEP);
        }
        cluster.waitUntil(cluster.viewer::areAllCurrent);
        for (ResourceId chunkId : CHUNK_IDS) {
            assertThat(((Chunk) cluster.viewer.resources.get(chunkId)).getBlockVersion())
                    .as("final block version: seed=%d chunkId=%s", seed, chunkId)
                    .isEqualTo(((Chunk) cluster.log.copyResource(chunkId)).getBlockVersion());
        }
        return elapsed;
    }

    private void drawFaults() {
        for (StoreCluster.Store store : cluster.stores.subList(0, 3)) {
            store.feed.lagPositionCount = random.nextInt(3) == 0 ? 0 : random.nextInt(400);
            if (random.nextInt(3) == 0) {
                store.node.pause();
            } else {
                store.node.resume();
            }
        }
    }

    private void runEditAndRandomRead() {
        ResourceId chunkId = commitEdit();
        switch (random.nextInt(50)) {
            case 0 -> {
                pendingReadCount++;
                cluster.reader.readResource(chunkId, 0, false, (image, position) -> {
                    assertThat(image.readVersion()).isEqualTo(cluster.log.getVersionAt(chunkId, position));
                    pendingReadCount--;
                });
            }
            case 1 -> subscribe(chunkId);
            case 2 -> {
                cluster.viewer.unsubscribe(chunkId);
                subscribe(chunkId);
            }
            case 3, 4, 5, 6, 7 -> cluster.viewer.offerLastDelta();
            default -> {}
        }
        cluster.simulation.runFor(STEP);
    }

    private void subscribe(ResourceId chunkId) {
        if (subscribesToBlocks) {
            cluster.viewer.subscribeToBlocks(chunkId, 0);
        } else {
            cluster.viewer.subscribe(chunkId, 0);
        }
    }

    /** Most edits go to the first chunk. */
    private ResourceId commitEdit() {
        ResourceId chunkId = CHUNK_IDS.get(random.nextInt(4) == 0 ? random.nextInt(CHUNK_IDS.size()) : 0);
        cluster.log.commitEdit(
                chunkId,
                random.nextInt(4) == 0
                        ? new Mutation.SetCustomData("key", new byte[] {1})
                        : new Mutation.SetBlock(random.nextInt(60_000), 1));
        return chunkId;
    }
}
