package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.Idempotent;
import dev.wildhearth.runtime.Protocol;
import dev.wildhearth.runtime.Role;
import java.util.List;

/**
 * Opens, renews and closes sessions, on a connection that carries no bulk traffic. A {@code processId} is random, and
 * distinguishes processes that have the same node id.
 */
public final class SessionProtocol {
    public static final Protocol<Request, LeaderMessage<Response>> PROTOCOL =
            LeaderMessage.createProtocol("lock-session", 6, Request.class, Response.class, Role.WORKER);

    private SessionProtocol() {}

    /** A message from a worker. */
    public sealed interface Request {}

    /**
     * Asks for the process's session. Only a process that never had a session replaces another process's.
     *
     * @param formerProcessIds earlier ids of the same process, whose sessions end first
     * @param worldNanos the worker's {@link WorldClock}, or 0 if it is not set
     * @param wallClockMillis used only to start a clock that neither the worker nor the leader has
     */
    @Tag(1)
    public record Open(
            long processId,
            List<Long> formerProcessIds,
            boolean isFirstSession,
            boolean isDraining,
            int unreachablePartitionCount,
            long worldNanos,
            long wallClockMillis)
            implements Request {}

    /** {@code sentAtNanos} is a reading of the worker's monotonic clock, which the leader only echoes. */
    @Tag(2)
    public record Renew(
            long processId,
            SessionId sessionId,
            long sentAtNanos,
            boolean isDraining,
            int unreachablePartitionCount,
            long worldNanos,
            long deadlineClockMillis)
            implements Request, Idempotent {}

    /** Ends the process's session, if it has one. */
    @Tag(3)
    public record Close(long processId) implements Request, Idempotent {}

    /** Makes the history include {@code witness}, which conflicts with one that a leader has sent. */
    @Tag(4)
    public record RestoreWitness(LockWitness witness) implements Request, Idempotent {}

    /** A message from the leader. */
    public sealed interface Response {}

    /** The session is committed. It is not valid before its first renewal. */
    @Tag(1)
    public record Opened(
            SessionId sessionId, int termMillis, LockWitness witness, long worldNanos, long deadlineClockMillis)
            implements Response {}

    /** The session does not expire within one term of the leader's receipt of the renewal. */
    @Tag(2)
    public record Renewed(
            SessionId sessionId, long sentAtNanos, LockWitness witness, long worldNanos, long deadlineClockMillis)
            implements Response {}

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

    /** Sent when a rollout starts, so that its edits do not precede the witness of the next renewal. */
    @Tag(7)
    public record WitnessChanged(LockWitness witness) implements Response {}
}
