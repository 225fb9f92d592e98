package dev.wildhearth.checker.format;

/**
 * An edit that a client sent, first at {@code sentMillis}, and what it had learned by {@code resolvedMillis}.
 *
 * @param workerWaitMillis from its arrival at a worker to its execution, by that worker's clock; 0 if unknown
 */
public record SentEdit(
        long playerId,
        Permissions permissions,
        long sequenceNumber,
        int actionId,
        byte[] payload,
        EditStatus status,
        long sentMillis,
        long resolvedMillis,
        long workerWaitMillis) {
    public SentEdit(
            long playerId,
            Permissions permissions,
            long sequenceNumber,
            int actionId,
            byte[] payload,
            EditStatus status,
            long sentMillis,
            long resolvedMillis) {
        this(playerId, permissions, sequenceNumber, actionId, payload, status, sentMillis, resolvedMillis, 0);
    }
}
