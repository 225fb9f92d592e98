package dev.wildhearth.world;

/** Reads and replaces the entity that a mutation of a chunk names. */
public final class EntityMutations {
    /** The result of {@link #findEntityId} for a mutation without an id. */
    public static final long NO_ID = 0;

    private EntityMutations() {}

    /** Returns whether {@code mutation} changes an entity, its data, its container or its departure. */
    public static boolean concernsEntity(Mutation mutation) {
        return mutation instanceof Mutation.OfEntity || findEntityKey(mutation) != EntityTable.NO_KEY;
    }

    /** Returns the key of the entity that {@code mutation} changes, or {@link EntityTable#NO_KEY}. */
    public static int findEntityKey(Mutation mutation) {
        int key = switch (mutation) {
            case Mutation.SetSlot set -> set.containerKey();
            case Mutation.SetContainer set -> set.containerKey();
            case Mutation.SetEntity set -> set.entityKey();
            case Mutation.SetEntityMotion set -> set.entityKey();
            case Mutation.SetEntityData set -> set.entityKey();
            case Mutation.SetEntityStepTick set -> set.entityKey();
            case Mutation.SetEntityVersion set -> set.entityKey();
            default -> EntityTable.NO_KEY;
        };
        return EntityTable.isEntityKey(key) ? key : EntityTable.NO_KEY;
    }

    /** Returns the id of the entity whose arrival, departure or version {@code mutation} records, or {@link #NO_ID}. */
    public static long findEntityId(Mutation mutation) {
        return switch (mutation) {
            case Mutation.SetEntity set -> set.entity().map(EntityState::id).orElse(NO_ID);
            case Mutation.SetEntityDeparture set -> set.departure().isPresent() ? set.entityId() : NO_ID;
            case Mutation.SetEntityVersion set -> set.entityId();
            default -> NO_ID;
        };
    }

    /** {@code mutation} must have an entity's key. */
    public static Mutation.Reversible replaceEntityKey(Mutation.Reversible mutation, int key) {
        return switch (mutation) {
            case Mutation.SetSlot set -> new Mutation.SetSlot(key, set.slotIndex(), set.stack());
            case Mutation.SetContainer set -> new Mutation.SetContainer(key, set.spec());
            case Mutation.SetEntity set -> new Mutation.SetEntity(key, set.entity());
            case Mutation.SetEntityMotion set -> new Mutation.SetEntityMotion(key, set.motion());
            case Mutation.SetEntityData set -> new Mutation.SetEntityData(key, set.key(), set.value());
            case Mutation.SetEntityStepTick set -> new Mutation.SetEntityStepTick(key, set.tick());
            case Mutation.SetEntityVersion set -> new Mutation.SetEntityVersion(key, set.entityId(), set.version());
            default -> throw new IllegalArgumentException("mutation has no entity key: mutation=" + mutation);
        };
    }
}
