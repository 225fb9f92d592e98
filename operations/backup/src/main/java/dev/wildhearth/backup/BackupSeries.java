package dev.wildhearth.backup;

import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** One timeline of a continuous backup: numbered full backups, and the change files that follow them. */
public record BackupSeries(Path directory) {
    private static final String FULL_PREFIX = "full-";

    /** Consecutive change files, and what kept later ones from being added. */
    private record Chain(Backup base, List<ChangeFile> files, boolean hasGap, Optional<BackupException> damage) {
        long getEndPosition() {
            return BackupSeries.getEndPosition(base, files);
        }

        void requireUndamaged() throws BackupException {
            if (damage.isPresent()) {
                throw new BackupException("%s; a restore reaches end_position=%d"
                        .formatted(damage.get().getMessage(), getEndPosition()));
            }
        }

        void requireUnbroken() throws BackupException {
            requireUndamaged();
            if (hasGap) {
                throw new BackupException(
                        "the backup has a gap; restore to the position before it: end_position=" + getEndPosition());
            }
        }
    }

    private interface Condition<T> {
        boolean isMet(T value) throws IOException;
    }

    public static boolean isSeries(Path directory) {
        var series = new BackupSeries(directory);
        return Files.isDirectory(series.getChangeDirectory())
                || !series.listFullDirectories().isEmpty();
    }

    /** Returns the world with every edit that the series has. */
    public RestorePoint findLatestPoint() throws IOException {
        Chain chain = readChain(findBase(_ -> true, "any time"), _ -> false);
        chain.requireUnbroken();
        return new RestorePoint(chain.base(), chain.files(), chain.getEndPosition(), OptionalLong.of(Long.MAX_VALUE));
    }

    public RestorePoint findPoint(long position) throws IOException {
        Backup base = findBase(position);
        if (base.getManifest().getPosition() == position) {
            return RestorePoint.of(base);
        }
        Chain chain = readChain(base, file -> file.getRange().endPosition() >= position);
        chain.requireUnbroken();
        if (chain.getEndPosition() < position) {
            throw new BackupException("the backup ends before the position: position=%d end_position=%d"
                    .formatted(position, chain.getEndPosition()));
        }
        return new RestorePoint(base, chain.files(), position);
    }

    /** Returns the world before the first batch that a worker submitted after {@code time}. */
    public RestorePoint findPoint(Instant time) throws IOException {
        long millis = time.toEpochMilli();
        Backup base = findBase(manifest -> isNotAfter(manifest, time), "time=" + time);
        long basePosition = base.getManifest().getPosition();
        Chain chain = readChain(
                base, file -> file.findFirstPosition(basePosition, millis).isPresent());
        List<ChangeFile> files = chain.files();
        OptionalLong laterPosition =
                files.isEmpty() ? OptionalLong.empty() : files.getLast().findFirstPosition(basePosition, millis);
        Instant endTime = getEndTime(base, files);
        if (laterPosition.isEmpty() && endTime.toEpochMilli() < millis) {
            chain.requireUnbroken();
            throw new BackupException("the backup ends before the time: time=%s end_time=%s".formatted(time, endTime));
        }
        return new RestorePoint(
                base, files, laterPosition.orElse(chain.getEndPosition() + 1) - 1, OptionalLong.of(millis));
    }

    /** Returns the last point that each full backup reaches, before the next full backup or a gap. */
    public List<RestorePoint> listEndPoints() throws IOException {
        var points = new ArrayList<RestorePoint>();
        RestorePoint latestPoint = findLatestPoint();
        var backups = new ArrayList<>(listFullBackups());
        backups.removeIf(
                backup -> backup.getDirectory().compareTo(latestPoint.getBase().getDirectory()) >= 0);
        backups.add(latestPoint.getBase());
        for (int index = 0; index + 1 < backups.size(); index++) {
            long nextPosition = backups.get(index + 1).getManifest().getPosition();
            Chain chain = readChain(backups.get(index), file -> file.getRange().endPosition() >= nextPosition);
            if (!chain.base().isPruned()) {
                chain.requireUndamaged();
                points.add(
                        new RestorePoint(chain.base(), chain.files(), Math.min(nextPosition, chain.getEndPosition())));
            }
        }
        points.add(latestPoint);
        return points;
    }

    /** Fails if restores skip a finished full backup, because it is damaged or was copied only in part. */
    public void requireUsableFullBackups() throws IOException {
        for (Path fullDirectory : listFullDirectories()) {
            try {
                if (Backup.isComplete(fullDirectory)) {
                    Backup.open(fullDirectory).requireAllFiles();
                }
            } catch (IOException e) {
                if (!Files.notExists(fullDirectory)) {
                    throw e;
                }
            }
        }
    }

    Path getChangeDirectory() {
        return directory.resolve("changes");
    }

    /** Its name sorts first, so that a copy in name order has the jars before the change files that name them. */
    PluginArchive getPluginArchive() {
        return new PluginArchive(directory.resolve("activated-plugins"));
    }

    /** Returns those that have all their files and a readable manifest, oldest first. */
    List<Backup> listFullBackups() {
        var backups = new ArrayList<Backup>();
        for (Path fullDirectory : listFullDirectories()) {
            try {
                Backup backup = Backup.open(fullDirectory);
                backup.requireAllFiles();
                backups.add(backup);
            } catch (IOException _) {
                // An earlier full backup and the change files give the same world, or fail at a gap.
            }
        }
        return backups;
    }

    /** Returns the last full backup at or below {@code position}. */
    Backup findBase(long position) throws IOException {
        return findBase(manifest -> manifest.getPosition() <= position, "position=" + position);
    }

    boolean isEmpty() {
        return listChangeFiles().isEmpty() && listFullDirectories().stream().noneMatch(Backup::isComplete);
    }

    /** Returns the directory of an interrupted full backup, or else a new one. */
    Path selectFullDirectory() {
        return findInterruptedDirectory().orElseGet(this::selectNewFullDirectory);
    }

    Optional<Path> findInterruptedDirectory() {
        return listFullDirectories().reversed().stream().findFirst().filter(last -> !Backup.isComplete(last));
    }

    Path selectNewFullDirectory() {
        List<Path> directories = listFullDirectories();
        int lastNumber = directories.isEmpty()
                ? 0
                : Integer.parseInt(getName(directories.getLast()).substring(FULL_PREFIX.length()));
        return directory.resolve(String.format(Locale.ROOT, "%s%06d", FULL_PREFIX, lastNumber + 1));
    }

    List<Path> listChangeFiles() {
        return listMatches(getChangeDirectory(), ChangeFile.NAME_REGEX);
    }

    /** Returns the last readable change file that ends at or below {@code maxPosition}. */
    Optional<ChangeFile> findLastChangeFile(long maxPosition) throws IOException {
        for (Path path : listChangeFiles().reversed()) {
            Optional<ChangeFile> file =
                    ChangeFile.parseEndPosition(path) <= maxPosition ? ChangeFile.tryOpen(path) : Optional.empty();
            if (file.isPresent()) {
                return file;
            }
        }
        return Optional.empty();
    }

    /** Returns whether a readable change file has the range that includes {@code position}. */
    boolean hasChangesAt(long position) throws IOException {
        for (Path path : listChangeFiles()) {
            Optional<ChangeFile> file =
                    ChangeFile.parseEndPosition(path) >= position ? ChangeFile.tryOpen(path) : Optional.empty();
            if (file.isPresent()) {
                return file.get().getRange().afterPosition() < position;
            }
        }
        return false;
    }

    /** Deletes what precedes the last full backup that {@code isExpired} accepts, and returns whether there is one. */
    boolean pruneFiles(Predicate<Manifest> isExpired) throws IOException {
        deleteRemainders();
        Optional<Backup> base = listFullBackups().reversed().stream()
                .filter(backup -> isExpired.test(backup.getManifest()))
                .findFirst();
        if (base.isEmpty()) {
            return false;
        }
        listFullDirectories().stream()
                .filter(fullDirectory -> fullDirectory.compareTo(base.get().getDirectory()) < 0)
                .forEach(DurableFiles::deleteAtomically);
        Manifest manifest = base.get().getManifest();
        for (Path path : listChangeFiles()) {
            if (ChangeFile.parseEndPosition(path) > manifest.getPosition()
                    || ChangeFile.tryOpen(path)
                            .filter(file -> file.endsAfter(manifest))
                            .isPresent()) {
                break;
            }
            DurableFiles.deleteRecursively(path);
        }
        return true;
    }

    /** Deletes every file of this series, but no other series in its directory. */
    void deleteFiles() {
        deleteRemainders();
        listFullDirectories().forEach(DurableFiles::deleteAtomically);
        DurableFiles.deleteAtomically(getChangeDirectory());
        DurableFiles.deleteAtomically(getPluginArchive().directory());
    }

    /** Completes interrupted calls of {@link DurableFiles#deleteAtomically}. */
    private void deleteRemainders() {
        listMatches(directory, "\\." + FULL_PREFIX + "\\d{6}\\.deleted").forEach(DurableFiles::deleteRecursively);
    }

    private Backup findBase(Condition<Manifest> isEarlyEnough, String moment) throws IOException {
        for (Backup backup : listFullBackups().reversed()) {
            if (isEarlyEnough.isMet(backup.getManifest())) {
                return backup;
            }
        }
        requireUsableFullBackups();
        throw new BackupException("no complete full backup precedes %s: backup=%s".formatted(moment, directory));
    }

    /** The last records before a full backup date it too, because its own time is not from a worker's clock. */
    private boolean isNotAfter(Manifest manifest, Instant time) throws IOException {
        if (manifest.getCreationTime().isAfter(time)) {
            return false;
        }
        long position = manifest.getPosition();
        List<Path> paths = listChangeFiles();
        long earlierCount = paths.stream()
                .filter(path -> ChangeFile.parseEndPosition(path) < position)
                .count();
        try {
            for (Path path : paths.stream().limit(earlierCount + 1).toList().reversed()) {
                ChangeFile file = ChangeFile.open(path);
                if (file.hasRecordAfter(0, position)) {
                    return !file.hasRecordAfter(time.toEpochMilli(), position);
                }
            }
        } catch (BackupException _) {
            // A restore from the full backup does not need the damaged or pruned file.
        }
        return true;
    }

    /**
     * Returns the files that follow {@code base} without a gap, up to the first that {@code isLast} accepts. An unreadable
     * file is skipped if a later one has its range.
     */
    private Chain readChain(Backup base, Condition<ChangeFile> isLast) throws IOException {
        Manifest manifest = base.getManifest();
        var files = new ArrayList<ChangeFile>();
        Optional<BackupException> damage = Optional.empty();
        for (Path path : listChangeFiles()) {
            if (ChangeFile.parseEndPosition(path) < manifest.getPosition()) {
                continue;
            }
            ChangeFile file;
            try {
                file = ChangeFile.open(path);
            } catch (BackupException e) {
                if (damage.isEmpty() && ChangeFile.parseEndPosition(path) > manifest.getPosition()) {
                    damage = Optional.of(e);
                }
                continue;
            }
            if (file.header().instanceId() != manifest.world().instanceId()) {
                throw new BackupException("change file belongs to another world: file=" + path);
            }
            if (file.getRange().afterPosition() > getEndPosition(base, files)) {
                return new Chain(base, files, true, damage);
            }
            if (file.endsAfter(manifest)) {
                boolean isLastFile;
                try {
                    isLastFile = isLast.isMet(file);
                } catch (BackupException e) {
                    // An end time after this file's is from a wrong clock, and would hide the loss of its records.
                    if (getEndTime(base, files).toEpochMilli() > file.getRange().endMillis()) {
                        throw e;
                    }
                    damage = damage.or(() -> Optional.of(e));
                    continue;
                }
                files.add(file);
                damage = Optional.empty();
                if (isLastFile) {
                    break;
                }
            }
        }
        return new Chain(base, files, false, damage);
    }

    private static long getEndPosition(Backup base, List<ChangeFile> files) {
        return files.isEmpty()
                ? base.getManifest().getPosition()
                : files.getLast().getRange().endPosition();
    }

    private static Instant getEndTime(Backup base, List<ChangeFile> files) {
        return files.isEmpty()
                ? base.getManifest().getCreationTime()
                : Instant.ofEpochMilli(files.getLast().getRange().endMillis());
    }

    private List<Path> listFullDirectories() {
        return listMatches(directory, FULL_PREFIX + "\\d{6}");
    }

    static List<Path> listMatches(Path parent, String nameRegex) {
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
