package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.ChunkUpdate;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.random.RandomGenerator;

/**
 * Selects the block changes whose visibility is timed: placed blocks and the centers of explosions. Selection is a hash
 * of the change, so the editor and every viewer agree on it without communication.
 */
final class VisibilitySampler {
    /** Above this many players, one in {@link #SAMPLING_PERIOD} changes and viewers is sampled. */
    private static final int MAX_UNSAMPLED_PLAYER_COUNT = 200;

    private static final int SAMPLING_PERIOD = 7;

    /** A larger crater reaches other centers, 8 blocks away, and its changes there would be attributed to them. */
    private static final int MAX_SAMPLED_CRATER_BLOCKS = 500;

    private static final int CENTER_MASK = 0x0777;
    private static final int CENTER_BITS = 0x0044;
    private static final int MIN_CENTER_BLOCK_INDEX = 48 << 8;
    private static final int END_CENTER_BLOCK_INDEX = 144 << 8;
    private static final int NOT_SAMPLED = 0;
    private static final int MAX_NEAR_DISTANCE_CHUNKS = 2;

    private final SampleRecorder recorder;
    private final int changePeriod;
    private final boolean samplesExplosions;

    VisibilitySampler(Scenario scenario, SampleRecorder recorder) {
        this.recorder = recorder;
        changePeriod = scenario.getPlayerCount() > MAX_UNSAMPLED_PLAYER_COUNT ? SAMPLING_PERIOD : 1;
        samplesExplosions = scenario.listActions().stream()
                .map(Action::blocksPerChunk)
                .allMatch(blockCount -> blockCount.getUpperBound() <= MAX_SAMPLED_CRATER_BLOCKS);
    }

    /** Returns the block index of an explosion's center. */
    static int drawExplosionCenter(RandomGenerator random) {
        return (random.nextInt(MIN_CENTER_BLOCK_INDEX, END_CENTER_BLOCK_INDEX) & ~CENTER_MASK) | CENTER_BITS;
    }

    static boolean isSampledViewer(Player player) {
        return player.group().playerCount() <= MAX_UNSAMPLED_PLAYER_COUNT
                || HashCommon.murmurHash3(player.index()) % SAMPLING_PERIOD == 0;
    }

    void recordSave(BlockPosition position, int blockType, long scheduledMicros, long ackMicros) {
        long chunkId = position.getChunkId().value();
        int changeKey = selectChange(chunkId, (blockType << 16) | position.getBlockIndex());
        if (changeKey != NOT_SAMPLED) {
            recorder.recordSample(
                    new Sample.ChangeSaved(chunkId, changeKey, scheduledMicros, ackMicros - scheduledMicros));
        }
    }

    void recordDelta(Player viewer, BlockPosition viewerPosition, ChunkUpdate delta, long timeMicros) {
        long chunkId = ResourceId.ofChunk(delta.getChunkX(), delta.getChunkZ()).value();
        for (int index = 0; index < delta.getBlockChangeCount(); index++) {
            int changeKey = selectChange(chunkId, delta.getBlockChange(index));
            if (changeKey != NOT_SAMPLED) {
                int distanceChunks = ChunkPoint.ofBlock(viewerPosition)
                        .computeDistance(new ChunkPoint(delta.getChunkX(), delta.getChunkZ()));
                recorder.recordSample(new Sample.ChangeReceived(
                        chunkId,
                        changeKey,
                        timeMicros,
                        viewer.sampleGroup(),
                        distanceChunks <= MAX_NEAR_DISTANCE_CHUNKS));
            }
        }
    }

    /** The key of a center omits the block type, because its editor does not know whether it became air or rubble. */
    private int selectChange(long chunkId, int blockChange) {
        int blockIndex = blockChange & 0xFFFF;
        boolean isPlacement = blockIndex >= WorldLayout.FIRST_BUILDING_BLOCK_INDEX && blockChange != blockIndex;
        boolean isCenter = (blockIndex & CENTER_MASK) == CENTER_BITS
                && samplesExplosions
                && blockIndex >= MIN_CENTER_BLOCK_INDEX
                && blockIndex < END_CENTER_BLOCK_INDEX;
        int changeKey = isPlacement ? blockChange : blockIndex;
        return (isPlacement || isCenter)
                        && HashCommon.murmurHash3(HashCommon.mix(chunkId) + changeKey) % changePeriod == 0
                ? changeKey
                : NOT_SAMPLED;
    }
}
