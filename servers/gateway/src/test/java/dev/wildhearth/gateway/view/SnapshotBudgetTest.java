package dev.wildhearth.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SnapshotBudgetTest {
    private static final int SNAPSHOT_BYTES = 5000;
    private static final int TOTAL_BYTES_PER_SECOND = 4_000_000;
    private static final long INTERVAL_NANOS = LoadScheduler.INTERVAL.toNanos();
    private static final long SECOND_NANOS = 1_000_000_000;

    private final SnapshotBudget.Shared shared = new SnapshotBudget.Shared(TOTAL_BYTES_PER_SECOND);
    private final SnapshotBudget budget = new SnapshotBudget(ViewSettings.DEFAULTS, shared);

    @Test
    void reservesShareForBulkLoadsWhileWalkingPlayersExceedTotalRate() {

        int walkerBytes = 0;
        int bulkBytes = 0;
        for (long nowNanos = 0; nowNanos < 10 * SECOND_NANOS; nowNanos += INTERVAL_NANOS / 5) {
            walkerBytes += sendSnapshots(new SnapshotBudget(ViewSettings.DEFAULTS, shared), false, 0, nowNanos);
            bulkBytes += sendSnapshots(budget, true, 0, nowNanos);
        }

        assertThat(walkerBytes / 10).isGreaterThan(TOTAL_BYTES_PER_SECOND);
        assertThat(bulkBytes / 10).isBetween(TOTAL_BYTES_PER_SECOND / 5, TOTAL_BYTES_PER_SECOND / 3);
    }

    @Test
    void keepsQueueOfSlowLinkShortAndLinkBusy() {
        int linkBytesPerInterval = 10_000;
        int queuedBytes = 0;
        int sentBytes = 0;
        for (int interval = 0; interval < 200; interval++) {
            int byteCount = sendSnapshots(budget, false, queuedBytes, interval * INTERVAL_NANOS);
            sentBytes += byteCount;
            queuedBytes = Math.max(0, queuedBytes + byteCount - linkBytesPerInterval);
            if (interval > 20) {
                assertThat(queuedBytes).isLessThanOrEqualTo(4 * linkBytesPerInterval);
            }
        }

        assertThat(sentBytes).isGreaterThan(160 * linkBytesPerInterval);
    }

    @Test
    void allowsNoBacklogFromCongestionUntilViewIsComplete() {
        assertThat(budget.detectCongestion(20_000)).isFalse();
        assertThat(budget.detectCongestion(70_000)).isTrue();
        assertThat(budget.detectCongestion(0)).isFalse();
        assertThat(budget.detectCongestion(20_000)).isTrue();

        budget.finishLoad();

        assertThat(budget.detectCongestion(20_000)).isFalse();
    }

    @Test
    void keepsPlayerRateWhenSnapshotsExceedTheAllowance() {
        ViewSettings defaults = ViewSettings.DEFAULTS;
        int bytesPerSecond = 128 << 10;
        var limitedBudget = new SnapshotBudget(
                new ViewSettings(
                        1,
                        defaults.flushDelay(),
                        defaults.maxFlushDelay(),
                        defaults.cacheBytes(),
                        bytesPerSecond,
                        defaults.sustainedSnapshotBytesPerSecond(),
                        TOTAL_BYTES_PER_SECOND),
                shared);
        int sentBytes = 0;

        for (long nowNanos = 0; nowNanos < 10 * SECOND_NANOS; nowNanos += INTERVAL_NANOS) {
            sentBytes += sendSnapshots(limitedBudget, false, 0, nowNanos);
        }

        assertThat(sentBytes).isBetween(9 * bytesPerSecond, 11 * bytesPerSecond);
    }

    private static int sendSnapshots(SnapshotBudget budget, boolean isBulkLoad, long queuedBytes, long nowNanos) {
        budget.refill(queuedBytes, nowNanos);
        int byteCount = 0;
        boolean isStarted = budget.tryStartBatch(isBulkLoad, nowNanos);
        while (isStarted && budget.hasRemaining()) {
            budget.consume(SNAPSHOT_BYTES);
            byteCount += SNAPSHOT_BYTES;
        }
        return byteCount;
    }
}
