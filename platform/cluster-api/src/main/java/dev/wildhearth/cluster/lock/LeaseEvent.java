package dev.wildhearth.cluster.lock;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.ResourceId;

/** A committed change to sessions or leases. */
public sealed interface LeaseEvent {
    SessionId sessionId();

    /** A worker process opened a session. */
    @Tag(1)
    record SessionOpened(SessionId sessionId, NodeId worker, int termMillis) implements LeaseEvent {}

    /** The session and all its leases ended. Those leases have no {@link Released} event. */
    @Tag(2)
    record SessionEnded(SessionId sessionId, SessionEndReason reason) implements LeaseEvent {}

    /** A lease began. */
    @Tag(3)
    record Granted(SessionId sessionId, ResourceId resourceId, FencingToken token) implements LeaseEvent {}

    /** The holder ended a lease. */
    @Tag(4)
    record Released(SessionId sessionId, ResourceId resourceId, FencingToken token) implements LeaseEvent {}
}
