package dev.wildhearth.undo;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds which results of the selected edits other edits have overwritten, even if with an equal value. */
final class LaterChanges {
    // By location of a selected edit: the resource's version after the last such change.
    private final Map<Location, Long> writeVersions = new HashMap<>();
    private final Map<Location, Long> containerReplacementVersions = new HashMap<>();

    private LaterChanges() {}

    /** Returns the effects of {@code edits}, which are in execution order, without those that changed nothing. */
    static List<EditEffect> computeEffects(History history, List<RecordedEdit> edits, UndoSelection selection) {
        if (edits.isEmpty()) {
            return List.of();
        }
        var changes = new LaterChanges();
        Set<Location> locations =
                edits.stream().flatMap(RecordedEdit::streamLocations).collect(Collectors.toSet());
        history.readChanges(
                locations.stream().map(Location::resourceId).collect(Collectors.toSet()),
                edits.getFirst().id().position(),
                (_, delta) -> changes.addDelta(delta, locations, selection));
        return edits.stream()
                .map(edit -> changes.computeEffect(edit, selection))
                .filter(effect ->
                        !effect.locations().isEmpty() || !effect.items().isEmpty())
                .toList();
    }

    private void addDelta(ResourceDelta delta, Set<Location> locations, UndoSelection selection) {
        DeltaEffects.computeEffects(
                        delta,
                        mutation -> !(mutation instanceof Mutation.SetSlot) && selection.revertsMutation(mutation))
                .locations()
                .forEach((location, values) -> {
                    if (locations.contains(location)) {
                        writeVersions.put(location, delta.version());
                        if (values.stream().anyMatch(LaterChanges::createsOrRemovesContainer)) {
                            containerReplacementVersions.put(location, delta.version());
                        }
                    }
                });
    }

    private static boolean createsOrRemovesContainer(EditEffect.ValueChange value) {
        return value.oldValue() instanceof Mutation.SetContainer before
                && value.newValue() instanceof Mutation.SetContainer after
                && before.spec().isPresent() != after.spec().isPresent();
    }

    private EditEffect computeEffect(RecordedEdit edit, UndoSelection selection) {
        var effect = new EditEffect(edit.id(), new ArrayList<>(0), new ArrayList<>(0));
        for (ResourceDelta delta : edit.deltas().values()) {
            DeltaEffects effects = DeltaEffects.computeEffects(delta, selection::revertsMutation);
            effects.locations()
                    .forEach((location, values) -> effect.locations()
                            .add(new EditEffect.LocationChange(
                                    location, values, writeVersions.getOrDefault(location, 0L) > delta.version())));
            effects.items()
                    .forEach((holding, slots) -> effect.items()
                            .add(new EditEffect.ItemChange(
                                    holding,
                                    slots,
                                    containerReplacementVersions.getOrDefault(holding.getLocation(), 0L)
                                            > delta.version())));
        }
        return effect;
    }
}
