package dev.wildhearth.cluster.store;

import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The chunks that the stores keep on disk: the union of {@code regions}, clipped to the world. */
public record GenerationPlan(List<Region> regions) {
    public static final GenerationPlan EMPTY = new GenerationPlan(List.of());

    /** The key of the custom data that brings a chunk to its planned size. */
    public static final String PADDING_KEY = "wildhearth/padding";

    /**
     * A rectangle to store.
     *
     * @param sizes the stored size to which each chunk is padded, or 0; where regions overlap, the largest applies
     */
    public record Region(ChunkRectangle rectangle, ChunkSizes sizes) {
        public Region(ChunkRectangle rectangle, int chunkBytes) {
            this(rectangle, ChunkSizes.ofConstant(chunkBytes));
        }
    }

    /** Receives planned chunks. */
    public interface ChunkVisitor {
        /** Returns whether to continue with the next chunk. */
        boolean visitChunk(ResourceId chunkId, int chunkBytes);
    }

    public GenerationPlan {
        regions = List.copyOf(regions);
    }

    /** Returns the size to which a resource is padded, or 0. It depends only on the plan and {@code resourceId}. */
    public int getChunkBytes(ResourceId resourceId) {
        int chunkBytes = 0;
        for (Region region : regions) {
            if (region.rectangle().contains(resourceId)) {
                var random = new SplittableRandom(resourceId.value());
                chunkBytes = Math.max(chunkBytes, region.sizes().drawBytes(random));
            }
        }
        return chunkBytes;
    }

    /** Visits a partition's chunks from the id value {@code startKey}, in id order. Returns whether it reached the end. */
    public boolean visitChunks(WorldSettings world, int partition, long startKey, ChunkVisitor visitor) {
        return new Traversal(world, partition, startKey, visitor).visitSquare(0, ResourceId.MAX_SIDE_CHUNKS, this);
    }

    /** Descends the quadtree of Morton codes, with only the regions that overlap each square. */
    private record Traversal(WorldSettings world, int partition, long startKey, ChunkVisitor visitor) {
        boolean visitSquare(long firstKey, int sideChunks, GenerationPlan plan) {
            var firstChunk = new ResourceId(firstKey);
            long lastKey = firstKey
                    | ResourceId.ofChunk(sideChunks - 1, sideChunks - 1).value();
            if (lastKey < startKey
                    || !world.contains(firstChunk)
                    || (sideChunks == AreaId.SIDE_CHUNKS && world.getPartition(firstChunk) != partition)) {
                return true;
            }
            var regions = new ArrayList<>(plan.regions());
            boolean isNarrowed =
                    regions.removeIf(region -> !region.rectangle().intersectsSquare(firstChunk, sideChunks));
            if (regions.isEmpty()) {
                return true;
            }
            if (sideChunks == 1) {
                return visitor.visitChunk(firstChunk, plan.getChunkBytes(firstChunk));
            }
            GenerationPlan localPlan = isNarrowed ? new GenerationPlan(regions) : plan;
            int halfSide = sideChunks / 2;
            for (int quadrant = 0; quadrant < 4; quadrant++) {
                if (!visitSquare(
                        firstKey + quadrant * ResourceId.ofChunk(halfSide, 0).value(), halfSide, localPlan)) {
                    return false;
                }
            }
            return true;
        }
    }
}
