package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.DatabaseStatistics;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import java.time.Duration;

/** Publishes the database's size and write pressure. Reading them can block, so it runs on a thread of its own. */
final class DatabaseMetrics {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    private final StoreContext context;
    private final BlockingExecutor executor;
    private DatabaseStatistics previous = new DatabaseStatistics(0, 0, 0, 0, 0);

    DatabaseMetrics(StoreContext context) {
        this.context = context;
        executor = context.getLoop().createBackgroundExecutor("store-statistics");
    }

    void startSampling() {
        context.storage()
                .submitRead(
                        executor,
                        RowStore::readStatistics,
                        result -> result.ifPresent(statistics -> {
                            publishStatistics(statistics);
                            context.getLoop().schedule(PERIOD, this::startSampling);
                        }));
    }

    private void publishStatistics(DatabaseStatistics statistics) {
        Metrics metrics = context.getMetrics();
        metrics.getGauge("store_database_bytes", "Size of the database's table and blob files")
                .set(statistics.fileBytes());
        metrics.getGauge("store_compaction_debt_bytes", "Estimate of what compaction still has to rewrite")
                .set(statistics.compactionDebtBytes());
        metrics.getCounter("store_write_stalls_total", "Times that the database delayed or stopped writes")
                .add(computeIncrease(previous.stallCount(), statistics.stallCount()));
        metrics.getCounter("store_write_stall_milliseconds_total", "Time that writes waited for a flush or compaction")
                .add(computeIncrease(previous.stallMicros() / 1000, statistics.stallMicros() / 1000));
        metrics.getDiskWriteCounter().add(computeIncrease(previous.writtenBytes(), statistics.writtenBytes()));
        previous = statistics;
    }

    /** A lower value means that the database was reopened. */
    private static long computeIncrease(long previousValue, long value) {
        return value < previousValue ? value : value - previousValue;
    }
}
