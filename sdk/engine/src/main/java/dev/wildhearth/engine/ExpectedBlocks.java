package dev.wildhearth.engine;

import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ContainerInstallation;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Preconditions.ExpectedBlock;
import dev.wildhearth.world.Preconditions.ExpectedItems;
import java.util.HashMap;
import java.util.List;

/** Rejects an action, whatever its rule, unless the blocks that its player saw are still in the world. */
record ExpectedBlocks(List<ExpectedBlock> blocks) {
    private record Item(int type, long uniqueId) {}

    /** A block must be in reach or in a chunk that the rule has declared, so that naming one leases no distant chunk. */
    void declareResources(Authorization authorization, ResourceSet resources) {
        for (ExpectedBlock block : blocks) {
            if (!resources.contains(toPosition(block).getChunkId())) {
                authorization.requireReach(toPosition(block));
            }
        }
        blocks.forEach(block -> resources.addChunkWithBlocks(toPosition(block)));
    }

    void requireMatch(ActionContext transaction) {
        for (ExpectedBlock block : blocks) {
            BlockPosition position = toPosition(block);
            int blockType = transaction.getBlock(position);
            if (blockType != block.blockType()) {
                throw new RejectionException("block has changed: position=%s expectedType=%d blockType=%d"
                        .formatted(position, block.blockType(), blockType));
            }
            Chunk chunk = transaction.getChunk(position, true);
            if (hasUnseenContainer(block, chunk, transaction.getActor().playerId())) {
                throw new RejectionException("container was replaced: position=" + position);
            }
            // Opening the container checks reach and ownership, so a guess reveals no hidden contents.
            if (block.contents().isPresent()
                    && !hasContents(
                            transaction.openContainer(position),
                            block.contents().get())) {
                throw new RejectionException("contents have changed: position=" + position);
            }
        }
    }

    /** A player knows of their own installations before any view shows them. */
    private static boolean hasUnseenContainer(ExpectedBlock block, Chunk chunk, long playerId) {
        ContainerInstallation installation =
                chunk.findInstallation(toPosition(block).getBlockIndex());
        if (installation == null || installation.playerId() == playerId) {
            return false;
        }
        // A container that was added without a change of blocks is in no view of the blocks.
        long blockVersion = Math.min(installation.version(), chunk.getBlockVersion());
        return block.containerVersion()
                .map(version -> version < installation.version())
                .or(() -> block.chunkVersion().map(version -> version < blockVersion))
                .orElse(false);
    }

    private static boolean hasContents(Inventory container, List<ExpectedItems> expectedContents) {
        var differences = new HashMap<Item, Long>();
        for (ExpectedItems items : expectedContents) {
            differences.merge(
                    new Item(items.type(), items.uniqueId()), Integer.toUnsignedLong(items.count()), Long::sum);
        }
        for (int slotIndex = container.getUsedSlotCount() - 1; slotIndex >= 0; slotIndex--) {
            ItemStack stack = container.getSlot(slotIndex);
            differences.merge(new Item(stack.type(), stack.uniqueId()), (long) -stack.count(), Long::sum);
        }
        return differences.values().stream().allMatch(difference -> difference == 0);
    }

    private static BlockPosition toPosition(ExpectedBlock block) {
        return new BlockPosition(block.x(), block.y(), block.z());
    }
}
