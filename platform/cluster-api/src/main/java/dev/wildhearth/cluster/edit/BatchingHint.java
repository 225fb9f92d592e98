package dev.wildhearth.cluster.edit;

/**
 * How a worker asks a gateway to batch its requests, so that an edit waits for one batch timer instead of two.
 *
 * @param intervalMicros positive if each message of this gateway closes the worker's batch. The gateway then sends one
 *     per interval.
 * @param urgentActionBits the actions that usually wait for a lease, which overlaps the worker's timer and should not
 *     follow the gateway's
 */
public record BatchingHint(int intervalMicros, long urgentActionBits) {
    public static final BatchingHint NONE = new BatchingHint(0, 0);

    /** Returns the index of an action's bit, which several actions may share. */
    public static int getBitIndex(int actionId) {
        return actionId & (Long.SIZE - 1);
    }

    public boolean isUrgent(PlayerRequest request) {
        return request instanceof PlayerRequest.Edit edit
                && (urgentActionBits >>> getBitIndex(edit.actionId()) & 1) != 0;
    }
}
