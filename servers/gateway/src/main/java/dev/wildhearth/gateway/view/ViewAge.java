package dev.wildhearth.gateway.view;

import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Dates what one client shows of the parts on which its player can act: the chunks in reach, the open containers and the
 * inventory. A part is behind if the gateway's copy lags the log, or if the connection has yet to carry its changes.
 */
public final class ViewAge {
    /** The reach, and the distance that a player can travel between two stamps. */
    private static final int RANGE_BLOCKS = Actor.REACH_BLOCKS + 5;

    /** The time of a copy that an earlier connection has delivered. */
    private static final long UNKNOWN_NANOS = Long.MIN_VALUE;

    private final Viewer viewer;
    private final EditSequencer sequencer;

    /** For each resource whose changes the client lacks, the time up to which it has them. */
    private Map<ResourceId, Long> undeliveredNanos = Map.of();

    /** The time up to which the client had all other resources at the last update. */
    private long deliveredNanos = UNKNOWN_NANOS;

    /** Whether the next update is for the welcome of a first login, which dates the edits that were made without a view. */
    private boolean isFirstLogin;

    public ViewAge(ViewService service, Viewer viewer, boolean isResumed) {
        this.viewer = viewer;
        sequencer = service.getSequencer();
        isFirstLogin = !isResumed;
    }

    /**
     * Returns the time up to which the client has all changes, once it has applied what the viewer has written, or nothing
     * if that is unknown. Call it after each write, so that a part's short wait for the connection counts as short.
     */
    public OptionalLong updateCompleteNanos(long nowNanos) {
        if (isFirstLogin) {
            isFirstLogin = false;
            deliveredNanos = nowNanos;
            return OptionalLong.of(nowNanos);
        }
        var previousNanos = undeliveredNanos;
        undeliveredNanos = new HashMap<>();
        viewer.forEachUndeliveredResource(
                id -> undeliveredNanos.put(id, previousNanos.getOrDefault(id, deliveredNanos)));
        long[] completeNanos = {nowNanos};
        deliveredNanos = nowNanos;
        forEachUsableResource(id -> {
            Long partNanos = undeliveredNanos.get(id);
            if (partNanos == null && viewer.receivesChanges(id)) {
                partNanos = sequencer.getCompleteNanos(id);
                deliveredNanos = Math.min(deliveredNanos, partNanos);
            }
            completeNanos[0] = Math.min(completeNanos[0], partNanos == null ? nowNanos : partNanos);
        });
        return completeNanos[0] == UNKNOWN_NANOS ? OptionalLong.empty() : OptionalLong.of(completeNanos[0]);
    }

    private void forEachUsableResource(Consumer<ResourceId> consumer) {
        Actor actor = viewer.getActor();
        consumer.accept(ResourceId.ofPlayer(actor.playerId()));
        viewer.forEachContainerChunk(consumer);
        BlockPosition center = actor.position();
        for (int chunkX = toChunk(center.x() - RANGE_BLOCKS); chunkX <= toChunk(center.x() + RANGE_BLOCKS); chunkX++) {
            for (int chunkZ = toChunk(center.z() - RANGE_BLOCKS);
                    chunkZ <= toChunk(center.z() + RANGE_BLOCKS);
                    chunkZ++) {
                consumer.accept(ResourceId.ofChunk(chunkX, chunkZ));
            }
        }
    }

    private static int toChunk(int blockCoordinate) {
        return Math.clamp(blockCoordinate / BlockPosition.CHUNK_SIDE, 0, ResourceId.MAX_SIDE_CHUNKS - 1);
    }
}
