package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.CodedOutputStream;
import dev.wildhearth.protocol.EntityUpdates;
import dev.wildhearth.protocol.ServerFrame;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The entities that one connection sees. Each flush compares the changed chunks with what the client has, so a slow link
 * skips intermediate states. The client knows entities by id, and a crossing is an update, so none is ever shown twice.
 *
 * <p>The gateway's copies usually get both halves of a crossing in one step. If the target is still loading, or its
 * partition lags, the entity stays as it was until the target has caught up. So it is never missing either. A chunk is reported
 * as stale for as long as its entities may lack an edit that the rest of the view shows.
 */
final class EntityView {
    /** Entities are shown within this distance, or the view's radius if that is less. */
    private static final int MAX_RADIUS_CHUNKS = 4;

    /** The bytes of updates after which a flush loads no further chunk. */
    private static final int LOAD_BYTES_PER_FLUSH = 32 << 10;

    private final class Cell implements ChunkEntities.Listener {
        final ChunkEntry entry;

        /** Null until the chunk is loaded. */
        @Nullable
        ChunkEntities entities;

        /** The entities that the next flush compares with the client's. */
        final LongSet changedIds = new LongArraySet();

        /** What the client was told. */
        boolean isCurrent;

        // Whether changedCells and uncheckedCells have this cell.
        boolean isChanged;
        boolean isUnchecked;

        Cell(ChunkEntry entry) {
            this.entry = entry;
        }

        @Override
        public void onEntityChanged(long entityId, boolean isPresent) {
            // An entity that comes and goes while the link is congested must not occupy memory.
            if (isPresent || shownEntities.containsKey(entityId)) {
                changedIds.add(entityId);
            } else {
                changedIds.remove(entityId);
            }
            if (!isChanged) {
                requestFlush(entry.chunkId);
            }
            markChanged();
            markUnchecked();
        }

        void markChanged() {
            if (!isChanged) {
                isChanged = true;
                changedCells.add(this);
            }
        }

        void markUnchecked() {
            if (!isUnchecked) {
                isUnchecked = true;
                uncheckedCells.add(this);
            }
        }
    }

    /** A shown entity has left for {@code chunkId}, at or before the log {@code position}. */
    private record Transit(ResourceId chunkId, long position) {}

    private final ViewService service;
    private final ChunkCache cache;
    private final ViewAllowance allowance;
    private final long minPosition;
    private final FlushRequester flushRequester;
    private final Long2ObjectMap<Cell> cells = new Long2ObjectOpenHashMap<>();
    private final Set<Cell> loadingCells = new LinkedHashSet<>();
    private final List<Cell> changedCells = new ArrayList<>();

    /** The cells that are stale, or may have become so. */
    private final List<Cell> uncheckedCells = new ArrayList<>();

    private final Long2ObjectMap<PublicEntity> shownEntities = new Long2ObjectOpenHashMap<>();
    private final Map<Long, Transit> transits = new LinkedHashMap<>();
    private final EntityContainerView containers;
    private final ViewFrontier frontier;
    private long seenFrontierChangeCount;
    private @Nullable ChunkSquare square;
    private boolean isCompletionReported;

    EntityView(ViewService service, ViewAllowance allowance, long minPosition, FlushRequester flushRequester) {
        this.service = service;
        cache = service.getChunkCache();
        this.allowance = allowance;
        this.minPosition = minPosition;
        this.flushRequester = flushRequester;
        containers = new EntityContainerView(allowance);
        frontier = service.getSequencer().getFrontier();
    }

    void requestContainers(List<Long> entityIds) {
        containers.setRequest(entityIds);
    }

    /** Moves the view to {@code actor}, and writes what has changed. Requests another flush while anything waits. */
    void writeUpdates(FrameBuilder frame, Actor actor, int viewRadiusChunks, boolean isCongested) {
        ChunkSquare newSquare =
                service.createSquare(actor.position().getChunkId(), Math.min(viewRadiusChunks, MAX_RADIUS_CHUNKS));
        if (newSquare.equals(square) && !hasPendingWork()) {
            return;
        }
        EntityUpdates.Builder message = EntityUpdates.newBuilder();
        var updates = new ArrayList<byte[]>();
        if (!isCongested) {
            moveSquare(newSquare, message);
            loadCells();
            // Only a worker that has entities reports the time, without which no motion has a meaning.
            if (service.getWorldTime().isSet()
                    || changedCells.stream().allMatch(cell -> getEntities(cell).isEmpty())) {
                compareCells(frame, updates);
                resolveTransits(message);
                reportCompletion(message);
            }
            containers.writeUpdates(message, actor, entityId -> lookUpEntity(entityId, frame));
        }
        reportStatuses(message, isCongested && !containers.isEmpty());
        if (!updates.isEmpty() || !message.buildPartial().equals(EntityUpdates.getDefaultInstance())) {
            message.setWorldTimeMillis(service.getWorldTime().getMillis());
            appendMessage(frame, message.build().toByteArray(), updates);
        }
        if (isCongested || hasPendingWork()) {
            flushRequester.requestDelayedFlush();
        }
    }

    void close() {
        cells.values().forEach(this::releaseCell);
        cells.clear();
    }

    /** Viewers share the encodings in {@code updates}, so only {@code otherFields} is encoded for each. */
    private static void appendMessage(FrameBuilder frame, byte[] otherFields, List<byte[]> updates) {
        int length = otherFields.length;
        for (byte[] update : updates) {
            length += CodedOutputStream.computeByteArraySize(EntityUpdates.UPDATES_FIELD_NUMBER, update);
        }
        frame.appendFieldPrefix(ServerFrame.ENTITY_UPDATES_FIELD_NUMBER, length);
        frame.appendRaw(otherFields, 0, otherFields.length);
        for (byte[] update : updates) {
            frame.appendField(EntityUpdates.UPDATES_FIELD_NUMBER, update, 0, update.length);
        }
    }

    /** As for blocks, a busy gateway delays the distant changes first. */
    private void requestFlush(ResourceId chunkId) {
        ChunkSquare currentSquare = requireNonNull(square);
        int distance = Math.max(
                Math.abs(chunkId.getChunkX() - currentSquare.centerX()),
                Math.abs(chunkId.getChunkZ() - currentSquare.centerZ()));
        if (distance <= ChangeReader.NEAR_RADIUS_CHUNKS) {
            flushRequester.requestDelayedFlush();
        } else {
            flushRequester.requestDistantFlush();
        }
    }

    private boolean hasPendingWork() {
        return !uncheckedCells.isEmpty()
                || !transits.isEmpty()
                || !containers.isEmpty()
                || seenFrontierChangeCount != frontier.getChangeCount();
    }

    /** The entities of a released chunk are in transit, because they may have just moved to one that stays. */
    private void moveSquare(ChunkSquare newSquare, EntityUpdates.Builder message) {
        if (newSquare.equals(square)) {
            return;
        }
        square = newSquare;
        newSquare.forEachChunk((chunkX, chunkZ) ->
                cells.computeIfAbsent(ResourceId.ofChunk(chunkX, chunkZ).value(), (long chunkId) -> {
                    var cell = new Cell(cache.retainEntry(new ResourceId(chunkId)));
                    allowance.chargeSubscription();
                    loadingCells.add(cell);
                    cell.markUnchecked();
                    return cell;
                }));
        cells.values().removeIf(cell -> {
            boolean isOutside = !newSquare.contains(cell.entry.chunkId.getChunkX(), cell.entry.chunkId.getChunkZ());
            if (isOutside) {
                if (cell.entities != null) {
                    getEntities(cell).keySet().forEach((long entityId) -> startTransit(entityId, cell));
                    cell.changedIds.forEach((long entityId) -> startTransit(entityId, cell));
                }
                setStatus(cell, false, message);
                releaseCell(cell);
            }
            return isOutside;
        });
    }

    private void loadCells() {
        if (loadingCells.isEmpty()) {
            return;
        }
        int byteCount = 0;
        for (Cell cell : List.copyOf(loadingCells)) {
            if (byteCount >= LOAD_BYTES_PER_FLUSH || !allowance.hasRemaining()) {
                return;
            }
            if (tryLoadCell(cell)) {
                loadingCells.remove(cell);
                cell.markChanged();
                cell.changedIds.addAll(getEntities(cell).keySet());
                int cellBytes = getEntities(cell).values().stream()
                        .mapToInt(entity -> entity.getFullUpdate().length)
                        .sum();
                allowance.chargeBytes(cellBytes);
                byteCount += cellBytes;
            }
        }
    }

    private boolean tryLoadCell(Cell cell) {
        ChunkEntry entry = cell.entry;
        ChunkEntities entities = entry.entities;
        if (entities == null) {
            cache.fetchEntities(entry, allowance);
            return false;
        }
        if (!cache.hasReached(entry, minPosition) || !cache.isSettled(entry)) {
            return false;
        }
        cell.entities = entities;
        entities.addListener(cell);
        return true;
    }

    private void compareCells(FrameBuilder frame, List<byte[]> updates) {
        for (Cell cell : changedCells) {
            cell.changedIds.forEach((long entityId) -> {
                if (!getEntities(cell).containsKey(entityId)) {
                    startTransit(entityId, cell);
                }
            });
            frame.includePosition(cell.entry.getPosition());
        }
        changedCells.removeIf(cell -> {
            cell.changedIds.removeIf((long entityId) -> {
                PublicEntity entity = getEntities(cell).get(entityId);
                return entity == null || tryShowEntity(entity, updates);
            });
            cell.isChanged = !cell.changedIds.isEmpty();
            return !cell.isChanged;
        });
    }

    /** Returns false while the client has the entity in another chunk that still stores it, because one of the two lags. */
    private boolean tryShowEntity(PublicEntity entity, List<byte[]> updates) {
        PublicEntity shown = shownEntities.get(entity.id());
        boolean wasInTransit = !transits.isEmpty() && transits.remove(entity.id()) != null;
        if (shown != null && !shown.chunkId().equals(entity.chunkId()) && !wasInTransit) {
            return false;
        }
        shownEntities.put(entity.id(), entity);
        byte[] update = shown == null ? entity.getFullUpdate() : shown.findUpdateTo(entity);
        if (update != null) {
            updates.add(update);
        }
        return true;
    }

    /** Without a departure, the transit leads to {@code source} itself, and ends with the entity's removal. */
    private void startTransit(long entityId, Cell source) {
        PublicEntity shown = shownEntities.get(entityId);
        if (shown != null && shown.chunkId().equals(source.entry.chunkId)) {
            ResourceId targetId = requireNonNull(source.entities).findTargetChunk(entityId);
            transits.put(
                    entityId,
                    targetId == null
                            ? new Transit(source.entry.chunkId, 0)
                            : new Transit(targetId, source.entry.getPosition()));
        }
    }

    private void resolveTransits(EntityUpdates.Builder message) {
        for (long entityId : List.copyOf(transits.keySet())) {
            if (!tryContinueTransit(entityId)) {
                transits.remove(entityId);
                shownEntities.remove(entityId);
                message.addRemovedEntityIds(entityId);
            }
        }
    }

    /** Follows the entity's departures, and returns false if they end at a chunk that lacks it, or outside the view. */
    private boolean tryContinueTransit(long entityId) {
        Transit transit = requireNonNull(transits.get(entityId));
        var visitedIds = new HashSet<ResourceId>();
        while (true) {
            Cell cell = cells.get(transit.chunkId().value());
            if (cell == null || transit.position() == 0) {
                return false;
            }
            if (cell.entities == null || !cache.hasReached(cell.entry, transit.position())) {
                transits.put(entityId, transit);
                return true;
            }
            ResourceId targetId = cell.entities.findTargetChunk(entityId);
            if (targetId == null || !visitedIds.add(transit.chunkId())) {
                return false;
            }
            transit = new Transit(targetId, Math.max(transit.position(), cell.entry.getPosition()));
        }
    }

    private void reportCompletion(EntityUpdates.Builder message) {
        if (!isCompletionReported && loadingCells.isEmpty()) {
            isCompletionReported = true;
            message.setIsComplete(true);
        }
    }

    private EntityContainerView.Lookup lookUpEntity(long entityId, FrameBuilder frame) {
        PublicEntity shown = shownEntities.get(entityId);
        if (shown == null) {
            return new EntityContainerView.Lookup.Absent(!isCompletionReported);
        }
        Cell cell = cells.get(shown.chunkId().value());
        if (cell == null || cell.entities == null || !getEntities(cell).containsKey(entityId)) {
            return new EntityContainerView.Lookup.Pending();
        }
        frame.includePosition(cell.entry.getPosition());
        return new EntityContainerView.Lookup.Shown(
                shown.computePosition(service.getWorldTime().getTick()), cell.entities.findContainer(entityId));
    }

    /** With {@code hasHeldContainers}, every chunk is stale, because no listener reports the changes of slots. */
    private void reportStatuses(EntityUpdates.Builder message, boolean hasHeldContainers) {
        if (hasHeldContainers || seenFrontierChangeCount != frontier.getChangeCount()) {
            seenFrontierChangeCount = frontier.getChangeCount();
            cells.values().forEach(Cell::markUnchecked);
        }
        uncheckedCells.removeIf(cell -> {
            setStatus(cell, !hasHeldContainers && isCurrent(cell), message);
            cell.isUnchecked = !cell.isCurrent;
            return cell.isCurrent;
        });
    }

    /** A current chunk has exactly its own entities, so the client must have dropped those of its earlier connections. */
    private boolean isCurrent(Cell cell) {
        ResourceId chunkId = cell.entry.chunkId;
        return isCompletionReported
                && cell.entities != null
                && !cell.isChanged
                && !frontier.isStale(chunkId)
                && cache.isSettled(cell.entry)
                && (transits.isEmpty()
                        || transits.keySet().stream()
                                .noneMatch(entityId -> requireNonNull(shownEntities.get((long) entityId))
                                        .chunkId()
                                        .equals(chunkId)));
    }

    private static void setStatus(Cell cell, boolean isCurrent, EntityUpdates.Builder message) {
        ResourceId chunkId = cell.entry.chunkId;
        if (isCurrent && !cell.isCurrent) {
            message.addCurrentChunks(chunkId.getChunkX()).addCurrentChunks(chunkId.getChunkZ());
        } else if (!isCurrent && cell.isCurrent) {
            message.addStaleChunks(chunkId.getChunkX()).addStaleChunks(chunkId.getChunkZ());
        }
        cell.isCurrent = isCurrent;
    }

    private void releaseCell(Cell cell) {
        if (cell.entities != null) {
            cell.entities.removeListener(cell);
        }
        loadingCells.remove(cell);
        changedCells.remove(cell);
        uncheckedCells.remove(cell);
        cache.releaseEntry(cell.entry);
    }

    private static Long2ObjectMap<PublicEntity> getEntities(Cell cell) {
        return requireNonNull(cell.entities).getEntities();
    }
}
