package dev.wildhearth.gateway.view;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One connection's progress in many {@link ChangeLog}s. It has state only for those with unsent changes. */
final class ChangeReader<T> {
    private final int frameFieldNumber;
    private final Runnable flushRequester;
    private final Consumer<T> onChangesLost;
    private final List<ChangeLog<T>> changedLogs = new ArrayList<>();

    /** The offset of the first unsent change in each of {@code changedLogs}. */
    private final LongArrayList offsets = new LongArrayList();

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
        int index = changedLogs.indexOf(log);
        if (index < 0) {
            log.removeCurrentReader(this);
        } else {
            changedLogs.remove(index);
            offsets.removeLong(index);
            log.removeLaggingReader();
        }
    }

    void onFirstChange(ChangeLog<T> log, long offset) {
        if (changedLogs.isEmpty()) {
            flushRequester.run();
        }
        changedLogs.add(log);
        offsets.add(offset);
    }

    /** Writes all unsent changes, or drops them if {@code isCongested}. Returns whether all were written. */
    boolean drainChanges(FrameBuilder frame, boolean isCongested) {
        boolean areAllWritten = true;
        for (int index = 0; index < changedLogs.size(); index++) {
            ChangeLog<T> log = changedLogs.get(index);
            boolean isWritten = !isCongested && log.tryWriteChanges(frame, frameFieldNumber, offsets.getLong(index));
            log.removeLaggingReader();
            if (isWritten) {
                log.addReader(this);
            } else {
                areAllWritten = false;
                onChangesLost.accept(log.getSubject());
            }
        }
        changedLogs.clear();
        offsets.clear();
        return areAllWritten;
    }
}
