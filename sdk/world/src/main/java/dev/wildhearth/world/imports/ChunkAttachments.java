package dev.wildhearth.world.imports;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Machine;

/**
 * The state that is stored at a block, but belongs to its chunk or to the game. An export omits it, and an import neither
 * removes nor creates it.
 */
public final class ChunkAttachments {
    private static final int LAYER_BLOCK_COUNT = BlockPosition.CHUNK_SIDE * BlockPosition.CHUNK_SIDE;

    private ChunkAttachments() {}

    /** Clients receive no custom data of chunks, so plug-ins store public state such as a land claim at the first block. */
    public static boolean isChunkData(int blockIndex) {
        return blockIndex == 0;
    }

    /** Plug-ins keep the game's own machines, such as the settlement of auctions, in the bottom layer. */
    public static boolean isGameMachine(int blockIndex, Machine machine) {
        return blockIndex < LAYER_BLOCK_COUNT && machine.ruleId() >= Machine.FIRST_PLUGIN_RULE_ID;
    }
}
