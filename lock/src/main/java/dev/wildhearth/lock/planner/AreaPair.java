package dev.wildhearth.lock.planner;

import dev.wildhearth.world.AreaId;
import it.unimi.dsi.fastutil.HashCommon;

/** Two areas that one edit used, with the lower Morton code first. */
record AreaPair(AreaId first, AreaId second) {
    static AreaPair of(AreaId area, AreaId otherArea) {
        return area.mortonCode() < otherArea.mortonCode()
                ? new AreaPair(area, otherArea)
                : new AreaPair(otherArea, area);
    }

    /** Returns whether the areas share an edge or a corner. */
    boolean isAdjacent() {
        int distanceX = Math.abs(
                first.getFirstChunk().getChunkX() - second.getFirstChunk().getChunkX());
        int distanceZ = Math.abs(
                first.getFirstChunk().getChunkZ() - second.getFirstChunk().getChunkZ());
        return Math.max(distanceX, distanceZ) <= AreaId.SIDE_CHUNKS;
    }

    /** The default hash of adjacent Morton codes is nearly a multiple of 32. */
    @Override
    public int hashCode() {
        return Long.hashCode(HashCommon.mix(first.mortonCode()) + second.mortonCode());
    }
}
