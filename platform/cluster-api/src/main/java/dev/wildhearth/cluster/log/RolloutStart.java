package dev.wildhearth.cluster.log;

/**
 * The log position at which a version of the plug-ins took effect. Batches above {@code position} ran this version or a
 * later one, and batches up to {@code earliestPosition} an earlier one. Log snapshots and change files store this record.
 *
 * @param number the rollout's number, or 0 for jars that were installed without a deployment
 * @param earliestPosition below {@code position} only if the log has no record of the start, as after a rollback or an upgrade
 * @param wallClockMillis the time of the start by the log leader's clock, or 0 if it is unknown
 */
public record RolloutStart(long number, String version, long earliestPosition, long position, long wallClockMillis) {
    public boolean isSameRollout(RolloutStart other) {
        return number == other.number && version.equals(other.version);
    }

    /** Returns this start as one that happened at an unknown time, and at or after {@code newEarliestPosition}. */
    public RolloutStart withEarliestPosition(long newEarliestPosition) {
        return new RolloutStart(number, version, newEarliestPosition, position, 0);
    }
}
