package dev.wildhearth.gateway.view;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection's progress in many {@link ChangeLog}s. It has state only for those with unsent changes. */
final class ChangeReader<T> {
    private static final int INITIAL_CAPACITY = 4;
    private static final int MAX_PREFETCHED_LOG_COUNT = 8;

    /** The changes of a chunk that is farther from the center along either axis are distant. */
    static final int NEAR_RADIUS_CHUNKS = 2;

    private final int frameFieldNumber;
    private final FlushRequester flushRequester;
    private final Consumer<T> onChangesLost;

    /** The first {@code changedCount} elements are in use. Lists would cost two more cache misses per change. */
    @SuppressWarnings("unchecked")
    private @Nullable ChangeLog<T>[] changedLogs = (ChangeLog<T>[]) new ChangeLog<?>[INITIAL_CAPACITY];

    /** The offset of the first unsent change in each of {@code changedLogs}. */
    private long[] offsets = new long[INITIAL_CAPACITY];

    private int changedCount;

    /** Whether a near change has requested a flush since the last one. */
    private boolean hasNearChange;

    /** Without a call of {@link #setCenter}, these equal the coordinates of every log that is not a chunk's. */
    private int centerX;

    private int centerZ;

    /** {@code onChangesLost} receives each subject that needs a snapshot, and whose log is no longer subscribed. */
    ChangeReader(int frameFieldNumber, FlushRequester flushRequester, Consumer<T> onChangesLost) {
        this.frameFieldNumber = frameFieldNumber;
        this.flushRequester = flushRequester;
        this.onChangesLost = onChangesLost;
    }

    void setCenter(int chunkX, int chunkZ) {
        centerX = chunkX;
        centerZ = chunkZ;
    }

    boolean isCenteredOn(int chunkX, int chunkZ) {
        return centerX == chunkX && centerZ == chunkZ;
    }

    /** Starts at the end of {@code log}. Callers write a snapshot in the same step, so no change can overtake it. */
    void subscribe(ChangeLog<T> log) {
        log.addReader(this);
    }

    /** Returns whether all changes of {@code log} have been written. */
    boolean unsubscribe(ChangeLog<T> log) {
        for (int index = 0; index < changedCount; index++) {
            if (log.equals(changedLogs[index])) {
                removeChangedLogs(index, index + 1);
                log.removeLaggingReader();
                return false;
            }
        }
        log.removeCurrentReader(this);
        return true;
    }

    boolean hasUnsentChanges() {
        return changedCount > 0;
    }

    /** Loads the arrays into the processor's cache. The result is meaningless. */
    int prefetchArrays() {
        return changedLogs.length + offsets.length;
    }

    /** Like {@link #prefetchArrays}, for the first changed logs. A crowd's many logs are in the cache already. */
    int prefetchLogs() {
        int sum = 0;
        for (int index = 0; index < Math.min(changedCount, MAX_PREFETCHED_LOG_COUNT); index++) {
            sum += requireNonNull(changedLogs[index]).prefetchArrays();
        }
        return sum;
    }

    /** Like {@link #prefetchArrays}, for what {@link #onFirstChange} uses. */
    int prefetchNotification() {
        return prefetchArrays() + flushRequester.prefetchDeadline();
    }

    void onFirstChange(ChangeLog<T> log, long offset) {
        if (!hasNearChange) {
            hasNearChange = log.computeDistance(centerX, centerZ) <= NEAR_RADIUS_CHUNKS;
            if (hasNearChange) {
                flushRequester.requestDelayedFlush();
            } else if (changedCount == 0) {
                flushRequester.requestDistantFlush();
            }
        }
        if (changedCount == offsets.length) {
            changedLogs = Arrays.copyOf(changedLogs, 2 * changedCount);
            offsets = Arrays.copyOf(offsets, 2 * changedCount);
        }
        changedLogs[changedCount] = log;
        offsets[changedCount++] = offset;
    }

    void forEachUnsentSubject(Consumer<T> consumer) {
        for (int index = 0; index < changedCount; index++) {
            consumer.accept(requireNonNull(changedLogs[index]).getSubject());
        }
    }

    /** Writes all unsent changes, or drops them if {@code isCongested}. */
    void drainChanges(FrameBuilder frame, boolean isCongested) {
        hasNearChange = false;
        if (isCongested) {
            for (int index = 0; index < changedCount; index++) {
                finishRead(requireNonNull(changedLogs[index]), false);
            }
            removeChangedLogs(0, changedCount);
        } else if (changedCount > 0) {
            writeChanges(frame, Long.MAX_VALUE);
        }
    }

    /**
     * Writes unsent changes, of the logs that have waited longest, until they reach {@code maxBytes}. The others stay
     * in their logs. Returns false if a log no longer had the changes.
     */
    boolean writeChanges(FrameBuilder frame, long maxBytes) {
        hasNearChange = false;
        boolean areAllWritten = true;
        int startBytes = frame.getSizeBytes();
        int index = 0;
        for (; index < changedCount && frame.getSizeBytes() - startBytes < maxBytes; index++) {
            ChangeLog<T> log = requireNonNull(changedLogs[index]);
            boolean isWritten = log.tryWriteChanges(frame, frameFieldNumber, offsets[index]);
            areAllWritten &= isWritten;
            finishRead(log, isWritten);
        }
        removeChangedLogs(0, index);
        return areAllWritten;
    }

    private void finishRead(ChangeLog<T> log, boolean hasAllChanges) {
        log.removeLaggingReader();
        if (hasAllChanges) {
            log.addReader(this);
        } else {
            onChangesLost.accept(log.getSubject());
        }
    }

    private void removeChangedLogs(int startIndex, int endIndex) {
        int remainingCount = changedCount - (endIndex - startIndex);
        System.arraycopy(changedLogs, endIndex, changedLogs, startIndex, changedCount - endIndex);
        System.arraycopy(offsets, endIndex, offsets, startIndex, changedCount - endIndex);
        Arrays.fill(changedLogs, remainingCount, changedCount, null);
        changedCount = remainingCount;
    }
}
