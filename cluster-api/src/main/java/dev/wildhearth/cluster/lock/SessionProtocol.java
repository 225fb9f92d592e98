package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;

/**
 * Opens, renews and closes sessions, on a connection that carries no bulk traffic. A {@code processId} is random, and
 * distinguishes processes that have the same node id.
 */
public final class SessionProtocol {
    public static final Protocol<Request, LeaderMessage<Response>> PROTOCOL =
            LeaderMessage.createProtocol("lock-session", 2, Request.class, Response.class, Role.WORKER);

    private SessionProtocol() {}

    /** A message from a worker. */
    public sealed interface Request {}

    /** Asks for the process's session. Only a process that never had a session replaces another process's. */
    @Tag(1)
    public record Open(long processId, boolean isFirstSession, boolean isDraining) implements Request {}

    /** {@code sentAtNanos} is a reading of the worker's clock, which the leader only echoes. */
    @Tag(2)
    public record Renew(
            long processId, SessionId sessionId, long sentAtNanos, boolean isDraining, boolean isStorageReachable)
            implements Request, Idempotent {}

    /** Ends the process's session, if it has one. */
    @Tag(3)
    public record Close(long processId) implements Request, Idempotent {}

    /** A message from the leader. */
    public sealed interface Response {}

    /** The session is committed. It is not valid before its first renewal. */
    @Tag(1)
    public record Opened(SessionId sessionId, int termMillis) implements Response {}

    /** The session does not expire within one term of the leader's receipt of the renewal. */
    @Tag(2)
    public record Renewed(SessionId sessionId, long sentAtNanos) implements Response {}

    /** The end of the session is committed. */
    @Tag(3)
    public record Ended(SessionId sessionId) implements Response {}

    /** Refuses {@link Open}, because another process with the same node id has the session {@code successorId}. */
    @Tag(4)
    public record Superseded(SessionId successorId) implements Response {}

    /** The process has no session any more. */
    @Tag(5)
    public record Closed() implements Response {}

    /** The session is open, but the renewal did not extend it. */
    @Tag(6)
    public record RenewalRefused() implements Response {}
}
