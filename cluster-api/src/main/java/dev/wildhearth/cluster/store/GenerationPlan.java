package dev.wildhearth.cluster.store;

import dev.wildhearth.world.ResourceId;
import java.util.List;

/** The chunks whose generated terrain the stores keep on disk: the union of {@code regions}, clipped to the world. */
public record GenerationPlan(List<Region> regions) {
    public static final GenerationPlan EMPTY = new GenerationPlan(List.of());

    /** The key of the custom data under which workers receive a chunk's padding. */
    public static final String PADDING_KEY = "wildhearth/padding";

    /** Leaves room for containers and machines below {@link Resource#MAX_CONTENT_BYTES}. */
    public static final int MAX_CHUNK_BYTES = 3 << 20;

    /**
     * A rectangle to store.
     *
     * @param chunkBytes the stored size to which each chunk is padded, or 0; where regions overlap, the largest applies
     */
    public record Region(ChunkRectangle rectangle, int chunkBytes) {
        public Region {
            if (chunkBytes < 0 || chunkBytes > MAX_CHUNK_BYTES) {
                throw new IllegalArgumentException(
                        "chunkBytes must be from 0 to %d: chunkBytes=%d".formatted(MAX_CHUNK_BYTES, chunkBytes));
            }
        }
    }

    public GenerationPlan {
        regions = List.copyOf(regions);
    }

    /** Returns the size to which a resource is padded, or 0. */
    public int getChunkBytes(ResourceId resourceId) {
        int chunkBytes = 0;
        for (Region region : regions) {
            if (region.chunkBytes() > chunkBytes && region.rectangle().contains(resourceId)) {
                chunkBytes = region.chunkBytes();
            }
        }
        return chunkBytes;
    }
}
