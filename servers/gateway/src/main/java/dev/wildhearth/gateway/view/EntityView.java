package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.gateway.link.LinkPacer;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entities that one connection sees. Each flush compares the changed entities with what the client has, so a slow link
 * skips intermediate states. The client knows entities by id, and a crossing is an update, so none is ever shown twice.
 *
 * <p>The gateway's copies usually get both halves of a crossing in one step. If the target is still loading, or its
 * partition lags, the entity stays as it was until the target has caught up. So it is never missing either. A chunk is reported
 * as stale for as long as its entities may lack an edit that the rest of the view shows.
 *
 * <p>A change costs its cache misses once for each viewer, so the usual one touches only this object, {@link #changes} and
 * {@link #shownEntities}, and allocates nothing. See journal/design/entity-gateways.md.
 */
final class EntityView implements ChunkEntities.Listener {
    private static final int MIN_CHANGE_CAPACITY = 8;

    /** A shorter queue of changes grows without a search for obsolete elements. */
    private static final int MIN_COMPACTION_SIZE = 256;

    private static final int MAX_REMOVAL_BYTES = 10;

    /** A client takes a delayed world time for a correction, and only a prompt one repairs its clock. */
    private static final Duration TIME_INTERVAL = Duration.ofSeconds(1);

    /** A shown entity has left for {@code chunkId}, at or before the log {@code position}. */
    private record Transit(ResourceId chunkId, long position) {}

    private final ViewService service;
    private final ChunkCache cache;
    private final FlushRequester flushRequester;
    private final ViewFrontier frontier;
    private final EntityCells cells;
    private final EntityContainerView containers;
    private final Long2ObjectOpenHashMap<PublicEntity> shownEntities = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectLinkedOpenHashMap<Transit> transits = new Long2ObjectLinkedOpenHashMap<>(0);

    /** The first {@code changeCount} elements have appeared in a loaded chunk or left one, and await their comparison. */
    private @Nullable PublicEntity[] changes = new PublicEntity[MIN_CHANGE_CAPACITY];

    private int changeCount;

    /** Whether a near change has requested a flush since the last one. */
    private boolean hasNearChange;

    /** The fields of the next message besides its updates. Most messages have none. */
    private EntityUpdates.@Nullable Builder report;

    // These three spare most flushes the cache misses of cells, transits and containers.
    private boolean hasStaleCells;
    private boolean hasTransits;
    private boolean hasContainers;

    // The square of the cells.
    private int centerX;
    private int centerZ;
    private int radiusChunks = -1;

    private long seenFrontierChangeCount;
    private boolean isCompletionReported;

    /** Whether the link has left a part of {@link #changes} uncompared. */
    private boolean hasHeldChanges;

    /** Whether a short heap has reduced the square. */
    private boolean isRadiusLimited;

    private final EventLoop.Timer timer;
    private boolean isTimeDue;

    EntityView(ViewService service, ViewAllowance allowance, long minPosition, FlushRequester flushRequester) {
        this.service = service;
        cache = service.getChunkCache();
        this.flushRequester = flushRequester;
        cells = new EntityCells(cache, allowance, minPosition, this, this::prepareReport);
        containers = new EntityContainerView(allowance);
        frontier = service.getSequencer().getFrontier();
        timer = service.getLoop().scheduleRepeating(TIME_INTERVAL, this::requestPeriodicFlush);
    }

    void requestContainers(List<Long> entityIds) {
        containers.setRequest(entityIds);
        hasContainers = !containers.isEmpty();
    }

    @Override
    public int prefetchNotification() {
        return changes.length + flushRequester.prefetchDeadline();
    }

    /** Loads what a flush reads into the processor's cache. The result is meaningless. */
    int prefetchChanges() {
        PublicEntity first = changes[0];
        return first == null || !shownEntities.containsKey(first.id()) ? 0 : 1;
    }

    /** As for blocks, a busy gateway delays the distant changes first. */
    @Override
    public void onEntityChanged(PublicEntity entity) {
        if (!hasNearChange) {
            hasNearChange = entity.computeChunkDistance(centerX, centerZ) <= ChangeReader.NEAR_RADIUS_CHUNKS;
            if (hasNearChange) {
                flushRequester.requestDelayedFlush();
            } else if (changeCount == 0) {
                flushRequester.requestDistantFlush();
            }
        }
        if (changeCount == changes.length && changeCount >= Math.max(MIN_COMPACTION_SIZE, shownEntities.size())) {
            compactChanges();
        }
        addChange(entity);
    }

    /** Moves the view to {@code actor}, and writes what has changed. Requests another flush while anything waits. */
    void writeUpdates(FrameBuilder frame, Actor actor, int viewRadiusChunks, boolean isCongested, LinkPacer link) {
        hasNearChange = false;
        ResourceId center = actor.position().getChunkId();
        int newRadiusChunks = Math.min(viewRadiusChunks, EntityCells.MAX_RADIUS_CHUNKS);
        boolean hasOtherCenter = center.getChunkX() != centerX || center.getChunkZ() != centerZ;
        isRadiusLimited = (hasOtherCenter || newRadiusChunks > radiusChunks) && !service.loadsDistantChunks();
        if (isRadiusLimited) {
            newRadiusChunks = Math.min(newRadiusChunks, ChangeReader.NEAR_RADIUS_CHUNKS);
        }
        boolean hasMoved = hasOtherCenter || newRadiusChunks != radiusChunks;
        if (!hasMoved && !hasContainers && !isTimeDue && !hasUncheckedStatuses()) {
            return;
        }
        int startBytes = frame.getSizeBytes();
        FrameBuilder message = frame.getScratchBuilder();
        if (!isCongested) {
            if (hasMoved) {
                moveSquare(service.createSquare(center, newRadiusChunks));
            }
            long capacityBytes = link.getSharedCapacity();
            if (hasStaleCells && cells.isLoading() && capacityBytes > 0) {
                cells.loadCells(frame, this::addChange);
            }
            // Only a worker that has entities reports the time, without which no motion has a meaning.
            if (service.getWorldTime().isSet()
                    || Arrays.stream(changes, 0, changeCount)
                            .noneMatch(entity -> requireNonNull(entity).isCurrent())) {
                compareChanges(frame, message, capacityBytes);
                if (!tryResolveTransits(capacityBytes) || hasHeldChanges) {
                    link.markLimited();
                }
                reportCompletion();
            }
            if (hasContainers) {
                containers.writeUpdates(prepareReport(), actor, entityId -> lookUpEntity(entityId, frame));
                hasContainers = !containers.isEmpty();
            }
        }
        if (hasUncheckedStatuses() || (isCongested && hasContainers)) {
            reportStatuses(isCongested && hasContainers);
        }
        appendMessage(frame, message, isTimeDue && !isCongested);
        isTimeDue = false;
        link.recordSharedOutput(frame.getSizeBytes() - startBytes);
        if (isCongested || hasContainers || hasUncheckedStatuses()) {
            flushRequester.requestDelayedFlush();
        }
    }

    void close() {
        timer.cancel();
        cells.close();
    }

    private void requestPeriodicFlush() {
        isTimeDue = !shownEntities.isEmpty();
        if (isTimeDue || isRadiusLimited) {
            flushRequester.requestDistantFlush();
        }
    }

    private boolean hasUncheckedStatuses() {
        return changeCount > 0 || hasStaleCells || hasTransits || seenFrontierChangeCount != frontier.getChangeCount();
    }

    private EntityUpdates.Builder prepareReport() {
        if (report == null) {
            report = EntityUpdates.newBuilder();
        }
        return report;
    }

    /** Adds the report and the time to the updates in {@code message}, and moves it to {@code frame}. */
    private void appendMessage(FrameBuilder frame, FrameBuilder message, boolean needsTime) {
        if (report != null) {
            byte[] fields = report.build().toByteArray();
            message.appendRaw(fields, 0, fields.length);
            report = null;
        }
        if (message.getSizeBytes() > 0 || needsTime) {
            message.appendVarint(
                    EntityUpdates.WORLD_TIME_MILLIS_FIELD_NUMBER,
                    service.getWorldTime().getMillis());
            frame.appendField(ServerFrame.ENTITY_UPDATES_FIELD_NUMBER, message.getBuffer(), 0, message.getSizeBytes());
            message.clear();
        }
    }

    private void addChange(PublicEntity entity) {
        if (changeCount == changes.length) {
            changes = Arrays.copyOf(changes, 2 * changeCount);
        }
        changes[changeCount++] = entity;
    }

    private void removeChanges(Predicate<PublicEntity> filter) {
        int keptCount = 0;
        for (int index = 0; index < changeCount; index++) {
            PublicEntity entity = requireNonNull(changes[index]);
            changes[index] = null;
            if (!filter.test(entity)) {
                changes[keptCount++] = entity;
            }
        }
        changeCount = keptCount;
    }

    /**
     * Bounds the queue of a slow link. Each current version takes the index of its entity's oldest change, so that frequent
     * changes starve no entity. Of the outdated versions, it needs only those that the client has and that have left,
     * which keep their index too.
     */
    private void compactChanges() {
        for (int index = 0; index < changeCount; index++) {
            PublicEntity latest = requireNonNull(changes[index]).getLatestVersion();
            PublicEntity shown = latest.isCurrent() ? null : shownEntities.get(latest.id());
            changes[index] = shown != null && isDepartureDue(shown) ? shown : latest;
        }
        var keptEntities = new HashSet<PublicEntity>();
        removeChanges(entity -> !(entity.isCurrent() || isDepartureDue(entity)) || !keptEntities.add(entity));
        for (PublicEntity shown : shownEntities.values()) {
            if (isDepartureDue(shown) && keptEntities.add(shown)) {
                addChange(shown);
            }
        }
        if (2 * changeCount > changes.length) {
            changes = Arrays.copyOf(changes, 2 * changes.length);
        }
    }

    private boolean isDepartureDue(PublicEntity entity) {
        return !entity.isInItsChunk()
                && entity.equals(shownEntities.get(entity.id()))
                && !transits.containsKey(entity.id());
    }

    /** The entities of a released chunk are in transit, because they may have just moved to one that stays. */
    private void moveSquare(ChunkSquare newSquare) {
        centerX = newSquare.centerX();
        centerZ = newSquare.centerZ();
        radiusChunks = newSquare.radius();
        cells.moveSquare(newSquare, released -> released.getEntities().values().forEach(this::startTransit));
        removeChanges(entity -> {
            boolean isReleased = entity.computeChunkDistance(centerX, centerZ) > radiusChunks;
            if (isReleased) {
                startTransit(entity);
            }
            return isReleased;
        });
        hasStaleCells = true;
    }

    /**
     * Compares the oldest changes, until their updates reach {@code maxBytes}. Among them, arrivals precede departures, so a
     * crossing whose halves are both present starts no transit.
     */
    private void compareChanges(FrameBuilder frame, FrameBuilder message, long maxBytes) {
        int remainingCount = 0;
        int index = 0;
        for (; index < changeCount && message.getSizeBytes() < maxBytes; index++) {
            PublicEntity entity = requireNonNull(changes[index]).getLatestVersion();
            ChunkEntry entry = entity.source().entry;
            frame.includePosition(entry.getPosition());
            if (!cache.isSettled(entry)) {
                cells.markUnsettled(entry.chunkId);
                hasStaleCells = true;
            }
            if (!entity.isCurrent() || !tryShowEntity(entity, message)) {
                changes[remainingCount++] = entity;
            }
        }
        int keptCount = 0;
        for (int remainingIndex = 0; remainingIndex < remainingCount; remainingIndex++) {
            if (!tryApplyDeparture(requireNonNull(changes[remainingIndex]))) {
                changes[keptCount++] = changes[remainingIndex];
            }
        }
        int heldCount = changeCount - index;
        hasHeldChanges = heldCount > 0;
        System.arraycopy(changes, index, changes, keptCount, heldCount);
        Arrays.fill(changes, keptCount + heldCount, changeCount, null);
        changeCount = keptCount + heldCount;
    }

    /** Returns false while the client has the entity in another chunk that still stores it, because one of the two lags. */
    private boolean tryShowEntity(PublicEntity entity, FrameBuilder message) {
        PublicEntity shown = shownEntities.put(entity.id(), entity);
        boolean wasInTransit = hasTransits && transits.remove(entity.id()) != null;
        if (shown != null && !shown.hasSameChunk(entity) && !wasInTransit && shown.isInItsChunk()) {
            shownEntities.put(entity.id(), shown);
            return false;
        }
        byte[] update =
                shown == null ? entity.getFullUpdate() : shown.equals(entity) ? null : shown.findUpdateTo(entity);
        if (update != null) {
            message.appendField(EntityUpdates.UPDATES_FIELD_NUMBER, update, 0, update.length);
        }
        return true;
    }

    /** Returns false if {@code entity} is current, and so still has to be shown. */
    private boolean tryApplyDeparture(PublicEntity entity) {
        if (entity.isCurrent()) {
            return false;
        }
        if (!entity.isInItsChunk()) {
            startTransit(entity);
        }
        return true;
    }

    /**
     * Does nothing unless the client has the entity in the chunk of {@code entity}. Without a departure, the transit leads
     * to that chunk itself, and ends with the entity's removal.
     */
    private void startTransit(PublicEntity entity) {
        PublicEntity shown = shownEntities.get(entity.id());
        if (shown != null && shown.hasSameChunk(entity)) {
            ChunkEntities source = entity.source();
            ResourceId targetId = source.findTargetChunk(entity.id());
            transits.put(
                    entity.id(),
                    targetId == null
                            ? new Transit(entity.chunkId(), 0)
                            : new Transit(targetId, source.entry.getPosition()));
            hasTransits = true;
        }
    }

    /** Returns false if the removals have reached {@code maxBytes} before the last transit. */
    private boolean tryResolveTransits(long maxBytes) {
        if (hasTransits) {
            long remainingBytes = maxBytes;
            for (long entityId : transits.keySet().toLongArray()) {
                if (remainingBytes <= 0) {
                    return false;
                }
                if (!tryContinueTransit(entityId)) {
                    remainingBytes -= MAX_REMOVAL_BYTES;
                    transits.remove(entityId);
                    shownEntities.remove(entityId);
                    prepareReport().addRemovedEntityIds(entityId);
                }
            }
            hasTransits = !transits.isEmpty();
        }
        return true;
    }

    /** Follows the entity's departures, and returns false if they end at a chunk that lacks it, or outside the view. */
    private boolean tryContinueTransit(long entityId) {
        Transit transit = requireNonNull(transits.get(entityId));
        var visitedIds = new HashSet<ResourceId>();
        while (true) {
            if (transit.position() == 0 || cells.findEntry(transit.chunkId()) == null) {
                return false;
            }
            ChunkEntities target = cells.findEntities(transit.chunkId());
            if (target == null
                    || !cache.hasReached(target.entry, transit.position())
                    || (hasHeldChanges && target.getEntities().containsKey(entityId))) {
                transits.put(entityId, transit);
                return true;
            }
            ResourceId targetId = target.findTargetChunk(entityId);
            if (targetId == null || !visitedIds.add(transit.chunkId())) {
                return false;
            }
            transit = new Transit(targetId, Math.max(transit.position(), target.entry.getPosition()));
        }
    }

    private void reportCompletion() {
        if (!isCompletionReported && !cells.isLoading() && !hasHeldArrival()) {
            isCompletionReported = true;
            prepareReport().setIsComplete(true);
        }
    }

    private boolean hasHeldArrival() {
        return hasHeldChanges
                && Arrays.stream(changes, 0, changeCount)
                        .anyMatch(entity -> !shownEntities.containsKey(
                                requireNonNull(entity).id()));
    }

    private EntityContainerView.Lookup lookUpEntity(long entityId, FrameBuilder frame) {
        PublicEntity shown = shownEntities.get(entityId);
        if (shown == null) {
            return new EntityContainerView.Lookup.Absent(!isCompletionReported);
        }
        ChunkEntities source = cells.findEntities(shown.chunkId());
        if (source == null || !source.getEntities().containsKey(entityId)) {
            return new EntityContainerView.Lookup.Pending();
        }
        frame.includePosition(source.entry.getPosition());
        return new EntityContainerView.Lookup.Shown(
                shown.computePosition(service.getWorldTime().getTick()), source.findContainer(entityId));
    }

    /**
     * A current chunk has exactly its own entities, so the client must have dropped those of its earlier connections. With
     * {@code hasHeldContainers}, every chunk is stale, because no listener reports the changes of slots.
     */
    private void reportStatuses(boolean hasHeldContainers) {
        seenFrontierChangeCount = frontier.getChangeCount();
        BitSet currentCells =
                isCompletionReported && !hasHeldContainers ? cells.computeSettledCells(frontier) : new BitSet();
        for (int index = 0; index < changeCount; index++) {
            cells.excludeChunk(currentCells, requireNonNull(changes[index]).chunkId());
        }
        if (hasTransits) {
            for (long entityId : transits.keySet().toLongArray()) {
                cells.excludeChunk(currentCells, shownEntities.get(entityId).chunkId());
            }
        }
        cells.reportStatuses(currentCells);
        hasStaleCells = cells.hasStaleCells();
    }
}
