package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.store.UnconfirmedRecordsException;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link BackupSeries} current. Other threads take full backups and fill gaps, so that changes are saved meanwhile. */
public final class ContinuousBackup implements AutoCloseable {
    /** Limits the work that a failure repeats while the series catches up. */
    static final int MAX_POSITIONS_PER_FILE = 1 << 20;

    /**
     * When full backups are taken and deleted.
     *
     * @param interval the least time between two calls of {@link #updateSeries}
     * @param fullInterval the age of the last full backup at which the next starts
     * @param retention how far back a restore can go
     */
    public record Schedule(Duration interval, Duration fullInterval, Duration retention) {}

    /** The position and time up to which the series is complete, and this host's time then. */
    public record Update(LogHead head, HostTime hostTime) {}

    private final ChangeSource source;
    private final BackupTimelines timelines;
    private final Schedule schedule;
    private final ProcessLock lock;
    private final ExecutorService executor = Executors.newFixedThreadPool(2);

    /** The positions of the full backups before which no gap remains that the stores could fill. */
    private final Set<Long> settledPositions = ConcurrentHashMap.newKeySet();

    private BackupSeries series;
    private ChangeWriter writer;
    private @Nullable Future<Manifest> runningFullBackup;
    private Future<?> gapFilling = CompletableFuture.allOf();

    /** Locks {@code directory}, which is new, empty or a continuous backup of the same world. */
    public ContinuousBackup(ChangeSource source, Path directory, Schedule schedule) throws IOException {
        this.source = source;
        this.schedule = schedule;
        timelines = new BackupTimelines(directory);
        if (!timelines.hasSeries()) {
            BackupWriter.createOutputDirectory(directory);
        }
        if (timelines.listAllSeries().stream()
                .flatMap(timeline -> timeline.listFullBackups().stream())
                .anyMatch(backup -> !backup.getManifest().world().equals(source.getWorld()))) {
            throw new BackupException("the backup belongs to another world; use a new directory: output=" + directory);
        }
        series = timelines.listAllSeries().getLast();
        writer = new ChangeWriter(source, series);
        DurableFiles.createDirectories(series.getChangeDirectory());
        lock = BackupWriter.lockOutputDirectory(directory);
    }

    /** Takes a new full backup on this thread. The backup then continues from it, also after a gap or a rollback of the log. */
    public void writeFullBackup() throws IOException {
        LogHead head = source.fetchHead();
        pruneFiles(head, source.readHostTime());
        Path directory = series.selectNewFullDirectory();
        // An interrupted full backup may precede the gap.
        series.findInterruptedDirectory().ifPresent(DurableFiles::deleteAtomically);
        if (!listWitnesses(series.listFullBackups()).stream().allMatch(head::containsWitness)) {
            series = timelines.getSeries(BackupTimelines.parseNumber(series) + 1);
            writer = new ChangeWriter(source, series);
            DurableFiles.createDirectories(series.getChangeDirectory());
            directory = series.selectNewFullDirectory();
        }
        source.writeFullBackup(directory, head.createWitness(head.position()));
    }

    /**
     * Prunes the backup, starts a full backup if one is due, and saves the new changes. It also starts one if only an
     * unavailable store can confirm those changes; a later call continues from it.
     *
     * @throws BackupException if the stores no longer have a change that the series lacks, or the log was rolled back
     */
    public Update updateSeries() throws IOException, InterruptedException {
        // Listed first, so that no full backup is ahead of the head.
        List<Backup> fullBackups = series.listFullBackups();
        LogHead head = source.fetchHead();
        HostTime hostTime = source.readHostTime();
        for (QualifiedPosition witness : listWitnesses(fullBackups)) {
            ChangeWriter.requireWitness(head, witness);
        }
        QualifiedPosition headWitness = head.createWitness(head.position());
        if (fullBackups.isEmpty()) {
            source.writeFullBackup(series.selectFullDirectory(), headWitness);
            return updateSeries();
        }
        pruneFiles(head, hostTime);
        if (fullBackups.stream().anyMatch(Backup::isPruned)) {
            return updateSeries();
        }
        if (measureAge(series, fullBackups.getLast().getManifest(), hostTime).compareTo(schedule.fullInterval()) >= 0) {
            startFullBackup(headWitness);
        }
        try {
            writer.saveChanges(fullBackups, head, hostTime);
        } catch (ClusterException e) {
            if (e.getCause() instanceof UnconfirmedRecordsException) {
                // The available stores have one independent copy of these changes, but a majority for the resources.
                startFullBackup(headWitness);
            }
            // The changes may stay unavailable until a full backup succeeds.
            collectFullBackupResult();
            throw e;
        }
        if (gapFilling.isDone()) {
            ParallelTasks.awaitResult(gapFilling);
            gapFilling = executor.submit(() -> fillGaps(fullBackups));
        }
        collectFullBackupResult();
        // A restore to an earlier moment, or of an earlier timeline, needs these too.
        new SeriesErasures(timelines.directory(), source.getWorld().instanceId())
                .addIds(source.readErasedPlayerIds(), source.getDirectory());
        return new Update(head, hostTime);
    }

    @Override
    public void close() {
        executor.shutdownNow();
        executor.close();
        lock.close();
    }

    /** Does nothing until the result of the previous one has been collected. */
    private void startFullBackup(QualifiedPosition predecessor) {
        if (runningFullBackup == null) {
            Path directory = series.selectFullDirectory();
            runningFullBackup = executor.submit(() -> source.writeFullBackup(directory, predecessor));
        }
    }

    /** If the started full backup has ended, allows the next one and throws its exception, if any. */
    private void collectFullBackupResult() throws IOException, InterruptedException {
        Future<Manifest> fullBackup = runningFullBackup;
        if (fullBackup != null && fullBackup.isDone()) {
            runningFullBackup = null;
            ParallelTasks.awaitResult(fullBackup);
        }
    }

    /** Returns the ends of the series, all of which the log has unless it was rolled back. */
    private List<QualifiedPosition> listWitnesses(List<Backup> fullBackups) throws IOException {
        var witnesses = new ArrayList<QualifiedPosition>();
        series.findLastChangeFile(Long.MAX_VALUE).map(ChangeFile::getWitness).ifPresent(witnesses::add);
        // The last file may be unreadable.
        series.listChangeFiles().reversed().stream()
                .limit(1)
                .forEach(file -> witnesses.add(new QualifiedPosition(ChangeFile.parseEndPosition(file), 0)));
        fullBackups.reversed().stream()
                .limit(1)
                .forEach(backup -> witnesses.add(backup.getManifest().getWitness()));
        return witnesses;
    }

    /** The wall clocks of the log and this host can only postpone the deletion. */
    private void pruneFiles(LogHead head, HostTime hostTime) throws IOException {
        long retentionMillis = schedule.retention().toMillis();
        timelines.pruneFiles((timeline, manifest) ->
                head.wallClockMillis() - manifest.getCreationTime().toEpochMilli() >= retentionMillis
                        && hostTime.wallClockMillis() - manifest.getHostTime().wallClockMillis() >= retentionMillis
                        && measureAge(timeline, manifest, hostTime).compareTo(schedule.retention()) >= 0);
    }

    /** Reads no wall clock. After a reboot, or on another host, each later change file counts as one interval. */
    private Duration measureAge(BackupSeries timeline, Manifest manifest, HostTime hostTime) {
        return hostTime.measureMillisSince(manifest.getHostTime())
                .map(Duration::ofMillis)
                .orElseGet(() -> schedule.interval()
                        .multipliedBy(timeline.listChangeFiles().stream()
                                .filter(file -> ChangeFile.parseEndPosition(file) >= manifest.getPosition())
                                .skip(1)
                                .count()));
    }

    private void fillGaps(List<Backup> fullBackups) {
        for (int index = fullBackups.size() - 1; index > 0; index--) {
            Backup previous = fullBackups.get(index - 1);
            Manifest next = fullBackups.get(index).getManifest();
            try {
                if (previous.getManifest().getPosition() < next.getPosition()
                        && settledPositions.add(next.getPosition())
                        && !series.hasChangesAt(next.getPosition())) {
                    writer.fillGap(previous, fullBackups.get(index));
                }
            } catch (ClusterException _) {
                settledPositions.remove(next.getPosition());
            } catch (BackupException _) {
                // No store has the changes, so the gap stays, and `backup verify` lists it.
            } catch (IOException e) {
                if (!previous.isPruned()) {
                    throw new UncheckedIOException("cannot fill a gap: " + e, e);
                }
            }
        }
    }
}
