package dev.wildhearth.world.undo;

/**
 * The lifetime of the undo pauses. The first pause opens an operation, which ends once commands have removed all of its
 * pauses, or by an abort. A pause whose operation has ended has no effect.
 *
 * @param lastEndedNumber only increases, so an outdated copy only prolongs a pause
 * @param pausedResourceCount the resources that the open operation has paused
 */
public record UndoOperation(long lastEndedNumber, long pausedResourceCount) {
    public static final UndoOperation INITIAL = new UndoOperation(0, 0);

    public boolean isOpen() {
        return pausedResourceCount > 0;
    }

    /** Returns the number of the open operation, or else of the next one. */
    public long getCurrentNumber() {
        return lastEndedNumber + 1;
    }

    /** {@code addedCount} is negative if pauses were removed. */
    public UndoOperation addPauses(long addedCount) {
        return addedCount < 0 && pausedResourceCount + addedCount <= 0
                ? endOperation()
                : new UndoOperation(lastEndedNumber, pausedResourceCount + addedCount);
    }

    public UndoOperation endOperation() {
        return new UndoOperation(getCurrentNumber(), 0);
    }
}
