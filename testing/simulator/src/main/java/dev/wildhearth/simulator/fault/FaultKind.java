package dev.wildhearth.simulator.fault;

/** The faults that a run can draw. */
enum FaultKind {
    CRASH,
    POWER_LOSS,
    PAUSE,
    GRACEFUL_RESTART,
    /** All nodes of one role lose power. */
    ROLE_POWER_LOSS,
    CLUSTER_POWER_LOSS,
    /** All workers and a minority of every replica set crash together. */
    MINORITY_CRASH,
    /** Every store that serves one storage partition crashes. */
    PARTITION_STORES_CRASH,
    NODE_ISOLATION,
    /** One node loses its links to all nodes of one role. */
    ROLE_ISOLATION,
    NETWORK_PARTITION,
    /** A worker's batches are delayed until after its session has expired. */
    ZOMBIE_WRITER,
    CONNECTION_RESET,
    MESSAGE_LOSS,
    MESSAGE_DELAY,
    MESSAGE_DUPLICATION,
    /** All that one node sends is late, or has little bandwidth. */
    SLOW_NETWORK,
    CPU_THROTTLE,
    SLOW_DISK,
    FULL_DISK,
    EMPTY_DISK,
    CORRUPT_DISK,
    DISK_ROLLBACK,
    /** A chunk store has lost or altered rows with valid checksums, and starts as it does after an upgrade. */
    SILENT_GAP,
    /** A chunk store that counts as intact has altered, old or missing rows with valid checksums. */
    WRONG_ROW,
    /** The clock's rate stays within the bound that leases assume. */
    CLOCK_DRIFT,
    /** The clock runs up to 10 times too fast or too slowly. */
    EXCESSIVE_CLOCK_DRIFT,
    WALL_CLOCK_STEP,
    STORE_ADDITION,
    STORE_REMOVAL,
    REPLICA_REPLACEMENT
}
