package dev.wildhearth.bench.bot;

import com.google.protobuf.CodedOutputStream;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts one bot's bytes for entities, and the frames that repeat or omit one. It must get each frame before its {@link EntityView}. */
final class EntityMonitor implements ClientListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntityMonitor.class);

    /** Even if the entity has since crossed two borders, it is then within the gateway's radius of 4. */
    private static final int NEAR_CHUNKS = 2;

    /** Most of these entities no longer exist. An omitted one returns long before it is the oldest. */
    private static final int MAX_REMOVED_ID_COUNT = 256;

    private record Removal(ResourceId chunkId, long worldMillis) {}

    private final EntityView view;
    private final GatewayPositions gatewayPositions = new GatewayPositions();

    /** The entities that were near the viewer when a frame removed them. */
    private final Long2ObjectLinkedOpenHashMap<Removal> removalsById = new Long2ObjectLinkedOpenHashMap<>(0);

    private long byteCount;
    private int errorCount;

    EntityMonitor(EntityView view) {
        this.view = view;
    }

    void recordSentFrame(ClientFrame frame) {
        gatewayPositions.recordSentFrame(frame);
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        gatewayPositions.startConnection(welcome.getPosition());
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        gatewayPositions.recordReceivedFrame(frame.getOtherFields());
        if (!frame.getOtherFields().hasEntityUpdates()) {
            return;
        }
        EntityUpdates message = frame.getOtherFields().getEntityUpdates();
        byteCount += CodedOutputStream.computeMessageSize(ServerFrame.ENTITY_UPDATES_FIELD_NUMBER, message);
        LongSet updatedIds = new LongOpenHashSet(message.getUpdatesCount());
        for (EntityUpdate update : message.getUpdatesList()) {
            Removal removal = removalsById.remove(update.getEntityId());
            if (!updatedIds.add(update.getEntityId()) || removal != null) {
                errorCount++;
                LOGGER.warn(
                        "an entity was repeated or omitted: entity_id={} type={} chunk_x={} chunk_z={} world_millis={} removal={}",
                        update.getEntityId(),
                        update.getDescription().getType(),
                        update.getChunkX(),
                        update.getChunkZ(),
                        message.getWorldTimeMillis(),
                        removal);
            }
        }
        for (long entityId : message.getRemovedEntityIdsList()) {
            VisibleEntity entity = view.getEntities().get(entityId);
            if (entity != null && gatewayPositions.matchAll(position -> isNear(entity, position))) {
                removalsById.put(entityId, new Removal(entity.chunkId(), message.getWorldTimeMillis()));
            }
        }
        while (removalsById.size() > MAX_REMOVED_ID_COUNT) {
            removalsById.removeFirst();
        }
    }

    /** Returns the counts since the previous call. */
    Sample.EntityCounts takeCounts() {
        var counts = new Sample.EntityCounts(byteCount, view.getEntities().size(), errorCount);
        byteCount = 0;
        errorCount = 0;
        return counts;
    }

    private static boolean isNear(VisibleEntity entity, Position position) {
        return Math.abs(entity.chunkId().getChunkX() - position.getX() / BlockPosition.CHUNK_SIDE) <= NEAR_CHUNKS
                && Math.abs(entity.chunkId().getChunkZ() - position.getZ() / BlockPosition.CHUNK_SIDE) <= NEAR_CHUNKS;
    }
}
