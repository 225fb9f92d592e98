package dev.wildhearth.undo;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.undo.PassPlanner.Pass;
import dev.wildhearth.undo.TransferWalker.TransferKey;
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
import dev.wildhearth.world.undo.ReturnGuard;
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
 * selected edits, newest first, until none reverts anything. If a reversal could harm an older one, previews of the whole
 * result first find the {@link PlanConstraints}.
 */
final class UndoRun {
    /** A chunk leads to the entities that have left it for only 10 s. */
    private static final long MAX_HINT_AGE_NANOS = Duration.ofSeconds(2).toNanos();

    private final UndoClients clients;
    private final UndoSelection selection;
    private final boolean isPreview;

    private final UndoConfirmation confirmation;

    /** See {@link UndoStep}. They include the selected players. */
    private final Optional<List<Long>> confirmedPlayerIds;

    private final Consumer<UndoProgress> onProgress;

    private final UndoTarget target;
    private final StepSequence steps;
    private final UndoJournal journal = new UndoJournal();
    private final LaterChanges laterChanges;
    private final ErasedPlayers erasedPlayers;

    private final HolderDebits debits = new HolderDebits();
    private final KeptSessionEdits keptSessionEdits = new KeptSessionEdits();

    /** The selected edits, in execution order. */
    private final List<RecordedEdit> edits = new ArrayList<>();

    /** The last result for each selected edit. */
    private final Map<EditId, Reversal> reversals = new LinkedHashMap<>();

    /** The edits that no pass has reverted yet, in execution order. */
    private final Map<EditId, RecordedEdit> pendingEdits = new LinkedHashMap<>();

    /** See {@link PassPlanner.Plan}. Each edit has those of its last attempt. */
    private final Map<EditId, List<Claim>> purchases = new HashMap<>();

    /** The selected edits whose result in {@link #reversals} is an earlier command's. */
    private final Set<EditId> previouslyRevertedIds = new HashSet<>();

    private PlanConstraints constraints;
    private History history;
    private Optional<Long> trimmedUntilMillis = Optional.empty();
    private long previouslyRevertedEditCount;
    private long hintReadNanos;

    /** An edit before this position may have been reverted by a step that the audit trail no longer has. */
    private long journalTrimmedPosition;

    /** See {@link UndoClients#listDisputedPositions}. */
    private long[] disputedPositions = {};

    private UndoRun(
            UndoClients clients,
            UndoSelection selection,
            boolean isPreview,
            UndoConfirmation confirmation,
            PlanConstraints constraints,
            UndoClients.JournalState journalState,
            Consumer<UndoProgress> onProgress) {
        this.clients = clients;
        this.selection = selection;
        this.isPreview = isPreview;
        this.confirmation = confirmation;
        this.constraints = constraints;
        confirmedPlayerIds = confirmation
                .playerIds()
                .map(ids -> Stream.concat(ids.stream(), selection.getPlayerIds().stream())
                        .toList());
        this.onProgress = onProgress;
        laterChanges = new LaterChanges(selection, journal);
        // The first step fails if any other follows this position, so the trail up to it names all reverted edits.
        erasedPlayers = journalState.erasedPlayers();
        selection.requireUnerasedPlayers(erasedPlayers);
        history = new History(clients, journalState.position(), this::recordTrimming, onProgress);
        target = isPreview ? new PreviewWorld(clients, journalState.lastEntry(), journalState.position()) : clients;
        steps = new StepSequence(target, clients.drawRunId(), journalState.lastEntry(), onProgress);
    }

    /** Repeats the preview of one log position until the check of its result adds no constraint. */
    static UndoRun runPreview(UndoClients clients, UndoSelection selection, Consumer<UndoProgress> onProgress) {
        PlanConstraints constraints = PlanConstraints.NONE;
        UndoClients.JournalState journalState = clients.readJournalState();
        while (true) {
            var run = new UndoRun(
                    clients, selection, true, UndoConfirmation.UNLIMITED, constraints, journalState, onProgress);
            run.runPasses();
            if (run.constraints.equals(constraints)) {
                return run;
            }
            constraints = run.constraints;
        }
    }

    static UndoRun runUndo(
            UndoClients clients,
            UndoSelection selection,
            UndoConfirmation confirmation,
            Consumer<UndoProgress> onProgress) {
        var run = new UndoRun(
                clients, selection, false, confirmation, PlanConstraints.NONE, clients.readJournalState(), onProgress);
        run.runPasses();
        return run;
    }

    private void runPasses() {
        edits.addAll(EditFinder.findEdits(history, selection, keptSessionEdits::addEdit));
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
    }

    UndoReport createReport() {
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
                debits.listDebits(),
                edits.stream()
                        .map(RecordedEdit::id)
                        .map(reversals::get)
                        .filter(Objects::nonNull)
                        .filter(reversal -> !reversal.conflicts().isEmpty())
                        .flatMap(reversal -> purchases.getOrDefault(reversal.editId(), List.of()).stream())
                        .toList(),
                keptSessionEdits.listConflictingEdits(reversals.values()),
                listStoppedMachines(),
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
        if (pendingEdits.isEmpty()) {
            return;
        }
        previouslyRevertedEditCount += pendingEdits.values().stream()
                .map(laterChanges::computeEffect)
                .filter(effect ->
                        effect.hasChanges() && !journal.reduceEffect(effect).hasChanges())
                .count();
        var planner = new PassPlanner(selection, journal, laterChanges, target, locator, pendingEdits);
        List<RecordedEdit> recordedEdits = edits.stream()
                .filter(edit -> pendingEdits.containsKey(edit.id()) || previouslyRevertedIds.contains(edit.id()))
                .toList();
        planner.readRelatedEdits(history, recordedEdits);
        List<EditEffect> effects = planner.listOriginalEffects(recordedEdits);
        boolean needsCheck = PlanConstraints.needsCheck(effects, planner.getPayments());
        if (needsCheck && !isPreview) {
            constraints = previewRemainingEdits().constraints;
        }
        skipForbiddenEdits(planner);
        Set<TransferKey> ownHoldings =
                needsCheck && isPreview ? planner.listOwnRecordHoldings(history, effects) : Set.of();
        boolean hasProgressed = true;
        while (hasProgressed) {
            hasProgressed = Stream.of(Pass.values()).anyMatch(pass -> runPass(pass, planner, locator));
        }
        if (needsCheck && isPreview) {
            constraints = constraints.addViolations(
                    effects, reversals, ownHoldings, planner.getPayments(), steps.getDebitedPlayerIds());
        }
    }

    private UndoRun previewRemainingEdits() {
        return runPreview(
                clients, selection.withLastPosition(edits.getLast().id().position()), _ -> {});
    }

    /** Skips the edits whose reversal would restore erased data, take paid goods, or violate a constraint. */
    private void skipForbiddenEdits(PassPlanner planner) {
        planner.getPayments().keepPayments(constraints.keptPaymentIds());
        List<EditEffect> effects = planner.listPendingEffects();
        var erasedValues = ErasedValues.readValues(history.withoutTrimmingReports(), erasedPlayers, effects);
        for (EditEffect effect : effects) {
            Optional<Location> erasedLocation = erasedValues.findErasedLocation(effect);
            if (erasedLocation.isPresent()) {
                skipEdit(effect.id(), List.of(Conflict.ofLocation(Conflict.Kind.PLAYER_ERASED, erasedLocation.get())));
            } else if (constraints.skippedIds().contains(effect.id())
                    || planner.getPayments().isPaidDelivery(effect)) {
                skipEdit(effect.id(), listUnrepaidParts(effect));
            }
        }
    }

    private static List<Conflict> listUnrepaidParts(EditEffect effect) {
        return effect.items().isEmpty()
                ? List.of(Conflict.ofLocation(
                        Conflict.Kind.NOT_REPAID, effect.locations().getFirst().location()))
                : effect.listDeposits().stream()
                        .map(deposit ->
                                Conflict.ofItems(Conflict.Kind.NOT_REPAID, deposit.holding(), deposit.sumAddedCount()))
                        .toList();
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
        skipEdit(edit.id(), List.of(Conflict.ofLocation(Conflict.Kind.NOT_RECORDED, location)));
    }

    private void skipEdit(EditId editId, List<Conflict> conflicts) {
        finishEdit(editId);
        reversals.put(editId, Reversal.ofSkipped(editId, conflicts));
    }

    /** What remains of the edit becomes a later change for the older edits. */
    private void finishEdit(EditId editId) {
        RecordedEdit edit = pendingEdits.remove(editId);
        if (edit != null) {
            edit.deltas().values().forEach(delta -> laterChanges.addDelta(editId, delta));
        }
    }

    /** Returns whether the pass reverted anything, or the next plan differs for another reason. */
    private boolean runPass(Pass pass, PassPlanner planner, EntityLocator locator) {
        // An edit that changed nothing, or that claims have cancelled, gets no new result.
        pendingEdits.keySet().forEach(reversals::remove);
        pendingEdits.keySet().forEach(purchases::remove);
        List<EditEffect> pendingEffects = planner.listPendingEffects();
        if (pendingEffects.isEmpty()) {
            return false;
        }
        PassPlanner.Plan plan = planner.planPass(pass, getLatestHistory(), pendingEffects);
        requireConfirmedDebits(plan);
        purchases.putAll(plan.purchases());
        List<EditEffect> effects = plan.effects().reversed();
        locateEntities(listEntityIds(effects), locator);
        List<Reversal> results = steps.revertEffects(
                effects,
                confirmedPlayerIds,
                stepEffects -> listEntityHints(stepEffects, locator),
                stepEffects -> createGuards(planner, plan, stepEffects));
        boolean hasProgressed = results.size() < effects.size();
        for (int index = 0; index < results.size(); index++) {
            EditEffect effect = effects.get(index);
            Reversal reversal = results.get(index);
            reversals.put(effect.id(), locator.reportLostEntities(reversal));
            if (reversal.isApplied()) {
                hasProgressed = true;
                journal.addReversal(reversal);
                locator.addReversal(effect, reversal);
                debits.addReversal(effect, reversal, plan.claimOwnerIds());
                finishEdit(effect.id());
            } else {
                hasProgressed |= planner.recordSkip(effect, reversal);
            }
        }
        return hasProgressed;
    }

    /** A plan's claims bound what it takes. Only if they exceed the confirmation must a preview show how many it uses. */
    private void requireConfirmedDebits(PassPlanner.Plan plan) {
        var plannedDebits = new HolderDebits();
        plan.effects().forEach(effect -> plannedDebits.addClaims(effect.listClaims(), plan.claimOwnerIds()));
        if (!listExceedingPlayerIds(plannedDebits).isEmpty()) {
            List<Long> playerIds = listExceedingPlayerIds(previewRemainingEdits().debits);
            if (!playerIds.isEmpty()) {
                throw new UnconfirmedPlayersException(playerIds);
            }
        }
    }

    private List<Long> listExceedingPlayerIds(HolderDebits furtherDebits) {
        return confirmation.listExceedingPlayerIds(
                HolderDebits.sumDebits(debits, furtherDebits).listDebits());
    }

    /** Nobody edits a preview's world. Before its version, a cluster has only the command's own check. */
    private Optional<List<ReturnGuard>> createGuards(
            PassPlanner planner, PassPlanner.Plan plan, List<EditEffect> effects) {
        return isPreview
                ? Optional.of(List.of())
                : planner.createGuards(plan, effects, this::getLatestHistory)
                        .map(guards -> guards.isEmpty() || clients.getClusterVersion() >= ReturnGuard.CLUSTER_VERSION
                                ? guards
                                : List.of());
    }

    /** A preview's history ends at its start. */
    private History getLatestHistory() {
        if (!isPreview) {
            extendHistory();
        }
        return history;
    }

    private void locateEntities(Set<ResourceId> entityIds, EntityLocator locator) {
        if (entityIds.isEmpty()) {
            return;
        }
        locator.locateEntities(getLatestHistory(), entityIds);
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

    private List<RecordedEdit> findLastMachineSteps() {
        UndoSelection laterEdits = selection.withAfterPosition(history.endPosition());
        extendHistory();
        return EditFinder.findEdits(history, laterEdits, _ -> {}).stream()
                .filter(edit -> edit.getCause().isMachineStep())
                .toList();
    }

    private List<Location> listStoppedMachines() {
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
