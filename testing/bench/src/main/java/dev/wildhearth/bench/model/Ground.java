package dev.wildhearth.bench.model;

import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;

/** The heights of players, which follow from the generated terrain without its edits. */
public record Ground(WorldSettings world) {
    /** Returns {@code position}, or the one above the ground in its column if {@code group} is placed there. */
    public BlockPosition adjustHeight(Group group, BlockPosition position) {
        if (!group.placement().isOnGround()) {
            return position;
        }
        int groundY = new TerrainGenerator(world)
                .computeColumnTop(position.x(), position.z())
                .y();
        return new BlockPosition(position.x(), Math.min(groundY + 1, BlockPosition.WORLD_HEIGHT - 1), position.z());
    }
}
