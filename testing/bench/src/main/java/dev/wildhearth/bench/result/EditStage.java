package dev.wildhearth.bench.result;

/**
 * The consecutive parts of an edit's latency. Each process measures only durations on its own clock, and a link's time is
 * the caller's wait less the callee's. Declaration order is part of the sample format.
 */
public enum EditStage {
    GENERATOR,
    PLAYER_LINK,
    WORKER_LINK,
    WORKER_QUEUE,
    LEASE_WAIT,
    BATCH_TIMER,
    PROBE,
    COMMIT_LOG
}
