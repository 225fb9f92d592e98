package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.RolloutStart;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the restore point of a time in one series. Any clock may have been wrong, so the log leader's clock must have shown
 * the time at one position only, and the workers' clocks or the backup host's must confirm it there.
 */
final class TimeSearch {
    /** Intervals without a gap, of which there is at least one. */
    private record Segment(List<Interval> intervals, BackupSeries.ChainEnd end) {
        Interval.Checkpoint getLastCheckpoint() {
            return intervals.getLast().end();
        }
    }

    /** {@code evidence} has the files that decided on the position and the plug-ins. */
    private record Result(long position, PluginChoice plugins, List<ChangeFile.Reference> evidence) {}

    /** Groups consecutive change files into intervals. */
    private static final class IntervalCollector {
        private final List<Interval> intervals = new ArrayList<>();
        private final List<ChangeFile.Reference> pendingFiles = new ArrayList<>();
        private Interval.Checkpoint checkpoint;
        private boolean hasPendingRecords;
        private boolean lacksDeployment;

        /** Accepts the plug-ins with which the next file may start. */
        private Predicate<RolloutStart> isKnownRollout;

        IntervalCollector(Manifest base) {
            checkpoint = Interval.Checkpoint.of(base);
            isKnownRollout = rollout -> rollout.number() <= base.rolloutNumber();
        }

        void addFile(ChangeFile file) {
            pendingFiles.add(file.toReference());
            List<RolloutStart> rollouts = file.header().origin().rolloutStarts();
            lacksDeployment |=
                    file.signature().isPresent() && !rollouts.stream().limit(1).allMatch(isKnownRollout);
            isKnownRollout =
                    rollout -> file.signature().isEmpty() || rollouts.stream().anyMatch(rollout::isSameRollout);
            hasPendingRecords |= file.hasRecords();
            if (file.endsAtHead()) {
                Interval.Checkpoint next = checkpoint.createNext(file);
                intervals.add(
                        new Interval(checkpoint, next, List.copyOf(pendingFiles), hasPendingRecords, lacksDeployment));
                checkpoint = next;
                pendingFiles.clear();
                hasPendingRecords = false;
                lacksDeployment = false;
            }
        }

        List<Interval> listIntervals() {
            return intervals.isEmpty()
                    ? List.of(new Interval(checkpoint, checkpoint, List.of(), false, false))
                    : intervals;
        }
    }

    private final BackupSeries series;
    private final Instant time;
    private final long millis;
    private final List<Segment> segments = new ArrayList<>();

    /** The leaders' clocks that agreed with the host's clock at the end of any change file. */
    private final Set<Long> confirmedClockIds = new HashSet<>();

    /** Reads the header of every change file. */
    TimeSearch(BackupSeries series, Instant time) throws IOException {
        this.series = series;
        this.time = time;
        millis = time.toEpochMilli();
        for (Backup base : series.listFullBackups()) {
            if (segments.isEmpty()
                    || segments.getLast().end().position() < base.getManifest().getPosition()) {
                var collector = new IntervalCollector(base.getManifest());
                BackupSeries.ChainEnd end = series.visitChain(base, Long.MAX_VALUE, file -> {
                    collector.addFile(file);
                    file.header().origin().confirmedClockId().ifPresent(confirmedClockIds::add);
                });
                segments.add(new Segment(collector.listIntervals(), end));
            }
        }
    }

    /**
     * The result is empty if the series does not have the time.
     *
     * @throws BackupException if the clocks disagree on the time's position
     */
    Optional<RestorePoint> findPoint() throws IOException {
        var results = new ArrayList<Result>();
        for (Segment segment : segments) {
            List<Interval> intervals = segment.intervals();
            int firstIndex = 0;
            for (int endIndex = 0; endIndex <= intervals.size(); endIndex++) {
                if (endIndex == intervals.size() || !intervals.get(endIndex).mayIncludeTime(millis)) {
                    if (firstIndex < endIndex) {
                        searchIntervals(intervals, firstIndex, endIndex - 1).ifPresent(results::add);
                    }
                    firstIndex = endIndex + 1;
                }
            }
        }
        if (results.stream()
                        .map(result -> Map.entry(result.position(), result.plugins()))
                        .distinct()
                        .count()
                > 1) {
            throw createConflict(
                    "the clocks have shown it more than once",
                    "positions=" + results.stream().map(Result::position).toList());
        }
        return results.isEmpty()
                ? Optional.empty()
                : Optional.of(series.findPoint(results.getFirst().position())
                        .withTimeResult(
                                results.getFirst().plugins(), results.getFirst().evidence(), millis));
    }

    boolean startsAfterTime() {
        return segments.isEmpty()
                || segments.getFirst().intervals().getFirst().start().logMillis() > millis;
    }

    /** Explains an empty result of {@link #findPoint}. */
    BackupException createRefusal() throws IOException {
        for (Segment segment : segments.reversed()) {
            Interval.Checkpoint end = segment.getLastCheckpoint();
            if (end.logMillis() < millis && !end.isRefuted()) {
                segment.end().requireUnbroken();
                return new BackupException("the backup ends before the time: time=%s end_time=%s end_position=%d"
                        .formatted(time, Instant.ofEpochMilli(end.logMillis()), end.position()));
            }
            List<Interval> wrongIntervals =
                    segment.intervals().stream().filter(Interval::hasWrongClock).toList();
            boolean isInSegment = segment.intervals().getFirst().start().logMillis() <= millis;
            if (isInSegment && !wrongIntervals.isEmpty()) {
                return createConflict(
                        "the commit log's clock has stepped, or the backup ends before the time",
                        "first_step_position=%d end_position=%d"
                                .formatted(wrongIntervals.getFirst().start().position(), end.position()));
            }
        }
        return series.createMissingBaseFailure("time=" + time);
    }

    /** The indexes are the inclusive bounds of consecutive intervals that may include the time. */
    private Optional<Result> searchIntervals(List<Interval> intervals, int firstIndex, int lastIndex)
            throws IOException {
        int startIndex = firstIndex;
        while (startIndex > 0 && !isUsableStart(intervals.get(startIndex), startIndex < firstIndex)) {
            startIndex--;
        }
        int endIndex = lastIndex;
        while (endIndex + 1 < intervals.size() && !isUsableEnd(intervals.get(endIndex), endIndex > lastIndex)) {
            endIndex++;
        }
        TimeWindow window = readWindow(intervals.subList(startIndex, endIndex + 1));
        boolean isBeforeSegment = startIndex == 0 && window.getStart().logMillis() > millis;
        boolean isAfterSegment =
                endIndex + 1 == intervals.size() && window.getEnd().logMillis() < millis && !window.hasExcludedBatch();
        if (isBeforeSegment || isAfterSegment) {
            return Optional.empty();
        }
        Optional<String> conflict = window.findClockConflict(confirmedClockIds);
        if (conflict.isPresent()) {
            throw createConflict(
                    conflict.get(),
                    "position_by_workers=%d min_position_by_log=%d max_position_by_log=%d"
                            .formatted(
                                    window.getPosition(),
                                    intervals.get(firstIndex).start().position(),
                                    intervals.get(lastIndex).end().position()));
        }
        // The window's first reading of the clocks is in the interval before it.
        List<ChangeFile.Reference> evidence =
                intervals.subList(Math.max(0, startIndex - 1), startIndex + window.getIntervalCount()).stream()
                        .flatMap(interval -> interval.files().stream())
                        .toList();
        return Optional.of(new Result(window.getPosition(), window.selectPlugins(), evidence));
    }

    /** Each end of a window needs a second clock: the host's, or that of a batch that is clearly on that side of the time. */
    private boolean isUsableStart(Interval interval, boolean isBeforeTime) {
        return interval.start().logMillis() <= millis
                && (interval.start().isConfirmed() || (isBeforeTime && interval.hasRecords()));
    }

    private boolean isUsableEnd(Interval interval, boolean isAfterTime) {
        return interval.end().logMillis() >= millis
                && (interval.end().isConfirmed() || (isAfterTime && interval.hasRecords()));
    }

    /** Omits damaged files that begin after the time. */
    private TimeWindow readWindow(List<Interval> intervals) throws IOException {
        try {
            return new TimeWindow(intervals, millis);
        } catch (BackupException e) {
            Interval.Checkpoint lastStart = intervals.getLast().start();
            if (intervals.size() > 1 && !lastStart.isRefuted() && lastStart.logMillis() >= millis) {
                return readWindow(intervals.subList(0, intervals.size() - 1));
            }
            throw new BackupException(
                    "%s; a restore reaches at most end_position=%d".formatted(e.getMessage(), lastStart.position()));
        }
    }

    private BackupException createConflict(String reason, String positions) {
        return new BackupException(
                "the time has no certain position, because %s; restore with --position: time=%s timeline=%d %s"
                        .formatted(reason, time, BackupTimelines.parseNumber(series), positions));
    }
}
