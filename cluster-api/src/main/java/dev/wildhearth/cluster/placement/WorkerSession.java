package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeId;

/**
 * An open session, as placement sees it.
 *
 * @param share how much of its rendezvous assignment the worker takes, from 0 to {@link #FULL_SHARE}
 */
public record WorkerSession(SessionId sessionId, NodeId worker, int share, boolean isDraining) {
    public static final int FULL_SHARE = 32;

    public WorkerSession withShare(int newShare) {
        return new WorkerSession(sessionId, worker, newShare, isDraining);
    }

    public WorkerSession toDraining() {
        return new WorkerSession(sessionId, worker, share, true);
    }
}
