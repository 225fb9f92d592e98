package dev.wildhearth.chunkstore.cache;

import dev.wildhearth.chunkstore.partition.GenerationState;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainException;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the rows of the generated tables. Thread-safe. */
public final class ChunkGenerator {
    /** Consecutive chunks of one partition, and the state once they are stored. */
    public record Batch(List<Row> terrainRows, List<Row> paddingRows, GenerationState nextState) {}

    /** The size of a batch, and so of a database file. */
    static final int BATCH_BYTES = 16 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(ChunkGenerator.class);

    private final AtomicLong failureCount = new AtomicLong();
    private final WorldSettings world;
    private final TerrainGenerator terrainGenerator;

    public ChunkGenerator(WorldSettings world) {
        this.world = world;
        terrainGenerator = new TerrainGenerator(world);
    }

    /** Returns no bytes if the terrain plug-in fails for this chunk. */
    public byte[] generateTerrain(ResourceId chunkId) {
        try {
            return terrainGenerator.generateTerrain(chunkId).getEncoding();
        } catch (TerrainException e) {
            long count = failureCount.incrementAndGet();
            // Players can repeat a failure at will, so the interval between messages doubles.
            if (Long.bitCount(count) == 1) {
                LOGGER.error("A chunk's blocks are unavailable: failureCount={}", count, e);
            }
            return new byte[0];
        }
    }

    /** Returns at least one byte, so that every padded chunk has a row. */
    public byte[] generatePadding(ResourceId chunkId, int chunkBytes, byte[] generatedTerrain) {
        byte[] padding = new byte[Math.max(1, chunkBytes - generatedTerrain.length)];
        new SplittableRandom(HashCommon.murmurHash3(chunkId.value()) ^ world.seed()).nextBytes(padding);
        return padding;
    }

    public Batch generateBatch(int partition, GenerationState state) {
        var builder = new BatchBuilder();
        boolean isComplete = state.plan().visitChunks(world, partition, state.nextKey(), builder);
        var nextState = new GenerationState(
                state.plan(),
                isComplete
                        ? GenerationState.END_KEY
                        : builder.terrainRows.getLast().key() + 1,
                state.chunkCount() + builder.terrainRows.size(),
                state.byteCount() + builder.byteCount);
        return new Batch(builder.terrainRows, builder.paddingRows, nextState);
    }

    private final class BatchBuilder implements GenerationPlan.ChunkVisitor {
        final List<Row> terrainRows = new ArrayList<>();
        final List<Row> paddingRows = new ArrayList<>();
        long byteCount;

        @Override
        public boolean visitChunk(ResourceId chunkId, int chunkBytes) {
            byte[] terrain = generateTerrain(chunkId);
            if (terrain.length == 0) {
                return true;
            }
            terrainRows.add(new Row(chunkId.value(), terrain));
            byteCount += terrain.length;
            if (chunkBytes > 0) {
                paddingRows.add(new Row(chunkId.value(), generatePadding(chunkId, chunkBytes, terrain)));
                byteCount += paddingRows.getLast().value().length;
            }
            return byteCount < BATCH_BYTES;
        }
    }
}
