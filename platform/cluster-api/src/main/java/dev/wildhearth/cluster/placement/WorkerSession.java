package dev.wildhearth.cluster.placement;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.runtime.NodeId;

/**
 * An open session, as placement sees it.
 *
 * @param share how much of its regions the worker serves, from 0 to {@link Shares#FULL}
 */
public record WorkerSession(SessionId sessionId, NodeId worker, int share, boolean isDraining) {
    public WorkerSession withShare(int newShare) {
        return new WorkerSession(sessionId, worker, newShare, isDraining);
    }

    public WorkerSession toDraining() {
        return new WorkerSession(sessionId, worker, share, true);
    }
}
