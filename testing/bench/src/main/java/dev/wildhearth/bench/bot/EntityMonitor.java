package dev.wildhearth.bench.bot;

import com.google.protobuf.CodedOutputStream;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.client.Action;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.VisibleEntity;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts one bot's bytes for entities, and the frames that repeat or omit one. It must get each frame before its {@link EntityView}. */
final class EntityMonitor implements ClientListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntityMonitor.class);

    /** Even if the entity and the viewer have just crossed a border each, it is then within the gateway's radius of 4. */
    private static final int NEAR_CHUNKS = 2;

    /** Most of these entities no longer exist. An omitted one returns long before it is the oldest. */
    private static final int MAX_REMOVED_ID_COUNT = 256;

    private record Removal(ResourceId chunkId, ResourceId viewerChunkId, long worldMillis) {}

    private final EntityView view;
    private final Supplier<Optional<Position>> viewerPosition;

    /** The entities that were near the viewer when a frame removed them. */
    private final Long2ObjectLinkedOpenHashMap<Removal> removalsById = new Long2ObjectLinkedOpenHashMap<>(0);

    /** The origins of the unanswered edits, by sequence number. */
    private final Map<Long, Position> originsByEdit = new HashMap<>();

    /** The origins of the edits that are not yet sent, oldest first. */
    private final Queue<Position> queuedOrigins = new ArrayDeque<>();

    /** The last position that the gateway has reported, or at which it has saved a later edit. */
    private Position confirmedPosition = Position.getDefaultInstance();

    private long lastSentSequenceNumber;

    /** The edits up to this one were sent before the gateway's last report of the position. */
    private long reportSequenceNumber;

    private long byteCount;
    private int errorCount;

    EntityMonitor(EntityView view, Supplier<Optional<Position>> viewerPosition) {
        this.view = view;
        this.viewerPosition = viewerPosition;
    }

    @Override
    public void onEditSubmitted(Action action) {
        queuedOrigins.add(viewerPosition.get().orElse(confirmedPosition));
    }

    @Override
    public void onEditDropped(Action action) {
        queuedOrigins.poll();
    }

    @Override
    public void onEditSent(Edit edit) {
        queuedOrigins.poll();
        lastSentSequenceNumber = edit.getSequenceNumber();
        originsByEdit.put(edit.getSequenceNumber(), edit.getOrigin());
    }

    @Override
    public void onEditResolved(EditResult result) {
        Position origin = originsByEdit.remove(result.sequenceNumber());
        if (origin != null && result.isSaved() && result.sequenceNumber() > reportSequenceNumber) {
            confirmedPosition = origin;
        }
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        ServerFrame fields = frame.getOtherFields();
        if (fields.hasWelcome() || fields.hasCorrectedPosition()) {
            confirmedPosition = fields.hasWelcome() ? fields.getWelcome().getPosition() : fields.getCorrectedPosition();
            reportSequenceNumber = lastSentSequenceNumber;
        }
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
            if (entity != null) {
                viewerPosition
                        .get()
                        .filter(position -> isNear(entity, position) && isNearGatewayPath(entity))
                        .map(position -> new BlockPosition(position.getX(), position.getY(), position.getZ()))
                        .ifPresent(position -> removalsById.put(
                                entityId,
                                new Removal(entity.chunkId(), position.getChunkId(), message.getWorldTimeMillis())));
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

    /**
     * The SDK sends each edit from its origin, so an overloaded gateway has the viewer at one of these positions. They need
     * not lie between {@link #confirmedPosition} and the bot, which may have turned back since.
     */
    private boolean isNearGatewayPath(VisibleEntity entity) {
        return isNear(entity, confirmedPosition)
                && Stream.concat(originsByEdit.values().stream(), queuedOrigins.stream())
                        .allMatch(origin -> isNear(entity, origin));
    }

    private static boolean isNear(VisibleEntity entity, Position position) {
        return Math.abs(entity.chunkId().getChunkX() - position.getX() / BlockPosition.CHUNK_SIDE) <= NEAR_CHUNKS
                && Math.abs(entity.chunkId().getChunkZ() - position.getZ() / BlockPosition.CHUNK_SIDE) <= NEAR_CHUNKS;
    }
}
