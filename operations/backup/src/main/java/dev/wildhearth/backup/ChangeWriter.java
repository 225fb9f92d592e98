package dev.wildhearth.backup;

import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.cluster.log.QualifiedPosition;
import dev.wildhearth.cluster.log.RolloutStart;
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
import java.util.function.IntSupplier;

/** Adds change files to a series. One thread may extend the series while another fills a gap. */
final class ChangeWriter {
    /** The end of a change file or a full backup, from which a range continues. */
    private record Start(long position, long millis, RolloutStart plugins) {}

    /** The readings at the position up to which one or more files are saved. The version is read after the records. */
    private record End(
            long position, long millis, HostTime hostTime, long worldMillis, IntSupplier clusterVersionSource) {
        static End of(LogHead head, HostTime hostTime, IntSupplier clusterVersionSource) {
            return new End(head.position(), head.wallClockMillis(), hostTime, head.worldMillis(), clusterVersionSource);
        }
    }

    private final ChangeSource source;
    private final BackupSeries series;

    /** The series has every edit that was saved before this time. Each read passes it to the store's metric. */
    private volatile long endMillis;

    ChangeWriter(ChangeSource source, BackupSeries series) {
        this.source = source;
        this.series = series;
    }

    static void requireWitness(LogHead head, QualifiedPosition witness) throws BackupException {
        if (!head.containsWitness(witness)) {
            throw new BackupException(("the commit log was rolled back, and lacks edits that the backup has; restore"
                            + " the backup, or run again with --start-with-full: backup_position=%d log_position=%d")
                    .formatted(witness.position(), head.position()));
        }
    }

    /** Saves the changes up to {@code head}. If those before the last full backup are unavailable, it leaves a gap. */
    void saveChanges(List<Backup> fullBackups, LogHead head, HostTime hostTime) throws IOException {
        try {
            extendFromBase(fullBackups.getFirst(), head, hostTime);
        } catch (BackupException | ClusterException e) {
            Backup lastFull = fullBackups.getLast();
            if (findStart(fullBackups.getFirst(), head.position()).position()
                    >= lastFull.getManifest().getPosition()) {
                throw e;
            }
            extendFromBase(lastFull, head, hostTime);
        }
        endMillis = head.wallClockMillis();
        // Reads nothing, and updates the store's metric.
        var _ = source.readChanges(new StoreAdminProtocol.ReadChanges(0, head.position(), head.position(), endMillis));
    }

    /** Saves the changes that the series lacks before the full backup {@code next}, whose predecessor is {@code previous}. */
    void fillGap(Backup previous, Backup next) throws IOException {
        Manifest manifest = next.getManifest();
        LogHead head = source.fetchHead();
        requireWitness(head, manifest.getWitness());
        Start start = findStart(previous, manifest.getPosition() - 1);
        Optional<FinalizationPoint> finalization = FinalizationPoint.findPoint(source, start.position(), head)
                .filter(point -> point.head().position() < manifest.getPosition());
        if (finalization.isPresent()) {
            LogHead earlierHead = finalization.get().head();
            saveGapFiles(
                    start,
                    earlierHead,
                    listRollouts(start, earlierHead),
                    End.of(earlierHead, finalization.get().hostTime(), finalization.get()::clusterVersion));
            start = findStart(previous, manifest.getPosition() - 1);
        }
        List<RolloutStart> rollouts = listRollouts(start, head);
        rollouts.subList(1, rollouts.size()).removeIf(rollout -> rollout.earliestPosition() >= manifest.getPosition());
        RolloutStart nextPlugins = archivePlugins(next);
        if (!nextPlugins.isSameRollout(rollouts.getLast())) {
            rollouts.add(nextPlugins.withEarliestPosition(start.position()));
        }
        saveGapFiles(
                start,
                head,
                rollouts,
                new End(
                        manifest.getPosition(),
                        manifest.getCreationTime().toEpochMilli(),
                        manifest.getHostTime(),
                        manifest.worldTimeMillis() > 0 ? manifest.worldTimeMillis() : head.worldMillis(),
                        manifest::clusterVersion));
    }

    private void saveGapFiles(Start start, LogHead head, List<RolloutStart> rollouts, End end) throws IOException {
        saveJars(rollouts);
        for (ChangeFile.Range range : splitRange(head, start, end.position(), end.millis())) {
            saveFile(".partial-gap", ChangeFile.formatName(range.endPosition()), range, head, rollouts, end);
        }
    }

    /** Ends a file at a finalization, so that the moments before it keep their cluster version. */
    private void extendFromBase(Backup base, LogHead head, HostTime hostTime) throws IOException {
        Start start = findStart(base, head.position());
        Optional<FinalizationPoint> finalization = FinalizationPoint.findPoint(source, start.position(), head)
                .filter(point -> point.clusterVersion() < source.getClusterVersion());
        if (finalization.isPresent()) {
            extendSeries(
                    start,
                    finalization.get().head(),
                    finalization.get().hostTime(),
                    finalization.get()::clusterVersion);
            start = findStart(base, head.position());
        }
        extendSeries(start, head, hostTime, source::getClusterVersion);
    }

    /** Returns the end of the last change file up to {@code maxPosition}, or {@code base} if that is later. */
    private Start findStart(Backup base, long maxPosition) throws IOException {
        Manifest manifest = base.getManifest();
        Optional<ChangeFile> lastFile = series.findLastChangeFile(maxPosition)
                .filter(file -> file.getRange().endPosition() >= manifest.getPosition());
        if (lastFile.isEmpty()) {
            return new Start(manifest.getPosition(), manifest.getCreationTime().toEpochMilli(), archivePlugins(base));
        }
        ChangeFile.Range range = lastFile.get().getRange();
        List<RolloutStart> rollouts = lastFile.get().header().origin().rolloutStarts();
        if (rollouts.isEmpty()) {
            return new Start(
                    range.endPosition(), range.endMillis(), archivePlugins(series.findBase(range.endPosition())));
        }
        // A part of a split range also lists the rollouts of the later parts.
        RolloutStart plugins = rollouts.reversed().stream()
                .filter(rollout -> rollout.position() <= range.endPosition())
                .findFirst()
                .orElse(rollouts.getFirst());
        return new Start(range.endPosition(), range.endMillis(), plugins);
    }

    private RolloutStart archivePlugins(Backup backup) throws IOException {
        String version = series.getPluginArchive().copyVersion(backup);
        Manifest manifest = backup.getManifest();
        return new RolloutStart(manifest.rolloutNumber(), version, 0, manifest.getPosition(), 0);
    }

    /** Writes nothing while the plug-ins are unavailable, because a restore takes each file's rollouts as complete. */
    private void extendSeries(Start start, LogHead head, HostTime hostTime, IntSupplier clusterVersionSource)
            throws IOException {
        // A time ahead of the log's is from a wrong clock.
        endMillis = start.millis() <= head.wallClockMillis() ? start.millis() : 0;
        List<RolloutStart> rollouts = listRollouts(start, head);
        RolloutStart last = rollouts.getLast();
        source.findUnrecordedPlugins(head, new PluginActivation(last.number(), last.version()))
                .map(plugins -> plugins.rolloutNumber() == 0
                        ? new RolloutStart(0, plugins.version(), start.position(), start.position(), start.millis() + 1)
                        : new RolloutStart(
                                plugins.rolloutNumber(), plugins.version(), start.position(), head.position(), 0))
                .ifPresent(rollouts::add);
        saveJars(rollouts);
        for (ChangeFile.Range range : splitRange(head, start, head.position(), head.wallClockMillis())) {
            String name = ChangeFile.formatNextName(series.listChangeFiles(), range);
            saveFile(".partial", name, range, head, rollouts, End.of(head, hostTime, clusterVersionSource));
        }
    }

    /** Returns a modifiable list of the plug-ins of {@code start}, and the later deployments that {@code head} has. */
    private static List<RolloutStart> listRollouts(Start start, LogHead head) {
        List<RolloutStart> recorded = head.rolloutStarts();
        int firstIndex = recorded.indexOf(start.plugins()) + 1;
        if (firstIndex == 0) {
            // The plug-ins of start are from a full backup or an earlier format, or the log has lost their record.
            firstIndex = (int) recorded.stream()
                    .takeWhile(rollout -> rollout.position() < start.position())
                    .count();
            if (firstIndex > 0 && !recorded.get(firstIndex - 1).isSameRollout(start.plugins())) {
                firstIndex--;
            }
        }
        var rollouts = new ArrayList<>(List.of(start.plugins()));
        recorded.stream()
                .skip(firstIndex)
                .filter(rollout -> rollout.number() > 0)
                .forEach(rollouts::add);
        return rollouts;
    }

    /** The jars of the first of {@code rollouts} were saved earlier. */
    private void saveJars(List<RolloutStart> rollouts) throws IOException {
        for (RolloutStart rollout : rollouts.subList(1, rollouts.size())) {
            try {
                series.getPluginArchive().fetchVersion(rollout.version(), source);
            } catch (ClusterException e) {
                // Workers delete old versions. Only the restores that need such a version fail.
                if (rollout.equals(rollouts.getLast())) {
                    throw e;
                }
            }
        }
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

    /** The file gets its name once it is durable, and the log is known not to have been rolled back during the reads. */
    private void saveFile(
            String partialName, String name, ChangeFile.Range range, LogHead head, List<RolloutStart> rollouts, End end)
            throws IOException {
        Optional<HostTime> endHostTime = Optional.of(end.hostTime()).filter(_ -> range.endPosition() == end.position());
        Path partialFile = series.getChangeDirectory().resolve(partialName);
        QualifiedPosition witness = head.createWitness(range.endPosition());
        ChangeFile.writeFile(
                partialFile,
                source.getWorld(),
                range,
                new ChangeFile.Origin(
                        witness.incarnation(),
                        rollouts,
                        end.worldMillis(),
                        Optional.of(source.fetchArrivalTimes(range.afterPosition(), range.endPosition())),
                        endHostTime
                                .filter(time -> time.agreesWith(head.wallClockMillis()))
                                .map(_ -> head.clockId())),
                endHostTime,
                end.clusterVersionSource(),
                source.getThreadCount(),
                (partition, consumer) -> readPartition(partition, range, consumer),
                (headerDigest, pageListDigest) -> ChangeSignature.createText(
                        BackupSigner.loadFrom(source.getDirectory()), name, headerDigest, pageListDigest, range, head));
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
