package dev.wildhearth.engine;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Mutation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Ends a run with a {@link Mutation.SetEntityVersion} for each entity that it has changed, in each of its chunks. */
final class EntityVersioner {
    private record Address(Chunk chunk, int key) {}

    private record Occupancy(Address address, long entityId) {}

    private final WorkingSet workingSet;

    /** The length of the undo log after a crossing or stop. */
    private int unversionedCount;

    private long steppingEntityId = EntityMutations.NO_ID;

    EntityVersioner(WorkingSet workingSet) {
        this.workingSet = workingSet;
    }

    /** The mutations so far have only moved or stopped an entity as its motion required. */
    void excludeMutations() {
        unversionedCount = workingSet.getUndoLog().size();
    }

    /** The run is a step of {@code entityId}, so a new motion alone does not raise its version. */
    void excludeMotion(long entityId) {
        steppingEntityId = entityId;
    }

    /** {@code increment} is 0 for an undo step, and otherwise 1. */
    void addVersions(int increment) {
        var previousVersions = new LinkedHashMap<Occupancy, Long>();
        var changedIds = new HashSet<Long>();
        listChanges(previousVersions, changedIds);
        previousVersions.forEach((occupancy, version) -> {
            if (changedIds.contains(occupancy.entityId())) {
                workingSet.applyMutation(
                        occupancy.address().chunk(),
                        new Mutation.SetEntityVersion(
                                occupancy.address().key(), occupancy.entityId(), version + increment));
            }
        });
    }

    /** Reads the undo log backward, which shows the entity that had each key at the time of each mutation. */
    private void listChanges(Map<Occupancy, Long> previousVersions, Set<Long> changedIds) {
        var occupants = new HashMap<Address, Optional<EntityState>>();
        List<WorkingSet.UndoEntry> undoLog = workingSet.getUndoLog();
        for (int index = undoLog.size() - 1; index >= 0; index--) {
            Mutation.Reversible inverse = undoLog.get(index).inverse();
            int key = EntityMutations.findEntityKey(inverse);
            if (key == EntityTable.NO_KEY || !(undoLog.get(index).resource() instanceof Chunk chunk)) {
                continue;
            }
            var address = new Address(chunk, key);
            Optional<EntityState> occupant = occupants.computeIfAbsent(
                    address, _ -> Optional.ofNullable(chunk.getEntities().get(key)));
            if (inverse instanceof Mutation.SetEntity previous) {
                occupants.put(address, previous.entity());
                occupant = occupant.or(previous::entity);
            }
            if (occupant.isPresent()) {
                long entityId = occupant.get().id();
                previousVersions.putIfAbsent(
                        new Occupancy(address, entityId), occupant.get().version());
                if (index >= unversionedCount && !(entityId == steppingEntityId && isMotionOrTick(inverse))) {
                    changedIds.add(entityId);
                }
            }
        }
    }

    private static boolean isMotionOrTick(Mutation mutation) {
        return mutation instanceof Mutation.SetEntityMotion || mutation instanceof Mutation.SetEntityStepTick;
    }
}
