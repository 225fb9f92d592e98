package dev.wildhearth.backup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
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

    /** Returns the series that was being written at {@code time}. */
    public BackupSeries findSeries(Instant time) {
        List<BackupSeries> series = listSeries();
        return series.reversed().stream()
                .filter(candidate -> candidate.listFullBackups().stream()
                        .anyMatch(backup ->
                                !backup.getManifest().getCreationTime().isAfter(time)))
                .findFirst()
                .orElse(series.getFirst());
    }

    public static int parseNumber(BackupSeries series) {
        String name = String.valueOf(series.directory().getFileName());
        return name.matches(NAME_REGEX) ? Integer.parseInt(name.substring(PREFIX.length())) : 1;
    }

    /** Deletes what precedes the last full backup that {@code isExpired} accepts. */
    void pruneFiles(Predicate<Manifest> isExpired) throws IOException {
        boolean isSuperseded = false;
        for (BackupSeries series : listAllSeries().reversed()) {
            if (isSuperseded) {
                series.deleteFiles();
            } else {
                isSuperseded = series.pruneFiles(isExpired);
            }
        }
    }

    List<BackupSeries> listAllSeries() {
        return Stream.concat(Stream.of(directory), BackupSeries.listMatches(directory, NAME_REGEX).stream())
                .map(BackupSeries::new)
                .toList();
    }
}
