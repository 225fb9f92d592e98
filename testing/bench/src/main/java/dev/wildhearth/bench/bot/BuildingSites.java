package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.layout.WorldLayout;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * The positions at which one player places and breaks blocks. Each player has its own in every chunk, so its own edits
 * determine what is there. A site has at most one pending edit, so a refused edit makes no later one invalid.
 */
final class BuildingSites {
    static final int BLOCK_COUNT = (BlockPosition.WORLD_HEIGHT << 8) - WorldLayout.FIRST_BUILDING_BLOCK_INDEX;

    record Site(ChunkPoint chunk, int siteIndex, BlockPosition position, boolean isOccupied) {}

    /** Both sets hold site indexes. A used site is occupied or has a pending edit; a breakable one is only occupied. */
    private record ChunkSites(BitSet used, BitSet breakable) {}

    private final int playerIndex;

    /** Separates the sites of one group's players. It is coprime with {@link #BLOCK_COUNT}, so a player's own differ. */
    private final long stride;

    private final Long2ObjectMap<ChunkSites> sitesByChunk = new Long2ObjectOpenHashMap<>(2);

    BuildingSites(Player player) {
        playerIndex = player.index();
        stride = 10L * Math.ceilDiv(player.group().playerCount(), 10) + 1;
    }

    /** Returns an occupied site without a pending edit, or else an empty one. End its edit with {@link #releaseSite}. */
    Site reserveSite(ChunkPoint chunk) {
        ChunkSites sites = sitesByChunk.computeIfAbsent(
                chunk.getId().value(), (long _) -> new ChunkSites(new BitSet(), new BitSet()));
        boolean isOccupied = !sites.breakable().isEmpty();
        int siteIndex =
                isOccupied ? sites.breakable().nextSetBit(0) : sites.used().nextClearBit(0);
        sites.used().set(siteIndex);
        sites.breakable().clear(siteIndex);
        int blockIndex =
                WorldLayout.FIRST_BUILDING_BLOCK_INDEX + (int) ((playerIndex + siteIndex * stride) % BLOCK_COUNT);
        return new Site(chunk, siteIndex, chunk.getBlock(blockIndex), isOccupied);
    }

    /** A rejection shows that the assumed state was wrong. The SDK resends an edit whose outcome is unknown. */
    void releaseSite(Site site, EditResult.Status status) {
        boolean hasChanged = switch (status) {
            case SAVED, REJECTED, UNKNOWN -> true;
            case EXPIRED, NOT_SENT -> false;
        };
        long chunkId = site.chunk().getId().value();
        ChunkSites sites = sitesByChunk.get(chunkId);
        boolean isOccupied = site.isOccupied() != hasChanged;
        sites.used().set(site.siteIndex(), isOccupied);
        sites.breakable().set(site.siteIndex(), isOccupied);
        if (sites.used().isEmpty()) {
            sitesByChunk.remove(chunkId);
        }
    }
}
