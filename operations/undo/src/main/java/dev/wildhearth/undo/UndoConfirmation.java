package dev.wildhearth.undo;

import java.util.List;
import java.util.Optional;

/**
 * What an operator has allowed an undo to take. An empty component allows anything.
 *
 * @param playerIds see {@link UndoReport#debitedPlayerIds}
 * @param debits see {@link UndoReport#debits}
 */
public record UndoConfirmation(Optional<List<Long>> playerIds, Optional<List<UndoReport.Debit>> debits) {
    /** Allows the reversal of the selected edits, but takes nothing from a player to whom their items have moved since. */
    public static final UndoConfirmation WITHOUT_PREVIEW =
            new UndoConfirmation(Optional.empty(), Optional.of(List.of()));

    static final UndoConfirmation UNLIMITED = new UndoConfirmation(Optional.empty(), Optional.empty());

    public static UndoConfirmation ofPreview(UndoReport preview) {
        return new UndoConfirmation(Optional.of(preview.debitedPlayerIds()), Optional.of(preview.debits()));
    }

    public boolean allowsReport(UndoReport report) {
        return playerIds.stream().allMatch(ids -> ids.containsAll(report.debitedPlayerIds()))
                && listExceedingPlayerIds(report.debits()).isEmpty();
    }

    /** Returns the players who lose more by {@code actualDebits} than is allowed. */
    List<Long> listExceedingPlayerIds(List<UndoReport.Debit> actualDebits) {
        return actualDebits.stream()
                .filter(actual -> debits.isPresent()
                        && debits.get().stream()
                                .noneMatch(allowed -> allowed.playerId() == actual.playerId()
                                        && allowed.itemType() == actual.itemType()
                                        && allowed.itemCount() >= actual.itemCount()))
                .map(UndoReport.Debit::playerId)
                .distinct()
                .toList();
    }
}
