package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/**
 * Carries a session's lease requests and events. Batches in each direction are numbered from 1, and both numbers are
 * replicated, so a session resumes at a new leader without acquiring anything again.
 */
@SuppressWarnings("ArrayRecordComponent") // Batches are immutable primitive arrays, and are never compared.
public final class LeaseProtocol {
    public static final Protocol<Request, LeaderMessage<Response>> PROTOCOL =
            LeaderMessage.createProtocol("lock-lease", 6, Request.class, Response.class, Role.WORKER);
    public static final int MAX_BATCH_REQUESTS = 2048;
    public static final int MAX_UNAPPLIED_BATCHES = 16;

    /** The token of a request that acquires. Granted tokens are positive. */
    public static final long ACQUIRE_TOKEN = 0;

    public static final byte GRANTED = 0;
    public static final byte GRANTED_WITH_WAITERS = 1;
    public static final byte REVOCATION_REQUESTED = 2;

    private LeaseProtocol() {}

    /** A message from a worker. */
    public sealed interface Request {}

    /** Binds the connection to a session, and asks for the event batches after {@code receivedEventBatch}. */
    @Tag(1)
    public record Resume(long processId, SessionId sessionId, long receivedEventBatch, long appliedRequestBatch)
            implements Request {}

    /**
     * Requests that apply in order. Request {@code i} releases {@code tokens[i]}, unless that is {@link #ACQUIRE_TOKEN}.
     *
     * @param receivedEventBatch the service may discard event batches up to this number
     */
    @Tag(2)
    public record RequestBatch(long number, long receivedEventBatch, long[] resourceIds, long[] tokens)
            implements Request, Idempotent {
        public RequestBatch {
            if (resourceIds.length != tokens.length || tokens.length > MAX_BATCH_REQUESTS) {
                throw new IllegalArgumentException(
                        "resourceCount must equal tokenCount and be at most %d: resourceCount=%d tokenCount=%d"
                                .formatted(MAX_BATCH_REQUESTS, resourceIds.length, tokens.length));
            }
        }
    }

    /** Input to the placement planner. */
    @Tag(3)
    public record ReportLoad(LoadReport report) implements Request {}

    /** The first transmission of a batch whose releases carry images. Only {@code batch} enters the log. */
    @Tag(4)
    public record RequestsWithImages(RequestBatch batch, List<CarriedImage> images) implements Request, Idempotent {}

    /** A message from the leader. */
    public sealed interface Response {
        SessionId sessionId();
    }

    /** Committed events. Each kind is {@link #GRANTED}, {@link #GRANTED_WITH_WAITERS} or {@link #REVOCATION_REQUESTED}. */
    @Tag(1)
    public record EventBatch(SessionId sessionId, long number, byte[] kinds, long[] resourceIds, long[] tokens)
            implements Response {}

    /** Request batches up to {@code number} are applied, and their events precede this message. */
    @Tag(2)
    public record BatchApplied(SessionId sessionId, long number) implements Response {}

    /** Announces revocations whose cause is not yet committed, so that the holder's releases overlap that commit. */
    @Tag(3)
    public record EarlyRevocations(SessionId sessionId, long[] resourceIds, long[] tokens) implements Response {}

    /** Events of which some are grants that directly follow a release with an image. */
    @Tag(4)
    public record EventsWithImages(EventBatch events, List<Handover> handovers) implements Response {
        @Override
        public SessionId sessionId() {
            return events.sessionId();
        }
    }

    /** The image, and so the previous token, of the grant at {@code eventIndex}. */
    public record Handover(int eventIndex, CarriedImage image) {}
}
