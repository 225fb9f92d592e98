package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.LogWitness;
import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.StoreAdminProtocol;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.plugin.PluginActivation;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Adds change files to a series. One thread may extend the series while another fills a gap. */
final class ChangeWriter {
    /** The end of a change file or a full backup, from which a range continues. */
    private record Start(long position, long millis, PluginActivation plugins) {}

    private final ChangeSource source;
    private final BackupSeries series;

    /** The series has every edit that was saved before this time. Each read passes it to the store's metric. */
    private volatile long endMillis;

    ChangeWriter(ChangeSource source, BackupSeries series) {
        this.source = source;
        this.series = series;
    }

    static void requireWitness(LogHead head, LogWitness witness) throws BackupException {
        if (!head.containsWitness(witness)) {
            throw new BackupException(("the commit log was rolled back, and lacks edits that the backup has; restore"
                            + " the backup, or run again with --start-with-full: backup_position=%d log_position=%d")
                    .formatted(witness.position(), head.position()));
        }
    }

    /** Saves the changes up to {@code head}. If those before the last full backup are unavailable, it leaves a gap. */
    void saveChanges(List<Backup> fullBackups, LogHead head) throws IOException {
        Start start = findStart(fullBackups.getFirst(), head.position());
        try {
            extendSeries(start, head);
        } catch (BackupException | ClusterException e) {
            Backup lastFull = fullBackups.getLast();
            if (findStart(fullBackups.getFirst(), head.position()).position()
                    >= lastFull.getManifest().getPosition()) {
                throw e;
            }
            extendSeries(findStart(lastFull, head.position()), head);
        }
        endMillis = head.wallClockMillis();
        // Reads nothing, and updates the store's metric.
        var _ = source.readChanges(new StoreAdminProtocol.ReadChanges(0, head.position(), head.position(), endMillis));
    }

    /** Saves the changes that the series lacks before the full backup {@code next}, whose predecessor is {@code previous}. */
    void fillGap(Backup previous, Manifest next) throws IOException {
        LogHead head = source.fetchHead();
        requireWitness(head, next.getWitness());
        Start start = findStart(previous, next.getPosition() - 1);
        List<PluginActivation> activations = savePlugins(start);
        for (ChangeFile.Range range : splitRange(
                head, start, next.getPosition(), next.getCreationTime().toEpochMilli())) {
            saveFile(".partial-gap", ChangeFile.formatName(range.endPosition()), range, head, activations);
        }
    }

    /** Returns the end of the last change file up to {@code maxPosition}, or {@code base} if that is later. */
    private Start findStart(Backup base, long maxPosition) throws IOException {
        Manifest manifest = base.getManifest();
        Optional<ChangeFile> lastFile = series.findLastChangeFile(maxPosition).filter(file -> file.endsAfter(manifest));
        if (lastFile.isEmpty()) {
            return new Start(manifest.getPosition(), manifest.getCreationTime().toEpochMilli(), archivePlugins(base));
        }
        ChangeFile.Range range = lastFile.get().getRange();
        List<PluginActivation> activations = lastFile.get().header().origin().activations();
        return new Start(
                range.endPosition(),
                range.endMillis(),
                activations.isEmpty() ? archivePlugins(series.findBase(range.endPosition())) : activations.getLast());
    }

    private PluginActivation archivePlugins(Backup backup) throws IOException {
        List<Path> jars = backup.verifyPluginJars();
        String version = backup.computePluginVersion();
        series.getPluginArchive()
                .saveVersion(
                        version,
                        directory ->
                                jars.forEach(jar -> DurableFiles.copyFile(jar, directory.resolve(jar.getFileName()))));
        Manifest manifest = backup.getManifest();
        return new PluginActivation(
                manifest.rolloutNumber(), version, manifest.getCreationTime().toEpochMilli());
    }

    /** Writes nothing while the plug-ins are unavailable, because a restore takes each file's activations as complete. */
    private void extendSeries(Start start, LogHead head) throws IOException {
        // A time ahead of the log's is from a wrong clock.
        endMillis = start.millis() <= head.wallClockMillis() ? start.millis() : 0;
        List<PluginActivation> activations = savePlugins(start);
        appendFiles(splitRange(head, start, head.position(), head.wallClockMillis()), head, activations);
    }

    /** Returns the plug-ins of {@code start} and all later ones. One without a time counts from {@code start}. */
    private List<PluginActivation> savePlugins(Start start) {
        var activations = new ArrayList<>(List.of(start.plugins()));
        List<PluginActivation> laterActivations = source.fetchActivations(start.plugins());
        for (PluginActivation activation : laterActivations) {
            try {
                series.getPluginArchive()
                        .saveVersion(
                                activation.version(), directory -> source.copyPlugins(activation.version(), directory));
            } catch (ClusterException e) {
                // Workers delete old versions. Only the restores that need such a version fail.
                if (activation.equals(laterActivations.getLast())) {
                    throw e;
                }
            }
            activations.add(
                    activation.wallClockMillis() > 0
                            ? activation
                            : new PluginActivation(
                                    activation.rolloutNumber(), activation.version(), start.millis() + 1));
        }
        return activations;
    }

    /** Returns at least one range, which may be empty. Only the last reaches {@code targetMillis}. */
    private static List<ChangeFile.Range> splitRange(
            LogHead head, Start start, long targetPosition, long targetMillis) {
        var ranges = new ArrayList<ChangeFile.Range>();
        long position = start.position();
        while (true) {
            long endPosition = head.skipLostPositions(position + ContinuousBackup.MAX_POSITIONS_PER_FILE);
            if (endPosition >= targetPosition) {
                break;
            }
            ranges.add(
                    new ChangeFile.Range(position, endPosition, start.millis() <= targetMillis ? start.millis() : 0));
            position = endPosition;
        }
        ranges.add(new ChangeFile.Range(position, targetPosition, targetMillis));
        return ranges;
    }

    private void appendFiles(List<ChangeFile.Range> ranges, LogHead head, List<PluginActivation> activations)
            throws IOException {
        for (ChangeFile.Range range : ranges) {
            String name = ChangeFile.formatNextName(series.listChangeFiles(), range);
            saveFile(".partial", name, range, head, activations);
        }
    }

    /** The file gets its name once it is durable, and the log is known not to have been rolled back during the reads. */
    private void saveFile(
            String partialName, String name, ChangeFile.Range range, LogHead head, List<PluginActivation> activations)
            throws IOException {
        Path partialFile = series.getChangeDirectory().resolve(partialName);
        LogWitness witness = head.createWitness(range.endPosition());
        ChangeFile.writeFile(
                partialFile,
                source.getWorld(),
                range,
                new ChangeFile.Origin(witness.incarnation(), activations),
                source.getThreadCount(),
                (partition, consumer) -> readPartition(partition, range, consumer));
        requireWitness(source.fetchHead(), witness);
        DurableFiles.renameDirectory(partialFile, partialFile.resolveSibling(name));
    }

    private void readPartition(int partition, ChangeFile.Range range, ChangeFile.PageConsumer consumer)
            throws IOException {
        Optional<Long> afterPosition =
                Optional.of(range.afterPosition()).filter(position -> position < range.endPosition());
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
