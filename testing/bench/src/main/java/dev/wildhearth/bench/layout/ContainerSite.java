package dev.wildhearth.bench.layout;

import dev.wildhearth.world.BlockPosition;

/** A container that set-up installs. */
public record ContainerSite(BlockPosition position, Stock stock) {
    public ChunkPoint getChunk() {
        return ChunkPoint.ofBlock(position);
    }
}
