package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection's progress in many {@link ChangeLog}s. It has state only for those with unsent changes. */
final class ChangeReader<T> {
    private static final int INITIAL_CAPACITY = 4;

    private final int frameFieldNumber;
    private final Runnable flushRequester;
    private final Consumer<T> onChangesLost;

    /** The first {@code changedCount} elements are in use. Lists would cost two more cache misses per change. */
    @SuppressWarnings("unchecked")
    private @Nullable ChangeLog<T>[] changedLogs = (ChangeLog<T>[]) new ChangeLog<?>[INITIAL_CAPACITY];

    /** The offset of the first unsent change in each of {@code changedLogs}. */
    private long[] offsets = new long[INITIAL_CAPACITY];

    private int changedCount;

    /** {@code onChangesLost} receives each subject that needs a snapshot, and whose log is no longer subscribed. */
    ChangeReader(int frameFieldNumber, Runnable flushRequester, Consumer<T> onChangesLost) {
        this.frameFieldNumber = frameFieldNumber;
        this.flushRequester = flushRequester;
        this.onChangesLost = onChangesLost;
    }

    /** Starts at the end of {@code log}. Callers write a snapshot in the same step, so no change can overtake it. */
    void subscribe(ChangeLog<T> log) {
        log.addReader(this);
    }

    void unsubscribe(ChangeLog<T> log) {
        for (int index = 0; index < changedCount; index++) {
            if (log.equals(changedLogs[index])) {
                changedCount--;
                changedLogs[index] = changedLogs[changedCount];
                offsets[index] = offsets[changedCount];
                changedLogs[changedCount] = null;
                log.removeLaggingReader();
                return;
            }
        }
        log.removeCurrentReader(this);
    }

    void onFirstChange(ChangeLog<T> log, long offset) {
        if (changedCount == 0) {
            flushRequester.run();
        } else if (changedCount == offsets.length) {
            changedLogs = Arrays.copyOf(changedLogs, 2 * changedCount);
            offsets = Arrays.copyOf(offsets, 2 * changedCount);
        }
        changedLogs[changedCount] = log;
        offsets[changedCount++] = offset;
    }

    /** Writes all unsent changes, or drops them if {@code isCongested}. Returns whether all were written. */
    boolean drainChanges(FrameBuilder frame, boolean isCongested) {
        boolean areAllWritten = true;
        for (int index = 0; index < changedCount; index++) {
            ChangeLog<T> log = requireNonNull(changedLogs[index]);
            changedLogs[index] = null;
            boolean isWritten = !isCongested && log.tryWriteChanges(frame, frameFieldNumber, offsets[index]);
            log.removeLaggingReader();
            if (isWritten) {
                log.addReader(this);
            } else {
                areAllWritten = false;
                onChangesLost.accept(log.getSubject());
            }
        }
        changedCount = 0;
        return areAllWritten;
    }
}
