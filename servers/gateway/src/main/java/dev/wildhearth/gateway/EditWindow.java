package dev.wildhearth.gateway;

import static dev.wildhearth.protocol.Outcome.EXPIRED;
import static dev.wildhearth.protocol.Outcome.REJECTED;
import static dev.wildhearth.protocol.Outcome.RETRY;
import static dev.wildhearth.protocol.Outcome.SAVED;

import com.google.protobuf.ByteString;
import dev.wildhearth.cluster.edit.PlayerReply;
import dev.wildhearth.cluster.edit.PlayerRequest;
import dev.wildhearth.cluster.edit.WorkerTrace;
import dev.wildhearth.gateway.routing.PendingRequest;
import dev.wildhearth.gateway.routing.RequestQueue;
import dev.wildhearth.protocol.Edit;
import dev.wildhearth.protocol.EditReply;
import dev.wildhearth.protocol.EditTrace;
import dev.wildhearth.protocol.Feature;
import dev.wildhearth.protocol.limit.RequestLimits;
import dev.wildhearth.protocol.limit.TokenBucket;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Outcome;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Preconditions;
import dev.wildhearth.world.ResourceId;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits one connection's edits in sequence order, and answers them. Only this connection's epoch can add outcomes to
 * the player record, so a copy of the record's outcome window answers duplicates without a worker.
 */
final class EditWindow {
    static final int SIZE = PlayerRecord.OUTCOME_WINDOW;

    /** Workers run the edits beyond this rate in a class of their own. */
    private static final int ORDINARY_EDITS_PER_SECOND = 5;

    private static final int ORDINARY_EDIT_BURST = 8;

    private final GatewayServices services;
    private final RequestQueue requests;
    private final FrameSender sender;
    private final EditEffects effects;
    private final Consumer<RefusalException> onSuperseded;
    private final long playerId;
    private final long epoch;
    private final long clientId;
    private final @Nullable PlayerLimits limits;
    private final RetriedEdits retriedEdits = new RetriedEdits();
    private final EditCredits credits;
    private final TokenBucket ordinaryEdits = new TokenBucket(ORDINARY_EDITS_PER_SECOND, ORDINARY_EDIT_BURST);

    /** The last {@code SIZE} outcomes up to {@code lastCompleted}, by sequence number modulo {@code SIZE}. */
    private final Outcome[] outcomes = new Outcome[SIZE];

    /** An earlier connection may have sent the edits up to this sequence number to a worker. */
    private final long lastResumed;

    /** The replies that rules have set, indexed like {@link #outcomes}. It is empty until the first one. */
    private byte[][] payloads = {};

    /** Until the first edit: whether the client may have numbered its edits on a branch that was discarded or rolled back. */
    private boolean mayBeFromOtherBranch;

    private long lastCompleted;

    /** The edits after {@code lastCompleted}, up to this sequence number, are in {@code requests}. */
    private long lastAdmitted;

    private long lastArrivalNanos;

    EditWindow(
            GatewayServices services,
            long playerId,
            PlayerRecord player,
            boolean isResume,
            @Nullable PlayerLimits limits,
            RequestQueue requests,
            FrameSender sender,
            EditEffects effects,
            Consumer<RefusalException> onSuperseded) {
        this.services = services;
        this.requests = requests;
        this.sender = sender;
        this.effects = effects;
        this.onSuperseded = onSuperseded;
        this.playerId = playerId;
        epoch = player.getEpoch();
        clientId = player.getClientId();
        this.limits = limits;
        lastCompleted = player.getLastSequenceNumber();
        lastAdmitted = lastCompleted;
        mayBeFromOtherBranch = isResume;
        lastResumed = isResume ? lastCompleted + SIZE : 0;
        for (long number = Math.max(1, lastCompleted - SIZE + 1); number <= lastCompleted; number++) {
            outcomes[(int) (number % SIZE)] = player.findOutcome(number).orElseThrow();
            storePayload(number, player.getReply(number));
        }
        credits = new EditCredits(services.loop().getMonotonicNanos());
        if (limits != null) {
            publishCredits();
        }
    }

    long getLastCompletedNumber() {
        return lastCompleted;
    }

    /** Loads what each edit uses into the processor's cache. The result is meaningless. */
    long prefetchState() {
        return credits.getWindowSize()
                + (long) ordinaryEdits.getCapacity()
                + requests.prefetchQueues()
                + (retriedEdits.isEmpty() ? 0 : 1)
                + (effects.hasView() ? 0 : 1)
                + (limits == null ? 0 : limits.prefetchBuckets())
                + sender.getReplyPosition();
    }

    boolean hasEditsInProgress() {
        return lastAdmitted > lastCompleted;
    }

    /** Returns whether any edit that has arrived lacks a final outcome. */
    boolean hasUnansweredEdits() {
        return hasEditsInProgress() || awaitsAnyResend();
    }

    boolean awaitsAnyResend() {
        return !retriedEdits.isEmpty();
    }

    boolean awaitsResend(long sequenceNumber) {
        return retriedEdits.hasEdit(sequenceNumber);
    }

    /** Returns the position at which {@code edit} is judged and which it saves, or null unless this call admits it. */
    @Nullable
    BlockPosition handleEdit(Edit edit, Movement movement, long nowNanos) throws RefusalException {
        long sequenceNumber = edit.getSequenceNumber();
        if (mayBeFromOtherBranch && sequenceNumber > lastCompleted + 1) {
            // The client has outcomes for the missing numbers, and would never send them again.
            throw RefusalException.createDiscardedSession();
        }
        mayBeFromOtherBranch = false;
        validateEdit(edit);
        if (sequenceNumber <= lastCompleted) {
            sender.startReply().addEditReplies(createReply(sequenceNumber, outcomes[(int) (sequenceNumber % SIZE)]));
        } else if (sequenceNumber > lastAdmitted + 1) {
            retriedEdits.recordArrival(edit, movement.getActor(), nowNanos);
            requestResend(sequenceNumber, "an earlier edit is missing: expected_sequence_number=" + (lastAdmitted + 1));
        } else if (sequenceNumber == lastAdmitted + 1) {
            return admitEdit(edit, movement, nowNanos);
        }
        return null;
    }

    private void validateEdit(Edit edit) throws RefusalException {
        long sequenceNumber = edit.getSequenceNumber();
        if (sequenceNumber <= 0) {
            throw RefusalException.createMalformed("sequence_number must be from 1 to 2^63-1: sequence_number="
                    + Long.toUnsignedString(sequenceNumber));
        }
        if (sequenceNumber <= lastCompleted - SIZE || sequenceNumber > lastCompleted + SIZE) {
            throw RefusalException.createLimitExceeded(
                    "edit is outside the window: sequence_number=%d last_sequence_number=%d max_outstanding_edits=%d"
                            .formatted(sequenceNumber, lastCompleted, SIZE));
        }
        Optional<String> exceededLimit =
                RequestLimits.findExceededLimit(edit.getPayload(), edit.getExpectedBlocksList());
        if (exceededLimit.isPresent()) {
            throw RefusalException.createLimitExceeded(exceededLimit.get());
        }
    }

    private @Nullable BlockPosition admitEdit(Edit edit, Movement movement, long nowNanos) {
        Actor currentActor = movement.getActor();
        long sequenceNumber = edit.getSequenceNumber();
        if (limits == null || limits.tryChargeEdit(sequenceNumber, nowNanos)) {
            Actor actor = retriedEdits.takeActor(edit, currentActor, nowNanos);
            Outcome originRefusal = movement.findOriginRefusal(edit, actor);
            Preconditions preconditions = EditPreconditions.convertPreconditions(edit);
            if (originRefusal != null) {
                actor = currentActor;
                preconditions = preconditions.withOriginRefusal(originRefusal);
            }
            BlockPosition anchor = edit.hasAnchor() ? services.clampPosition(edit.getAnchor()) : actor.position();
            lastAdmitted++;
            lastArrivalNanos = nowNanos;
            effects.recordAdmission(sequenceNumber);
            requests.addRequest(new EditRequest(edit, preconditions, actor, anchor.getChunkId(), nowNanos));
            return actor.position();
        }
        retriedEdits.recordArrival(edit, currentActor, nowNanos);
        requestResend(
                sequenceNumber,
                "too many edits: max_edits_per_second=" + services.settings().maxEditsPerSecond());
        return null;
    }

    private void requestResend(long sequenceNumber, String reason) {
        services.metrics().countEdit(RETRY);
        sender.startReply()
                .addEditReplies(EditReply.newBuilder()
                        .setSequenceNumber(sequenceNumber)
                        .setOutcome(RETRY)
                        .setReason(reason));
    }

    private void updateCredits(PlayerReply.Completed completed, long sendNanos, long outsideNanos, long nowNanos) {
        credits.recordReply(nowNanos - sendNanos, services.load().getPeakDelayNanos(), outsideNanos, nowNanos);
        services.degradation()
                .recordEdit(
                        TimeUnit.MICROSECONDS.toNanos(completed.lockWaitMicros()),
                        requests.getWorkerDelayNanos(),
                        credits.isRefusing());
        if (credits.isRefusing()) {
            services.metrics().limitedEdits.increment();
        }
        publishCredits();
    }

    /** Edits beyond the window wait in {@code requests}, so it also holds for a client that is not told its credit. */
    private void publishCredits() {
        requests.setCreditCount(credits.getWindowSize());
        if (sender.getFeatures().contains(Feature.CREDITS)) {
            sender.startReply().setEditCredit(credits.toMessage(lastCompleted));
        }
    }

    private void storePayload(long sequenceNumber, byte[] payload) {
        if (payload.length > 0 && payloads.length == 0) {
            payloads = new byte[SIZE][];
            Arrays.fill(payloads, PlayerRecord.NO_REPLY);
        }
        if (payloads.length > 0) {
            payloads[(int) (sequenceNumber % SIZE)] = payload;
        }
    }

    private EditReply.Builder createReply(long sequenceNumber, Outcome outcome) {
        EditReply.Builder reply = EditReply.newBuilder();
        if (payloads.length > 0) {
            reply.setPayload(ByteString.copyFrom(payloads[(int) (sequenceNumber % SIZE)]));
        }
        return reply.setSequenceNumber(sequenceNumber)
                .setReason(outcome.reason())
                .setOutcome(
                        switch (outcome.status()) {
                            case SAVED -> SAVED;
                            case REJECTED -> REJECTED;
                            case EXPIRED -> EXPIRED;
                        });
    }

    private static EditTrace.Builder convertTrace(WorkerTrace trace, long gatewayNanos) {
        return EditTrace.newBuilder()
                .setGatewayMicros(WorkerTrace.toMicros(gatewayNanos))
                .setQueueMicros(trace.queueMicros())
                .setLeaseWaitMicros(trace.leaseWaitMicros())
                .setBatchMicros(trace.batchMicros())
                .setProbeMicros(trace.probeMicros())
                .setLogMicros(trace.logMicros());
    }

    private final class EditRequest extends PendingRequest {
        private final long sequenceNumber;
        private final int actionId;
        private final byte[] payload;
        private final Preconditions preconditions;
        private final Actor actor;
        private final long arrivalNanos;
        private final long clientWaitNanos;
        private final long clientBacklogCount;
        private final long clientRoundTripNanos;
        private PlayerRequest.Pace pace;

        /** When the edit was first sent to a worker, or 0. */
        private long sendNanos;

        private final boolean isFirstInProgress = lastAdmitted == lastCompleted + 1;

        EditRequest(Edit edit, Preconditions preconditions, Actor actor, ResourceId anchorChunk, long arrivalNanos) {
            super(anchorChunk);
            this.sequenceNumber = edit.getSequenceNumber();
            this.actionId = edit.getActionId();
            this.payload = edit.getPayload().toByteArray();
            this.preconditions = preconditions;
            this.actor = actor;
            this.arrivalNanos = arrivalNanos;
            clientWaitNanos = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(edit.getBacklogMillis()));
            clientBacklogCount = Integer.toUnsignedLong(edit.getBacklogCount());
            clientRoundTripNanos = TimeUnit.MILLISECONDS.toNanos(Integer.toUnsignedLong(edit.getRoundTripMillis()));
            // A refusing player's rate at this gateway is only its share, which can be below the ordinary rate.
            boolean isOrdinary = !credits.isRefusing() && ordinaryEdits.tryConsume(1, arrivalNanos);
            pace = isOrdinary ? PlayerRequest.Pace.ORDINARY : PlayerRequest.Pace.BULK;
        }

        @Override
        protected PlayerRequest createRequest(long requestId, ResourceId routingChunk, boolean wasRedirected) {
            long nowNanos = services.loop().getMonotonicNanos();
            long ageNanos = clientWaitNanos + nowNanos - arrivalNanos;
            if (limits != null && sendNanos == 0) {
                recordDispatch(nowNanos);
            }
            return new PlayerRequest.Edit(
                    requestId,
                    actor,
                    epoch,
                    clientId,
                    sequenceNumber,
                    actionId,
                    payload,
                    preconditions,
                    routingChunk,
                    wasRedirected,
                    wasUnanswered() || sequenceNumber <= lastResumed,
                    effects.hasView(),
                    pace,
                    Math.clamp(TimeUnit.NANOSECONDS.toMillis(ageNanos), 0, Integer.MAX_VALUE));
        }

        private void recordDispatch(long nowNanos) {
            sendNanos = nowNanos;
            boolean wasRefusing = credits.isRefusing();
            credits.recordDispatch(
                    clientWaitNanos + lastArrivalNanos - arrivalNanos,
                    clientBacklogCount + lastAdmitted - sequenceNumber,
                    nowNanos);
            if (credits.isOverdue(nowNanos - arrivalNanos)) {
                pace = PlayerRequest.Pace.OVERDUE;
            }
            if (credits.isRefusing() != wasRefusing) {
                publishCredits();
            }
        }

        @Override
        protected long prefetchReply(PlayerReply reply, int pass) {
            if (!(reply instanceof PlayerReply.Completed completed)) {
                return 0;
            }
            return pass == 0
                    ? prefetchState() + outcomes.length + services.views().prefetchEntries(completed.deltas())
                    : services.views().prefetchLogs(completed.deltas());
        }

        @Override
        protected void onFinalReply(PlayerReply reply) {
            switch (reply) {
                case PlayerReply.Completed completed -> acknowledgeEdit(completed);
                case PlayerReply.Superseded superseded ->
                    onSuperseded.accept(RefusalException.createSuperseded(clientId, superseded.currentClientId()));
                // The window admits no edit that old, so a later connection has run the edits since.
                case PlayerReply.OutcomeUnknown _ ->
                    onSuperseded.accept(RefusalException.createSuperseded(clientId, clientId));
                default -> throw new IllegalStateException("unexpected reply to an edit: reply=" + reply);
            }
        }

        private void acknowledgeEdit(PlayerReply.Completed completed) {
            lastCompleted = sequenceNumber;
            storePayload(sequenceNumber, completed.payload());
            long nowNanos = services.loop().getMonotonicNanos();
            if (limits != null) {
                limits.chargeExtraCost(completed.extraCost());
                updateCredits(completed, sendNanos, clientRoundTripNanos - (nowNanos - arrivalNanos), nowNanos);
            }
            outcomes[(int) (sequenceNumber % SIZE)] =
                    completed.outcome().equals(Outcome.SAVED) ? Outcome.SAVED : completed.outcome();
            EditReply.Builder reply =
                    createReply(sequenceNumber, completed.outcome()).setLockWaitMicros(completed.lockWaitMicros());
            long elapsedNanos = nowNanos - arrivalNanos;
            completed.trace().ifPresent(trace -> reply.setTrace(convertTrace(trace, elapsedNanos)));
            effects.applyReply(
                    completed, reply, actor, services.settings().views().maxRadiusChunks(), nowNanos);
            sender.startReply(completed.position()).addEditReplies(reply);
            services.metrics().countEdit(reply.getOutcome());
            services.metrics().acknowledgementLatency.recordNanos(elapsedNanos);
            if (isFirstInProgress) {
                services.admissionLimit().recordEditLatency(playerId, elapsedNanos);
            }
        }
    }
}
