package dev.wildhearth.undo;

import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EntityHint;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.PassResults;
import dev.wildhearth.world.undo.PauseScope;
import dev.wildhearth.world.undo.ReturnGuard;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoOperation;
import dev.wildhearth.world.undo.UndoStep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/** Divides edits into consecutively numbered steps, and runs one step at a time. */
final class StepSequence {
    // A step takes further edits up to these sizes, which bound how long it occupies a worker and holds leases.
    private static final int MAX_EDIT_COUNT = 128;
    private static final int MAX_RESOURCE_COUNT = 48;
    private static final int MAX_CHANGE_COUNT = 2048;
    private static final int MAX_BYTES = 2 << 20;

    private static final Codec<EditEffect> EFFECT_CODEC = Codecs.derive(EditEffect.class);

    private final UndoTarget target;
    private final long runId;
    private final Consumer<UndoProgress> onProgress;
    private final Set<ResourceId> pausedIds = new TreeSet<>();
    private final Set<Long> debitedPlayerIds = new TreeSet<>();
    private long lastStepNumber;
    private UndoOperation operation;

    StepSequence(UndoTarget target, long runId, JournalEntry lastEntry, Consumer<UndoProgress> onProgress) {
        this.target = target;
        this.runId = runId;
        lastStepNumber = lastEntry.stepNumber();
        operation = lastEntry.operation();
        this.onProgress = onProgress;
    }

    /** Returns whether any of {@code resourceIds} was not paused yet. */
    boolean pauseResources(Set<ResourceId> resourceIds, PauseScope scope) {
        List<ResourceId> newIds =
                resourceIds.stream().filter(id -> !pausedIds.contains(id)).toList();
        pausedIds.addAll(newIds);
        setPauses(newIds, scope, true);
        return !newIds.isEmpty();
    }

    void resumeResources(Set<ResourceId> resourceIds, PauseScope scope) {
        pausedIds.removeAll(resourceIds);
        setPauses(List.copyOf(resourceIds), scope, false);
    }

    /** Ends all pauses. */
    void abortOperation() {
        var _ = acceptEntry(target.runStep(new UndoStep(
                        runId,
                        lastStepNumber + 1,
                        List.of(),
                        List.of(),
                        List.of(),
                        PauseScope.NONE,
                        true,
                        Optional.empty(),
                        List.of(),
                        List.of()))
                .orElseThrow(() -> new UndoException("a worker rejected the abort")));
    }

    /** Returns the resources that any command has paused, as of the last step. */
    long getPausedResourceCount() {
        return operation.pausedResourceCount();
    }

    /** Returns the players from whom the steps so far have taken items, in ascending order. */
    Set<Long> getDebitedPlayerIds() {
        return debitedPlayerIds;
    }

    /**
     * Returns the result for each of {@code effects}, which are in the order of their reversal. It omits the last ones if their plan is outdated.
     *
     * @param confirmedPlayerIds see {@link UndoStep}
     * @param hintFinder locates the entities of one step's effects
     * @param guardFinder returns the guards of one step's effects, or nothing if their plan is outdated
     */
    List<Reversal> revertEffects(
            List<EditEffect> effects,
            Optional<List<Long>> confirmedPlayerIds,
            Function<List<EditEffect>, List<EntityHint>> hintFinder,
            Function<List<EditEffect>, Optional<List<ReturnGuard>>> guardFinder) {
        var results = new PassResults();
        var reversals = new ArrayList<Reversal>();
        int maxEditCount = MAX_EDIT_COUNT;
        while (reversals.size() < effects.size()) {
            List<EditEffect> stepEffects = selectPrefix(effects.subList(
                            reversals.size(), Math.min(effects.size(), reversals.size() + maxEditCount)))
                    .stream()
                    .map(results::updateEffect)
                    .toList();
            Optional<List<ReturnGuard>> guards = guardFinder.apply(stepEffects);
            if (guards.isEmpty()) {
                break;
            }
            var step = new UndoStep(
                    runId,
                    lastStepNumber + 1,
                    stepEffects,
                    List.of(),
                    List.of(),
                    PauseScope.NONE,
                    false,
                    confirmedPlayerIds,
                    hintFinder.apply(stepEffects),
                    guards.get());
            JournalEntry entry = target.runStep(step).orElse(null);
            if (entry == null && stepEffects.size() > 1) {
                maxEditCount = stepEffects.size() / 2;
                continue;
            }
            // The entry may be that of a larger attempt with this number, which then began with the same edits.
            List<Reversal> stepReversals = entry == null ? skipEdit(stepEffects.getFirst()) : acceptEntry(entry);
            confirmedPlayerIds.ifPresent(this::requireConfirmedPlayers);
            for (Reversal reversal : stepReversals) {
                results.addResult(effects.get(reversals.size()), reversal);
                reversals.add(reversal);
            }
            // A smaller step has fewer guards that busy containers can fail.
            maxEditCount = stepReversals.isEmpty() ? Math.max(1, stepEffects.size() / 2) : MAX_EDIT_COUNT;
            onProgress.accept(new UndoProgress(UndoProgress.Phase.REVERTING, reversals.size(), effects.size()));
        }
        return reversals;
    }

    private void requireConfirmedPlayers(List<Long> confirmedPlayerIds) {
        var unconfirmedIds = new TreeSet<>(debitedPlayerIds);
        confirmedPlayerIds.forEach(unconfirmedIds::remove);
        if (!unconfirmedIds.isEmpty()) {
            throw new UnconfirmedPlayersException(List.copyOf(unconfirmedIds));
        }
    }

    private void setPauses(List<ResourceId> resourceIds, PauseScope scope, boolean isPaused) {
        if (resourceIds.isEmpty()) {
            return;
        }
        if (resourceIds.size() <= MAX_RESOURCE_COUNT) {
            Optional<JournalEntry> entry = target.runStep(new UndoStep(
                    runId,
                    lastStepNumber + 1,
                    List.of(),
                    isPaused ? resourceIds : List.of(),
                    isPaused ? List.of() : resourceIds,
                    scope,
                    false,
                    Optional.empty(),
                    List.of(),
                    List.of()));
            var _ = acceptEntry(entry.orElseGet(this::runEmptyStep));
            if (entry.isPresent()) {
                return;
            }
            if (resourceIds.size() == 1) {
                throw new UndoException("a worker rejected the change of a pause; check its log, and run the command"
                        + " again: resource_id=" + resourceIds.getFirst());
            }
        }
        setPauses(resourceIds.subList(0, resourceIds.size() / 2), scope, isPaused);
        setPauses(resourceIds.subList(resourceIds.size() / 2, resourceIds.size()), scope, isPaused);
    }

    private JournalEntry runEmptyStep() {
        return target.runStep(new UndoStep(runId, lastStepNumber + 1, List.of(), List.of(), List.of()))
                .orElseThrow(() -> new UndoException("a worker rejected an empty undo step"));
    }

    private List<Reversal> acceptEntry(JournalEntry entry) {
        if (entry.runId() != runId || entry.stepNumber() != lastStepNumber + 1) {
            throw new UndoException(
                    "another undo has saved a step; run this one again once that has ended: step_number="
                            + entry.stepNumber());
        }
        lastStepNumber++;
        operation = entry.operation();
        debitedPlayerIds.addAll(entry.debitedPlayerIds());
        return entry.reversals();
    }

    /** Saves an empty step, so that no delayed attempt at {@code effect} is taken for the next step. */
    private List<Reversal> skipEdit(EditEffect effect) {
        List<Reversal> reversals = acceptEntry(runEmptyStep());
        Location location = effect.locations().isEmpty()
                ? effect.items().getFirst().holding().getLocation()
                : effect.locations().getFirst().location();
        return reversals.isEmpty()
                ? List.of(Reversal.ofSkipped(
                        effect.id(), List.of(Conflict.ofLocation(Conflict.Kind.TOO_LARGE, location))))
                : reversals;
    }

    private static List<EditEffect> selectPrefix(List<EditEffect> effects) {
        var resourceIds = new HashSet<ResourceId>();
        int changeCount = 0;
        long byteCount = 0;
        for (int index = 0; index < effects.size(); index++) {
            EditEffect effect = effects.get(index);
            resourceIds.addAll(effect.listResourceIds());
            changeCount += effect.locations().size() + effect.items().size();
            for (Claim claim : effect.listClaims()) {
                resourceIds.add(claim.source().resourceId());
                changeCount += claim.path().size();
            }
            byteCount += EFFECT_CODEC.encode(effect).length;
            if (index > 0
                    && (resourceIds.size() > MAX_RESOURCE_COUNT
                            || changeCount > MAX_CHANGE_COUNT
                            || byteCount > MAX_BYTES)) {
                return effects.subList(0, index);
            }
        }
        return effects;
    }
}
