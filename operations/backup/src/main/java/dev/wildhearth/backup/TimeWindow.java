package dev.wildhearth.backup;

import static dev.wildhearth.backup.HostTime.TOLERANCE_MILLIS;

import dev.wildhearth.cluster.log.ArrivalTime;
import dev.wildhearth.cluster.log.RolloutStart;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Consecutive intervals around a requested time, divided before the first batch that a worker has stamped after that time.
 * A batch that reached the log late counts from its arrival, because a delay and a lagging worker's clock look the same.
 */
final class TimeWindow {
    private final List<Interval> intervals;
    private final long requestedMillis;
    private OptionalLong lastIncludedPosition = OptionalLong.empty();
    private OptionalLong firstExcludedPosition = OptionalLong.empty();

    /** That of the first batch whose time contradicts its arrival time, its interval, or the time of an earlier batch. */
    private OptionalLong conflictPosition = OptionalLong.empty();

    /** The leaders' clocks that agreed with the host's clock. */
    private final Set<Long> hostConfirmedClockIds = new HashSet<>();

    /** The leaders' clocks that agreed with a worker's at a time within the batch's interval. */
    private final Set<Long> workerConfirmedClockIds = new HashSet<>();

    /** The first batch for which a worker cannot confirm each leader's clock, because the two may share a wrong one. */
    private final Map<Long, Long> disputedPositionsByClockId = new HashMap<>();

    /** The first batch whose time depends on each leader's clock. */
    private final Map<Long, Long> delayedPositionsByClockId = new HashMap<>();

    /** Whether the log has lost the arrival time of the last included batch, or of the first excluded one. */
    private boolean isArrivalMissing;

    /** The leaders' clocks at the arrivals of those two batches, which alone decide the position. */
    private final Set<Long> boundaryClockIds = new HashSet<>();

    private long maxBatchMillis;

    /** Reads all records of {@code intervals}. */
    TimeWindow(List<Interval> intervals, long requestedMillis) throws IOException {
        this.intervals = intervals;
        this.requestedMillis = requestedMillis;
        for (Interval interval : intervals) {
            // A file may overlap the full backup or the previous file.
            long afterPosition = interval.start().position();
            for (ChangeFile.Reference reference : interval.files()) {
                ChangeFile file = reference.openFile();
                addFile(interval, file, afterPosition);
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

    int getIntervalCount() {
        return intervals.size();
    }

    boolean hasExcludedBatch() {
        return firstExcludedPosition.isPresent();
    }

    /** Returns why {@link #getPosition} may be wrong. The host has confirmed {@code seriesClockIds}, in any change file. */
    Optional<String> findClockConflict(Set<Long> seriesClockIds) {
        if (intervals.stream().anyMatch(Interval::hasWrongClock)) {
            return Optional.of("the commit log's clock has stepped");
        }
        if (intervals.stream().anyMatch(Interval::lacksDeployment)) {
            return Optional.of("a change file with a deployment is missing or damaged");
        }
        OptionalLong position = LongStream.concat(conflictPosition.stream(), streamUnconfirmedPositions())
                .min();
        if (position.isPresent()) {
            return Optional.of(
                    "the time of the batch at position %d contradicts another clock".formatted(position.getAsLong()));
        }
        if (isArrivalMissing) {
            return Optional.of("the commit log had no arrival time of a batch next to it");
        }
        // A leader can start with a wrong clock that the workers share, so they count only if the host's clock is
        // wrong.
        if ((getStart().isConfirmed() || getEnd().isConfirmed()) && !seriesClockIds.containsAll(boundaryClockIds)) {
            return Optional.of("the backup host has never confirmed the clock of the commit log's leader of that time");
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
            for (ChangeFile.Reference reference : interval.files()) {
                choice = choice.applyRollouts(reference.openFile(), start -> getStatus(start, interval));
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

    private LongStream streamUnconfirmedPositions() {
        return Stream.concat(
                        delayedPositionsByClockId.entrySet().stream()
                                .filter(entry -> !workerConfirmedClockIds.contains(entry.getKey())),
                        disputedPositionsByClockId.entrySet().stream())
                .filter(entry -> !hostConfirmedClockIds.contains(entry.getKey()))
                .mapToLong(Map.Entry::getValue);
    }

    private void addFile(Interval interval, ChangeFile file, long afterPosition) throws IOException {
        Optional<List<ArrivalTime>> arrivalTimes = file.header().origin().arrivalTimes();
        file.header().origin().confirmedClockId().ifPresent(hostConfirmedClockIds::add);
        var arrivalsByPosition = new TreeMap<Long, ArrivalTime>();
        arrivalTimes.orElse(List.of()).forEach(arrival -> arrivalsByPosition.put(arrival.position(), arrival));
        file.readBatchTimes().tailMap(afterPosition + 1).forEach((position, workerMillis) -> {
            Optional<ArrivalTime> arrival = Optional.ofNullable(arrivalsByPosition.lowerEntry(position))
                    .map(Map.Entry::getValue)
                    .filter(ArrivalTime::isKnown);
            if (arrival.isPresent()) {
                addBatch(position, selectMillis(interval, position, workerMillis, arrival.get()), arrival, false);
            } else {
                recordConflictIf(
                        !interval.spansTime(workerMillis) || workerMillis < maxBatchMillis - TOLERANCE_MILLIS,
                        position);
                addBatch(position, workerMillis, arrival, arrivalTimes.isPresent());
            }
        });
    }

    /** Returns the time from which the batch at {@code position} counts. */
    private long selectMillis(Interval interval, long position, long workerMillis, ArrivalTime arrival) {
        long arrivalMillis = arrival.wallClockMillis();
        boolean isLate = workerMillis < arrivalMillis - TOLERANCE_MILLIS;
        long millis = isLate ? arrivalMillis : workerMillis;
        // No delay explains a time after the arrival or the commit.
        recordConflictIf(millis > Math.min(arrivalMillis, interval.end().logMillis()) + TOLERANCE_MILLIS, position);
        recordConflictIf(arrivalMillis + ArrivalTime.PERIOD_MILLIS < maxBatchMillis - TOLERANCE_MILLIS, position);
        // The arrival time is too coarse to decide.
        recordConflictIf(
                isLate && requestedMillis >= millis && requestedMillis < millis + ArrivalTime.PERIOD_MILLIS, position);
        if (isLate || !interval.spansTime(millis)) {
            delayedPositionsByClockId.putIfAbsent(arrival.clockId(), position);
        } else {
            workerConfirmedClockIds.add(arrival.clockId());
        }
        boolean isExcludedByArrival = workerMillis <= requestedMillis && requestedMillis < millis;
        if (arrival.hasStepped() || isExcludedByArrival) {
            disputedPositionsByClockId.putIfAbsent(arrival.clockId(), position);
        }
        return millis;
    }

    /** Requires ascending positions. */
    private void addBatch(long position, long millis, Optional<ArrivalTime> arrival, boolean lacksArrival) {
        maxBatchMillis = Math.max(maxBatchMillis, millis);
        if (maxBatchMillis <= requestedMillis) {
            lastIncludedPosition = OptionalLong.of(position);
            isArrivalMissing = lacksArrival;
            boundaryClockIds.clear();
            arrival.map(ArrivalTime::clockId).ifPresent(boundaryClockIds::add);
        } else if (firstExcludedPosition.isEmpty()) {
            firstExcludedPosition = OptionalLong.of(position);
            isArrivalMissing |= lacksArrival;
            arrival.map(ArrivalTime::clockId).ifPresent(boundaryClockIds::add);
        }
    }

    private void recordConflictIf(boolean isConflict, long position) {
        if (isConflict && conflictPosition.isEmpty()) {
            conflictPosition = OptionalLong.of(position);
        }
    }
}
