package dev.wildhearth.undo;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reverts edits of a running world, for the command line and the console. Its methods block, and throw {@link
 * UndoException} if the cluster fails or the thread is interrupted. {@code onProgress} may run on the event loop.
 */
public final class Undo {
    private final UndoClients clients;

    public Undo(UndoClients clients) {
        this.clients = clients;
    }

    /** Returns what {@link #revertEdits} would report if the world stayed as it is, and changes nothing. */
    public UndoReport previewEdits(UndoSelection selection, Consumer<UndoProgress> onProgress) {
        return UndoRun.runPreview(clients, selection, onProgress).createReport();
    }

    /** Reverts the selected edits that no undo has reverted yet, newest first. A repeated call therefore resumes. */
    public UndoReport revertEdits(UndoSelection selection, Consumer<UndoProgress> onProgress) {
        return revertConfirmedEdits(selection, UndoConfirmation.UNLIMITED, onProgress);
    }

    /**
     * Like {@link #revertEdits}, but throws {@link UnconfirmedPlayersException} instead of taking items that {@code
     * confirmation} does not allow. The undo is then unfinished.
     */
    public UndoReport revertConfirmedEdits(
            UndoSelection selection, UndoConfirmation confirmation, Consumer<UndoProgress> onProgress) {
        return UndoRun.runUndo(clients, selection, confirmation, onProgress).createReport();
    }

    /** Allows any debit of {@code confirmedPlayerIds}, and none of other players. */
    public UndoReport revertConfirmedEdits(
            UndoSelection selection, List<Long> confirmedPlayerIds, Consumer<UndoProgress> onProgress) {
        return revertConfirmedEdits(
                selection, new UndoConfirmation(Optional.of(confirmedPlayerIds), Optional.empty()), onProgress);
    }

    /** Ends the pauses of all unfinished commands, whose saved steps stay. Returns how many resources were paused. */
    public long abortOperation() {
        var steps = new StepSequence(
                clients, clients.drawRunId(), clients.readJournalState().lastEntry(), _ -> {});
        long pausedResourceCount = steps.getPausedResourceCount();
        steps.abortOperation();
        return pausedResourceCount;
    }
}
