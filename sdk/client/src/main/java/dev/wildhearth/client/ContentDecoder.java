package dev.wildhearth.client;

import dev.wildhearth.protocol.BlockProperties;
import dev.wildhearth.protocol.Content;
import dev.wildhearth.protocol.ItemType;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.ItemStack;
import java.util.ArrayList;
import java.util.List;

/** Converts the protocol's {@link Content}. */
final class ContentDecoder {
    private ContentDecoder() {}

    static GameContent decodeContent(Content message) {
        var blocks = new ArrayList<BlockDefinition>();
        var items = new ArrayList<ItemDefinition>();
        for (ItemType item : message.getItemTypesList()) {
            int stackLimit = item.getStackLimit() == 0 ? ItemDefinition.NO_STACK_LIMIT : item.getStackLimit();
            if (item.hasBlock()) {
                BlockProperties block = item.getBlock();
                List<ItemStack> drops = block.getDropsList().stream()
                        .map(drop -> ItemStack.of(drop.getType(), drop.getCount()))
                        .toList();
                blocks.add(new BlockDefinition(
                        item.getType(), item.getName(), stackLimit, getKind(block), block.getIsSolid(), drops));
            } else {
                items.add(new ItemDefinition(item.getType(), item.getName(), stackLimit));
            }
        }
        return new GameContent(blocks, items, message.getHasMovementCheck());
    }

    private static BlockDefinition.Kind getKind(BlockProperties block) {
        if (block.getIsBuildable()) {
            return BlockDefinition.Kind.BUILDABLE;
        }
        return block.getIsReplaceable() ? BlockDefinition.Kind.REPLACEABLE : BlockDefinition.Kind.PROTECTED;
    }
}
