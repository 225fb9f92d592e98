package dev.wildhearth.backup;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link BackupSeries} current. Full backups run on another thread, so that changes are saved meanwhile. */
public final class ContinuousBackup implements AutoCloseable {
    /** Limits the work that a failure repeats while the series catches up. */
    static final int MAX_POSITIONS_PER_FILE = 1 << 20;

    /**
     * When full backups are taken and deleted.
     *
     * @param fullInterval the age of the last full backup at which the next starts
     * @param retention how far back a restore can go
     */
    public record Schedule(Duration fullInterval, Duration retention) {}

    private final ChangeSource source;
    private final BackupSeries series;
    private final Schedule schedule;
    private final ProcessLock lock;
    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private @Nullable Future<Manifest> runningFullBackup;

    /** The series has every edit that was saved before this time; 0 if it has no full backup yet. */
    private long endMillis;

    /** Locks {@code directory}, which is new, empty or a series of the same world. */
    public ContinuousBackup(ChangeSource source, Path directory, Schedule schedule) throws IOException {
        this.source = source;
        this.schedule = schedule;
        series = new BackupSeries(directory);
        if (!BackupSeries.isSeries(directory)) {
            BackupWriter.createOutputDirectory(directory);
            DurableFiles.createDirectories(series.getChangeDirectory());
        }
        if (series.listFullBackups().stream()
                .anyMatch(backup -> !backup.getManifest().world().equals(source.getWorld()))) {
            throw new BackupException("the backup belongs to another world; use a new directory: output=" + directory);
        }
        lock = BackupWriter.lockOutputDirectory(directory);
    }

    /** Takes a full backup on this thread. The series then continues from it, also after a gap. */
    public void writeFullBackup() throws IOException {
        source.writeFullBackup(series.selectFullDirectory());
    }

    /**
     * Saves the changes up to {@code now}, starts a full backup if one is due, and prunes the series.
     *
     * @return the position up to which the series is complete
     * @throws BackupException if the stores no longer have a change that the series lacks
     */
    public long updateSeries(Instant now) throws IOException, InterruptedException {
        if (series.listFullBackups().isEmpty()) {
            writeFullBackup();
        }
        Manifest lastFull = series.listFullBackups().getLast().getManifest();
        long position = saveChanges(lastFull, now);
        Future<Manifest> fullBackup = runningFullBackup;
        if (fullBackup == null
                && !lastFull.getCreationTime().plus(schedule.fullInterval()).isAfter(now)) {
            runningFullBackup = executor.submit(() -> source.writeFullBackup(series.selectFullDirectory()));
        } else if (fullBackup != null && fullBackup.isDone()) {
            runningFullBackup = null;
            ParallelTasks.awaitResult(fullBackup);
        }
        series.pruneFiles(now.minus(schedule.retention()));
        return position;
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        lock.close();
    }

    private long saveChanges(Manifest lastFull, Instant now) throws IOException {
        long targetPosition = source.fetchPosition();
        Manifest firstFull = series.listFullBackups().getFirst().getManifest();
        long position = firstFull.getPosition();
        // Not lastFull's time: a file that ends before lastFull's position lacks edits from before that time.
        endMillis = Math.max(endMillis, firstFull.getCreationTime().toEpochMilli());
        List<Path> files = series.listChangeFiles();
        if (!files.isEmpty()) {
            ChangeFile.Range lastRange = ChangeFile.open(files.getLast()).getRange();
            position = lastRange.endPosition();
            endMillis = Math.max(endMillis, lastRange.endMillis());
        }
        try {
            saveRange(position, targetPosition, now);
        } catch (BackupException gap) {
            if (position >= lastFull.getPosition()) {
                throw gap;
            }
            saveRange(Math.max(lastFull.getPosition(), series.findLatestPoint().getPosition()), targetPosition, now);
        }
        endMillis = now.toEpochMilli();
        // Reads nothing, and updates the store's metric.
        var _ = source.readChanges(new StoreAdminProtocol.ReadChanges(0, targetPosition, targetPosition, endMillis));
        return targetPosition;
    }

    private void saveRange(long afterPosition, long targetPosition, Instant now) throws IOException {
        for (long position = afterPosition; position < targetPosition; position += MAX_POSITIONS_PER_FILE) {
            long endPosition = Math.min(targetPosition, position + MAX_POSITIONS_PER_FILE);
            var range = new ChangeFile.Range(
                    position, endPosition, endPosition == targetPosition ? now.toEpochMilli() : endMillis);
            ChangeFile.writeFile(
                    series.getChangeDirectory(),
                    source.getWorld(),
                    range,
                    source.getThreadCount(),
                    (partition, consumer) -> readPartition(partition, range, consumer));
        }
    }

    private void readPartition(int partition, ChangeFile.Range range, ChangeFile.PageConsumer consumer)
            throws IOException {
        Optional<Long> afterPosition = Optional.of(range.afterPosition());
        while (afterPosition.isPresent()) {
            StoreAdminProtocol.AuditPage page = source.readChanges(
                    new StoreAdminProtocol.ReadChanges(partition, afterPosition.get(), range.endPosition(), endMillis));
            if (page.trimmedPosition() > afterPosition.get()) {
                throw new BackupException(("the backup has a gap, because no store has the changes; run again with"
                                + " --start-with-full: partition=%d after_position=%d gap_end_position=%d")
                        .formatted(partition, afterPosition.get(), page.trimmedPosition()));
            }
            consumer.acceptPage(page.records());
            afterPosition = page.nextQuery().map(AuditQuery::afterPosition);
        }
    }
}
