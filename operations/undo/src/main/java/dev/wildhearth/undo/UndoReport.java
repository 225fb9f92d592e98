package dev.wildhearth.undo;

import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.undo.ChangeCounts;
import dev.wildhearth.world.undo.Claim;
import dev.wildhearth.world.undo.Conflict;
import dev.wildhearth.world.undo.EditId;
import dev.wildhearth.world.undo.Holding;
import dev.wildhearth.world.undo.Location;
import dev.wildhearth.world.undo.Reversal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an undo has done, or would do. Except in the {@code new} components, it includes what earlier commands did to the
 * selected edits.
 *
 * @param revertedEditCount the edits that are reverted, in whole or in part
 * @param previouslyRevertedEditCount those of them that an earlier command reverted
 * @param cancelledEditCount those of them that needed no reversal: they changed nothing, or their items were taken back
 *     for an older edit
 * @param skippedEditCount the edits of which nothing is reverted; a later command attempts them again
 * @param newChanges the part of {@code changes} that this command makes
 * @param debitedPlayerIds the players from whose inventories or containers this command takes items, except the selected
 *     players
 * @param debits what this command takes from those of them to whom the items have moved since, less what it returns to them
 * @param recoveries the items that were taken from holders to which others had moved them
 * @param newRecoveries those of them that this command takes
 * @param purchases the missing items that this command did not take, by the holder that paid for them
 * @param conflicts what was not reverted, by kind and location
 * @param keptSessionEdits the kept edits of login and logout rules that took missing items from an inventory
 * @param stoppedMachines the locations of the machines that stay stopped until a rule sets them again
 * @param pausedResourceCount the resources that an unfinished command still pauses; for a preview, at its start
 * @param trimmedUntil the time up to which the audit trail may lack selected or later edits; null if it lacks none
 */
public record UndoReport(
        boolean isPreview,
        long revertedEditCount,
        long previouslyRevertedEditCount,
        long cancelledEditCount,
        long skippedEditCount,
        ChangeCounts changes,
        ChangeCounts newChanges,
        List<Long> debitedPlayerIds,
        List<Debit> debits,
        List<Recovery> recoveries,
        List<Recovery> newRecoveries,
        List<Recovery> purchases,
        List<ConflictTotal> conflicts,
        List<KeptSessionEdit> keptSessionEdits,
        List<String> stoppedMachines,
        long pausedResourceCount,
        @Nullable String trimmedUntil) {
    public record Debit(long playerId, int itemType, long itemCount) {}

    /** {@code position} is the edit's log position. */
    public record KeptSessionEdit(int ruleId, long position) {}

    /** Items that were followed to {@code location}. */
    public record Recovery(String location, int itemType, long uniqueId, long itemCount) {}

    /** The item fields are 0 unless {@code kind} concerns items. */
    public record ConflictTotal(Conflict.Kind kind, String location, int itemType, long uniqueId, long itemCount) {}

    static UndoReport summarizeReversals(
            boolean isPreview,
            Collection<Reversal> reversals,
            Set<EditId> previouslyRevertedIds,
            long previouslyRevertedEditCount,
            long cancelledEditCount,
            List<Long> debitedPlayerIds,
            List<Debit> debits,
            List<Claim> purchases,
            List<KeptSessionEdit> keptSessionEdits,
            List<Location> stoppedMachines,
            long pausedResourceCount,
            Optional<Long> trimmedUntilMillis,
            ErasedPlayers erasedPlayers) {
        var conflictCounts = new LinkedHashMap<Conflict, Long>();
        for (Reversal reversal : reversals) {
            for (Conflict conflict : reversal.conflicts()) {
                conflictCounts.merge(
                        new Conflict(conflict.kind(), conflict.location(), conflict.item(), 0),
                        conflict.itemCount(),
                        Long::sum);
            }
        }
        var conflicts = new ArrayList<ConflictTotal>();
        conflictCounts.forEach((conflict, count) -> conflicts.add(new ConflictTotal(
                conflict.kind(),
                formatLocation(conflict.location(), erasedPlayers),
                conflict.item().type(),
                conflict.item().uniqueId(),
                count)));
        conflicts.sort(Comparator.comparingLong(ConflictTotal::itemCount).reversed());
        long revertedEditCount = reversals.stream().filter(Reversal::isApplied).count();
        List<Reversal> newReversals = reversals.stream()
                .filter(reversal -> !previouslyRevertedIds.contains(reversal.editId()))
                .toList();
        return new UndoReport(
                isPreview,
                revertedEditCount + cancelledEditCount,
                previouslyRevertedEditCount,
                cancelledEditCount,
                reversals.size() - revertedEditCount,
                sumChanges(reversals),
                sumChanges(newReversals),
                debitedPlayerIds,
                debits,
                sumRecoveries(reversals, erasedPlayers),
                sumRecoveries(newReversals, erasedPlayers),
                sumClaims(purchases.stream(), erasedPlayers),
                conflicts,
                keptSessionEdits,
                stoppedMachines.stream().map(Location::toString).toList(),
                pausedResourceCount,
                trimmedUntilMillis
                        .map(millis -> Instant.ofEpochMilli(millis).toString())
                        .orElse(null));
    }

    private static ChangeCounts sumChanges(Collection<Reversal> reversals) {
        return reversals.stream().map(Reversal::changes).reduce(ChangeCounts.ZERO, ChangeCounts::add);
    }

    private static List<Recovery> sumRecoveries(Collection<Reversal> reversals, ErasedPlayers erasedPlayers) {
        return sumClaims(
                reversals.stream()
                        .flatMap(reversal -> reversal.usedClaims().stream())
                        .filter(claim -> !claim.source().equals(claim.holding())),
                erasedPlayers);
    }

    private static String formatLocation(Location location, ErasedPlayers erasedPlayers) {
        return erasedPlayers.containsRecord(location.resourceId()) ? "player(erased)" : location.toString();
    }

    private static List<Recovery> sumClaims(Stream<Claim> claims, ErasedPlayers erasedPlayers) {
        var counts = new LinkedHashMap<Holding, Long>();
        claims.forEach(claim -> counts.merge(claim.source(), claim.count(), Long::sum));
        var totals = new ArrayList<Recovery>();
        counts.forEach((source, count) -> totals.add(new Recovery(
                formatLocation(source.getLocation(), erasedPlayers),
                source.item().type(),
                source.item().uniqueId(),
                count)));
        return totals;
    }
}
