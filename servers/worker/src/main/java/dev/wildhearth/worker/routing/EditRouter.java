package dev.wildhearth.worker.routing;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.engine.ResourceSet;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.worker.lease.Lease;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.ResourceId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decides which edits belong on another worker, and records the uses of player records that later decisions need. */
public final class EditRouter {
    private final ContendedPlayers contendedPlayers = new ContendedPlayers();
    private final NodeId nodeId;
    private final EventLoop loop;
    private final PlacementView placement;
    private final SessionLeases leases;
    private final LoadTracker load;

    public EditRouter(NodeId nodeId, EventLoop loop, PlacementView placement, SessionLeases leases, LoadTracker load) {
        this.loop = loop;
        this.nodeId = nodeId;
        this.placement = placement;
        this.leases = leases;
        this.load = load;
    }

    public boolean isHot(ResourceId chunkId) {
        return placement.isHot(AreaId.ofChunk(chunkId));
    }

    /** Returns whether another worker owns the area of {@code chunkId}. */
    public boolean isRemote(ResourceId chunkId) {
        return !placement.findOwner(AreaId.ofChunk(chunkId)).orElse(nodeId).equals(nodeId);
    }

    /** Returns a chunk of another worker that is hot, or is where a player with a contended record is. */
    @Nullable
    public ResourceId findRemoteHotChunk(PlayerRequest.Edit edit, ResourceSet resources, long nowNanos) {
        for (int index = 0; index < resources.size(); index++) {
            ResourceId resourceId = resources.getResourceId(index);
            ResourceId chunkId;
            if (resourceId.isChunk()) {
                chunkId = isHot(resourceId) ? resourceId : null;
            } else {
                chunkId = isOtherPlayer(edit, resourceId) ? contendedPlayers.findChunk(resourceId, nowNanos) : null;
            }
            if (chunkId != null && isRemote(chunkId)) {
                return chunkId;
            }
        }
        return null;
    }

    /** Notes the position and contention of the other players whose records {@code edit} has just used. */
    public void recordOtherPlayers(PlayerRequest.Edit edit, ResourceSet resources) {
        for (int index = 0; index < resources.size(); index++) {
            ResourceId recordId = resources.getResourceId(index);
            if (isOtherPlayer(edit, recordId)) {
                Lease lease = requireNonNull(leases.findLease(recordId));
                lease.markUsedByOtherPlayer();
                findPosition(lease).ifPresent(position -> recordPlayerUse(edit, position));
                if (lease.isReleasePending()) {
                    recordContention(lease);
                }
            }
        }
    }

    /** An edit on a carried image runs before its fence is committed, so a revocation until then also shows contention. */
    public void onRevocationRequested(ResourceId resourceId) {
        Lease lease = leases.findLease(resourceId);
        if (lease != null && lease.isUsedByOtherPlayer() && !lease.isFenced()) {
            recordContention(lease);
        }
    }

    /** Notes that {@code edit} has used a player record that was last used at {@code playerPosition}. */
    public void recordPlayerUse(PlayerRequest.Edit edit, BlockPosition playerPosition) {
        load.recordPlayerUse(edit.anchorChunk(), playerPosition.getChunkId(), placement);
    }

    /** See {@link LoadTracker#recordQueueChange}. */
    public void recordQueueChange(PlayerRequest.Edit edit, int countChange) {
        load.recordQueueChange(edit.anchorChunk(), countChange);
    }

    private void recordContention(Lease lease) {
        findPosition(lease)
                .ifPresent(position -> contendedPlayers.addPlayer(
                        lease.getResourceId(), position.getChunkId(), loop.getMonotonicNanos()));
    }

    private static Optional<BlockPosition> findPosition(Lease lease) {
        return lease.findResource() instanceof PlayerRecord player ? player.getPosition() : Optional.empty();
    }

    private static boolean isOtherPlayer(PlayerRequest.Edit edit, ResourceId resourceId) {
        return resourceId.isPlayer() && resourceId.getPlayerId() != edit.playerId();
    }
}
