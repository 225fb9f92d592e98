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
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** One timeline of a continuous backup: numbered full backups, and the change files that follow them. */
public record BackupSeries(Path directory) {
    private static final String FULL_PREFIX = "full-";

    /** Each further attempt of a read needs another expired full backup. */
    private static final int MAX_READ_ATTEMPT_COUNT = 10;

    /** The end of consecutive change files, and what kept later ones from being added. */
    record ChainEnd(long position, boolean hasGap, Optional<BackupException> damage) {
        void requireUndamaged() throws BackupException {
            if (damage.isPresent()) {
                throw new BackupException("%s; a restore reaches end_position=%d"
                        .formatted(damage.get().getMessage(), position));
            }
        }

        void requireUnbroken() throws BackupException {
            requireUndamaged();
            if (hasGap) {
                throw new BackupException(
                        "the backup has a gap; restore to the position before it: end_position=" + position);
            }
        }
    }

    interface Reader<T> {
        T read() throws IOException;
    }

    public static boolean isSeries(Path directory) {
        var series = new BackupSeries(directory);
        return Files.isDirectory(series.getChangeDirectory())
                || !series.listFullDirectories().isEmpty();
    }

    /** Returns the world with every edit that the series has. */
    public RestorePoint findLatestPoint() throws IOException {
        return repeatIfPruned(() -> {
            Backup base = findBase(Long.MAX_VALUE);
            var files = new ArrayList<ChangeFile>();
            ChainEnd end = visitChain(base, Long.MAX_VALUE, files::add);
            end.requireUnbroken();
            return RestorePoint.atEnd(base, files, end.position());
        });
    }

    /** Returns the world with the batch at {@code position}, and the plug-ins that ran that batch. */
    public RestorePoint findPoint(long position) throws IOException {
        return repeatIfPruned(() -> {
            Backup base = findBase(position);
            if (base.getManifest().getPosition() == position) {
                return RestorePoint.of(base);
            }
            var files = new ArrayList<ChangeFile>();
            ChainEnd end = visitChain(base, position, files::add);
            end.requireUnbroken();
            if (end.position() < position) {
                throw new BackupException("the backup ends before the position: position=%d end_position=%d"
                        .formatted(position, end.position()));
            }
            return RestorePoint.atPosition(base, files, position);
        });
    }

    /** Returns the world before the first batch that a worker submitted after {@code time}, if the clocks agree on it. */
    public RestorePoint findPoint(Instant time) throws IOException {
        return BackupTimelines.findPoint(List.of(this), time);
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
            Backup base = backups.get(index);
            long nextPosition = backups.get(index + 1).getManifest().getPosition();
            var files = new ArrayList<ChangeFile>();
            ChainEnd end = visitChain(base, nextPosition, files::add);
            if (!base.isPruned()) {
                end.requireUndamaged();
                points.add(RestorePoint.atPosition(base, files, Math.min(nextPosition, end.position())));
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

    /** Returns whether the deletion of the whole series has begun. */
    public boolean wasPruned() {
        return listFullDirectories().isEmpty()
                && (!listRemainders().isEmpty() || Files.notExists(getChangeDirectory()));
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
        for (Backup backup : listFullBackups().reversed()) {
            if (backup.getManifest().getPosition() <= position) {
                return backup;
            }
        }
        throw createMissingBaseFailure(position == Long.MAX_VALUE ? "its end" : "position=" + position);
    }

    BackupException createMissingBaseFailure(String moment) throws IOException {
        requireUsableFullBackups();
        return new BackupException(
                isEmpty() && findInterruptedDirectory().isPresent()
                        ? "no complete full backup exists, because the first is still running or was interrupted: backup="
                                + directory
                        : "no complete full backup precedes %s: backup=%s".formatted(moment, directory));
    }

    /**
     * Calls {@code reader} again if it fails while a running continuous backup replaces the full backups that it has listed.
     * Pruning deletes a full backup before any change file that depends on it.
     */
    <T> T repeatIfPruned(Reader<T> reader) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            List<Path> fullDirectories = listFullDirectories();
            try {
                return reader.read();
            } catch (IOException e) {
                if (attemptCount == MAX_READ_ATTEMPT_COUNT
                        || fullDirectories.stream().allMatch(Files::exists)) {
                    throw e;
                }
            }
        }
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
        listChangeFiles().stream()
                .filter(path -> ChangeFile.parseEndPosition(path)
                        < base.get().getManifest().getPosition())
                .forEach(DurableFiles::deleteRecursively);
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
        listRemainders().forEach(DurableFiles::deleteRecursively);
    }

    private List<Path> listRemainders() {
        return listMatches(directory, "\\." + FULL_PREFIX + "\\d{6}\\.deleted");
    }

    /**
     * Passes the files that follow {@code base} without a gap to {@code visitor}, up to the first that reaches
     * {@code endPosition}. An unreadable file is skipped if a later one has its range.
     */
    ChainEnd visitChain(Backup base, long endPosition, Consumer<ChangeFile> visitor) throws IOException {
        Manifest manifest = base.getManifest();
        long position = manifest.getPosition();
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
            if (file.getRange().endPosition() != ChangeFile.parseEndPosition(path)) {
                throw new BackupException("change file was renamed or altered: file=%s header_end_position=%d"
                        .formatted(path, file.getRange().endPosition()));
            }
            if (file.getRange().afterPosition() > position) {
                return new ChainEnd(position, true, damage);
            }
            visitor.accept(file);
            position = file.getRange().endPosition();
            damage = Optional.empty();
            if (position >= endPosition) {
                break;
            }
        }
        return new ChainEnd(position, false, damage);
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
