package dev.wildhearth.client;

/** The status of a chunk, a container or the inventory in a view. */
public enum PartStatus {
    /** The view does not have the part. */
    ABSENT,
    /** The current parts together show each edit wholly or not at all. */
    CURRENT,
    /** The part may lack an edit that others show, because a store lags, the link is slow or the part awaits a snapshot. */
    STALE,
    /** The chunk has left the view. It is kept without changes, in case the player returns. */
    RETAINED
}
