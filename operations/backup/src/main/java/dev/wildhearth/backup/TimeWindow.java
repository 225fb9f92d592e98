package dev.wildhearth.backup;

import static dev.wildhearth.backup.HostTime.TOLERANCE_MILLIS;

import dev.wildhearth.cluster.log.RolloutStart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Consecutive intervals around a requested time, divided before the first batch that a worker has stamped after that time.
 */
final class TimeWindow {
    private final List<Interval> intervals;
    private final long requestedMillis;
    private OptionalLong lastIncludedPosition = OptionalLong.empty();
    private OptionalLong firstExcludedPosition = OptionalLong.empty();

    /** That of the first batch whose time is outside its interval, or before the time of an earlier batch. */
    private OptionalLong conflictPosition = OptionalLong.empty();

    private long maxBatchMillis;

    /** Reads all records of {@code intervals}. */
    TimeWindow(List<Interval> intervals, long requestedMillis) throws IOException {
        this.intervals = intervals;
        this.requestedMillis = requestedMillis;
        for (Interval interval : intervals) {
            // A file may overlap the full backup or the previous file.
            long afterPosition = interval.start().position();
            for (Path path : interval.files()) {
                ChangeFile file = ChangeFile.open(path);
                file.readBatchTimes()
                        .tailMap(afterPosition + 1)
                        .forEach((position, millis) -> addBatch(interval, position, millis));
                afterPosition = file.getRange().endPosition();
            }
        }
    }

    Interval.Checkpoint getStart() {
        return intervals.getFirst().start();
    }

    Interval.Checkpoint getEnd() {
        return intervals.getLast().end();
    }

    /** Returns the last position before the requested time, by the workers' clocks. */
    long getPosition() {
        return firstExcludedPosition.orElse(getEnd().position() + 1) - 1;
    }

    boolean hasExcludedBatch() {
        return firstExcludedPosition.isPresent();
    }

    /** Returns why {@link #getPosition} may be wrong. */
    Optional<String> findClockConflict() {
        if (intervals.stream().anyMatch(Interval::hasWrongClock)) {
            return Optional.of("the commit log's clock has stepped");
        }
        if (conflictPosition.isPresent()) {
            return Optional.of("the time of the batch at position %d contradicts another clock"
                    .formatted(conflictPosition.getAsLong()));
        }
        boolean isStartConfirmed =
                lastIncludedPosition.isPresent() || getStart().isConfirmed();
        boolean isEndConfirmed = hasExcludedBatch() || getEnd().isConfirmed();
        // Without a step, a clock that is right at one end is right at the other.
        boolean isConfirmed = intervals.stream().allMatch(Interval::isMeasured)
                ? isStartConfirmed || isEndConfirmed
                : isStartConfirmed && isEndConfirmed;
        return isConfirmed ? Optional.empty() : Optional.of("no second clock confirms the commit log's");
    }

    PluginChoice selectPlugins() throws IOException {
        PluginChoice choice = PluginChoice.FULL_BACKUP;
        for (Interval interval : intervals) {
            for (Path path : interval.files()) {
                choice = choice.applyRollouts(ChangeFile.open(path), start -> getStatus(start, interval));
            }
        }
        return choice;
    }

    /** A clock decides only among the rollouts between the last included batch and the first excluded one. */
    private PluginChoice.Status getStatus(RolloutStart start, Interval interval) {
        if (start.position() < lastIncludedPosition.orElse(getStart().position())) {
            return PluginChoice.Status.STARTED;
        }
        if (start.earliestPosition() > getPosition()) {
            return PluginChoice.Status.NOT_STARTED;
        }
        if (start.earliestPosition() == start.position() && interval.spansTime(start.wallClockMillis())) {
            return start.wallClockMillis() <= requestedMillis
                    ? PluginChoice.Status.STARTED
                    : PluginChoice.Status.NOT_STARTED;
        }
        if (interval.end().logMillis() <= requestedMillis) {
            return PluginChoice.Status.STARTED;
        }
        return interval.start().logMillis() >= requestedMillis
                ? PluginChoice.Status.NOT_STARTED
                : PluginChoice.Status.UNKNOWN;
    }

    /** Requires ascending positions. */
    private void addBatch(Interval interval, long position, long millis) {
        if (conflictPosition.isEmpty() && (!interval.spansTime(millis) || millis < maxBatchMillis - TOLERANCE_MILLIS)) {
            conflictPosition = OptionalLong.of(position);
        }
        maxBatchMillis = Math.max(maxBatchMillis, millis);
        if (maxBatchMillis <= requestedMillis) {
            lastIncludedPosition = OptionalLong.of(position);
        } else if (firstExcludedPosition.isEmpty()) {
            firstExcludedPosition = OptionalLong.of(position);
        }
    }
}
