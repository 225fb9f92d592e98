package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditEffect;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.EntityHint;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.Reversal;
import dev.wildhearth.world.undo.UndoKeys;
import dev.wildhearth.world.undo.UndoStep;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One undo or preview. It pauses the machines and block rules of the affected resources, and repeats passes over the
 * selected edits, newest first, until none reverts anything.
 */
final class UndoRun {
    /** Each kind runs only if those before it revert nothing more. */
    private enum Pass {
        /** Follows only the items that would be missing even if every selected edit were reverted. */
        WHOLE,
        /** Also follows items through the selected edits that were skipped. */
        THROUGH_SKIPPED_EDITS,
        /** Also reverts divisible edits as far as possible, which is final. */
        PARTIAL
    }

    /** A chunk leads to the entities that have left it for only 10 s. */
    private static final long MAX_HINT_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    private final UndoClients clients;
    private final UndoSelection selection;
    private final boolean isPreview;

    /** See {@link UndoStep}. They include the selected players. */
    private final Optional<List<Long>> confirmedPlayerIds;

    private final Consumer<UndoProgress> onProgress;

    private final UndoTarget target;
    private final StepSequence steps;
    private final UndoJournal journal = new UndoJournal();
    private final LaterChanges laterChanges;
    private final ErasedPlayers erasedPlayers;

    /** The last result for each selected edit. */
    private final Map<EditId, Reversal> reversals = new LinkedHashMap<>();

    /** The edits that no pass has reverted yet, in execution order. */
    private final Map<EditId, RecordedEdit> pendingEdits = new LinkedHashMap<>();

    /** See {@link ItemTracer.Plan}. Each edit has those of its last attempt. */
    private final Map<EditId, List<Claim>> purchases = new HashMap<>();

    /** The selected edits whose result in {@link #reversals} is an earlier command's. */
    private final Set<EditId> previouslyRevertedIds = new HashSet<>();

    private History history;
    private Optional<Long> trimmedUntilMillis = Optional.empty();
    private long previouslyRevertedEditCount;
    private long hintReadNanos;

    /** An edit before this position may have been reverted by a step that the audit trail no longer has. */
    private long journalTrimmedPosition;

    /** See {@link UndoClients#listDisputedPositions}. */
    private long[] disputedPositions = {};

    UndoRun(
            UndoClients clients,
            UndoSelection selection,
            boolean isPreview,
            Optional<List<Long>> confirmedPlayerIds,
            Consumer<UndoProgress> onProgress) {
        this.clients = clients;
        this.selection = selection;
        this.isPreview = isPreview;
        this.confirmedPlayerIds = confirmedPlayerIds.map(ids ->
                Stream.concat(ids.stream(), selection.getPlayerIds().stream()).toList());
        this.onProgress = onProgress;
        laterChanges = new LaterChanges(selection, journal);
        // The first step fails if any other follows this position, so the trail up to it names all reverted edits.
        UndoClients.JournalState journalState = clients.readJournalState();
        erasedPlayers = journalState.erasedPlayers();
        selection.requireUnerasedPlayers(erasedPlayers);
        history = new History(clients, journalState.position(), this::recordTrimming, onProgress);
        target = isPreview ? new PreviewWorld(clients, journalState.lastEntry(), journalState.position()) : clients;
        steps = new StepSequence(target, clients.drawRunId(), journalState.lastEntry(), onProgress);
    }

    UndoReport runPasses() {
        var edits = new ArrayList<>(EditFinder.findEdits(history, selection));
        new TimeBoundaries(history, selection.query()).requireConsistentClocks();
        edits.removeIf(edit -> edit.id().position() > selection.query().endPosition()
                && !edit.getCause().isMachineStep());
        if (!edits.isEmpty()) {
            readJournal(edits.getFirst().id().position());
        }
        disputedPositions = clients.listDisputedPositions();
        edits.forEach(this::addEdit);
        if (isPreview) {
            // Each read of further resources scans the audit trail since the start, so one read replaces many.
            target.readResources(listResourceIds(pendingEdits.values()), _ -> {});
        } else {
            // A step that was saved before the pause may have changed further resources.
            while (steps.pauseResources(listResourceIds(pendingEdits.values()), selection.createPauseScope(edits))) {
                List<RecordedEdit> machineSteps = findLastMachineSteps();
                machineSteps.forEach(this::addEdit);
                edits.addAll(machineSteps);
            }
        }
        revertPendingEdits();
        if (!isPreview) {
            // These include the resources that an interrupted command has paused for the same edits.
            steps.resumeResources(listResourceIds(edits), selection.createPauseScope(edits));
        }
        // These have no result, because nothing of them remains to be reverted.
        long cancelledEditCount =
                edits.stream().filter(edit -> !reversals.containsKey(edit.id())).count();
        return UndoReport.summarizeReversals(
                isPreview,
                edits.stream()
                        .map(RecordedEdit::id)
                        .map(reversals::get)
                        .filter(Objects::nonNull)
                        .toList(),
                previouslyRevertedIds,
                previouslyRevertedEditCount,
                cancelledEditCount,
                steps.getDebitedPlayerIds().stream()
                        .filter(id -> !selection.getPlayerIds().contains(id))
                        .toList(),
                edits.stream()
                        .map(RecordedEdit::id)
                        .map(reversals::get)
                        .filter(Objects::nonNull)
                        .filter(reversal -> !reversal.conflicts().isEmpty())
                        .flatMap(reversal -> purchases.getOrDefault(reversal.editId(), List.of()).stream())
                        .toList(),
                listStoppedMachines(edits),
                steps.getPausedResourceCount(),
                trimmedUntilMillis,
                erasedPlayers);
    }

    private void revertPendingEdits() {
        if (pendingEdits.isEmpty()) {
            return;
        }
        var locator = new EntityLocator(pendingEdits.keySet().iterator().next().position());
        Format1Claims.reconstructPaths(history, journal, selection);
        laterChanges.readChanges(history, pendingEdits);
        for (RecordedEdit edit : List.copyOf(pendingEdits.values())) {
            laterChanges.findUnrecordedLocation(edit).ifPresent(location -> skipUnrecordedEdit(edit, location));
        }
        previouslyRevertedEditCount += pendingEdits.values().stream()
                .map(laterChanges::computeEffect)
                .filter(effect ->
                        effect.hasChanges() && !journal.reduceEffect(effect).hasChanges())
                .count();
        boolean hasProgressed = true;
        while (hasProgressed) {
            hasProgressed = runPass(Pass.WHOLE, locator)
                    || runPass(Pass.THROUGH_SKIPPED_EDITS, locator)
                    || runPass(Pass.PARTIAL, locator);
        }
    }

    private void recordTrimming(long untilMillis) {
        trimmedUntilMillis = Optional.of(Math.max(untilMillis, trimmedUntilMillis.orElse(untilMillis)));
    }

    private void extendHistory() {
        history = new History(
                clients, Math.max(history.endPosition(), clients.fetchLogPosition()), this::recordTrimming, onProgress);
    }

    private void readJournal(long afterPosition) {
        AuditQuery query = AuditQuery.ofPositions(afterPosition, history.endPosition())
                .withFilter(DeltaFilter.ALL.withResources(List.of(JournalEntry.RESOURCE_ID)));
        journalTrimmedPosition = history.scanRange(query, UndoProgress.Phase.SEARCHING, (_, delta) -> {
                    for (Mutation mutation : delta.mutations()) {
                        if (mutation instanceof Mutation.SetCustomData(String key, byte[] value)
                                && key.equals(JournalEntry.DATA_KEY)) {
                            JournalEntry.decode(value).reversals().stream()
                                    .filter(Reversal::isApplied)
                                    .forEach(journal::addReversal);
                        }
                    }
                })
                .trimmedPosition();
    }

    private void addEdit(RecordedEdit edit) {
        Optional<Reversal> previous = journal.findReversal(edit.id());
        if (previous.isPresent()) {
            reversals.put(edit.id(), previous.get());
            previouslyRevertedIds.add(edit.id());
            previouslyRevertedEditCount++;
            return;
        }
        requireRunningPartitions(edit);
        if (edit.hasAllDeltas()
                && edit.hasOldValues()
                && edit.id().position() >= journalTrimmedPosition
                && !mayBeDiscarded(edit)) {
            pendingEdits.put(edit.id(), edit);
        } else {
            skipUnrecordedEdit(edit, edit.streamLocations().findFirst().orElseThrow());
        }
    }

    /**
     * A stopped partition may resume with {@code edit} intact. Skipping it would revert older edits first and follow their
     * items through it, which a later undo cannot correct.
     */
    private void requireRunningPartitions(RecordedEdit edit) {
        for (ResourceId resourceId : edit.streamStoredIds().toList()) {
            int partition = clients.getWorld().getPartition(resourceId);
            if (disputedPositions[partition] == UndoClients.STOPPED_PARTITION_POSITION) {
                throw new UndoException("a selected edit is in a stopped partition; check `world branches`, and run the"
                        + " command again once the partition has resumed: partition=" + partition);
            }
        }
    }

    private boolean mayBeDiscarded(RecordedEdit edit) {
        return edit.streamStoredIds()
                .anyMatch(id -> edit.id().position()
                        <= disputedPositions[clients.getWorld().getPartition(id)]);
    }

    private void skipUnrecordedEdit(RecordedEdit edit, Location location) {
        finishEdit(edit);
        reversals.put(
                edit.id(),
                Reversal.ofSkipped(edit.id(), List.of(Conflict.ofLocation(Conflict.Kind.NOT_RECORDED, location))));
    }

    /** What remains of {@code edit} becomes a later change for the older edits. */
    private void finishEdit(RecordedEdit edit) {
        if (pendingEdits.remove(edit.id()) != null) {
            edit.deltas().values().forEach(delta -> laterChanges.addDelta(edit.id(), delta));
        }
    }

    /** Returns whether the pass reverted anything. */
    private boolean runPass(Pass pass, EntityLocator locator) {
        boolean hasProgressed = false;
        List<EditEffect> effects = planPass(pass, locator).reversed();
        locateEntities(listEntityIds(effects), locator);
        for (Reversal reversal : steps.revertEffects(
                effects, confirmedPlayerIds, stepEffects -> listEntityHints(stepEffects, locator))) {
            reversals.put(reversal.editId(), reversal);
            if (reversal.isApplied()) {
                hasProgressed = true;
                journal.addReversal(reversal);
                finishEdit(requireNonNull(pendingEdits.get(reversal.editId())));
            }
        }
        return hasProgressed;
    }

    private void locateEntities(Set<ResourceId> entityIds, EntityLocator locator) {
        if (entityIds.isEmpty()) {
            return;
        }
        if (!isPreview) {
            extendHistory();
        }
        locator.locateEntities(history, entityIds);
        hintReadNanos = clients.getMonotonicNanos();
    }

    private List<EntityHint> listEntityHints(List<EditEffect> effects, EntityLocator locator) {
        Set<ResourceId> entityIds = listEntityIds(effects);
        if (!entityIds.isEmpty() && clients.getMonotonicNanos() - hintReadNanos > MAX_HINT_AGE_NANOS) {
            locateEntities(entityIds, locator);
        }
        return entityIds.stream()
                .flatMap(entityId -> locator.createHint(entityId, laterChanges.getReadVersion(entityId)).stream())
                .toList();
    }

    private static Set<ResourceId> listEntityIds(List<EditEffect> effects) {
        return effects.stream()
                .flatMap(effect -> effect.listEntityIds().stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Returns the effects in execution order. */
    private List<EditEffect> planPass(Pass pass, EntityLocator locator) {
        // An edit that changed nothing, or that claims have cancelled, gets no new result.
        pendingEdits.keySet().forEach(reversals::remove);
        pendingEdits.keySet().forEach(purchases::remove);
        List<EditEffect> effects = pendingEdits.values().stream()
                .map(edit -> journal.reduceEffect(laterChanges.computeEffect(edit))
                        .withAllowsPartialReversal(pass == Pass.PARTIAL))
                .filter(EditEffect::hasChanges)
                .toList();
        if (effects.isEmpty() || (pass == Pass.WHOLE && !selection.followsItems())) {
            return effects;
        }
        if (!isPreview) {
            extendHistory();
        }
        var log = new TransferLog(
                history,
                journal,
                target,
                locator,
                selection,
                effects.getFirst().id().position());
        ItemTracer.Plan plan = ItemTracer.addClaims(log, selection, pendingEdits, effects, pass == Pass.WHOLE);
        purchases.putAll(plan.purchases());
        return plan.effects();
    }

    private List<RecordedEdit> findLastMachineSteps() {
        UndoSelection laterEdits = selection.withAfterPosition(history.endPosition());
        extendHistory();
        return EditFinder.findEdits(history, laterEdits).stream()
                .filter(edit -> edit.getCause().isMachineStep())
                .toList();
    }

    private List<Location> listStoppedMachines(List<RecordedEdit> edits) {
        Map<ResourceId, List<Location>> locationsByChunk = edits.stream()
                .flatMap(edit -> selection.findStoppedMachine(edit).stream())
                .distinct()
                .collect(Collectors.groupingBy(Location::resourceId, TreeMap::new, Collectors.toList()));
        var locations = new ArrayList<Location>();
        target.readResources(
                locationsByChunk.keySet(),
                chunk -> requireNonNull(locationsByChunk.get(chunk.getId())).stream()
                        .filter(location -> !((Chunk) chunk)
                                .getBlockData()
                                .listKeys(location.blockIndex(), UndoKeys.MACHINE_STOP_PREFIX)
                                .isEmpty())
                        .forEach(locations::add));
        return locations;
    }

    private static Set<ResourceId> listResourceIds(Collection<RecordedEdit> edits) {
        return edits.stream().flatMap(RecordedEdit::streamStoredIds).collect(Collectors.toCollection(TreeSet::new));
    }
}
