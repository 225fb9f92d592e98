package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.DeltaFilter;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Reversal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Collectors;

/** Reconstructs the paths that a journal of format 1 omits, so that the same items are not taken a second time. */
final class Format1Claims {
    private Format1Claims() {}

    /** Adds the paths to {@code journal}. */
    static void reconstructPaths(History history, UndoJournal journal, UndoSelection selection) {
        List<Reversal> reversals = journal.getReversals().stream()
                .filter(reversal -> reversal.usedClaims().stream()
                        .anyMatch(claim -> claim.path().isEmpty()))
                .toList();
        var edits = new HashMap<EditId, RecordedEdit>();
        history.readEdits(
                reversals.stream().map(Reversal::editId).collect(Collectors.toSet()),
                DeltaFilter.ALL,
                UndoProgress.Phase.TRACING,
                (editId, delta) -> edits.computeIfAbsent(editId, RecordedEdit::new)
                        .deltas()
                        .put(delta.resourceId(), delta));
        long startPosition = reversals.stream()
                .mapToLong(reversal -> reversal.editId().position())
                .min()
                .orElse(0);
        var log = new TransferLog(
                history, journal, history.clients(), new EntityLocator(startPosition), selection, startPosition);
        var foundClaims = new ArrayList<Claim>();
        for (Reversal reversal : reversals) {
            RecordedEdit edit = edits.computeIfAbsent(reversal.editId(), RecordedEdit::new);
            for (Claim claim : reversal.usedClaims()) {
                ResourceDelta delta = edit.deltas().get(claim.holding().resourceId());
                foundClaims.addAll(log.computeResult(
                        () -> findPaths(log, claim, delta == null ? 0 : delta.version(), foundClaims)));
            }
        }
        foundClaims.forEach(journal::addClaim);
    }

    /** Returns the first paths from the claim's holding after {@code version} to its source that no other claim has used. */
    private static List<Claim> findPaths(TransferLog log, Claim claim, long version, List<Claim> otherClaims) {
        var walker = new TransferWalker(log, _ -> false, _ -> false);
        for (Claim other : otherClaims) {
            for (Claim.Hop hop : other.path()) {
                walker.addUsedCount(hop.editId(), hop.sender(), other.count());
                walker.addUsedCount(hop.editId(), hop.recipient(), other.count());
            }
        }
        var claims = new ArrayList<Claim>();
        walker.followItems(claim.holding(), version, Long.MAX_VALUE, (deposit, count, path) -> {
            long missingCount =
                    claim.count() - claims.stream().mapToLong(Claim::count).sum();
            if (missingCount > 0 && deposit.holding().equals(claim.source())) {
                claims.add(new Claim(claim.holding(), claim.source(), Math.min(count, missingCount), path));
                return 0;
            }
            return missingCount > 0 ? count : 0;
        });
        return claims;
    }
}
