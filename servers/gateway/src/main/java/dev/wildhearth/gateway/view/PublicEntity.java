package dev.wildhearth.gateway.view;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.EntityDescription;
import dev.wildhearth.protocol.EntityMotion;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.world.BlockDataTable;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import org.jspecify.annotations.Nullable;

/** What viewers see of an entity in one chunk. Each change replaces the object. */
final class PublicEntity {
    private final long id;
    private final ChunkEntities source;
    private final int chunkX;
    private final int chunkZ;
    private final Motion path;
    private final EntityMotion motion;
    private final EntityDescription description;
    private final byte[] fullUpdate;

    /** Stands for this object in its predecessor. A reference to it would let a stalled viewer retain all later versions. */
    private final Object identity = new Object();

    /** Most viewers go from this object to the same successor, so they share the comparison and the update. */
    private @Nullable Object successorIdentity;

    private byte @Nullable [] successorUpdate;

    private boolean isCurrent = true;

    PublicEntity(ChunkEntities source, EntityTable table, int key, EntityState entity) {
        EntityDescription.Builder builder =
                EntityDescription.newBuilder().setType(entity.type()).setOwnerId(entity.ownerId());
        table.listDataKeys(key, BlockDataTable.PUBLIC_PREFIX)
                .forEach(dataKey -> builder.putData(dataKey, ByteString.copyFrom(table.getValue(key, dataKey))));
        id = entity.id();
        this.source = source;
        chunkX = chunkId().getChunkX();
        chunkZ = chunkId().getChunkZ();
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
        return source.entry.chunkId;
    }

    ChunkEntities source() {
        return source;
    }

    /** Returns whether this is the version in {@link ChunkEntities#getEntities}. */
    boolean isCurrent() {
        return isCurrent;
    }

    void markOutdated() {
        isCurrent = false;
    }

    /** Returns whether the chunk has this version or a later one. */
    boolean isInItsChunk() {
        return isCurrent || source.getEntities().containsKey(id);
    }

    /** Returns the version that this one's chunk has now, or this one if the entity has left. */
    PublicEntity getLatestVersion() {
        return isCurrent ? this : source.getEntities().getOrDefault(id, this);
    }

    boolean hasSameChunk(PublicEntity other) {
        return chunkX == other.chunkX && chunkZ == other.chunkZ;
    }

    /** Returns the larger of the two coordinate differences. */
    int computeChunkDistance(int centerX, int centerZ) {
        return Math.max(Math.abs(chunkX - centerX), Math.abs(chunkZ - centerZ));
    }

    /** Returns the block in which a rule would find the entity at {@code tick}. */
    BlockPosition computePosition(long tick) {
        return path.computePosition(tick).clampToChunk(chunkId()).toBlockPosition();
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
            boolean isChanged = update.hasMotion() || update.hasDescription() || !hasSameChunk(next);
            successorUpdate = isChanged ? update.build().toByteArray() : null;
            successorIdentity = next.identity;
        }
        return successorUpdate;
    }

    private EntityUpdate.Builder createUpdate() {
        return EntityUpdate.newBuilder().setEntityId(id).setChunkX(chunkX).setChunkZ(chunkZ);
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
