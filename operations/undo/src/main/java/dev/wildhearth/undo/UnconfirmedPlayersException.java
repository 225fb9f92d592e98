package dev.wildhearth.undo;

import java.util.List;

/** An undo has stopped before an edit whose reversal would take items from a player whom the operator has not confirmed. */
public final class UnconfirmedPlayersException extends UndoException {
    private static final long serialVersionUID = 1;

    UnconfirmedPlayersException(List<Long> playerIds) {
        super("the undo stopped before taking items from players whom its preview did not name: player_ids="
                + playerIds);
    }
}
