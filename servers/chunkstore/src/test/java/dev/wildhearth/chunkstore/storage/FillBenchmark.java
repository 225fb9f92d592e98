package dev.wildhearth.chunkstore.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Fills a database with incompressible values of 50 KB under random keys and with their audit records, and reports its
 * write stalls. Arguments: a new directory, the database's memory in MiB, the rate in MB/s and the duration in seconds.
 */
final class FillBenchmark {
    private static final int PARTITION_COUNT = 256;
    private static final int VALUE_BYTES = 50_000;
    private static final int WRITES_PER_SECOND = 2;

    private FillBenchmark() {}

    static void main(String[] arguments) throws IOException {
        long memoryBytes = Long.parseLong(arguments[1]) << 20;
        int valuesPerWrite = Integer.parseInt(arguments[2]) * 1_000_000 / VALUE_BYTES / WRITES_PER_SECOND;
        int writeCount = Integer.parseInt(arguments[3]) * WRITES_PER_SECOND;
        var random = new SplittableRandom(1);
        try (var rows = new RocksRowStore(Path.of(arguments[0]), PARTITION_COUNT, memoryBytes)) {
            long startNanos = System.nanoTime();
            long maxLagNanos = 0;
            for (int index = 0; index < writeCount; index++) {
                long dueNanos = startNanos + index * 1_000_000_000L / WRITES_PER_SECOND;
                LockSupport.parkNanos(dueNanos - System.nanoTime());
                var changes = new ArrayList<RowChange>();
                for (int valueIndex = 0; valueIndex < valuesPerWrite; valueIndex++) {
                    var value = new byte[VALUE_BYTES];
                    random.nextBytes(value);
                    int partition = random.nextInt(PARTITION_COUNT);
                    changes.add(new RowChange.Put(Table.CUSTOM_DATA, partition, random.nextInt(1 << 30), value));
                    changes.add(new RowChange.Put(
                            Table.AUDIT, partition, (long) index * valuesPerWrite + valueIndex, value));
                }
                rows.writeChanges(changes);
                maxLagNanos = Math.max(maxLagNanos, System.nanoTime() - dueNanos);
            }
            System.out.printf("max_lag_ms=%d %s%n", maxLagNanos / 1_000_000, rows.readStatistics());
        }
    }
}
