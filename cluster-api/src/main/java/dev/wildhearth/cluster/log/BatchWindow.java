package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.log.CommitRequest.SubmitBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * A stream's unanswered batches, of which only a window is in flight. An overloaded leader drops requests, so without
 * the window each worker would resend its whole backlog in every epoch, and the resends would fill the leader's link.
 */
final class BatchWindow {
    private static final long MIN_WINDOW_BYTES = 64 << 10;
    private static final long MAX_WINDOW_BYTES = 16 << 20;

    /** The window grows by one byte for this many accepted bytes. */
    private static final int GROWTH_DIVISOR = 16;

    private final Consumer<SubmitBatch> sender;
    private final Deque<SubmitBatch> sentBatches = new ArrayDeque<>();

    /** These follow {@code sentBatches} in the stream. */
    private final Deque<SubmitBatch> unsentBatches = new ArrayDeque<>();

    private long sentBytes;
    private long windowBytes = MAX_WINDOW_BYTES;

    BatchWindow(Consumer<SubmitBatch> sender) {
        this.sender = sender;
    }

    int size() {
        return sentBatches.size() + unsentBatches.size();
    }

    void clear() {
        sentBatches.clear();
        unsentBatches.clear();
        sentBytes = 0;
    }

    void addBatch(SubmitBatch batch) {
        unsentBatches.add(batch);
        fillWindow();
    }

    /** Removes the oldest batch, which is always in the window. */
    void removeAcceptedBatch() {
        int byteCount = sentBatches.removeFirst().submission().length;
        sentBytes -= byteCount;
        windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + Math.ceilDiv(byteCount, GROWTH_DIVISOR));
        fillWindow();
    }

    void shrinkWindow() {
        windowBytes = Math.max(MIN_WINDOW_BYTES, Math.min(windowBytes, sentBytes) / 2);
    }

    void resendBatches() {
        while (!sentBatches.isEmpty()) {
            unsentBatches.addFirst(sentBatches.removeLast());
        }
        sentBytes = 0;
        fillWindow();
    }

    private void fillWindow() {
        while (sentBytes < windowBytes && !unsentBatches.isEmpty()) {
            SubmitBatch batch = unsentBatches.removeFirst();
            sentBatches.add(batch);
            sentBytes += batch.submission().length;
            sender.accept(batch);
        }
    }
}
