package dev.wildhearth.client;

import dev.wildhearth.client.EditResult.Status;
import dev.wildhearth.protocol.Edit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A client's unresolved edits. An edit gets its sequence number when it is first sent. From then on it stays in the
 * window until its final outcome arrives, even past its timeout, because the server runs only consecutive numbers.
 */
final class EditWindow {
    private static final class PendingEdit {
        final Action action;
        final long deadlineNanos;
        /** Cleared when the result is reported. */
        @Nullable
        Consumer<EditResult> callback;

        long sequenceNumber;
        /** Whether the edit was sent since the last {@link #markAllUnsent}. */
        boolean isInFlight;

        PendingEdit(Action action, long deadlineNanos, Consumer<EditResult> callback) {
            this.action = action;
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }

        void reportResult(EditResult result) {
            Consumer<EditResult> pendingCallback = callback;
            callback = null;
            if (pendingCallback != null) {
                pendingCallback.accept(result);
            }
        }
    }

    private final ClientListener listener;
    /** Edits without a sequence number, in submission order, which is also deadline order. */
    private final ArrayDeque<PendingEdit> queuedEdits = new ArrayDeque<>(4);
    /** Edits without a final outcome, in ascending sequence order. */
    private final ArrayDeque<PendingEdit> outstandingEdits = new ArrayDeque<>(4);

    private long nextSequenceNumber;
    private int maxOutstandingEdits;

    EditWindow(ClientListener listener) {
        this.listener = listener;
    }

    /** Prepares for a new connection. Only the first login determines the next sequence number. */
    void startConnection(long lastSequenceNumber, int windowSize) {
        if (nextSequenceNumber == 0) {
            nextSequenceNumber = lastSequenceNumber + 1;
        }
        maxOutstandingEdits = windowSize;
        markAllUnsent();
    }

    void enqueueEdit(Action action, long deadlineNanos, Consumer<EditResult> callback) {
        queuedEdits.add(new PendingEdit(action, deadlineNanos, callback));
    }

    int getQueuedCount() {
        return queuedEdits.size();
    }

    int getOutstandingCount() {
        return outstandingEdits.size();
    }

    boolean isInFlight(long sequenceNumber) {
        PendingEdit pending = findOutstanding(sequenceNumber);
        return pending != null && pending.isInFlight;
    }

    void markAllUnsent() {
        outstandingEdits.forEach(pending -> pending.isInFlight = false);
    }

    /** Returns the edits to resend, followed by the queued edits that fit in the window. */
    List<Edit> takeSendableEdits() {
        var edits = new ArrayList<Edit>();
        if (!outstandingEdits.isEmpty() && !outstandingEdits.getFirst().isInFlight) {
            for (PendingEdit pending : outstandingEdits) {
                pending.isInFlight = true;
                edits.add(pending.action.toEdit(pending.sequenceNumber));
            }
        }
        while (!queuedEdits.isEmpty() && hasSpace()) {
            PendingEdit pending = queuedEdits.remove();
            pending.sequenceNumber = nextSequenceNumber++;
            pending.isInFlight = true;
            outstandingEdits.add(pending);
            edits.add(pending.action.toEdit(pending.sequenceNumber));
            listener.onEditSent(edits.getLast());
        }
        return edits;
    }

    /** Reports a final outcome, unless it is a duplicate. */
    void resolveEdit(EditResult result) {
        PendingEdit pending = findOutstanding(result.sequenceNumber());
        if (pending != null) {
            outstandingEdits.remove(pending);
            listener.onEditResolved(result);
            pending.reportResult(result);
        }
    }

    void expireEdits(long nowNanos) {
        if (!outstandingEdits.isEmpty() || !queuedEdits.isEmpty()) {
            abandonEdits(pending -> nowNanos - pending.deadlineNanos >= 0, "editTimeout elapsed");
        }
    }

    void abandonAllEdits(String reason) {
        abandonEdits(_ -> true, reason);
        outstandingEdits.clear();
    }

    private void abandonEdits(Predicate<PendingEdit> isAbandoned, String reason) {
        // Callbacks may submit edits or close the client, so they run after the iteration.
        var abandonedEdits = new ArrayList<>(outstandingEdits);
        abandonedEdits.removeIf(isAbandoned.negate());
        while (!queuedEdits.isEmpty() && isAbandoned.test(queuedEdits.getFirst())) {
            abandonedEdits.add(queuedEdits.remove());
        }
        for (PendingEdit pending : abandonedEdits) {
            Status status = pending.sequenceNumber == 0 ? Status.NOT_SENT : Status.UNKNOWN;
            pending.reportResult(new EditResult(status, pending.sequenceNumber, reason, 0));
        }
    }

    private boolean hasSpace() {
        return outstandingEdits.isEmpty()
                || nextSequenceNumber - outstandingEdits.getFirst().sequenceNumber < maxOutstandingEdits;
    }

    private @Nullable PendingEdit findOutstanding(long sequenceNumber) {
        for (PendingEdit pending : outstandingEdits) {
            if (pending.sequenceNumber == sequenceNumber) {
                return pending;
            }
        }
        return null;
    }
}
