package dev.wildhearth.gateway.view;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.EntityDescription;
import dev.wildhearth.protocol.EntityMotion;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import org.jspecify.annotations.Nullable;

/** What viewers see of an entity in one chunk. Each change replaces the object. {@code motion} encodes {@code path}. */
record PublicEntity(long id, ResourceId chunkId, Motion path, EntityMotion motion, EntityDescription description) {
    static PublicEntity of(Chunk chunk, int key, EntityState entity) {
        EntityDescription.Builder description =
                EntityDescription.newBuilder().setType(entity.type()).setOwnerId(entity.ownerId());
        EntityTable table = chunk.getEntities();
        table.listDataKeys(key, BlockDataTable.PUBLIC_PREFIX)
                .forEach(dataKey -> description.putData(dataKey, ByteString.copyFrom(table.getValue(key, dataKey))));
        return new PublicEntity(
                entity.id(), chunk.getId(), entity.motion(), encodeMotion(entity.motion()), description.build());
    }

    /** Returns the block in which a rule would find the entity at {@code tick}. */
    BlockPosition computePosition(long tick) {
        return path.computePosition(tick).clampToChunk(chunkId).toBlockPosition();
    }

    /** Returns the update for a client that has {@code previous}, or no copy. */
    EntityUpdate createUpdate(@Nullable PublicEntity previous) {
        EntityUpdate.Builder update = EntityUpdate.newBuilder()
                .setEntityId(id)
                .setChunkX(chunkId.getChunkX())
                .setChunkZ(chunkId.getChunkZ());
        if (previous == null || !motion.equals(previous.motion)) {
            update.setMotion(motion);
        }
        if (previous == null || !description.equals(previous.description)) {
            update.setDescription(description);
        }
        return update.build();
    }

    private static EntityMotion encodeMotion(Motion motion) {
        EntityMotion.Builder message = EntityMotion.newBuilder()
                .setStartX((int) motion.start().x())
                .setStartY((int) motion.start().y())
                .setStartZ((int) motion.start().z())
                .setStartTick(motion.startTick());
        motion.segments()
                .forEach(segment -> message.addSegments(segment.deltaX())
                        .addSegments(segment.deltaY())
                        .addSegments(segment.deltaZ())
                        .addSegments(segment.durationTicks()));
        return message.build();
    }
}
