package dev.wildhearth.checker.format;

import java.nio.file.Path;
import java.util.List;

/**
 * Describes the files of a state directory.
 *
 * @param worldSettings opaque to the checker; from it, the caller provides generated terrain and partition numbers
 * @param startPosition the audit trail covers later positions; if not 0, an initial export was taken here
 * @param endPosition the position of the export
 * @param replicaCount number of replicas that each partition must have
 */
public record StorageManifest(
        byte[] worldSettings, long startPosition, long endPosition, int replicaCount, List<Partition> partitions) {
    /** The file of the first replica holds the partition's {@code deltaCount} deltas. */
    public record Partition(int partition, long deltaCount, List<Replica> replicas) {}

    /** The replica's audit trail lacks the positions up to {@code trimmedPosition}; 0 if it covers the whole run. */
    public record Replica(String store, int partition, long trimmedPosition) {
        public Path resolveFile(Path stateDirectory) {
            return stateDirectory.resolve("partition-" + partition + "." + store);
        }
    }

    public static StorageManifest readFrom(Path stateDirectory) {
        return EvidenceReader.readOnlyRecord(stateDirectory.resolve(EvidenceFiles.MANIFEST), StorageManifest.class);
    }

    public void writeTo(Path stateDirectory) {
        EvidenceWriter.writeRecords(
                stateDirectory.resolve(EvidenceFiles.MANIFEST), StorageManifest.class, List.of(this));
    }
}
