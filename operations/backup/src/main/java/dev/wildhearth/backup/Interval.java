package dev.wildhearth.backup;

import static dev.wildhearth.backup.HostTime.TOLERANCE_MILLIS;

import java.util.List;
import java.util.Optional;

/**
 * The change files between two readings of the log's head. It holds no header, because a series has many thousands.
 *
 * @param lacksDeployment whether the plug-ins have changed in a file that is missing, and had no edits
 */
record Interval(
        Checkpoint start,
        Checkpoint end,
        List<ChangeFile.Reference> files,
        boolean hasRecords,
        boolean lacksDeployment) {
    /** Bounds the difference between the rates of two machines' clocks. */
    private static final double MAX_DRIFT_RATIO = 0.001;

    /**
     * A log position, and the time at which it was the head.
     *
     * @param logMillis the time by the log leader's clock
     * @param hostTime empty in change files before format version 3
     * @param stepSumMillis the sum of the steps of the leader's clock since it last agreed with the host's
     */
    record Checkpoint(long position, long logMillis, Optional<HostTime> hostTime, long stepSumMillis) {
        static Checkpoint of(Manifest manifest) {
            return new Checkpoint(
                    manifest.getPosition(),
                    manifest.getCreationTime().toEpochMilli(),
                    Optional.of(manifest.getHostTime()),
                    0);
        }

        /** Returns the checkpoint at the end of {@code file}, which follows this one. */
        Checkpoint createNext(ChangeFile file) {
            long position = file.getRange().endPosition();
            long endMillis = file.getRange().endMillis();
            var next = new Checkpoint(position, endMillis, file.header().endHostTime(), 0);
            return next.isConfirmed()
                    ? next
                    : new Checkpoint(position, endMillis, next.hostTime, stepSumMillis + measureStepMillis(next));
        }

        /** Returns whether the host's clock agrees with the leader's. */
        boolean isConfirmed() {
            return hostTime.filter(time -> time.agreesWith(logMillis)).isPresent();
        }

        /** Returns whether the leader's clock has stepped away from the host's. */
        boolean isRefuted() {
            return Math.abs(stepSumMillis) > TOLERANCE_MILLIS;
        }

        private Optional<Long> measureElapsedMillis(Checkpoint next) {
            return hostTime.flatMap(time -> next.hostTime.flatMap(nextTime -> nextTime.measureMillisSince(time)));
        }

        /** Returns how much more the leader's clock has advanced than the monotonic clock, or 0 if that is no known step. */
        private long measureStepMillis(Checkpoint next) {
            long advanceMillis = next.logMillis - logMillis;
            long elapsedMillis = measureElapsedMillis(next).orElse(advanceMillis);
            long stepMillis = advanceMillis - elapsedMillis;
            return Math.abs(stepMillis) > TOLERANCE_MILLIS + (long) (Math.abs(elapsedMillis) * MAX_DRIFT_RATIO)
                    ? stepMillis
                    : 0;
        }
    }

    /** Returns whether a step of the leader's clock in this interval would be known. */
    boolean isMeasured() {
        return start.measureElapsedMillis(end).isPresent();
    }

    boolean hasWrongClock() {
        return start.isRefuted() || end.isRefuted() || start.measureStepMillis(end) != 0;
    }

    /** Returns whether the leader's clock has shown {@code millis} in this interval, unless it was refuted then. */
    boolean mayIncludeTime(long millis) {
        long stepMillis = start.measureStepMillis(end);
        return (!start.isRefuted() && isBetween(millis, start.logMillis(), end.logMillis() - stepMillis))
                || (!end.isRefuted() && isBetween(millis, start.logMillis() + stepMillis, end.logMillis()));
    }

    /** Returns whether an event of this interval can have the time {@code millis} by a clock that agrees with the leader's. */
    boolean spansTime(long millis) {
        return isBetween(millis, start.logMillis(), end.logMillis());
    }

    private static boolean isBetween(long millis, long minMillis, long maxMillis) {
        return millis >= minMillis - TOLERANCE_MILLIS && millis <= maxMillis + TOLERANCE_MILLIS;
    }
}
