package dev.wildhearth.undo;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.EntityMutations;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Mutation.SetEntity;
import dev.wildhearth.world.Mutation.SetEntityMotion;
import dev.wildhearth.world.Mutation.SetEntityVersion;
import dev.wildhearth.world.OldValues;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditEffect.ValueChange;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Presents each entity as a resource of its own, with deltas and versions. A move between chunks cancels out in them, so
 * the rest of an undo follows an entity's data and items across any number of crossings.
 */
final class EntityDeltas {
    /** An edit's writes under one key of one chunk, in order. */
    private record Part(List<ValueChange> writes) {
        boolean hadEntityBefore() {
            return listEntityWrites().stream()
                    .limit(1)
                    .allMatch(write -> findState(write.oldValue()).isPresent());
        }

        boolean hasEntityAfter() {
            return listEntityWrites().reversed().stream()
                    .limit(1)
                    .allMatch(write -> findState(write.newValue()).isPresent());
        }

        List<ValueChange> listEntityWrites() {
            return writes.stream()
                    .filter(write -> write.newValue() instanceof SetEntity)
                    .toList();
        }
    }

    /** All that one edit did to one entity. */
    private static final class EntityChange {
        final List<Part> parts = new ArrayList<>(2);
        final ResourceDelta template;
        final long version;
        boolean isOwnStep;

        EntityChange(ResourceDelta template, long version) {
            this.template = template;
            this.version = version;
        }
    }

    private EntityDeltas() {}

    /** Returns whether {@code delta} contributes to the delta of an entity. */
    static boolean hasVersions(ResourceDelta delta) {
        return delta.mutations().stream().anyMatch(SetEntityVersion.class::isInstance);
    }

    /** Returns {@code delta} without the mutations of entities. */
    static ResourceDelta removeEntities(ResourceDelta delta) {
        if (delta.mutations().stream().noneMatch(EntityMutations::concernsEntity)) {
            return delta;
        }
        return createDelta(
                delta,
                delta.resourceId(),
                delta.version(),
                listWrites(delta).stream()
                        .filter(write -> !EntityMutations.concernsEntity(write.newValue()))
                        .toList());
    }

    /** Returns a delta for each entity that one edit changed. It is correct if {@code deltas} has all that name the entity. */
    static List<ResourceDelta> extractEntities(Collection<ResourceDelta> deltas) {
        var changesById = new LinkedHashMap<Long, EntityChange>();
        deltas.stream().filter(EntityDeltas::hasVersions).forEach(delta -> addParts(delta, changesById));
        var entityDeltas = new ArrayList<ResourceDelta>();
        changesById.forEach((entityId, change) -> entityDeltas.add(createDelta(
                change.template,
                ResourceId.ofEntity(entityId),
                change.version,
                mergeParts(change.parts).stream()
                        // An entity's own wandering is not reverted.
                        .filter(write -> !(change.isOwnStep && write.newValue() instanceof SetEntityMotion))
                        .toList())));
        return entityDeltas;
    }

    private static void addParts(ResourceDelta delta, Map<Long, EntityChange> changesById) {
        var writesByKey = new HashMap<Integer, List<ValueChange>>();
        for (ValueChange write : listWrites(delta)) {
            List<ValueChange> writes = writesByKey.computeIfAbsent(
                    EntityMutations.findEntityKey(write.newValue()), _ -> new ArrayList<>());
            if (write.newValue() instanceof SetEntityVersion set) {
                EntityChange change =
                        changesById.computeIfAbsent(set.entityId(), _ -> new EntityChange(delta, set.version()));
                change.isOwnStep |= writes.removeIf(other -> other.newValue() instanceof Mutation.SetEntityStepTick);
                change.parts.add(
                        new Part(writes.stream().map(EntityDeltas::replaceKey).toList()));
            } else {
                writes.add(write);
            }
        }
    }

    /** An entity's values are empty in each chunk before it arrives and after it leaves. */
    private static List<ValueChange> mergeParts(List<Part> parts) {
        if (parts.size() == 1 && parts.getFirst().listEntityWrites().isEmpty()) {
            return parts.getFirst().writes();
        }
        var values = new LinkedHashMap<Object, ValueChange>();
        for (Part part : parts) {
            boolean isSource = part.hadEntityBefore();
            boolean isTarget = part.hasEntityAfter();
            computeNetChanges(part)
                    .forEach((key, value) -> values.merge(
                            key,
                            value,
                            (other, _) -> new ValueChange(
                                    isSource ? value.oldValue() : other.oldValue(),
                                    isTarget ? value.newValue() : other.newValue())));
        }
        boolean existedBefore = parts.stream().anyMatch(Part::hadEntityBefore);
        boolean existsAfter = parts.stream().anyMatch(Part::hasEntityAfter);
        Optional<SetEntityMotion> oldMotion = values.values().stream()
                .map(ValueChange::oldValue)
                .filter(SetEntityMotion.class::isInstance)
                .map(SetEntityMotion.class::cast)
                .findFirst();
        return values.values().stream()
                .filter(value -> !value.hasNewValue(value.oldValue()))
                .filter(value -> (existedBefore && existsAfter) || !(value.newValue() instanceof SetEntityMotion))
                .map(value -> value.oldValue() instanceof SetEntity(int key, Optional<EntityState> state)
                        ? new ValueChange(
                                new SetEntity(
                                        key,
                                        state.map(entity -> entity.withMotion(
                                                oldMotion.orElseThrow().motion()))),
                                value.newValue())
                        : value)
                .toList();
    }

    /** An arrival or departure also counts as a write of the motion that the entity then has. */
    private static Map<Object, ValueChange> computeNetChanges(Part part) {
        var values = new LinkedHashMap<Object, ValueChange>();
        for (ValueChange write : part.writes()) {
            addWrite(write, values);
            findState(write.newValue())
                    .or(() -> findState(write.oldValue()))
                    .map(entity -> new SetEntityMotion(Location.ENTITY_KEY, entity.motion()))
                    .ifPresent(motion -> addWrite(new ValueChange(motion, motion), values));
        }
        return values;
    }

    private static void addWrite(ValueChange write, Map<Object, ValueChange> values) {
        values.merge(
                List.of(write.newValue().getClass(), DeltaEffects.identifyElement(write.newValue())),
                write,
                (first, last) -> new ValueChange(first.oldValue(), last.newValue()));
    }

    private static Optional<EntityState> findState(Mutation mutation) {
        return mutation instanceof SetEntity set ? set.entity() : Optional.empty();
    }

    private static ValueChange replaceKey(ValueChange write) {
        return new ValueChange(
                EntityMutations.replaceEntityKey(write.oldValue(), Location.ENTITY_KEY),
                EntityMutations.replaceEntityKey(write.newValue(), Location.ENTITY_KEY));
    }

    private static List<ValueChange> listWrites(ResourceDelta delta) {
        List<Mutation.Reversible> mutations = delta.listReversibleMutations();
        List<Mutation.Reversible> inverses = delta.decodeInverses();
        return IntStream.range(0, inverses.size())
                .mapToObj(index -> new ValueChange(inverses.get(index), mutations.get(index)))
                .toList();
    }

    private static ResourceDelta createDelta(
            ResourceDelta template, ResourceId resourceId, long version, List<ValueChange> writes) {
        List<Mutation> mutations =
                writes.stream().<Mutation>map(ValueChange::newValue).toList();
        byte[] oldValues = OldValues.encodeInverses(
                mutations, writes.stream().map(ValueChange::oldValue).toList(), new ByteWriter());
        return new ResourceDelta(resourceId, version, template.token(), template.cause(), mutations, oldValues);
    }
}
