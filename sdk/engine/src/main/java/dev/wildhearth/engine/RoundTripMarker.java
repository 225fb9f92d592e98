package dev.wildhearth.engine;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.List;

/**
 * Keeps the entries under {@link UndoKeys#ROUND_TRIP_PREFIX}, with which the stores' index lists an entity on a round trip
 * as a traveler. A store has no tick, so it cannot tell the waypoints ahead from those behind.
 */
record RoundTripMarker(WorkingSet workingSet, long tick) {
    /** Earlier releases would compute another index from the same chunk. */
    private static final int CLUSTER_VERSION = 3;

    /** Updates the entry of each entity that the run has added, removed or given a motion. */
    void updateEntries() {
        if (workingSet.environment.getClusterVersion() < CLUSTER_VERSION) {
            return;
        }
        List<WorkingSet.UndoEntry> undoLog = workingSet.getUndoLog();
        for (int index = undoLog.size() - 1; index >= 0; index--) {
            Mutation.Reversible inverse = undoLog.get(index).inverse();
            if (undoLog.get(index).resource() instanceof Chunk chunk
                    && (inverse instanceof Mutation.SetEntity || inverse instanceof Mutation.SetEntityMotion)) {
                EntityState entity = chunk.getEntities().get(EntityMutations.findEntityKey(inverse));
                if (entity != null) {
                    updateEntry(chunk, entity.id());
                }
                if (inverse instanceof Mutation.SetEntity previous) {
                    previous.entity().ifPresent(previousEntity -> updateEntry(chunk, previousEntity.id()));
                }
            }
        }
    }

    private void updateEntry(Chunk chunk, long entityId) {
        EntityState entity = chunk.getEntities().get(chunk.getEntities().findKey(entityId));
        boolean isRoundTrip = entity != null && isRoundTrip(entity.motion(), chunk.getId());
        if (isRoundTrip || chunk.getBlockData().hasKeyWithPrefix(0, UndoKeys.ROUND_TRIP_PREFIX)) {
            String key = UndoKeys.ROUND_TRIP_PREFIX + entityId;
            byte[] value = new byte[isRoundTrip ? 1 : 0];
            if (chunk.getBlockData().getValue(0, key).length != value.length) {
                workingSet.applyMutation(chunk, new Mutation.SetBlockData(0, key, value));
            }
        }
    }

    private boolean isRoundTrip(Motion motion, ResourceId chunkId) {
        long waypointTick = motion.startTick();
        for (Motion.Segment segment : motion.segments()) {
            waypointTick += segment.durationTicks();
            if (waypointTick > tick && EntityTable.isDistant(motion.computePosition(waypointTick), chunkId)) {
                return !EntityTable.isDistant(motion.computeEnd(), chunkId);
            }
        }
        return false;
    }
}
