package dev.wildhearth.backup;

import dev.wildhearth.launcher.ErasureList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The erasures that a restore must apply again. A backup cannot hold those that followed it, so it names the cluster
 * directory that lists them.
 *
 * @param sources where they were found; empty if they are unknown
 */
public record LaterErasures(ErasureList list, List<Path> sources) {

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
        // A signature covers all that a restore reads of a full backup.
        if (new BackupTimelines(backupDirectory).hasSeries()) {
            SeriesErasures.Contents contents = series.readContents(trust, base.requiresSignedChanges());
            contents.trustedList()
                    .ifPresent(found -> listsBySource.merge(backupDirectory, found, ErasureList::withRequestsOf));
            unsignedIds.addAll(contents.unsignedIds());
        }
        Optional<Path> sourceDirectory = base.findSourceDirectory();
        sourceDirectory.ifPresent(
                source -> findList(source, base).ifPresent(found -> listsBySource.putIfAbsent(source, found)));
        ErasureList list = listsBySource.values().stream()
                .reduce(ErasureList.createEmpty(instanceId), ErasureList::withRequestsOf);
        unsignedIds.removeAll(list.listAllIds());
        series.requireNoUnsignedIds(unsignedIds);
        List<Path> sources = List.copyOf(listsBySource.keySet());
        if (sources.isEmpty() && sourceDirectory.isPresent() && !acceptsUnknown) {
            throw new BackupException(
                    "players may have been erased since this backup, and its cluster directory is gone or has no erasures.json; pass that directory or a copy of that"
                            + " file with --erasures, or --no-later-erasures if nobody was erased: expected_directory="
                            + sourceDirectory.get());
        }
        return new LaterErasures(list, sources);
    }

    /** Fails if the list of the continuous backup in {@code backupDirectory}, which has {@code point}, is damaged or altered. */
    public static void verifySeriesList(RestorePoint point, Path backupDirectory, BackupTrust trust)
            throws IOException {
        var series = new SeriesErasures(
                backupDirectory, point.getBase().getManifest().world().instanceId());
        series.requireNoUnsignedIds(series.readContents(trust, point.getBase().requiresSignedChanges())
                .unsignedIds());
    }

    /** Each release that signs changes also writes the list with a backup, so after such a backup a missing list is a lost one. */
    private static Optional<ErasureList> findList(Path source, Backup base) {
        return ErasureList.findList(source)
                .or(() -> base.requiresSignedChanges() ? Optional.empty() : ErasureList.findUnwrittenList(source))
                .filter(list ->
                        list.instanceIds().contains(base.getManifest().world().instanceId()));
    }
}
