package dev.wildhearth.client;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.protocol.EntityDescription;
import dev.wildhearth.protocol.EntityMotion;
import dev.wildhearth.protocol.EntityUpdate;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The entities near the player. Pass it to a client as a listener, and use it on that client's {@link Scheduler}. */
public final class EntityView implements ClientListener {
    /** A reading that is further behind the estimate is a correction, and no delay of its frame. */
    private static final long MAX_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    private static final int VALUES_PER_SEGMENT = 4;

    private final LongSupplier monotonicNanos;
    private final Map<Long, VisibleEntity> entities = new LinkedHashMap<>();

    /** The entities of earlier connections that this one has yet to confirm. They stay, so that a reconnection hides none. */
    private final Set<Long> unconfirmedIds = new HashSet<>();

    private final Set<ResourceId> currentChunkIds = new HashSet<>();
    private final Map<Long, EntityContainer> containers = new HashMap<>();
    private Set<Long> requestedIds = Set.of();
    private boolean hasWorldTime;

    /** The world time less the monotonic time. */
    private long offsetNanos;

    public EntityView() {
        this(System::nanoTime);
    }

    public EntityView(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    /** Returns the entities by id. The result follows later frames. */
    public Map<Long, VisibleEntity> getEntities() {
        return Collections.unmodifiableMap(entities);
    }

    /**
     * Returns whether the entities that {@code chunkId} stores, and their containers, are {@link PartStatus#CURRENT}. If not,
     * they may lack an edit that other parts show.
     */
    public boolean isCurrent(ResourceId chunkId) {
        return currentChunkIds.contains(chunkId);
    }

    /** Returns the gateway's latest answer to {@link WildhearthClient#openEntityContainer}, while it shows the entity. */
    public Optional<EntityContainer> findContainer(long entityId) {
        return Optional.ofNullable(containers.get(entityId));
    }

    /** Returns the world's present tick with its fraction, or 0 before the first entity. It lags by the link's delay. */
    public double estimateTick() {
        return hasWorldTime
                ? (double) (monotonicNanos.getAsLong() + offsetNanos)
                        / (double) Machine.Schedule.TICK_DURATION.toNanos()
                : 0;
    }

    @Override
    public boolean needsEntities() {
        return true;
    }

    /** The gateway closes only the containers that it has sent. */
    @Override
    public void onEntityContainersRequested(Set<Long> entityIds) {
        requestedIds = entityIds;
        containers.entrySet().removeIf(entry -> entry.getValue().isStale() && !entityIds.contains(entry.getKey()));
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        ServerFrame fields = frame.getOtherFields();
        if (fields.hasWelcome()) {
            unconfirmedIds.addAll(entities.keySet());
            currentChunkIds.clear();
            containers.keySet().retainAll(requestedIds);
            containers.replaceAll((_, container) -> container.asStale());
        }
        if (!fields.hasEntityUpdates()) {
            return;
        }
        EntityUpdates message = fields.getEntityUpdates();
        if (message.getWorldTimeMillis() != 0) {
            adjustClock(message.getWorldTimeMillis());
        }
        message.getUpdatesList().forEach(this::applyUpdate);
        message.getRemovedEntityIdsList().forEach(entities::remove);
        forEachChunk(message.getCurrentChunksList(), currentChunkIds::add);
        forEachChunk(message.getStaleChunksList(), currentChunkIds::remove);
        message.getContainersList()
                .forEach(update -> containers.compute(
                        update.getEntityId(), (_, previous) -> EntityContainer.applyUpdate(previous, update)));
        containers.keySet().retainAll(entities.keySet());
        if (message.getIsComplete()) {
            unconfirmedIds.forEach(entities::remove);
            unconfirmedIds.clear();
        }
    }

    private static void forEachChunk(List<Integer> coordinates, Consumer<ResourceId> consumer) {
        for (int index = 0; index < coordinates.size(); index += 2) {
            consumer.accept(ResourceId.ofChunk(coordinates.get(index), coordinates.get(index + 1)));
        }
    }

    private void adjustClock(long worldMillis) {
        long readingOffsetNanos = TimeUnit.MILLISECONDS.toNanos(worldMillis) - monotonicNanos.getAsLong();
        if (!hasWorldTime || readingOffsetNanos > offsetNanos || readingOffsetNanos < offsetNanos - MAX_DELAY_NANOS) {
            hasWorldTime = true;
            offsetNanos = readingOffsetNanos;
        }
    }

    private void applyUpdate(EntityUpdate update) {
        long id = update.getEntityId();
        VisibleEntity previous = entities.get(id);
        Motion motion = update.hasMotion()
                ? decodeMotion(update.getMotion())
                : requireNonNull(previous).motion();
        ResourceId chunkId = ResourceId.ofChunk(update.getChunkX(), update.getChunkZ());
        EntityDescription description = update.getDescription();
        entities.put(
                id,
                previous == null || update.hasDescription()
                        ? new VisibleEntity(
                                id,
                                description.getType(),
                                description.getOwnerId(),
                                description.getDataMap(),
                                motion,
                                chunkId)
                        : new VisibleEntity(id, previous.type(), previous.ownerId(), previous.data(), motion, chunkId));
        unconfirmedIds.remove(id);
    }

    private static Motion decodeMotion(EntityMotion motion) {
        var segments = new ArrayList<Motion.Segment>();
        for (int index = 0; index < motion.getSegmentsCount(); index += VALUES_PER_SEGMENT) {
            segments.add(new Motion.Segment(
                    motion.getSegments(index),
                    motion.getSegments(index + 1),
                    motion.getSegments(index + 2),
                    motion.getSegments(index + 3)));
        }
        var start = new EntityPosition(
                Integer.toUnsignedLong(motion.getStartX()),
                motion.getStartY(),
                Integer.toUnsignedLong(motion.getStartZ()));
        return new Motion(start, motion.getStartTick(), segments);
    }
}
