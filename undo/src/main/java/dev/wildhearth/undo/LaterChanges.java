package dev.wildhearth.undo;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.Location;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds which results of the selected edits other edits have overwritten, even if with an equal value. */
final class LaterChanges {
    // By location of a selected edit: the resource's version after the last such change.
    private final Map<Location, Long> writeVersions = new HashMap<>();
    private final Map<Location, Long> containerReplacementVersions = new HashMap<>();

    private final Set<Location> locations = new HashSet<>();
    private final UndoSelection selection;

    /** The first position at which the changes of {@link #locations} are not read yet. */
    private long unreadPosition = Long.MAX_VALUE;

    LaterChanges(UndoSelection selection) {
        this.selection = selection;
    }

    void addEdit(RecordedEdit edit) {
        edit.streamLocations().forEach(locations::add);
        unreadPosition = Math.min(unreadPosition, edit.id().position());
    }

    /** Returns the effects of {@code edits}, which have all been added, without those that changed nothing. */
    List<EditEffect> computeEffects(History history, List<RecordedEdit> edits) {
        if (!edits.isEmpty() && unreadPosition <= history.endPosition()) {
            history.readChanges(
                    locations.stream().map(Location::resourceId).collect(Collectors.toSet()),
                    unreadPosition,
                    (_, delta) -> addDelta(delta));
            unreadPosition = history.endPosition() + 1;
        }
        return edits.stream()
                .map(this::computeEffect)
                .filter(effect ->
                        !effect.locations().isEmpty() || !effect.items().isEmpty())
                .toList();
    }

    private void addDelta(ResourceDelta delta) {
        Predicate<Mutation> isRelevant = mutation -> mutation instanceof Mutation.Reversible reversible
                && !(mutation instanceof Mutation.SetSlot)
                && selection.revertsMutation(mutation)
                && locations.contains(Location.of(delta.resourceId(), reversible));
        if (delta.mutations().stream().anyMatch(isRelevant)) {
            DeltaEffects.computeEffects(delta, isRelevant).locations().forEach((location, values) -> {
                writeVersions.put(location, delta.version());
                if (values.stream().anyMatch(LaterChanges::createsOrRemovesContainer)) {
                    containerReplacementVersions.put(location, delta.version());
                }
            });
        }
    }

    private static boolean createsOrRemovesContainer(EditEffect.ValueChange value) {
        return value.oldValue() instanceof Mutation.SetContainer before
                && value.newValue() instanceof Mutation.SetContainer after
                && before.spec().isPresent() != after.spec().isPresent();
    }

    EditEffect computeEffect(RecordedEdit edit) {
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
