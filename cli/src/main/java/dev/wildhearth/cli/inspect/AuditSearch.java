package dev.wildhearth.cli.inspect;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.ChunkRectangle;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One search of the audit trail. It holds one page and the newest {@code limit} matches in memory. */
final class AuditSearch {
    /**
     * The newest matches in log order.
     *
     * @param matchCount includes the matches beyond the limit
     * @param trimmedUntil the time up to which retention may have deleted matches; null if it has deleted none
     */
    record Result(
            List<AuditEntry> entries,
            long matchCount,
            @Nullable String trimmedUntil) {}

    private record Match(long position, long matchIndex, long wallClockMillis, ResourceDelta delta) {}

    private static final Comparator<Match> LOG_ORDER =
            Comparator.comparingLong(Match::position).thenComparingLong(Match::matchIndex);

    private final AdminSession session;
    private final AuditQuery query;
    private final int limit;
    private final PriorityQueue<Match> matches = new PriorityQueue<>(LOG_ORDER);
    private long matchCount;

    AuditSearch(AdminSession session, AuditQuery query, int limit) {
        this.session = session;
        this.query = query;
        this.limit = limit;
    }

    /** {@code onProgress} receives a description after each page. */
    Result findEntries(Consumer<String> onProgress) {
        var trimTimes = new TreeSet<Instant>();
        int[] partitions = selectPartitions();
        for (int index = 0; index < partitions.length; index++) {
            int partition = partitions[index];
            int partitionNumber = index + 1;
            long trimmedPosition = session.readAuditTrail(
                    partition,
                    query,
                    this::addRecord,
                    () -> onProgress.accept("Searching partition %d of %d: match_count=%d"
                            .formatted(partitionNumber, partitions.length, matchCount)));
            if (trimmedPosition > 0) {
                trimTimes.add(findOldestRetainedTime(partition, trimmedPosition));
            }
        }
        boolean isTrimmed = !trimTimes.isEmpty() && trimTimes.last().toEpochMilli() >= query.startMillis();
        return new Result(
                matches.stream()
                        .sorted(LOG_ORDER)
                        .map(match -> AuditEntry.of(match.position(), match.wallClockMillis(), match.delta()))
                        .toList(),
                matchCount,
                isTrimmed ? trimTimes.last().toString() : null);
    }

    private int[] selectPartitions() {
        WorldSettings world = session.getWorld();
        if (query.rectangle().isEmpty()) {
            return IntStream.range(0, world.partitionCount()).toArray();
        }
        ChunkRectangle area = query.rectangle().get();
        return streamAreaOrigins(area.minChunkX(), area.widthChunks())
                .flatMap(chunkX -> streamAreaOrigins(area.minChunkZ(), area.depthChunks())
                        .map(chunkZ -> world.getPartition(ResourceId.ofChunk(chunkX, chunkZ))))
                .distinct()
                .limit(world.partitionCount())
                .toArray();
    }

    private static IntStream streamAreaOrigins(int minChunk, int lengthChunks) {
        return IntStream.iterate(
                minChunk - minChunk % AreaId.SIDE_CHUNKS,
                origin -> origin < minChunk + lengthChunks,
                origin -> origin + AreaId.SIDE_CHUNKS);
    }

    private void addRecord(AuditRecord record) {
        for (ResourceDelta delta : record.decodeDeltas()) {
            matches.add(new Match(record.position(), matchCount++, record.wallClockMillis(), delta));
            if (matches.size() > limit) {
                matches.remove();
            }
        }
    }

    private Instant findOldestRetainedTime(int partition, long trimmedPosition) {
        return session
                .readAuditPage(partition, AuditQuery.ofPositions(trimmedPosition, AuditQuery.LATEST_POSITION))
                .records()
                .stream()
                .findFirst()
                .map(record -> Instant.ofEpochMilli(record.wallClockMillis()))
                .orElseGet(Instant::now);
    }
}
