package dev.wildhearth.backup;

import dev.wildhearth.launcher.ErasureList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
            RestorePoint point, Path backupDirectory, List<Path> explicitSources, boolean acceptsUnknown)
            throws IOException {
        long instanceId = point.getBase().getManifest().world().instanceId();
        Optional<Path> sourceDirectory = point.getBase().findSourceDirectory();
        var candidates = new ArrayList<>(explicitSources);
        // A signature covers all that a restore reads of a full backup.
        if (new BackupTimelines(backupDirectory).hasSeries()) {
            candidates.add(backupDirectory);
        }
        sourceDirectory.ifPresent(candidates::add);
        ErasureList list = ErasureList.createEmpty(instanceId);
        var sources = new ArrayList<Path>();
        for (Path candidate : candidates) {
            Optional<ErasureList> found = ErasureList.findList(candidate)
                    .filter(other -> other.instanceIds().contains(instanceId));
            if (found.isPresent()) {
                list = list.withRequestsOf(found.get());
                sources.add(candidate);
            } else if (explicitSources.contains(candidate)) {
                throw new BackupException("no list of erasures of the backup's world: erasures=%s instance_id=%d"
                        .formatted(candidate, instanceId));
            }
        }
        if (sources.isEmpty() && sourceDirectory.isPresent() && !acceptsUnknown) {
            throw new BackupException(
                    "players may have been erased since this backup, and its cluster directory is gone; pass that directory or a copy of its"
                            + " erasures.json with --erasures, or --no-later-erasures if nobody was erased: expected_directory="
                            + sourceDirectory.get());
        }
        return new LaterErasures(list, sources);
    }
}
