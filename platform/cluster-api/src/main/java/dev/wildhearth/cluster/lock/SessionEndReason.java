package dev.wildhearth.cluster.lock;

/** Why a session ended. */
public enum SessionEndReason {
    /** Its worker closed it. */
    CLOSED,
    /** A new process with the same node id opened a session. */
    REPLACED,
    /** The leader accepted no renewal for a whole term, or a majority of replicas found that its worker had exited. */
    EXPIRED
}
