package dev.wildhearth.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The directory of a continuous backup. A commit log that was rolled back assigns positions again, so each of its
 * histories has a {@link BackupSeries} of its own: the first in {@code directory}, and later ones in subdirectories.
 */
public record BackupTimelines(Path directory) {
    private static final String PREFIX = "timeline-";
    private static final String NAME_REGEX = PREFIX + "\\d{6}";

    public boolean hasSeries() {
        return listAllSeries().stream().map(BackupSeries::directory).anyMatch(BackupSeries::isSeries);
    }

    /** Returns the series that have any finished file, oldest first, or else the first. */
    public List<BackupSeries> listSeries() {
        List<BackupSeries> series = listAllSeries().stream()
                .filter(candidate -> !candidate.isEmpty())
                .toList();
        return series.isEmpty() ? List.of(getSeries(1)) : series;
    }

    public BackupSeries getSeries(int number) {
        return new BackupSeries(
                number == 1 ? directory : directory.resolve(String.format(Locale.ROOT, "%s%06d", PREFIX, number)));
    }

    /** Like {@link BackupSeries#findPoint(Instant)}, in the only timeline that has {@code time}. */
    public RestorePoint findPoint(Instant time) throws IOException {
        return findPoint(listSeries(), time);
    }

    static RestorePoint findPoint(List<BackupSeries> allSeries, Instant time) throws IOException {
        // Pruning starts at the oldest timeline that has a full backup.
        return allSeries.getFirst().repeatIfPruned(() -> {
            var searches = new ArrayList<TimeSearch>();
            var pointsByTimeline = new TreeMap<Integer, RestorePoint>();
            for (BackupSeries series : allSeries) {
                searches.add(new TimeSearch(series, time));
                searches.getLast().findPoint().ifPresent(point -> pointsByTimeline.put(parseNumber(series), point));
            }
            if (pointsByTimeline.size() > 1) {
                throw new BackupException(
                        "several timelines have the time; select one with --timeline: time=%s timelines=%s"
                                .formatted(time, pointsByTimeline.keySet()));
            }
            if (pointsByTimeline.isEmpty()) {
                throw searches.reversed().stream()
                        .filter(search -> !search.startsAfterTime())
                        .findFirst()
                        .orElse(searches.getFirst())
                        .createRefusal();
            }
            return pointsByTimeline.values().iterator().next();
        });
    }

    public static int parseNumber(BackupSeries series) {
        String name = String.valueOf(series.directory().getFileName());
        return name.matches(NAME_REGEX) ? Integer.parseInt(name.substring(PREFIX.length())) : 1;
    }

    /** Deletes what precedes the last full backup that {@code isExpired} accepts. */
    void pruneFiles(BiPredicate<BackupSeries, Manifest> isExpired) throws IOException {
        boolean isSuperseded = false;
        for (BackupSeries series : listAllSeries().reversed()) {
            if (isSuperseded) {
                series.deleteFiles();
            } else {
                isSuperseded = series.pruneFiles(manifest -> isExpired.test(series, manifest));
            }
        }
    }

    List<BackupSeries> listAllSeries() {
        return Stream.concat(Stream.of(directory), BackupSeries.listMatches(directory, NAME_REGEX).stream())
                .map(BackupSeries::new)
                .toList();
    }
}
