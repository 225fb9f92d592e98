package dev.wildhearth.client;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.client.EditResult.Status;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EditCredit;
import dev.wildhearth.protocol.Hello;
import dev.wildhearth.protocol.Welcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's unresolved edits. An edit gets its sequence number when it is first sent. From then on it stays in the
 * window until its final outcome arrives, even past its timeout, because the server runs only consecutive numbers.
 */
final class EditWindow {
    private static final class PendingEdit {
        final Action action;
        final long submitNanos;
        /** Where the edit was made. Null only until the first login. */
        PlayerPath.@Nullable Waypoint origin;
        /** Cleared when the result is reported. */
        @Nullable
        Consumer<EditResult> callback;

        long sequenceNumber;

        /** See {@code Edit.backlog_millis}. Like the next two fields, it is constant once the edit was sent. */
        int backlogMillis;

        int backlogCount;
        int roundTripMillis;

        long lastSendNanos;

        /** The server's time after which the edit must not run, or 0. It is constant once the edit was sent. */
        long deadlineUnixMillis;

        PendingEdit(
                Action action, PlayerPath.@Nullable Waypoint origin, long submitNanos, Consumer<EditResult> callback) {
            this.action = action;
            this.origin = origin;
            this.submitNanos = submitNanos;
            this.callback = callback;
        }
    }

    private static final String OVERLOAD_REASON = "the cluster is overloaded: max_wait_millis=";

    /** Below the round trips of an overloaded gateway or client, which can be silent for seconds. */
    private static final int MAX_PROMPT_ROUND_TRIP_MILLIS = 300;

    private final ListenerList listener;
    /** Edits without a sequence number, in submission order. */
    private final ArrayDeque<PendingEdit> queuedEdits = new ArrayDeque<>(4);
    /** Edits without a final outcome, in ascending sequence order. They precede {@code unsentEdits}. */
    private final ArrayDeque<PendingEdit> inFlightEdits = new ArrayDeque<>(4);
    /** Edits with a sequence number that must be sent again, in ascending order. */
    private final ArrayDeque<PendingEdit> unsentEdits = new ArrayDeque<>(0);

    private long nextSequenceNumber;
    private int maxOutstandingEdits;

    /** The highest sequence number that the gateway's credit allows. */
    private long creditSequenceNumber = Long.MAX_VALUE;

    /** Up to this sequence number, the gateway has each edit's outcome or position, so a resend needs no move. */
    private long lastPositionedNumber;

    /** The deadline of an edit that is submitted now, or 0 for none. */
    private long currentDeadlineUnixMillis;

    /** That of the last answered edit on this connection, or 0. */
    private int roundTripMillis;

    private boolean wasLastReplyPrompt;

    EditWindow(ListenerList listener) {
        this.listener = listener;
    }

    /** Prepares for a new connection. Only the first login determines the next sequence number. */
    void startConnection(Welcome welcome, PlayerPath.Waypoint login) {
        if (nextSequenceNumber == 0) {
            nextSequenceNumber = welcome.getLastSequenceNumber() + 1;
            queuedEdits.forEach(pending -> pending.origin = Objects.requireNonNullElse(pending.origin, login));
        }
        maxOutstandingEdits = welcome.getMaxOutstandingEdits();
        lastPositionedNumber = welcome.getLastSequenceNumber();
        roundTripMillis = 0;
        wasLastReplyPrompt = false;
        markUnsentFrom(0);
    }

    void enqueueEdit(
            Action action, PlayerPath.@Nullable Waypoint origin, long submitNanos, Consumer<EditResult> callback) {
        var pending = new PendingEdit(action, origin, submitNanos, callback);
        pending.deadlineUnixMillis = currentDeadlineUnixMillis;
        queuedEdits.add(pending);
        listener.onEditSubmitted(action);
    }

    /** Sets the deadline of later edits. The first call also sets that of the edits which waited for the login, less their wait. */
    void setEditDeadline(long deadlineUnixMillis, long nowNanos) {
        if (currentDeadlineUnixMillis == 0) {
            queuedEdits.forEach(pending -> pending.deadlineUnixMillis =
                    Math.max(1, deadlineUnixMillis - toMillis(nowNanos - pending.submitNanos)));
        }
        currentDeadlineUnixMillis = deadlineUnixMillis;
    }

    /** Returns where the oldest unresolved edit since the last teleport was made, or else {@code current}. */
    PlayerPath.@Nullable Waypoint selectLoginPosition(PlayerPath.@Nullable Waypoint current) {
        return selectFirstOrigin(
                Stream.of(inFlightEdits, unsentEdits, queuedEdits).flatMap(ArrayDeque::stream), current);
    }

    /** States where the player continues if the outstanding edits have outcomes whose replies were lost. */
    void addNextPosition(Hello.Builder hello, PlayerPath.@Nullable Waypoint current) {
        if (getOutstandingCount() > 0) {
            PlayerPath.Waypoint next = selectFirstOrigin(queuedEdits.stream(), current);
            hello.setPositionSequenceNumber(getOldestOutstanding().sequenceNumber)
                    .setSentSequenceNumber(nextSequenceNumber - 1)
                    .setNextPosition(requireNonNull(next).position());
        }
    }

    int getQueuedCount() {
        return queuedEdits.size();
    }

    int getOutstandingCount() {
        return inFlightEdits.size() + unsentEdits.size();
    }

    /** Returns whether edits await their replies on a connection that answered the last one promptly. */
    boolean expectsPromptReply() {
        return wasLastReplyPrompt && getOutstandingCount() > 0;
    }

    boolean isInFlight(long sequenceNumber) {
        return findEdit(inFlightEdits, sequenceNumber) != null;
    }

    void markUnsentFrom(long sequenceNumber) {
        while (!inFlightEdits.isEmpty() && inFlightEdits.getLast().sequenceNumber >= sequenceNumber) {
            unsentEdits.addFirst(inFlightEdits.removeLast());
        }
    }

    /** Returns whether there is an edit to resend, or a queued one that fits in the window. */
    boolean hasSendableEdit() {
        return !unsentEdits.isEmpty() || (!queuedEdits.isEmpty() && hasSpace());
    }

    /** Returns the position that the gateway must pass next, or null if no edit needs one. */
    PlayerPath.@Nullable Waypoint findNextOrigin() {
        for (PendingEdit pending : unsentEdits) {
            if (pending.sequenceNumber > lastPositionedNumber) {
                return pending.origin;
            }
        }
        return queuedEdits.isEmpty() ? null : queuedEdits.getFirst().origin;
    }

    /** Requires a sendable edit. */
    boolean canSendNextEditFrom(PlayerPath path) {
        return (!unsentEdits.isEmpty() && unsentEdits.getFirst().sequenceNumber <= lastPositionedNumber)
                || !path.needsMoveTo(requireNonNull(findNextOrigin()));
    }

    /** Requires a sendable edit, which the caller must send. */
    Edit takeNextEdit(long nowNanos) {
        boolean isResend = !unsentEdits.isEmpty();
        PendingEdit pending = isResend ? unsentEdits.remove() : queuedEdits.remove();
        if (!isResend) {
            pending.sequenceNumber = nextSequenceNumber++;
            PendingEdit newest = queuedEdits.isEmpty() ? pending : queuedEdits.getLast();
            pending.backlogMillis = toMillis(newest.submitNanos - pending.submitNanos);
            pending.backlogCount = queuedEdits.size();
            pending.roundTripMillis = roundTripMillis;
        }
        pending.lastSendNanos = nowNanos;
        inFlightEdits.add(pending);
        lastPositionedNumber = Math.max(lastPositionedNumber, pending.sequenceNumber);
        Edit edit = pending.action
                .toEdit(pending.sequenceNumber, pending.deadlineUnixMillis, requireNonNull(pending.origin))
                .setBacklogMillis(pending.backlogMillis)
                .setBacklogCount(pending.backlogCount)
                .setRoundTripMillis(pending.roundTripMillis)
                .build();
        if (!isResend) {
            listener.onEditSent(edit);
        }
        return edit;
    }

    /** Reports a final outcome, unless it is a duplicate. */
    void resolveEdit(EditResult result, long nowNanos) {
        ArrayDeque<PendingEdit> edits = isInFlight(result.sequenceNumber()) ? inFlightEdits : unsentEdits;
        PendingEdit pending = findEdit(edits, result.sequenceNumber());
        if (pending != null) {
            edits.remove(pending);
            roundTripMillis = toMillis(nowNanos - pending.lastSendNanos);
            wasLastReplyPrompt = roundTripMillis <= MAX_PROMPT_ROUND_TRIP_MILLIS;
            listener.onEditResolved(result);
            reportResult(pending, result);
        }
    }

    /** Adopts {@code credit}, and gives up the edits that have waited too long, except those that it can carry. */
    void applyCredit(EditCredit credit, long nowNanos) {
        boolean isRefusing = credit.getMaxWaitMillis() != 0 && nextSequenceNumber > creditSequenceNumber;
        creditSequenceNumber = credit.getMaxSequenceNumber() == 0 ? Long.MAX_VALUE : credit.getMaxSequenceNumber();
        if (isRefusing) {
            long maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(credit.getMaxWaitMillis()));
            var result = new EditResult(Status.EXPIRED, 0, OVERLOAD_REASON + credit.getMaxWaitMillis(), 0);
            long unusedCreditCount = creditSequenceNumber - nextSequenceNumber + 1;
            dropQueuedEdits(pending ->
                            queuedEdits.size() > unusedCreditCount && nowNanos - pending.submitNanos > maxWaitNanos)
                    .forEach(pending -> reportResult(pending, result));
        }
    }

    /** Reports the edits that were submitted by {@code maxSubmitNanos}, and returns whether any queued ones were dropped. */
    boolean expireEdits(long maxSubmitNanos) {
        boolean dropsQueuedEdit = !queuedEdits.isEmpty() && maxSubmitNanos - queuedEdits.getFirst().submitNanos >= 0;
        if (getOutstandingCount() > 0 || dropsQueuedEdit) {
            abandonEdits(pending -> maxSubmitNanos - pending.submitNanos >= 0, "editTimeout elapsed");
        }
        return dropsQueuedEdit;
    }

    void abandonAllEdits(String reason) {
        abandonEdits(_ -> true, reason);
        inFlightEdits.clear();
        unsentEdits.clear();
    }

    private void abandonEdits(Predicate<PendingEdit> isAbandoned, String reason) {
        // Callbacks may submit edits or close the client, so they run after the iteration.
        var abandonedEdits = new ArrayList<>(inFlightEdits);
        abandonedEdits.addAll(unsentEdits);
        abandonedEdits.removeIf(isAbandoned.negate());
        abandonedEdits.addAll(dropQueuedEdits(isAbandoned));
        for (PendingEdit pending : abandonedEdits) {
            Status status = pending.sequenceNumber == 0 ? Status.NOT_SENT : Status.UNKNOWN;
            reportResult(pending, new EditResult(status, pending.sequenceNumber, reason, 0));
        }
    }

    private List<PendingEdit> dropQueuedEdits(Predicate<PendingEdit> isDropped) {
        var droppedEdits = new ArrayList<PendingEdit>();
        while (!queuedEdits.isEmpty() && isDropped.test(queuedEdits.getFirst())) {
            droppedEdits.add(queuedEdits.remove());
            listener.onEditDropped(droppedEdits.getLast().action);
        }
        return droppedEdits;
    }

    private void reportResult(PendingEdit pending, EditResult result) {
        Consumer<EditResult> callback = pending.callback;
        pending.callback = null;
        if (callback != null) {
            listener.invokeCallback(callback, result);
        }
    }

    /** Skips origins from before the last teleport, since a move there would undo it. */
    private static PlayerPath.@Nullable Waypoint selectFirstOrigin(
            Stream<PendingEdit> edits, PlayerPath.@Nullable Waypoint current) {
        Optional<PendingEdit> first = edits.filter(pending -> current == null
                        || pending.origin == null
                        || pending.origin.teleportNumber() == current.teleportNumber())
                .findFirst();
        return first.isPresent() ? first.get().origin : current;
    }

    private static int toMillis(long durationNanos) {
        return Math.clamp(TimeUnit.NANOSECONDS.toMillis(durationNanos), 0, Integer.MAX_VALUE);
    }

    private boolean hasSpace() {
        return getOutstandingCount() == 0
                || (nextSequenceNumber <= creditSequenceNumber
                        && nextSequenceNumber - getOldestOutstanding().sequenceNumber < maxOutstandingEdits);
    }

    private PendingEdit getOldestOutstanding() {
        return inFlightEdits.isEmpty() ? unsentEdits.getFirst() : inFlightEdits.getFirst();
    }

    private static @Nullable PendingEdit findEdit(ArrayDeque<PendingEdit> edits, long sequenceNumber) {
        for (PendingEdit pending : edits) {
            if (pending.sequenceNumber == sequenceNumber) {
                return pending;
            }
        }
        return null;
    }
}
