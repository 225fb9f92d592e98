package dev.wildhearth.cli.inspect;

import dev.wildhearth.cluster.store.AuditQuery;
import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.AuditScan;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.world.ErasedPlayers;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One search of the audit trail. It holds the newest {@code limit} matches before a cursor in memory, and omits erased players. */
final class AuditSearch implements AuditScan.Listener {
    /**
     * The newest matches in log order.
     *
     * @param matchCount includes the older matches beyond the limit
     * @param nextBefore the cursor that selects those; null if there are none
     * @param trimmedUntil the time up to which retention may have deleted matches; null if it has deleted none
     */
    record Result(
            List<AuditEntry> entries,
            long matchCount,
            @Nullable String nextBefore,
            @Nullable String trimmedUntil) {}

    private record Match(AuditCursor cursor, long wallClockMillis, ResourceDelta delta) {}

    private static final Comparator<Match> LOG_ORDER = Comparator.comparing(Match::cursor);

    private final AuditCursor endCursor;
    private final int limit;
    private final Consumer<String> onProgress;
    private final PriorityQueue<Match> matches = new PriorityQueue<>(LOG_ORDER);
    private ErasedPlayers erasedPlayers = ErasedPlayers.NONE;
    private long matchCount;

    /** {@code onProgress} receives a description after each page. */
    AuditSearch(AuditCursor endCursor, int limit, Consumer<String> onProgress) {
        this.endCursor = endCursor;
        this.limit = limit;
        this.onProgress = onProgress;
    }

    /** Ignores the positions of {@code query}. */
    Result findEntries(AdminSession session, AuditQuery query) {
        long endPosition =
                Math.min(endCursor.position(), session.fetchLogStatus().position());
        erasedPlayers = session.readErasedPlayers();
        AuditScan.Coverage coverage = session.getStoreClient()
                .scanAuditTrail(query.withPositions(0, endPosition), this)
                .join();
        WithheldValues withheld = WithheldValues.findValues(
                session,
                erasedPlayers,
                matches.stream()
                        .map(Match::delta)
                        .filter(delta -> !delta.cause().isErasure())
                        .toList());
        return new Result(
                matches.stream()
                        .sorted(LOG_ORDER)
                        .map(match -> AuditEntry.of(
                                match.cursor().position(),
                                match.wallClockMillis(),
                                match.delta(),
                                withheld.createFilter(
                                        match.delta(), match.cursor().position())))
                        .toList(),
                matchCount,
                matchCount > limit ? matches.element().cursor().toString() : null,
                coverage.trimmedUntilMillis()
                        .map(millis -> Instant.ofEpochMilli(millis).toString())
                        .orElse(null));
    }

    @Override
    public void onRecord(int partition, AuditRecord record) {
        int index = 0;
        for (ResourceDelta delta : record.decodeDeltas()) {
            var cursor = new AuditCursor(record.position(), partition, index++);
            if (cursor.compareTo(endCursor) < 0 && isVisible(delta)) {
                matchCount++;
                matches.add(new Match(cursor, record.wallClockMillis(), delta));
            }
            if (matches.size() > limit) {
                matches.remove();
            }
        }
    }

    /** Of an erased player, only the erasure of the record remains. */
    private boolean isVisible(ResourceDelta delta) {
        return delta.cause().isErasure()
                ? delta.resourceId().equals(ResourceId.ofPlayer(delta.cause().getAuthorId()))
                : !erasedPlayers.hidesDelta(delta);
    }

    @Override
    public void onPage(int completedPartitionCount, int partitionCount) {
        onProgress.accept("Searched %d of %d partitions: match_count=%d"
                .formatted(completedPartitionCount, partitionCount, matchCount));
    }
}
