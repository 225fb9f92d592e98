package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.log.CommitRequest.SubmitBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * A stream's unanswered batches, of which only a window is in flight. An overloaded leader drops requests, so without
 * the window each worker would resend its whole backlog in every epoch, and the resends would fill the leader's link.
 * A batch that {@linkplain SubmitBatch#needsPermit needs a permit} delays itself and its successors until it has one.
 */
final class BatchWindow {
    private static final long MIN_WINDOW_BYTES = 64 << 10;
    private static final long MAX_WINDOW_BYTES = 16 << 20;

    /** The window grows by one byte for this many accepted bytes. */
    private static final int GROWTH_DIVISOR = 16;

    private final Consumer<SubmitBatch> sender;
    private final IntConsumer permitRequester;
    private final Deque<SubmitBatch> sentBatches = new ArrayDeque<>();

    /** These follow {@code sentBatches} in the stream. */
    private final Deque<SubmitBatch> unsentBatches = new ArrayDeque<>();

    private long sentBytes;
    private long windowBytes = MAX_WINDOW_BYTES;
    private boolean isPermitRequested;

    /** {@code permitRequester} receives the size of the batch that waits for {@link #usePermit}. */
    BatchWindow(Consumer<SubmitBatch> sender, IntConsumer permitRequester) {
        this.permitRequester = permitRequester;
        this.sender = sender;
    }

    int size() {
        return sentBatches.size() + unsentBatches.size();
    }

    void clear() {
        sentBatches.clear();
        unsentBatches.clear();
        sentBytes = 0;
        isPermitRequested = false;
    }

    void addBatch(SubmitBatch batch) {
        unsentBatches.add(batch);
        fillWindow();
    }

    /** Removes the oldest batch. It is in the window, or was sent in an earlier epoch and waits for another permit. */
    void removeAcceptedBatch() {
        if (sentBatches.isEmpty()) {
            unsentBatches.removeFirst();
            isPermitRequested = false;
        } else {
            int byteCount = sentBatches.removeFirst().submission().length;
            sentBytes -= byteCount;
            windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes + Math.ceilDiv(byteCount, GROWTH_DIVISOR));
        }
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
        isPermitRequested = false;
        fillWindow();
    }

    /** Sends the batch that waits for a permit, and returns whether there was one. */
    boolean usePermit() {
        if (!isPermitRequested) {
            return false;
        }
        isPermitRequested = false;
        sendNextBatch();
        fillWindow();
        return true;
    }

    private void fillWindow() {
        while (sentBytes < windowBytes && !unsentBatches.isEmpty() && !isPermitRequested) {
            if (unsentBatches.getFirst().needsPermit()) {
                isPermitRequested = true;
                permitRequester.accept(unsentBatches.getFirst().submission().length);
            } else {
                sendNextBatch();
            }
        }
    }

    private void sendNextBatch() {
        SubmitBatch batch = unsentBatches.removeFirst();
        sentBatches.add(batch);
        sentBytes += batch.submission().length;
        sender.accept(batch);
    }
}
