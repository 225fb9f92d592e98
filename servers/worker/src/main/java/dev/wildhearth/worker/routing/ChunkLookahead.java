package dev.wildhearth.worker.routing;

import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * Acquires the chunks, with their terrain, that a player who edits blocks is about to reach. It leaves out chunks that
 * another worker is likely to use: those of remote or hot areas, and those that this worker had to release.
 */
public final class ChunkLookahead {
    private static final int DISTANCE_BLOCKS = 15;

    /** Short enough to find most chunks whose corner the path crosses. */
    private static final int STEP_BLOCKS = 3;

    /** A longer move between two edits says little about the direction. */
    private static final int MAX_MOVE_BLOCKS = 64;

    private static final int MAX_REQUESTS_PER_TICK = 10;
    private static final int MAX_REVOKED_CHUNK_COUNT = 4096;

    /** Least recently revoked first. */
    private final LongLinkedOpenHashSet revokedChunks = new LongLinkedOpenHashSet();

    private final WorldSettings world;
    private final SessionLeases leases;
    private final EditRouter router;
    private int requestCount;

    public ChunkLookahead(WorldSettings world, SessionLeases leases, EditRouter router) {
        this.world = world;
        this.leases = leases;
        this.router = router;
    }

    public void onTick() {
        requestCount = 0;
    }

    public void onRevocationRequested(ResourceId resourceId) {
        if (resourceId.isChunk()) {
            revokedChunks.addAndMoveToLast(resourceId.value());
            if (revokedChunks.size() > MAX_REVOKED_CHUNK_COUNT) {
                revokedChunks.removeFirstLong();
            }
        }
    }

    /** A player has moved from {@code previous} to {@code current}, and has made an edit there with {@code resources}. */
    public void onPlayerMoved(BlockPosition previous, BlockPosition current, ResourceSet resources) {
        double deltaX = current.x() - previous.x();
        double deltaZ = current.z() - previous.z();
        double moveBlocks = Math.sqrt(deltaX * deltaX + deltaZ * deltaZ);
        if (moveBlocks == 0 || moveBlocks > MAX_MOVE_BLOCKS || !needsBlocks(resources)) {
            return;
        }
        ResourceId lastChunkId = current.getChunkId();
        for (int distance = STEP_BLOCKS; distance <= DISTANCE_BLOCKS; distance += STEP_BLOCKS) {
            ResourceId chunkId = ResourceId.ofChunk(
                    toChunkCoordinate(current.x() + deltaX * distance / moveBlocks),
                    toChunkCoordinate(current.z() + deltaZ * distance / moveBlocks));
            if (!chunkId.equals(lastChunkId) && mayRequest(chunkId)) {
                requestCount++;
                leases.requestChunkWithTerrain(chunkId);
            }
            lastChunkId = chunkId;
        }
    }

    private boolean mayRequest(ResourceId chunkId) {
        Lease lease = leases.findLease(chunkId);
        return (lease == null || !lease.needsTerrain())
                && requestCount < MAX_REQUESTS_PER_TICK
                && !leases.getCache().isFull()
                && !revokedChunks.contains(chunkId.value())
                && !router.isHot(chunkId)
                && !router.isRemote(chunkId);
    }

    private int toChunkCoordinate(double blockCoordinate) {
        return Math.clamp((long) blockCoordinate / BlockPosition.CHUNK_SIDE, 0, world.sideChunks() - 1);
    }

    private static boolean needsBlocks(ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            if (resources.needsBlocks(index)) {
                return true;
            }
        }
        return false;
    }
}
