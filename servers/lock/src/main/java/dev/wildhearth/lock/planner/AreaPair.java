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

    /** The default hash of adjacent Morton codes is nearly a multiple of 32. */
    @Override
    public int hashCode() {
        return Long.hashCode(HashCommon.mix(first.mortonCode()) + second.mortonCode());
    }
}
