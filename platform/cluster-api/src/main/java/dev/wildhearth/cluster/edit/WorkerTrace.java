package dev.wildhearth.cluster.edit;

/**
 * The consecutive stages of a sampled edit, from its arrival at a worker to the answer of the commit log.
 *
 * @param queueMicros behind other edits, and in its rule
 * @param leaseWaitMicros for leases and their resources; 0 only if it had them all
 * @param batchMicros until its batch closed
 * @param probeMicros until a majority of lock replicas answered
 * @param logMicros the round trip to the commit log, with replication and fsync
 */
public record WorkerTrace(int queueMicros, int leaseWaitMicros, int batchMicros, int probeMicros, int logMicros) {
    private static final int SAMPLING_PERIOD = 8;

    public static boolean isSampled(long playerId, long sequenceNumber) {
        return (playerId + sequenceNumber) % SAMPLING_PERIOD == 0;
    }

    /** Converts a duration for a reply, and saturates instead of overflowing. */
    public static int toMicros(long durationNanos) {
        return Math.clamp(durationNanos / 1000, 0, Integer.MAX_VALUE);
    }
}
