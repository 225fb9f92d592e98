package dev.wildhearth.undo;

import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.UndoKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds which results of the selected edits other edits have overwritten, even if with an equal value. */
final class LaterChanges {
    // By location of a selected edit: the resource's version after the last such change.
    private final Map<Location, Long> writeVersions = new HashMap<>();
    private final Map<Location, Long> containerReplacementVersions = new HashMap<>();

    /** By resource: the highest version whose change retention may have deleted. */
    private final Map<ResourceId, Long> lostVersions = new HashMap<>();

    /** By entity: the last version that was read. */
    private final Map<ResourceId, Long> readVersions = new HashMap<>();

    private final ImportedBoxes importedBoxes = new ImportedBoxes();
    private final ExpiredStepWrites expiredSteps = new ExpiredStepWrites();

    private final Set<Location> locations = new HashSet<>();
    private final UndoSelection selection;
    private final UndoJournal journal;

    LaterChanges(UndoSelection selection, UndoJournal journal) {
        this.selection = selection;
        this.journal = journal;
    }

    /** Reads the writes of other edits than {@code edits}, which is in execution order and not empty. */
    void readChanges(History history, Map<EditId, RecordedEdit> edits) {
        edits.values().stream()
                .flatMap(RecordedEdit::streamLocations)
                .flatMap(Location::streamWithRecordName)
                .forEach(locations::add);
        long startPosition = edits.keySet().iterator().next().position();
        lostVersions.putAll(history.readChanges(
                locations.stream().map(Location::resourceId).collect(Collectors.toSet()),
                startPosition,
                (editId, delta) -> {
                    if (delta.resourceId().isEntity()) {
                        readVersions.put(delta.resourceId(), delta.version());
                    }
                    if (!edits.containsKey(editId)) {
                        addDelta(editId, delta);
                    }
                }));
        importedBoxes.readReceipts(history.clients(), lostVersions);
        expiredSteps.readRecords(history, lostVersions.keySet(), startPosition);
    }

    /** Returns the version of an entity up to which its writes are known, or 0 if no selected edit changed it. */
    long getReadVersion(ResourceId entityId) {
        return readVersions.getOrDefault(entityId, 0L);
    }

    /** Adds the writes of {@code delta} that no undo has reverted. */
    void addDelta(EditId editId, ResourceDelta delta) {
        importedBoxes.addDelta(delta);
        Predicate<Mutation> isRelevant = mutation -> mutation instanceof Mutation.Reversible reversible
                && !(mutation instanceof Mutation.SetSlot)
                && selection.revertsMutation(mutation)
                && locations.contains(Location.of(delta.resourceId(), reversible))
                && journal.keepsLocation(editId, Location.of(delta.resourceId(), reversible));
        if (delta.mutations().stream().anyMatch(isRelevant)) {
            DeltaEffects.computeEffects(delta, isRelevant).locations().forEach((location, values) -> {
                writeVersions.merge(location, delta.version(), Math::max);
                if (new EditEffect.LocationChange(location, values, false).replacesContainer()) {
                    containerReplacementVersions.merge(location, delta.version(), Math::max);
                }
            });
        }
    }

    /**
     * Returns a location of {@code edit} that a deleted change may have written. A removed block returns only in place of
     * air, and items only to a container, so for those only an import matters.
     */
    Optional<Location> findUnrecordedLocation(RecordedEdit edit) {
        if (lostVersions.isEmpty()) {
            return Optional.empty();
        }
        EditEffect effect = computeEffect(edit);
        return Stream.concat(
                        effect.locations().stream()
                                .filter(change -> change.changesValue()
                                        && (!change.isRemoval() || importedBoxes.mayBeImported(change.location())))
                                .map(EditEffect.LocationChange::location),
                        effect.items().stream()
                                .map(change -> change.holding().getLocation())
                                .filter(importedBoxes::mayBeReplaced))
                .filter(location ->
                        lostVersions.getOrDefault(location.resourceId(), 0L) > edit.getVersion(location.resourceId()))
                .filter(location -> expiredSteps.mayBeWrittenAfter(location, edit))
                .findFirst();
    }

    EditEffect computeEffect(RecordedEdit edit) {
        var effect = new EditEffect(
                edit.id(),
                edit.getCause().getAuthorId(),
                new ArrayList<>(0),
                new ArrayList<>(0),
                selection.findStoppedMachine(edit),
                false);
        for (ResourceDelta delta : edit.deltas().values()) {
            DeltaEffects effects = DeltaEffects.computeEffects(
                    delta, mutation -> selection.revertsMutation(mutation) || UndoKeys.isMachineStop(mutation));
            effects.locations()
                    .forEach((location, values) -> effect.locations()
                            .add(new EditEffect.LocationChange(
                                    location, values, isWrittenAfter(location, delta.version()))));
            effects.items()
                    .forEach((holding, slots) -> effect.items()
                            .add(new EditEffect.ItemChange(
                                    holding,
                                    slots,
                                    isReplacedAfter(holding.getLocation(), delta.version()),
                                    0,
                                    List.of())));
        }
        return effect;
    }

    private boolean isReplacedAfter(Location container, long version) {
        return containerReplacementVersions.getOrDefault(container, 0L) > version
                || importedBoxes.isImportedAfter(container, version);
    }

    private boolean isWrittenAfter(Location location, long version) {
        return importedBoxes.isImportedAfter(location, version)
                || location.streamWithRecordName()
                        .anyMatch(written -> writeVersions.getOrDefault(written, 0L) > version);
    }
}
