package dev.wildhearth.undo;

import java.util.List;

/** An undo has stopped before an edit whose reversal would take items that the operator has not confirmed. */
public final class UnconfirmedPlayersException extends UndoException {
    private static final long serialVersionUID = 1;

    UnconfirmedPlayersException(List<Long> playerIds) {
        super("the undo stopped before taking items that its preview did not show: player_ids=" + playerIds);
    }
}
