package dev.wildhearth.worker.context;

import dev.wildhearth.cluster.store.ResourceReader;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.undo.JournalEntry;
import dev.wildhearth.world.undo.UndoOperation;
import java.time.Duration;
import java.util.Optional;

/** A worker's copy of the journal's {@link UndoOperation}. It is read without a lease, and only while it is asked for. */
public final class UndoOperationWatch {
    private static final Duration PAUSE_READ_INTERVAL = Duration.ofMillis(500);
    private static final Duration STATUS_READ_INTERVAL = Duration.ofSeconds(5);
    private static final Duration IDLE_WARNING_THRESHOLD = Duration.ofSeconds(30);

    private final EventLoop loop;
    private final ResourceReader reader;
    private final Metrics.Gauge idleSeconds;
    private UndoOperation operation = UndoOperation.INITIAL;
    private long stepNumber;
    private long position;
    private boolean isReading;

    /** When the first and the last read returned {@link #stepNumber}. */
    private long firstReadNanos;

    private long lastReadNanos;

    public UndoOperationWatch(EventLoop loop, ResourceReader reader, Metrics metrics) {
        this.loop = loop;
        this.reader = reader;
        idleSeconds = metrics.getGauge(
                "worker_undo_idle_seconds",
                "Time without a step of an undo that pauses machines; one worker reports it");
        lastReadNanos = loop.getMonotonicNanos() - STATUS_READ_INTERVAL.toNanos();
        firstReadNanos = lastReadNanos;
    }

    /** Returns false until a read has shown the end of {@code operationNumber}. */
    public boolean hasEnded(long operationNumber) {
        refreshOperation(PAUSE_READ_INTERVAL);
        return operationNumber <= operation.lastEndedNumber();
    }

    /** Is called for a new session, because an accepted rollback of the log can lower the journal's numbers. */
    public void discardCopy() {
        operation = UndoOperation.INITIAL;
    }

    /** Updates the metric, and returns a warning if an operation is idle. Both are empty unless {@code isReporter}. */
    public Optional<String> checkIdleOperation(boolean isReporter) {
        if (isReporter) {
            refreshOperation(STATUS_READ_INTERVAL);
        }
        Duration idleTime = Duration.ofNanos(isReporter && operation.isOpen() ? lastReadNanos - firstReadNanos : 0);
        idleSeconds.set(idleTime.toSeconds());
        return idleTime.compareTo(IDLE_WARNING_THRESHOLD) < 0
                ? Optional.empty()
                : Optional.of(("an unfinished undo pauses machines and block rules; unless it is still running, run it"
                                + " again or run `undo --abort`: paused_resource_count=%d idle_s=%d")
                        .formatted(operation.pausedResourceCount(), idleTime.toSeconds()));
    }

    private void refreshOperation(Duration interval) {
        if (isReading || loop.getMonotonicNanos() - lastReadNanos < interval.toNanos()) {
            return;
        }
        isReading = true;
        reader.readResource(JournalEntry.RESOURCE_ID, position, false, (image, imagePosition) -> {
            JournalEntry entry = JournalEntry.readFrom(image.toResource());
            isReading = false;
            lastReadNanos = loop.getMonotonicNanos();
            if (entry.stepNumber() != stepNumber) {
                firstReadNanos = lastReadNanos;
            }
            operation = entry.operation();
            stepNumber = entry.stepNumber();
            position = imagePosition;
        });
    }
}
