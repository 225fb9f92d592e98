package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.EditReply;

/**
 * The result of a submitted edit.
 *
 * @param sequenceNumber 0 if the edit was never sent
 * @param reason empty if the edit was saved
 * @param payload the reply that the rule of a saved edit has set
 */
public record EditResult(Status status, long sequenceNumber, String reason, int lockWaitMicros, ByteString payload) {
    public EditResult(Status status, long sequenceNumber, String reason, int lockWaitMicros) {
        this(status, sequenceNumber, reason, lockWaitMicros, ByteString.EMPTY);
    }

    /** Every status except {@code UNKNOWN} is final. */
    public enum Status {
        /** Durable and applied once. */
        SAVED,
        /** Refused by a game rule or a limit, and never applied. */
        REJECTED,
        /**
         * Never applied: older than {@code maxEditAge}, still waiting for leases at the server's deadline, or refused because
         * the cluster is overloaded. A refused edit may have no sequence number.
         */
        EXPIRED,
        /** Never left this client, and never applied. */
        NOT_SENT,
        /**
         * Sent, but unanswered when the timeout elapsed or the client closed. It may be applied, at most once. An open
         * client keeps resending it, and reports the outcome to {@link ClientListener#onEditResolved}.
         */
        UNKNOWN
    }

    static EditResult createNotSent(String reason) {
        return new EditResult(Status.NOT_SENT, 0, reason, 0);
    }

    static EditResult ofFinalReply(EditReply reply) {
        Status status = switch (reply.getOutcome()) {
            case SAVED -> Status.SAVED;
            case REJECTED -> Status.REJECTED;
            case EXPIRED -> Status.EXPIRED;
            default -> throw new IllegalArgumentException("outcome is not final: outcome=" + reply.getOutcome());
        };
        return new EditResult(
                status, reply.getSequenceNumber(), reply.getReason(), reply.getLockWaitMicros(), reply.getPayload());
    }

    public boolean isSaved() {
        return status == Status.SAVED;
    }
}
