package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.cluster.store.GenerationPlan;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Computes the rows of the generated tables. Thread-safe. */
final class ChunkGenerator {
    /** Consecutive chunks of one partition, and the state once they are stored. */
    record Batch(List<Row> terrainRows, List<Row> paddingRows, GenerationState nextState) {}

    /** The size of a batch, and so of a database file. */
    static final int BATCH_BYTES = 16 << 20;

    private final WorldSettings world;
    private final TerrainGenerator terrainGenerator;

    ChunkGenerator(WorldSettings world) {
        this.world = world;
        terrainGenerator = new TerrainGenerator(world);
    }

    byte[] generateTerrain(ResourceId chunkId) {
        return terrainGenerator.generateTerrain(chunkId).getEncoding();
    }

    /** Returns at least one byte, so that every padded chunk has a row. */
    byte[] generatePadding(ResourceId chunkId, int chunkBytes, byte[] generatedTerrain) {
        byte[] padding = new byte[Math.max(1, chunkBytes - generatedTerrain.length)];
        new SplittableRandom(HashCommon.murmurHash3(chunkId.value()) ^ world.seed()).nextBytes(padding);
        return padding;
    }

    Batch generateBatch(int partition, GenerationState state) {
        var builder = new BatchBuilder(partition, state.nextKey());
        builder.visitSquare(0, ResourceId.MAX_SIDE_CHUNKS, state.plan());
        var nextState = new GenerationState(
                state.plan(),
                builder.byteCount >= BATCH_BYTES ? builder.terrainRows.getLast().key() + 1 : GenerationState.END_KEY,
                state.chunkCount() + builder.terrainRows.size(),
                state.byteCount() + builder.byteCount);
        return new Batch(builder.terrainRows, builder.paddingRows, nextState);
    }

    /** Visits planned chunks in id order, by descending the quadtree of their Morton codes. */
    private final class BatchBuilder {
        final List<Row> terrainRows = new ArrayList<>();
        final List<Row> paddingRows = new ArrayList<>();
        private final int partition;
        private final long startKey;
        long byteCount;

        BatchBuilder(int partition, long startKey) {
            this.partition = partition;
            this.startKey = startKey;
        }

        void visitSquare(long firstKey, int sideChunks, GenerationPlan plan) {
            var firstChunk = new ResourceId(firstKey);
            long lastKey = firstKey
                    | ResourceId.ofChunk(sideChunks - 1, sideChunks - 1).value();
            if (byteCount >= BATCH_BYTES
                    || lastKey < startKey
                    || !world.contains(firstChunk)
                    || (sideChunks == AreaId.SIDE_CHUNKS && world.getPartition(firstChunk) != partition)) {
                return;
            }
            var regions = new ArrayList<>(plan.regions());
            boolean isNarrowed =
                    regions.removeIf(region -> !region.rectangle().intersectsSquare(firstChunk, sideChunks));
            if (regions.isEmpty()) {
                return;
            }
            if (sideChunks == 1) {
                addChunk(firstChunk, plan.getChunkBytes(firstChunk));
                return;
            }
            GenerationPlan localPlan = isNarrowed ? new GenerationPlan(regions) : plan;
            int halfSide = sideChunks / 2;
            for (int quadrant = 0; quadrant < 4; quadrant++) {
                visitSquare(
                        firstKey + quadrant * ResourceId.ofChunk(halfSide, 0).value(), halfSide, localPlan);
            }
        }

        private void addChunk(ResourceId chunkId, int chunkBytes) {
            byte[] terrain = generateTerrain(chunkId);
            terrainRows.add(new Row(chunkId.value(), terrain));
            byteCount += terrain.length;
            if (chunkBytes > 0) {
                paddingRows.add(new Row(chunkId.value(), generatePadding(chunkId, chunkBytes, terrain)));
                byteCount += paddingRows.getLast().value().length;
            }
        }
    }
}
