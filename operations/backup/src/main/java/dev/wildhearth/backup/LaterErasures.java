package dev.wildhearth.backup;

import dev.wildhearth.launcher.ErasureList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The erasures that a restore must apply again. A backup cannot hold those that followed it, so it names the cluster
 * directory that lists them.
 *
 * @param sources where they were found; empty if they are unknown
 * @param messages tell the operator what signatures prove of a continuous backup's erasures, and what they do not
 */
public record LaterErasures(ErasureList list, List<Path> sources, List<String> messages) {
    private static final String UNSIGNED_LIST_WARNING =
            "Warning: the backup's erasures.json has no signature, as in release 0.5.0, so nothing proves that it is unaltered";

    private static final int MAX_PRINTED_ID_COUNT = 100;

    /**
     * Unites the lists of {@code explicitSources}, of a continuous backup in {@code backupDirectory}, and of the backup's
     * cluster directory. Unless {@code acceptsUnknown}, it fails if the backup names a directory, and no list is found.
     */
    public static LaterErasures findErasures(
            RestorePoint point,
            Path backupDirectory,
            BackupTrust trust,
            List<Path> explicitSources,
            boolean acceptsUnknown)
            throws IOException {
        Backup base = point.getBase();
        long instanceId = base.getManifest().world().instanceId();
        var listsBySource = new LinkedHashMap<Path, ErasureList>();
        for (Path source : explicitSources) {
            listsBySource.put(
                    source,
                    findList(source, base)
                            .orElseThrow(() -> new BackupException(
                                    "no list of erasures of the backup's world; only the administrator's directory and a continuous backup have one: erasures=%s instance_id=%d"
                                            .formatted(source, instanceId))));
        }
        var series = new SeriesErasures(backupDirectory, instanceId);
        var unsignedIds = new TreeSet<Long>();
        var messages = new ArrayList<String>();
        Optional<Path> sourceDirectory = base.findSourceDirectory();
        Optional<ErasureList> sourceList = sourceDirectory.flatMap(source -> findList(source, base));
        ErasureList list = ErasureList.createEmpty(instanceId);
        var timelines = new BackupTimelines(backupDirectory);
        // A signature covers all that a restore reads of a full backup.
        if (timelines.hasSeries()) {
            if (trust.hasAuthorities()) {
                list = list.withRequestsOf(
                        list.withConfirmedIds(readIdsAtEnds(timelines, instanceId, trust, messages)));
            }
            SeriesErasures.Contents contents = series.readContents(trust);
            if (contents.isUnverified()) {
                var ids = new TreeSet<>(contents.trustedList().orElseThrow().listAllIds());
                Stream.concat(listsBySource.values().stream(), sourceList.stream())
                        .forEach(found -> ids.removeAll(found.listAllIds()));
                messages.add("%s: unconfirmed_player_count=%d unconfirmed_player_ids=%s"
                        .formatted(
                                UNSIGNED_LIST_WARNING,
                                ids.size(),
                                ids.stream().limit(MAX_PRINTED_ID_COUNT).toList()));
            }
            contents.trustedList()
                    .ifPresent(found -> listsBySource.merge(backupDirectory, found, ErasureList::withRequestsOf));
            unsignedIds.addAll(contents.unsignedIds());
        }
        sourceList.ifPresent(found -> listsBySource.putIfAbsent(sourceDirectory.orElseThrow(), found));
        list = listsBySource.values().stream().reduce(list, ErasureList::withRequestsOf);
        unsignedIds.removeAll(list.listAllIds());
        series.requireNoUnsignedIds(unsignedIds);
        List<Path> sources = List.copyOf(listsBySource.keySet());
        if (sources.isEmpty() && sourceDirectory.isPresent() && !acceptsUnknown) {
            throw new BackupException(
                    "players may have been erased since this backup, and its cluster directory is gone or has no erasures.json; pass that directory or a copy of that"
                            + " file with --erasures, or --no-later-erasures if nobody was erased: expected_directory="
                            + sourceDirectory.get());
        }
        return new LaterErasures(list, sources, messages);
    }

    /**
     * Fails if the list of the continuous backup in {@code backupDirectory}, which has {@code point}, is damaged or altered.
     * Returns a warning if it has no signature.
     */
    public static Optional<String> verifySeriesList(RestorePoint point, Path backupDirectory, BackupTrust trust)
            throws IOException {
        var series = new SeriesErasures(
                backupDirectory, point.getBase().getManifest().world().instanceId());
        SeriesErasures.Contents contents = series.readContents(trust);
        series.requireNoUnsignedIds(contents.unsignedIds());
        return contents.isUnverified() ? Optional.of(UNSIGNED_LIST_WARNING) : Optional.empty();
    }

    /**
     * Returns the players whom the signed world at the end of each timeline has erased, and adds one message for each timeline.
     * An earlier copy of the signed list is valid too, so that list cannot prove that it is complete.
     */
    private static Set<Long> readIdsAtEnds(
            BackupTimelines timelines, long instanceId, BackupTrust trust, List<String> messages) throws IOException {
        var ids = new TreeSet<Long>();
        for (BackupSeries series : timelines.listSeries()) {
            int timeline = BackupTimelines.parseNumber(series);
            try {
                RestorePoint end = series.findLatestPoint();
                if (end.getBase().getManifest().world().instanceId() != instanceId) {
                    throw new BackupException("the last full backup belongs to another world");
                }
                if (end.requireTrustedData(trust) > 0) {
                    throw new BackupException("the last change files have no signature");
                }
                ids.addAll(end.readErasedPlayerIds(Path.of(System.getProperty("java.io.tmpdir"))));
                messages.add("The backup's erasures are complete up to its end: timeline=%d end_time=%s"
                        .formatted(timeline, end.getFilesEndTime()));
            } catch (IOException e) {
                // A damaged end must not prevent the restore of an earlier moment.
                messages.add("Warning: nothing proves that the backup's erasures are complete: timeline=%d cause=%s"
                        .formatted(timeline, e.getMessage()));
            }
        }
        return ids;
    }

    /** Each release that signs changes also writes the list with a backup, so after such a backup a missing list is a lost one. */
    private static Optional<ErasureList> findList(Path source, Backup base) {
        return ErasureList.findList(source)
                .or(() -> base.requiresSignedChanges() ? Optional.empty() : ErasureList.findUnwrittenList(source))
                .filter(list ->
                        list.instanceIds().contains(base.getManifest().world().instanceId()));
    }
}
