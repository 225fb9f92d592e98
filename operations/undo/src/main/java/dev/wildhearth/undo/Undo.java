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
        return new UndoRun(clients, selection, true, Optional.empty(), onProgress).runPasses();
    }

    /** Reverts the selected edits that no undo has reverted yet, newest first. A repeated call therefore resumes. */
    public UndoReport revertEdits(UndoSelection selection, Consumer<UndoProgress> onProgress) {
        return new UndoRun(clients, selection, false, Optional.empty(), onProgress).runPasses();
    }

    /**
     * Like {@link #revertEdits}, but throws {@link UnconfirmedPlayersException} instead of taking items from a player who
     * would be missing from {@code confirmedPlayerIds} as a report's {@link UndoReport#debitedPlayerIds}. The undo is then unfinished.
     */
    public UndoReport revertConfirmedEdits(
            UndoSelection selection, List<Long> confirmedPlayerIds, Consumer<UndoProgress> onProgress) {
        return new UndoRun(clients, selection, false, Optional.of(confirmedPlayerIds), onProgress).runPasses();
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
