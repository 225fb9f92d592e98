package dev.wildhearth.backup;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** The directory of a continuous backup: numbered full backups, and the change files that follow them. */
public record BackupSeries(Path directory) {
    private static final String FULL_PREFIX = "full-";

    public static boolean isSeries(Path directory) {
        return Files.isDirectory(new BackupSeries(directory).getChangeDirectory());
    }

    /** Returns the world with every edit that the series has. */
    public RestorePoint findLatestPoint() throws IOException {
        Backup base = findBase(_ -> true, "any time");
        List<ChangeFile> files = readChain(base, _ -> false);
        return new RestorePoint(base, files, getEndPosition(base, files));
    }

    public RestorePoint findPoint(long position) throws IOException {
        Backup base = findBase(manifest -> manifest.getPosition() <= position, "position=" + position);
        List<ChangeFile> files = base.getManifest().getPosition() == position
                ? List.of()
                : readChain(base, range -> range.endPosition() >= position);
        if (getEndPosition(base, files) < position) {
            throw new BackupException("the backup ends before the position: position=%d end_position=%d"
                    .formatted(position, getEndPosition(base, files)));
        }
        return new RestorePoint(base, files, position);
    }

    /** Returns the world before the first batch that a worker submitted after {@code time}. */
    public RestorePoint findPoint(Instant time) throws IOException {
        Backup base = findBase(manifest -> !manifest.getCreationTime().isAfter(time), "time=" + time);
        List<ChangeFile> files = readChain(base, range -> range.endMillis() >= time.toEpochMilli());
        Instant endTime = files.isEmpty()
                ? base.getManifest().getCreationTime()
                : Instant.ofEpochMilli(files.getLast().getRange().endMillis());
        if (endTime.toEpochMilli() < time.toEpochMilli()) {
            throw new BackupException("the backup ends before the time: time=%s end_time=%s".formatted(time, endTime));
        }
        for (ChangeFile file : files) {
            OptionalLong position = file.findFirstPosition(base.getManifest().getPosition(), time.toEpochMilli());
            if (position.isPresent()) {
                return new RestorePoint(base, files, position.getAsLong() - 1);
            }
        }
        return new RestorePoint(base, files, getEndPosition(base, files));
    }

    /** Returns the last point that each full backup reaches, before the next full backup or a gap. */
    public List<RestorePoint> listEndPoints() throws IOException {
        var points = new ArrayList<RestorePoint>();
        List<Backup> backups = listFullBackups();
        for (int index = 0; index + 1 < backups.size(); index++) {
            long nextPosition = backups.get(index + 1).getManifest().getPosition();
            Backup base = backups.get(index);
            List<ChangeFile> files = readUnbrokenChain(base, range -> range.endPosition() >= nextPosition);
            points.add(new RestorePoint(base, files, Math.min(nextPosition, getEndPosition(base, files))));
        }
        points.add(findLatestPoint());
        return points;
    }

    Path getChangeDirectory() {
        return directory.resolve("changes");
    }

    /** Returns the complete ones, oldest first. */
    List<Backup> listFullBackups() throws IOException {
        var backups = new ArrayList<Backup>();
        for (Path fullDirectory : listFullDirectories()) {
            if (Backup.isComplete(fullDirectory)) {
                backups.add(Backup.open(fullDirectory));
            }
        }
        return backups;
    }

    /** Returns the directory of an interrupted full backup, or else a new one. */
    Path selectFullDirectory() {
        List<Path> directories = listFullDirectories();
        if (!directories.isEmpty() && !Backup.isComplete(directories.getLast())) {
            return directories.getLast();
        }
        int lastNumber = directories.isEmpty()
                ? 0
                : Integer.parseInt(getName(directories.getLast()).substring(FULL_PREFIX.length()));
        return directory.resolve(String.format(Locale.ROOT, "%s%06d", FULL_PREFIX, lastNumber + 1));
    }

    List<Path> listChangeFiles() {
        return listMatches(getChangeDirectory(), "\\d{19}" + Pattern.quote(ChangeFile.SUFFIX));
    }

    /** Deletes what no restore to {@code oldestTime} or later needs. */
    void pruneFiles(Instant oldestTime) throws IOException {
        var backups = new ArrayList<>(listFullBackups());
        while (backups.size() > 1
                && !backups.get(1).getManifest().getCreationTime().isAfter(oldestTime)) {
            DurableFiles.deleteAtomically(backups.removeFirst().getDirectory());
        }
        if (!backups.isEmpty()) {
            long position = backups.getFirst().getManifest().getPosition();
            listChangeFiles().stream()
                    .filter(file -> !endsAfter(file, position))
                    .forEach(DurableFiles::deleteRecursively);
        }
    }

    private Backup findBase(Predicate<Manifest> isEarlyEnough, String moment) throws IOException {
        return listFullBackups().reversed().stream()
                .filter(backup -> isEarlyEnough.test(backup.getManifest()))
                .findFirst()
                .orElseThrow(() -> new BackupException(
                        "no complete full backup precedes %s: backup=%s".formatted(moment, directory)));
    }

    /** Like {@link #readUnbrokenChain}, but a gap before the last needed file is an error. */
    private List<ChangeFile> readChain(Backup base, Predicate<ChangeFile.Range> isLast) throws IOException {
        // Listed first, so that a file which a running command adds meanwhile is not taken for one beyond a gap.
        List<Path> paths = listChangeFiles();
        List<ChangeFile> files = readUnbrokenChain(base, isLast);
        long endPosition = getEndPosition(base, files);
        if ((files.isEmpty() || !isLast.test(files.getLast().getRange()))
                && paths.stream().anyMatch(path -> endsAfter(path, endPosition))) {
            throw new BackupException(
                    "the backup has a gap; restore to the position before it: end_position=" + endPosition);
        }
        return files;
    }

    /** Returns the files that follow {@code base} without a gap, up to the first that {@code isLast} accepts. */
    private List<ChangeFile> readUnbrokenChain(Backup base, Predicate<ChangeFile.Range> isLast) throws IOException {
        var files = new ArrayList<ChangeFile>();
        for (Path path : listChangeFiles()) {
            if (endsAfter(path, base.getManifest().getPosition())) {
                ChangeFile file = ChangeFile.open(path);
                if (file.header().instanceId() != base.getManifest().world().instanceId()) {
                    throw new BackupException("change file belongs to another world: file=" + path);
                }
                if (file.getRange().afterPosition() > getEndPosition(base, files)) {
                    break;
                }
                files.add(file);
                if (isLast.test(file.getRange())) {
                    break;
                }
            }
        }
        return files;
    }

    private static long getEndPosition(Backup base, List<ChangeFile> files) {
        return files.isEmpty()
                ? base.getManifest().getPosition()
                : files.getLast().getRange().endPosition();
    }

    private static boolean endsAfter(Path changeFile, long position) {
        return getName(changeFile).compareTo(ChangeFile.formatName(position)) > 0;
    }

    private List<Path> listFullDirectories() {
        return listMatches(directory, FULL_PREFIX + "\\d{6}");
    }

    private static List<Path> listMatches(Path parent, String nameRegex) {
        Predicate<String> isMatch = Pattern.compile(nameRegex).asMatchPredicate();
        return DurableFiles.listDirectory(parent).stream()
                .filter(path -> isMatch.test(getName(path)))
                .sorted()
                .toList();
    }

    private static String getName(Path path) {
        return String.valueOf(path.getFileName());
    }
}
