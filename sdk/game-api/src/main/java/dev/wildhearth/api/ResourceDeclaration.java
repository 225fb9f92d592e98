package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;

/** Collects the resources that an edit will use. */
public interface ResourceDeclaration {
    /** Limit on the chunks, named records and players of one edit. */
    int MAX_RESOURCE_COUNT = 256;

    /** Adds the containers, machines and custom data of the chunk at {@code position}. */
    void addChunk(BlockPosition position);

    /** Adds the chunk at {@code position} with its blocks, which cost more to load. */
    void addChunkWithBlocks(BlockPosition position);

    void addPlayer(long playerId);

    /** Adds the named record, whether or not it exists. */
    void addRecord(String name);
}
