package dev.wildhearth.undo;

/** An undo has stopped. The steps that it has saved stay, and the same command continues after them. */
public sealed class UndoException extends RuntimeException permits UnconfirmedPlayersException {
    private static final long serialVersionUID = 1;

    UndoException(String message) {
        super(message);
    }

    UndoException(String message, Throwable cause) {
        super(message, cause);
    }
}
