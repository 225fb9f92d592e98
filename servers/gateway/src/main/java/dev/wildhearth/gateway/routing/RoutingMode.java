package dev.wildhearth.gateway.routing;

/** How a gateway chooses the worker for a request. */
public enum RoutingMode {
    /** The owner of the request's area. */
    PLACEMENT,
    /**
     * Any live worker, so leases move instead of edits. It is equally correct but slower, and is for tests of lease
     * handover; see journal/design/fan-out.md.
     */
    RANDOM
}
