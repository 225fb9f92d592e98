package dev.wildhearth.engine;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.ItemChange;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.EditEffect.ValueChange;
import dev.wildhearth.world.undo.EntityHint;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.Reversal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Translates one reversal between the two names of an entity. The command and the journal name it by its id, which is
 * constant. The reverters need the chunk and key that store it now, or that a removed entity would get.
 */
final class EntityResolver {
    private final WorkingSet workingSet;
    private final Map<Long, EntityHint> hintsById;
    private final Map<Location, Location> storedLocations = new HashMap<>();
    private final Map<Location, Location> entityLocations = new HashMap<>();

    /** The entities that an edit has changed since the command read their history. */
    private final Set<ResourceId> changedIds = new HashSet<>();

    EntityResolver(WorkingSet workingSet, Map<Long, EntityHint> hintsById) {
        this.workingSet = workingSet;
        this.hintsById = hintsById;
    }

    /** {@code reverter} gets and returns stored locations. An edit whose entity is not found is skipped, which is not final. */
    Optional<Reversal> revertEffect(EditEffect effect, Function<EditEffect, Optional<Reversal>> reverter) {
        List<ResourceId> entityIds = effect.listEntityIds();
        if (entityIds.isEmpty()) {
            return reverter.apply(effect);
        }
        for (ResourceId entityId : entityIds) {
            if (!tryResolveEntity(entityId, effect.listResourceIds().contains(entityId))) {
                Location location = Location.ofBlock(entityId, Location.ENTITY_KEY);
                return Optional.of(Reversal.ofSkipped(
                        effect.id(), List.of(Conflict.ofLocation(Conflict.Kind.CHANGED_SINCE, location))));
            }
        }
        return reverter.apply(mapEffect(effect)).map(this::unmapReversal);
    }

    /** Returns nothing if {@code location} is that of an entity which is not found. */
    Optional<Location> findStoredLocation(Location location) {
        return !location.resourceId().isEntity() || tryResolveEntity(location.resourceId(), true)
                ? Optional.of(mapLocation(location, storedLocations))
                : Optional.empty();
    }

    /** The source of a claim is not {@code isRequired}: the reversal of a newer edit may have removed it. */
    private boolean tryResolveEntity(ResourceId entityId, boolean isRequired) {
        EntityHint hint = hintsById.get(entityId.getEntityId());
        if (hint == null) {
            return false;
        }
        EntityOperations.Entry entry = workingSet.getEntities().traceEntry(hint.entityId(), hint.chunkId());
        if (entry == null && isRequired && !hint.isRemoved()) {
            return false;
        }
        if (entry != null && entry.getState().version() > hint.readVersion()) {
            changedIds.add(entityId);
        }
        Location stored = entry == null
                ? selectFreeLocation(hint)
                : Location.ofBlock(entry.chunk().getId(), entry.key());
        storedLocations.put(Location.ofBlock(entityId, Location.ENTITY_KEY), stored);
        entityLocations.put(stored, Location.ofBlock(entityId, Location.ENTITY_KEY));
        return true;
    }

    private Location selectFreeLocation(EntityHint hint) {
        var chunk = (Chunk) workingSet.getResource(hint.chunkId(), false);
        int key = chunk.getEntities()
                .selectFreeKey(
                        hint.entityId(),
                        freeKey -> entityLocations.containsKey(Location.ofBlock(chunk.getId(), freeKey)));
        return Location.ofBlock(chunk.getId(), key);
    }

    private EditEffect mapEffect(EditEffect effect) {
        return new EditEffect(
                effect.id(),
                effect.authorId(),
                effect.locations().stream().map(this::mapLocationChange).toList(),
                effect.items().stream().map(this::mapItemChange).toList(),
                effect.stoppedMachine(),
                effect.allowsPartialReversal());
    }

    private LocationChange mapLocationChange(LocationChange change) {
        ResourceId resourceId = change.location().resourceId();
        if (!resourceId.isEntity()) {
            return change;
        }
        Location stored = mapLocation(change.location(), storedLocations);
        List<ValueChange> values = change.values().stream()
                .map(value -> new ValueChange(
                        EntityMutations.replaceEntityKey(value.oldValue(), stored.blockIndex()),
                        EntityMutations.replaceEntityKey(value.newValue(), stored.blockIndex())))
                .toList();
        return new LocationChange(stored, values, change.isOverwritten() || changedIds.contains(resourceId));
    }

    private ItemChange mapItemChange(ItemChange change) {
        return new ItemChange(
                mapHolding(change.holding(), storedLocations),
                change.slots(),
                change.isContainerReplaced(),
                change.reservedCount(),
                mapClaims(change.claims(), storedLocations));
    }

    private Reversal unmapReversal(Reversal reversal) {
        List<Conflict> conflicts = reversal.conflicts().stream()
                .map(conflict -> new Conflict(
                        conflict.kind(),
                        mapLocation(conflict.location(), entityLocations),
                        conflict.item(),
                        conflict.itemCount()))
                .toList();
        return new Reversal(
                reversal.editId(), reversal.changes(), mapClaims(reversal.usedClaims(), entityLocations), conflicts);
    }

    /** A path is only stored, and so keeps the ids. */
    private static List<Claim> mapClaims(List<Claim> claims, Map<Location, Location> mapping) {
        return claims.stream()
                .map(claim -> new Claim(
                        mapHolding(claim.holding(), mapping),
                        mapHolding(claim.source(), mapping),
                        claim.count(),
                        claim.path()))
                .toList();
    }

    private static Holding mapHolding(Holding holding, Map<Location, Location> mapping) {
        return Holding.of(mapLocation(holding.getLocation(), mapping), holding.item());
    }

    private static Location mapLocation(Location location, Map<Location, Location> mapping) {
        Location mapped = mapping.get(Location.ofBlock(location.resourceId(), location.blockIndex()));
        return mapped == null ? location : new Location(mapped.resourceId(), mapped.blockIndex(), location.dataKey());
    }
}
