package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.EntityHint;
import dev.wildhearth.world.undo.Reversal;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Finds the chunks of entities in the audit trail. It reads each range of an entity's history once. */
final class EntityLocator {
    /** Bounds the crossings that one read follows. */
    private static final int MAX_DEPARTURE_COUNT = 16;

    /** What a delta left of an entity in its chunk. In one batch, the highest shows where the entity is. */
    private enum Presence {
        DEPARTED,
        REMOVED,
        PRESENT
    }

    private static final class Trail {
        /** The chunks that name the entity at {@link #lastPosition}. */
        final Map<ResourceId, Presence> presences = new TreeMap<>();

        long lastPosition;

        /** The last one that the trail has. */
        Optional<Motion> motion = Optional.empty();

        long motionPosition;

        /** Whether the stored chunks were searched for the entity, and whether that has failed. */
        boolean isSearched;

        boolean isLost;

        Optional<Map.Entry<ResourceId, Presence>> findLastChunk() {
            return presences.entrySet().stream().max(Map.Entry.comparingByValue());
        }
    }

    private final Map<ResourceId, Trail> trails = new HashMap<>();
    private final long startPosition;

    /** The trails are known up to this position. */
    private long readPosition;

    private boolean isTrimmed;

    /** Each entity that is asked for must have a change at {@code startPosition} or later. */
    EntityLocator(long startPosition) {
        this.startPosition = startPosition;
        readPosition = startPosition - 1;
    }

    /** Reads the history of {@code entityIds}, and of all earlier ones, up to the end of {@code history}. */
    void locateEntities(History history, Collection<ResourceId> entityIds) {
        Set<ResourceId> newIds =
                entityIds.stream().filter(id -> !trails.containsKey(id)).collect(Collectors.toSet());
        readTrails(history, trails.keySet(), readPosition, history.endPosition());
        readPosition = history.endPosition();
        newIds.forEach(entityId -> trails.put(entityId, new Trail()));
        readTrails(history, newIds, startPosition - 1, readPosition);
        if (isTrimmed) {
            searchEntities(history.clients(), entityIds);
        }
    }

    /** Records the entities that {@code reversal} has removed. The trail has no steps of a preview. */
    void addReversal(EditEffect effect, Reversal reversal) {
        effect.locations().stream()
                .filter(change -> change.spawnsEntity() && !reversal.keepsLocation(change.location()))
                .forEach(change ->
                        getTrail(change.location().resourceId()).presences.replaceAll((_, _) -> Presence.REMOVED));
    }

    /** A worker reports each entity that it does not find as changed, but only the trail may be at fault. */
    Reversal reportLostEntities(Reversal reversal) {
        return new Reversal(
                reversal.editId(),
                reversal.changes(),
                reversal.usedClaims(),
                reversal.conflicts().stream()
                        .map(conflict -> conflict.kind() == Conflict.Kind.CHANGED_SINCE
                                        && conflict.location().resourceId().isEntity()
                                        && getTrail(conflict.location().resourceId()).isLost
                                ? Conflict.ofLocation(Conflict.Kind.NOT_RECORDED, conflict.location())
                                : conflict)
                        .toList());
    }

    /** Crossings are machine steps, which expire before the edits of players. */
    private void searchEntities(UndoClients clients, Collection<ResourceId> entityIds) {
        var origins = new HashMap<ResourceId, EntitySearch.Origin>();
        for (ResourceId entityId : entityIds) {
            Trail trail = getTrail(entityId);
            trail.findLastChunk()
                    .filter(last -> !trail.isSearched && last.getValue() != Presence.REMOVED)
                    .ifPresent(last -> origins.put(entityId, new EntitySearch.Origin(last.getKey(), trail.motion)));
        }
        Map<ResourceId, ResourceId> chunkIds = EntitySearch.findChunks(clients, origins);
        for (ResourceId entityId : origins.keySet()) {
            Trail trail = getTrail(entityId);
            ResourceId chunkId = chunkIds.get(entityId);
            trail.isSearched = true;
            trail.isLost = chunkId == null;
            if (chunkId != null) {
                trail.presences.clear();
                trail.presences.put(chunkId, Presence.PRESENT);
            }
        }
    }

    /** Requires {@link #locateEntities}. Returns nothing if retention has deleted the entity's history. */
    Optional<EntityHint> createHint(ResourceId entityId, long readVersion) {
        return getTrail(entityId)
                .findLastChunk()
                .map(last -> new EntityHint(
                        entityId.getEntityId(), last.getKey(), last.getValue() == Presence.REMOVED, readVersion));
    }

    /** Returns the present containers of those of {@code entityIds} that exist and have one. */
    Map<ResourceId, Container> readContainers(History history, UndoTarget target, Collection<ResourceId> entityIds) {
        locateEntities(history, entityIds);
        var containers = new HashMap<ResourceId, Container>();
        var chunkIds = new HashMap<ResourceId, ResourceId>();
        entityIds.forEach(entityId ->
                getTrail(entityId).findLastChunk().ifPresent(last -> chunkIds.put(entityId, last.getKey())));
        for (int count = 0; count <= MAX_DEPARTURE_COUNT && !chunkIds.isEmpty(); count++) {
            Map<ResourceId, List<ResourceId>> idsByChunk =
                    chunkIds.keySet().stream().collect(Collectors.groupingBy(chunkIds::get));
            chunkIds.clear();
            target.readResources(new TreeSet<>(idsByChunk.keySet()), resource -> {
                EntityTable entities = ((Chunk) resource).getEntities();
                for (ResourceId entityId : idsByChunk.getOrDefault(resource.getId(), List.of())) {
                    int key = entities.findKey(entityId.getEntityId());
                    EntityTable.Departure departure = entities.findDeparture(entityId.getEntityId());
                    if (key != EntityTable.NO_KEY) {
                        containers.compute(entityId, (_, _) -> resource.getContainer(key));
                    } else if (departure != null) {
                        chunkIds.put(entityId, departure.targetChunkId());
                    }
                }
            });
        }
        return containers;
    }

    private void readTrails(History history, Set<ResourceId> entityIds, long afterPosition, long endPosition) {
        if (entityIds.isEmpty() || afterPosition >= endPosition) {
            return;
        }
        AuditQuery query =
                AuditQuery.ofPositions(afterPosition, endPosition).withFilter(DeltaFilter.ALL.withResources(entityIds));
        AuditScan.Coverage coverage = history.scanRange(
                query,
                UndoProgress.Phase.TRACING,
                (editId, delta) -> delta.mutations().stream()
                        .map(EntityMutations::findEntityId)
                        .filter(entityId -> entityId != EntityMutations.NO_ID)
                        .distinct()
                        .map(ResourceId::ofEntity)
                        .filter(entityIds::contains)
                        .forEach(entityId -> addDelta(entityId, editId, delta)));
        isTrimmed |= coverage.trimmedPosition() > 0;
    }

    private Trail getTrail(ResourceId entityId) {
        return requireNonNull(trails.get(entityId));
    }

    /** Partitions arrive in any order, but the deltas of one chunk arrive in theirs. */
    private void addDelta(ResourceId entityId, EditId editId, ResourceDelta delta) {
        Trail trail = getTrail(entityId);
        if (editId.position() > trail.lastPosition) {
            trail.lastPosition = editId.position();
            trail.presences.clear();
        }
        if (editId.position() == trail.lastPosition) {
            trail.presences.put(delta.resourceId(), computePresence(entityId.getEntityId(), delta));
        }
        Set<Integer> keys = findEntityKeys(entityId.getEntityId(), delta);
        for (Mutation mutation : delta.mutations()) {
            if (editId.position() >= trail.motionPosition
                    && mutation instanceof Mutation.SetEntityMotion set
                    && keys.contains(set.entityKey())) {
                trail.motion = Optional.of(set.motion());
                trail.motionPosition = editId.position();
            }
        }
    }

    private static Set<Integer> findEntityKeys(long entityId, ResourceDelta delta) {
        return delta.mutations().stream()
                .filter(mutation -> EntityMutations.findEntityId(mutation) == entityId)
                .map(EntityMutations::findEntityKey)
                .collect(Collectors.toSet());
    }

    /** {@code delta} names the entity. */
    private static Presence computePresence(long entityId, ResourceDelta delta) {
        Set<Integer> keys = findEntityKeys(entityId, delta);
        for (Mutation mutation : delta.mutations().reversed()) {
            boolean namesEntity = EntityMutations.findEntityId(mutation) == entityId;
            if (namesEntity && mutation instanceof Mutation.SetEntityDeparture) {
                return Presence.DEPARTED;
            }
            if (mutation instanceof Mutation.SetEntity set && keys.contains(set.entityKey())) {
                return namesEntity ? Presence.PRESENT : Presence.REMOVED;
            }
        }
        return Presence.PRESENT;
    }
}
