package dev.wildhearth.checker;

import dev.wildhearth.checker.format.StorageRecord;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The edits that undo steps name as reverted. Such an edit no longer counts toward the expected items, and a step itself
 * defines none, so the census fails unless the steps have exactly cancelled what those edits created. Thread-safe.
 */
final class UndoModel {
    private static final int RULE_ID = 999;

    /** The evidence has the position, player id and sequence number of each reverted edit under this key. */
    private static final String JOURNAL_KEY = "wildhearth/undo";

    private record RevertedEdit(long position, long playerId, long sequenceNumber) {}

    private final Set<RevertedEdit> revertedEdits = ConcurrentHashMap.newKeySet();
    private final Findings findings;

    UndoModel(Findings findings) {
        this.findings = findings;
    }

    static boolean isUndoStep(StorageRecord.Commit commit) {
        return commit.playerId() == 0 && commit.ruleId() == RULE_ID;
    }

    void registerEffect(Effect effect) {
        if (isUndoStep(effect.commit())) {
            for (Effect.Change change : effect.changes()) {
                if (change instanceof Effect.DataChange entry && entry.key().equals(JOURNAL_KEY)) {
                    registerEdits(ByteBuffer.wrap(entry.value()));
                }
            }
        }
    }

    boolean isReverted(StorageRecord.Commit commit) {
        return revertedEdits.contains(new RevertedEdit(commit.position(), commit.playerId(), commit.sequenceNumber()));
    }

    private void registerEdits(ByteBuffer editIds) {
        while (editIds.hasRemaining()) {
            var edit = new RevertedEdit(editIds.getLong(), editIds.getLong(), editIds.getLong());
            findings.addStatistic("reverted_edit_count", 1);
            if (!revertedEdits.add(edit)) {
                findings.addViolation(Invariant.EXACTLY_ONCE, "edit was reverted twice: edit=" + edit);
            }
        }
    }
}
