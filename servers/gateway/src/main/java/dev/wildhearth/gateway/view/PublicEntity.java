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

/** What viewers see of an entity in one chunk. Each change replaces the object. */
final class PublicEntity {
    private final long id;
    private final ResourceId chunkId;
    private final Motion path;
    private final EntityMotion motion;
    private final EntityDescription description;
    private final byte[] fullUpdate;

    /** Stands for this object in its predecessor. A reference to it would let a stalled viewer retain all later versions. */
    private final Object identity = new Object();

    /** Most viewers go from this object to the same successor, so they share the comparison and the update. */
    private @Nullable Object successorIdentity;

    private byte @Nullable [] successorUpdate;

    PublicEntity(Chunk chunk, int key, EntityState entity) {
        EntityDescription.Builder builder =
                EntityDescription.newBuilder().setType(entity.type()).setOwnerId(entity.ownerId());
        EntityTable table = chunk.getEntities();
        table.listDataKeys(key, BlockDataTable.PUBLIC_PREFIX)
                .forEach(dataKey -> builder.putData(dataKey, ByteString.copyFrom(table.getValue(key, dataKey))));
        id = entity.id();
        chunkId = chunk.getId();
        path = entity.motion();
        motion = encodeMotion(path);
        description = builder.build();
        fullUpdate = createUpdate()
                .setMotion(motion)
                .setDescription(description)
                .build()
                .toByteArray();
    }

    long id() {
        return id;
    }

    ResourceId chunkId() {
        return chunkId;
    }

    /** Returns the block in which a rule would find the entity at {@code tick}. */
    BlockPosition computePosition(long tick) {
        return path.computePosition(tick).clampToChunk(chunkId).toBlockPosition();
    }

    /** Returns the encoded {@link EntityUpdate} for a client that has no copy. */
    byte[] getFullUpdate() {
        return fullUpdate;
    }

    /** Returns the encoded update that turns a client's copy of this object into {@code next}, or null if they are equal. */
    byte @Nullable [] findUpdateTo(PublicEntity next) {
        if (!next.identity.equals(successorIdentity)) {
            EntityUpdate.Builder update = next.createUpdate();
            if (!path.equals(next.path)) {
                update.setMotion(next.motion);
            }
            if (!description.equals(next.description)) {
                update.setDescription(next.description);
            }
            boolean isChanged = update.hasMotion() || update.hasDescription() || !chunkId.equals(next.chunkId);
            successorUpdate = isChanged ? update.build().toByteArray() : null;
            successorIdentity = next.identity;
        }
        return successorUpdate;
    }

    private EntityUpdate.Builder createUpdate() {
        return EntityUpdate.newBuilder()
                .setEntityId(id)
                .setChunkX(chunkId.getChunkX())
                .setChunkZ(chunkId.getChunkZ());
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
