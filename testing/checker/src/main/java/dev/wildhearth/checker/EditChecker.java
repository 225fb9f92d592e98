package dev.wildhearth.checker;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.EditStatus;
import dev.wildhearth.checker.format.Location;
import dev.wildhearth.checker.format.SentEdit;
import dev.wildhearth.checker.format.StorageRecord.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Joins the requests and the stored effects of the edits in one bucket, and judges each edit. */
final class EditChecker {
    /** A player's edit has no {@code position}, so that a second application at another position joins the first. */
    record EditKey(long playerId, long sequenceNumber, long position) {
        static EditKey of(SentEdit edit) {
            return new EditKey(edit.playerId(), edit.sequenceNumber(), 0);
        }

        static EditKey of(Commit commit) {
            boolean isRequest = commit.playerId() != 0 && commit.sequenceNumber() != 0;
            return new EditKey(commit.playerId(), commit.sequenceNumber(), isRequest ? 0 : commit.position());
        }

        int selectBucket(int bucketCount) {
            return (int) ((computeHash() >>> Integer.SIZE) % bucketCount);
        }

        /** The default hash of a record collides often for small consecutive components. */
        @Override
        public int hashCode() {
            return (int) computeHash();
        }

        private long computeHash() {
            return Digests.combineHash(Digests.combineHash(playerId, sequenceNumber), position);
        }
    }

    /** Two client instances may use one sequence number, if the first never learned its edit's outcome. */
    private record EditEvidence(List<SentEdit> requests, List<Effect> effects) {}

    private static final int IMPORT_RULE_ID = 997;
    private static final String TELEPORT_KEY = "wildhearth/teleport";

    private final CheckContext context;
    private final Findings findings;
    private final boolean hasAllRequests;
    private final boolean hasLandClaims;
    private final Map<EditKey, EditEvidence> edits = new LinkedHashMap<>();
    private final ItemCensus census = new ItemCensus();
    private final Map<String, Long> statistics = new HashMap<>();

    /** Without {@code hasAllRequests}, a stored edit that no history contains is no violation, and is not explained. */
    EditChecker(CheckContext context, boolean hasAllRequests, boolean hasLandClaims) {
        this.hasLandClaims = hasLandClaims;
        this.hasAllRequests = hasAllRequests;
        this.context = context;
        findings = context.findings();
    }

    void addRequest(SentEdit request) {
        getEvidence(EditKey.of(request)).requests().add(request);
    }

    void addEffect(Effect effect) {
        getEvidence(EditKey.of(effect.commit())).effects().add(effect);
    }

    void checkEdits() {
        edits.forEach((key, evidence) -> {
            List<Effect> effects = evidence.effects();
            if (key.playerId() == 0 && UndoModel.isUndoStep(effects.getFirst().commit())) {
                checkCommit(effects);
            } else if (key.playerId() == 0 && effects.getFirst().commit().ruleId() == ErasureModel.RULE_ID) {
                checkCommit(effects);
                statistics.merge("erasure_count", 1L, Long::sum);
                checkExplanation(effects, ErasureModel.explainErasure(effects));
            } else if (key.playerId() == 0 && effects.getFirst().commit().ruleId() == IMPORT_RULE_ID) {
                checkImport(effects);
            } else if (key.playerId() == 0) {
                checkCommit(effects);
                statistics.merge("machine_step_count", 1L, Long::sum);
                checkExplanation(
                        effects,
                        context.machines()
                                .explainStep(effects.getFirst().commit().ruleId(), effects));
            } else if (key.sequenceNumber() == 0) {
                checkLoginOrLogout(effects);
            } else {
                checkPlayerEdit(key, evidence.requests(), effects);
            }
        });
        context.census().mergeSubtotal(census);
        statistics.forEach(findings::addStatistic);
    }

    private EditEvidence getEvidence(EditKey key) {
        return edits.computeIfAbsent(key, _ -> new EditEvidence(new ArrayList<>(1), new ArrayList<>(2)));
    }

    /** The evidence does not have the imported file, so whatever an import has changed counts as its defined action. */
    private void checkImport(List<Effect> effects) {
        checkCommit(effects);
        statistics.merge("imported_chunk_count", 1L, Long::sum);
        new EditChanges(effects)
                .getItems()
                .forEach((holding, count) -> census.addExpected(holding.item().type(), count));
    }

    /** Unless a plug-in's rule runs, a login, a logout or a saved position can only end a pending teleport. */
    private void checkLoginOrLogout(List<Effect> effects) {
        var changes = new EditChanges(effects);
        int ruleId = effects.getFirst().commit().ruleId();
        if (ruleId >= GameDefinitions.FIRST_PLUGIN_RULE_ID) {
            ActionModel.expectPluginRule(ruleId, changes);
        }
        var teleportKey = new EditChanges.DataKey(
                Location.ofInventory(effects.getFirst().commit().playerId()).resourceId(), TELEPORT_KEY);
        changes.getData().computeIfPresent(teleportKey, (_, change) -> change.value().length == 0 ? null : change);
        checkExplanation(effects, changes);
    }

    private void checkPlayerEdit(EditKey key, List<SentEdit> requests, List<Effect> effects) {
        EditStatus storedStatus = findStoredStatus(effects);
        var answeredRequests = new ArrayList<>(requests);
        answeredRequests.removeIf(request -> request.status() == EditStatus.UNKNOWN);
        answeredRequests.forEach(request -> checkReply(request, storedStatus, effects));
        if (answeredRequests.size() > 1) {
            findings.addViolation(
                    Invariant.EXACTLY_ONCE,
                    "one sequence number was answered for several edits: editCount=" + answeredRequests.size()
                            + formatKey(key));
        }
        if (effects.isEmpty()) {
            return;
        }
        checkCommit(effects);
        Commit commit = effects.getFirst().commit();
        answeredRequests.forEach(
                request -> context.batches().registerReply(commit.position(), request.resolvedMillis()));
        statistics.merge(storedStatus == EditStatus.SAVED ? "saved_edit_count" : "unsaved_edit_count", 1L, Long::sum);
        if (requests.isEmpty()) {
            if (hasAllRequests) {
                findings.addViolation(Invariant.EXACTLY_ONCE, "stored edit is in no client history: commit=" + commit);
            }
        } else if (storedStatus == EditStatus.UNKNOWN) {
            findings.addViolation(Invariant.ATOMICITY, "edit was applied without its outcome: commit=" + commit);
        } else if (storedStatus == EditStatus.SAVED) {
            checkSavedEdit(answeredRequests.isEmpty() ? requests : answeredRequests, effects);
        } else {
            new EditChanges(effects)
                    .findMismatch()
                    .ifPresent(mismatch -> findings.addViolation(
                            Invariant.REJECTED_NOT_APPLIED,
                            mismatch + " storedStatus=" + storedStatus + " commit=" + commit));
        }
    }

    private void checkReply(SentEdit request, EditStatus storedStatus, List<Effect> effects) {
        if (request.status() != storedStatus) {
            findings.addViolation(
                    storedStatus == EditStatus.SAVED ? Invariant.REJECTED_NOT_APPLIED : Invariant.DURABILITY,
                    "reply differs from storage: replyStatus=%s storedStatus=%s actionId=%d%s"
                            .formatted(
                                    request.status(),
                                    storedStatus,
                                    request.actionId(),
                                    formatKey(EditKey.of(request))));
        } else if (storedStatus == EditStatus.SAVED) {
            context.leases()
                    .findIsolatedHolder(effects.getFirst().token(), request)
                    .ifPresent(worker -> findings.addViolation(
                            Invariant.NO_ISOLATED_SAVES,
                            "edit was executed and saved while its worker was cut off: worker=%s sentMillis=%d workerWaitMillis=%d resolvedMillis=%d%s"
                                    .formatted(
                                            worker,
                                            request.sentMillis(),
                                            request.workerWaitMillis(),
                                            request.resolvedMillis(),
                                            formatKey(EditKey.of(request)))));
        }
    }

    private void checkSavedEdit(List<SentEdit> candidates, List<Effect> effects) {
        Iterator<SentEdit> requests = candidates.iterator();
        EditChanges changes;
        do {
            changes = ActionModel.explainEdit(requests.next(), effects, hasLandClaims);
        } while (requests.hasNext() && changes.findMismatch().isPresent());
        checkExplanation(effects, changes);
    }

    /** Checks that the effects are exactly the deltas of one commit. */
    private void checkCommit(List<Effect> effects) {
        Commit commit = effects.getFirst().commit();
        for (Effect effect : effects) {
            if (!effect.commit().equals(commit)) {
                findings.addViolation(
                        effects.size() > commit.deltaCount() ? Invariant.EXACTLY_ONCE : Invariant.ATOMICITY,
                        "edit has two commits: first=" + commit + " second=" + effect.commit());
                return;
            }
        }
        if (effects.size() != commit.deltaCount()) {
            findings.addViolation(
                    effects.size() > commit.deltaCount() ? Invariant.EXACTLY_ONCE : Invariant.ATOMICITY,
                    "edit has the wrong number of deltas: storedCount=" + effects.size() + " commit=" + commit);
        }
    }

    private void checkExplanation(List<Effect> effects, EditChanges changes) {
        context.plugins().expectDeclaredItems(effects.getFirst().commit().ruleId(), changes);
        if (!context.undos().isReverted(effects.getFirst().commit())) {
            changes.getDefinedTotals().forEach(census::addExpected);
        }
        changes.findMismatch()
                .ifPresent(mismatch -> findings.addViolation(
                        Invariant.ATOMICITY,
                        mismatch + " commit=" + effects.getFirst().commit()));
    }

    private static EditStatus findStoredStatus(List<Effect> effects) {
        for (Effect effect : effects) {
            for (Effect.Change change : effect.changes()) {
                if (change instanceof Effect.OutcomeChange(EditStatus status)) {
                    return status;
                }
            }
        }
        return EditStatus.UNKNOWN;
    }

    private static String formatKey(EditKey key) {
        return " playerId=" + key.playerId() + " sequenceNumber=" + key.sequenceNumber();
    }
}
