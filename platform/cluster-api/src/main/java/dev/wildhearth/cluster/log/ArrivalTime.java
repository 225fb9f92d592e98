package dev.wildhearth.cluster.log;

/**
 * The time at which the log's leader received the batches above {@code position}, up to the position of the next record.
 * Log snapshots and change files store this record.
 *
 * @param wallClockMillis the batches arrived within {@link #PERIOD_MILLIS} from this time by the leader's clock; 0 if unknown
 * @param clockId equal in two records only if both times are from one clock, with no net step between them
 * @param hasStepped whether that clock has a net step since the start of the leader's process
 */
public record ArrivalTime(long position, long wallClockMillis, long clockId, boolean hasStepped) {
    public static final long PERIOD_MILLIS = 1000;

    public static ArrivalTime createUnknown(long position) {
        return new ArrivalTime(position, 0, 0, false);
    }

    public boolean isKnown() {
        return wallClockMillis != 0;
    }
}
