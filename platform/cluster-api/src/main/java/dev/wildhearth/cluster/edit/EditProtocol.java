package dev.wildhearth.cluster.edit;

import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.Outcome;
import java.util.List;
import java.util.Set;

/**
 * Gateways send players' requests to workers. A gateway sends one player's requests in order, and to one worker at a
 * time. Each request gets one reply unless the connection closes; edits that run are answered in order.
 */
public final class EditProtocol {
    public static final Protocol<Requests, Replies> PROTOCOL = new Protocol<>(
            "edit", 16, Set.of(Role.GATEWAY, Role.ADMIN), new RequestsCodec(), Codecs.derive(Replies.class));

    /** The outcome of an edit that a worker has shed for lack of time or memory. */
    public static final Outcome OVERLOADED = new Outcome(Outcome.Status.EXPIRED, "worker is overloaded");

    /** Requests of many players. */
    public record Requests(List<PlayerRequest> requests) {
        /** A worker answers this at once, with a constant of {@link Replies}, to which it adds its clock unless it is stalled. */
        public static final Requests PING = new Requests(List.of());
    }

    /**
     * Replies to many players.
     *
     * @param lacksPartition set only in the answer to a ping
     * @param queueDelayMicros the worker's {@link dev.wildhearth.runtime.QueueDelay}
     * @param deadlineClockMillis the worker's {@link dev.wildhearth.cluster.lock.DeadlineClock}, or 0 if the message has no reading
     */
    public record Replies(
            List<PlayerReply> replies, boolean lacksPartition, int queueDelayMicros, long deadlineClockMillis) {
        /** The answer to a ping from a worker that can commit. */
        public static final Replies READY = new Replies(List.of());

        /** Like {@link #READY}, from a worker that cannot read some partition. */
        public static final Replies PARTLY_READY = new Replies(List.of(), true, 0, 0);

        /** The answer to a ping from a worker that is reachable, but has no session or cannot commit. No request has id 0. */
        public static final Replies STALLED = new Replies(List.of(new PlayerReply.Retry(0)));

        public Replies(List<PlayerReply> replies) {
            this(replies, false, 0, 0);
        }

        public Replies withDeadlineClock(long clockMillis) {
            return new Replies(replies, lacksPartition, queueDelayMicros, clockMillis);
        }
    }

    private EditProtocol() {}
}
