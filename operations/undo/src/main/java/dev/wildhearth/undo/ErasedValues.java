package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.RuleValue;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditEffect.LocationChange;
import dev.wildhearth.world.undo.Location;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the reversals that would restore an erased player's value where no erase rule could have prevented it: in the data of an
 * entity, or in the configuration of a machine. Both may have been removed at the time of the erasure.
 */
final class ErasedValues {
    private record Value(Location location, String key, ByteBuffer bytes) {}

    private final Set<Value> restoredValues = new HashSet<>();
    private final Set<Value> erasedValues = new HashSet<>();
    private final Set<Value> recordedValues = new HashSet<>();
    private long lastErasurePosition;

    /** It reads the whole trail of the resources whose values {@code effects} restore, but only if a player was erased. */
    static ErasedValues readValues(History history, ErasedPlayers erasedPlayers, List<EditEffect> effects) {
        var values = new ErasedValues();
        if (!erasedPlayers.playerIds().isEmpty()) {
            effects.stream().flatMap(ErasedValues::streamOldValues).forEach(values.restoredValues::add);
        }
        if (!values.restoredValues.isEmpty()) {
            values.readWrites(history, erasedPlayers, effects.getFirst().id().position());
        }
        return values;
    }

    /** An entity's value whose writer the trail no longer names counts as erased if any erasure has followed the edit. */
    Optional<Location> findErasedLocation(EditEffect effect) {
        return streamOldValues(effect)
                .filter(value -> erasedValues.contains(value)
                        || (value.location().resourceId().isEntity()
                                && !recordedValues.contains(value)
                                && effect.id().position() <= lastErasurePosition))
                .map(Value::location)
                .findFirst();
    }

    private void readWrites(History history, ErasedPlayers erasedPlayers, long firstPosition) {
        history.readChanges(
                restoredValues.stream()
                        .map(value -> value.location().resourceId())
                        .collect(Collectors.toSet()),
                1,
                (_, delta) -> delta.listReversibleMutations().stream()
                        .flatMap(mutation -> findValue(Location.of(delta.resourceId(), mutation), mutation).stream())
                        .filter(restoredValues::contains)
                        .forEach((erasedPlayers.hidesDelta(delta) ? erasedValues : recordedValues)::add));
        history.scanRange(
                AuditQuery.ofPositions(firstPosition - 1, history.endPosition())
                        .withFilter(DeltaFilter.ALL.withRules(List.of(ResourceDelta.Cause.ERASURE_RULE_ID))),
                UndoProgress.Phase.TRACING,
                (editId, _) -> lastErasurePosition = Math.max(lastErasurePosition, editId.position()));
    }

    private static Stream<Value> streamOldValues(EditEffect effect) {
        return effect.locations().stream()
                .filter(LocationChange::changesValue)
                .flatMap(change -> change.values().stream()
                        .flatMap(value -> findValue(change.location(), value.oldValue()).stream()));
    }

    private static Optional<Value> findValue(Location location, Mutation.Reversible mutation) {
        return RuleValue.findIn(mutation)
                .filter(value -> value.bytes().length > 0
                        && (mutation instanceof Mutation.SetEntityData || mutation instanceof Mutation.SetMachine))
                .map(value -> new Value(location, value.key(), ByteBuffer.wrap(value.bytes())));
    }
}
