package dev.wildhearth.examples.water;

import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;

/** One update of a water block. It derives the levels of the block and its neighbors from the blocks around each. */
record WaterFlow(Transaction transaction) {
    void updateBlock(BlockPosition position) {
        updateLevel(position);
        for (BlockPosition neighbor : transaction.listNeighbors(position)) {
            int previousLevel = getLevel(neighbor);
            updateLevel(neighbor);
            if (getLevel(neighbor) < previousLevel) {
                // The neighbor may have supplied this block, and a block is not notified of its own rule's changes.
                transaction.scheduleBlockUpdate(position, 1);
            }
        }
    }

    private void updateLevel(BlockPosition position) {
        if (!canFlowInto(position)) {
            return;
        }
        int level = 0;
        for (BlockPosition neighbor : transaction.listNeighbors(position)) {
            level = Math.max(level, computeSuppliedLevel(neighbor, position));
        }
        if (level != getLevel(position)) {
            transaction.setBlock(position, level == 0 ? NaturalBlocks.AIR : WaterPlugin.LEVEL_BASE_TYPE + level);
        }
    }

    /** Water falls at the highest level, and spreads sideways only if it cannot fall. */
    private int computeSuppliedLevel(BlockPosition source, BlockPosition target) {
        int sourceLevel = getLevel(source);
        if (sourceLevel == 0 || source.y() < target.y()) {
            return 0;
        }
        if (source.y() > target.y()) {
            return WaterPlugin.SPRING_LEVEL - 1;
        }
        boolean canFall = source.y() > 0 && canFlowInto(new BlockPosition(source.x(), source.y() - 1, source.z()));
        return canFall ? 0 : sourceLevel - 1;
    }

    private boolean canFlowInto(BlockPosition position) {
        int blockType = transaction.getBlock(position);
        return blockType == NaturalBlocks.AIR
                || (blockType > WaterPlugin.LEVEL_BASE_TYPE && blockType < WaterPlugin.SPRING);
    }

    /** Returns 0 for a block that is neither a spring nor flowing water. */
    private int getLevel(BlockPosition position) {
        int level = transaction.getBlock(position) - WaterPlugin.LEVEL_BASE_TYPE;
        return level > 0 && level <= WaterPlugin.SPRING_LEVEL ? level : 0;
    }
}
