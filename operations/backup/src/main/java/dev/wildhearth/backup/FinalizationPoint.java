package dev.wildhearth.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The log's head just before a finalization, which itself takes no position. A continuous backup ends a change file there, so
 * that earlier moments keep their cluster version. Without this record they get the later version, which fits all data.
 *
 * @param clusterVersion at least that of every record up to {@code head}
 */
public record FinalizationPoint(long instanceId, int clusterVersion, LogHead head, HostTime hostTime) {
    private static final String FILE_NAME = "finalization.json";

    /** Records the present head in the directory of {@code source}, unless the log has {@code nextVersion} already. */
    public static void recordPoint(ChangeSource source, int nextVersion) throws IOException {
        LogHead head = source.fetchHead();
        HostTime hostTime = source.readHostTime();
        var point = new FinalizationPoint(source.getWorld().instanceId(), source.getClusterVersion(), head, hostTime);
        if (point.clusterVersion < nextVersion) {
            DurableFiles.replaceFile(getFile(source.getDirectory()), Manifest.MAPPER.writeValueAsString(point) + "\n");
        }
    }

    /** Returns the recorded point if it is in the history of {@code currentHead}, and above {@code afterPosition}. */
    static Optional<FinalizationPoint> findPoint(ChangeSource source, long afterPosition, LogHead currentHead)
            throws IOException {
        Path file = getFile(source.getDirectory());
        if (!Files.isReadable(file)) {
            return Optional.empty();
        }
        try {
            return Optional.ofNullable(Manifest.MAPPER.readValue(Files.readAllBytes(file), FinalizationPoint.class))
                    .filter(point -> point.instanceId == source.getWorld().instanceId()
                            && point.head.position() > afterPosition
                            && currentHead.containsWitness(point.head.createWitness(point.head.position())));
        } catch (JsonProcessingException _) {
            // A damaged record must not stop the backup.
            return Optional.empty();
        }
    }

    private static Path getFile(ClusterDirectory directory) {
        return directory.root().resolve(FILE_NAME);
    }
}
