package dev.wildhearth.undo;

import dev.wildhearth.cluster.store.AuditQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Checks that the times of a selection divide the log. A record has its worker's time, so a wrong clock would omit edits from
 * the middle of a selection, or add older ones. Two clocks reveal such an error, but not which of them is right.
 */
record TimeBoundaries(History history, AuditQuery query) {
    private static final long TOLERANCE_MILLIS = Duration.ofSeconds(5).toMillis();
    private static final long NO_POSITION = Long.MAX_VALUE;

    /** Fails if the clocks disagree on whether an edit that otherwise matches {@code query} is within its times. */
    void requireConsistentClocks() {
        if (query.startMillis() > 0) {
            requireConsistentClocks(query.startMillis());
        }
        if (query.endMillis() < Long.MAX_VALUE - TOLERANCE_MILLIS) {
            requireConsistentClocks(query.endMillis());
        }
    }

    /** Returns the position of the first record in the range of {@code query}, or {@code Long.MAX_VALUE}. */
    long findStartPosition() {
        return findFirstPosition(AuditQuery.ofPositions(query.afterPosition(), history.endPosition())
                .withTimeRange(query.startMillis(), Long.MAX_VALUE));
    }

    private void requireConsistentClocks(long boundaryMillis) {
        long firstLaterPosition = findFirstPosition(AuditQuery.ofPositions(0, history.endPosition())
                .withTimeRange(boundaryMillis + TOLERANCE_MILLIS, Long.MAX_VALUE));
        if (firstLaterPosition == NO_POSITION) {
            return;
        }
        var lastEarlierPosition = new AtomicLong();
        history.clients()
                .scanAuditTrail(
                        AuditQuery.ofPositions(firstLaterPosition, history.endPosition())
                                .withTimeRange(Long.MIN_VALUE, boundaryMillis - TOLERANCE_MILLIS),
                        UndoProgress.Phase.SEARCHING,
                        history.onProgress(),
                        (editId, _) -> lastEarlierPosition.accumulateAndGet(editId.position(), Math::max));
        long afterPosition = Math.max(query.afterPosition(), firstLaterPosition - 1);
        long endPosition = Math.min(query.endPosition(), lastEarlierPosition.get());
        if (afterPosition < endPosition
                && findFirstPosition(AuditQuery.ofPositions(afterPosition, endPosition)
                                .withFilter(query.filter()))
                        != NO_POSITION) {
            throw new UndoException(
                    ("the workers' clocks disagree on which edits precede a time; check `audit`, and select by"
                                    + " --since-position, --until-position or --to-position: time=%s earliest_position=%d latest_position=%d")
                            .formatted(
                                    Instant.ofEpochMilli(boundaryMillis),
                                    firstLaterPosition - 1,
                                    lastEarlierPosition.get()));
        }
    }

    private long findFirstPosition(AuditQuery search) {
        UndoClients clients = history.clients();
        return Collections.min(clients.queryPartitions(
                IntStream.range(0, clients.getWorld().partitionCount()).boxed().toList(),
                partition -> findFirstPosition(partition, search)));
    }

    private CompletableFuture<Long> findFirstPosition(int partition, AuditQuery search) {
        return history.clients().getStores().readAuditPage(partition, search).thenCompose(page -> {
            if (!page.records().isEmpty()) {
                return CompletableFuture.completedFuture(
                        page.records().getFirst().position());
            }
            return page.nextQuery()
                    .map(nextQuery -> findFirstPosition(partition, nextQuery))
                    .orElseGet(() -> CompletableFuture.completedFuture(NO_POSITION));
        });
    }
}
