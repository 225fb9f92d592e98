package dev.wildhearth.gateway.view;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** The committed blocks around one player, for the movement check. They do not depend on the client's view. */
public final class NearbyBlocks {
    /** The type of a block that is outside the square, or whose chunk has not arrived. */
    public static final int UNKNOWN_TYPE = -1;

    /** Covers the distance by which a saved position can be behind. */
    private static final int RADIUS_CHUNKS = 2;

    private static final int MARGIN_BLOCKS = 4;

    private final ViewService service;
    private final ViewAllowance allowance;
    private Long2ObjectMap<ChunkEntry> entries = new Long2ObjectOpenHashMap<>(0);
    private @Nullable ResourceId centerChunkId;

    NearbyBlocks(ViewService service, ViewAllowance allowance) {
        this.service = service;
        this.allowance = allowance;
    }

    /** Subscribes to the square around {@code chunkId}. */
    public void setCenter(ResourceId chunkId) {
        if (chunkId.equals(centerChunkId)) {
            return;
        }
        var newEntries = new Long2ObjectOpenHashMap<ChunkEntry>();
        service.createSquare(chunkId, RADIUS_CHUNKS).forEachChunk((chunkX, chunkZ) -> {
            ChunkEntry entry = service.getChunkCache().retainEntry(ResourceId.ofChunk(chunkX, chunkZ));
            entry.blockUserCount++;
            newEntries.put(entry.chunkId.value(), entry);
            if (entry.blocks == null) {
                service.getChunkCache().fetchContents(entry, allowance);
            }
        });
        close();
        entries = newEntries;
        centerChunkId = chunkId;
    }

    /** Moves the square once {@code position} is some blocks outside its central chunk, so that a border causes no churn. */
    public void followPlayer(BlockPosition position) {
        if (centerChunkId == null
                || isBeyondMargin(position.x(), centerChunkId.getChunkX())
                || isBeyondMargin(position.z(), centerChunkId.getChunkZ())) {
            setCenter(position.getChunkId());
        }
    }

    public boolean isLoaded() {
        return entries.values().stream().allMatch(entry -> entry.blocks != null || entry.contents != null);
    }

    /** Returns whether every chunk has arrived, with all changes up to {@code logPosition}. */
    public boolean hasReached(long logPosition) {
        return centerChunkId == null
                || (isLoaded()
                        && entries.values().stream()
                                .allMatch(entry -> service.getChunkCache().hasReached(entry, logPosition)));
    }

    public int getBlock(BlockPosition position) {
        ChunkEntry entry = entries.get(position.getChunkId().value());
        if (entry == null) {
            return UNKNOWN_TYPE;
        }
        if (entry.blocks == null) {
            ChunkContents contents = service.getChunkCache().findContents(entry);
            if (contents == null) {
                service.getChunkCache().fetchContents(entry, allowance);
                return UNKNOWN_TYPE;
            }
            entry.blocks = contents.copyBlocks();
        }
        try {
            return entry.blocks.getBlock(position.getBlockIndex());
        } catch (DecodingException _) {
            // A store checks only the framing of terrain, and its next comparison replaces the copy.
            return UNKNOWN_TYPE;
        }
    }

    /** Ends all subscriptions, until the next {@link #setCenter}. */
    public void close() {
        for (ChunkEntry entry : entries.values()) {
            if (--entry.blockUserCount == 0) {
                entry.blocks = null;
            }
            service.getChunkCache().releaseEntry(entry);
        }
        entries.clear();
        centerChunkId = null;
    }

    private static boolean isBeyondMargin(int blockCoordinate, int chunkCoordinate) {
        int offset = blockCoordinate - chunkCoordinate * BlockPosition.CHUNK_SIDE;
        return offset < -MARGIN_BLOCKS || offset >= BlockPosition.CHUNK_SIDE + MARGIN_BLOCKS;
    }
}
