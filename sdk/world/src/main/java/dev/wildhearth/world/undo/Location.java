package dev.wildhearth.world.undo;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityTable;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NamedResource;
import dev.wildhearth.world.ResourceId;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What is restored as a whole: a block with its container, machine and data, an entity with its container and data, an
 * entity's motion, an inventory's size, or a custom data entry. An undo names an entity by {@link ResourceId#ofEntity} and
 * {@link #ENTITY_KEY}, whichever chunk stores it.
 */
public record Location(ResourceId resourceId, int blockIndex, Optional<String> dataKey) {
    public static final int ENTITY_KEY = EntityTable.FIRST_KEY;

    private static final Optional<String> MOTION_KEY = Optional.of("motion");

    public static Location ofBlock(ResourceId resourceId, int blockIndex) {
        return new Location(resourceId, blockIndex, Optional.empty());
    }

    public static Location of(ResourceId resourceId, Mutation.Reversible mutation) {
        return switch (mutation) {
            case Mutation.SetBlock set -> ofBlock(resourceId, set.blockIndex());
            case Mutation.SetSlot set -> ofBlock(resourceId, set.containerKey());
            case Mutation.SetContainer set -> ofBlock(resourceId, set.containerKey());
            case Mutation.SetMachine set -> ofBlock(resourceId, set.blockIndex());
            case Mutation.SetBlockData set -> ofBlock(resourceId, set.blockIndex());
            case Mutation.SetBlockUpdate set -> ofBlock(resourceId, set.blockIndex());
            case Mutation.SetEntity set -> ofBlock(resourceId, set.entityKey());
            case Mutation.SetEntityData set -> ofBlock(resourceId, set.entityKey());
            case Mutation.SetEntityMotion set -> new Location(resourceId, set.entityKey(), MOTION_KEY);
            case Mutation.SetEntityVersion set -> ofBlock(resourceId, set.entityKey());
            case Mutation.SetEntityStepTick set -> ofBlock(resourceId, set.entityKey());
            case Mutation.SetEntityDeparture set ->
                new Location(resourceId, 0, Optional.of("wildhearth/departure/" + set.entityId()));
            case Mutation.SetCustomData set
            when set.key().startsWith(UndoKeys.MACHINE_CHARGE_PREFIX) ->
                ofBlock(resourceId, Integer.parseInt(set.key().substring(UndoKeys.MACHINE_CHARGE_PREFIX.length())));
            case Mutation.SetCustomData set -> new Location(resourceId, 0, Optional.of(set.key()));
        };
    }

    public boolean isEntityMotion() {
        return EntityTable.isEntityKey(blockIndex) && dataKey.isPresent();
    }

    /** Returns this location and, in a named record, that of the name. A write of the name replaces the whole record. */
    public Stream<Location> streamWithRecordName() {
        return resourceId.isNamedRecord()
                ? Stream.of(this, new Location(resourceId, 0, Optional.of(NamedResource.NAME_KEY)))
                : Stream.of(this);
    }

    @Override
    public String toString() {
        if (isEntityMotion()) {
            return resourceId + " motion";
        }
        if (dataKey.isPresent()) {
            return resourceId + " key=" + dataKey.get();
        }
        if (resourceId.isChunk() && EntityTable.isEntityKey(blockIndex)) {
            return resourceId + " entity_key=" + blockIndex;
        }
        return resourceId.isChunk()
                ? "block" + BlockPosition.ofBlockIndex(resourceId, blockIndex)
                : resourceId.toString();
    }
}
