package dev.wildhearth.cli.inspect;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The chunks with the most saved edits and machine steps during a sample, counted from the audit trail. */
record HotChunkReport(long sampleMillis, List<HotChunk> chunks) {
    record HotChunk(int chunkX, int chunkZ, long editCount, long machineStepCount, LeaseReport lease) {}

    private static final class Counts {
        long totalCount;
        long machineStepCount;
    }

    static HotChunkReport sampleChunks(AdminSession session, Duration duration, int limit) throws InterruptedException {
        long startPosition = session.fetchLogStatus().position();
        long startNanos = System.nanoTime();
        Thread.sleep(duration);
        AuditQuery query =
                AuditQuery.ofPositions(startPosition, session.fetchLogStatus().position());
        long sampleMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
        var countsByChunk = new TreeMap<ResourceId, Counts>();
        for (int partition = 0; partition < session.getWorld().partitionCount(); partition++) {
            if (session.readAuditTrail(partition, query, record -> countDeltas(record, countsByChunk))
                    > startPosition) {
                throw new ClusterException("audit retention is shorter than the sample: partition=%d sample_millis=%d"
                        .formatted(partition, sampleMillis));
            }
        }
        return new HotChunkReport(
                sampleMillis,
                countsByChunk.entrySet().stream()
                        .sorted(Comparator.comparingLong(entry -> -entry.getValue().totalCount))
                        .limit(limit)
                        .map(entry -> describeChunk(session, entry.getKey(), entry.getValue()))
                        .toList());
    }

    private static void countDeltas(AuditRecord record, Map<ResourceId, Counts> countsByChunk) {
        for (ResourceDelta delta : record.decodeDeltas()) {
            if (delta.resourceId().isChunk()) {
                Counts counts = countsByChunk.computeIfAbsent(delta.resourceId(), _ -> new Counts());
                counts.totalCount++;
                counts.machineStepCount +=
                        delta.cause().isMachineStep() && !delta.cause().isImport() ? 1 : 0;
            }
        }
    }

    private static HotChunk describeChunk(AdminSession session, ResourceId id, Counts counts) {
        return new HotChunk(
                id.getChunkX(),
                id.getChunkZ(),
                counts.totalCount - counts.machineStepCount,
                counts.machineStepCount,
                LeaseReport.of(id, session.inspectLease(id)));
    }
}
