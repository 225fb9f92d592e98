package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.runtime.BlockingExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;

/**
 * Verifies the database's files after each start, and then daily. Otherwise damage in rows that no client reads could
 * accumulate in all copies, and be found only when a peer needs this one.
 */
final class Scrubber {
    private static final Duration PASS_INTERVAL = Duration.ofDays(1);
    private static final long MAX_BYTES_PER_SECOND = 16 << 20;
    private static final int PAGE_BYTES = 256 << 10;

    /** The next audit row to read, and the size of the page before it. */
    private record AuditCursor(int partition, long key, long pageBytes) {}

    private final StoreContext context;
    private final BlockingExecutor executor;

    Scrubber(StoreContext context) {
        this.context = context;
        executor = context.getLoop().createBackgroundExecutor("store-scrub");
    }

    void startPass() {
        context.storage()
                .submitRead(
                        executor,
                        RowStore::listDataFiles,
                        names -> verifyNextFile(names.orElse(List.of()).iterator()));
    }

    private void verifyNextFile(Iterator<String> names) {
        if (!names.hasNext()) {
            verifyAuditTrail(new AuditCursor(0, 0, 0));
            return;
        }
        String name = names.next();
        context.storage()
                .submitRead(
                        executor,
                        rows -> rows.verifyDataFile(name),
                        fileBytes -> scheduleAfterReading(fileBytes.orElse(0L), () -> verifyNextFile(names)));
    }

    /** The values of audit rows are outside the data files, and reading one verifies its checksum. */
    private void verifyAuditTrail(AuditCursor cursor) {
        context.storage().submitRead(executor, rows -> readAuditPage(rows, cursor), next -> {
            if (next.isPresent() && next.get().partition() < context.world().partitionCount()) {
                scheduleAfterReading(next.get().pageBytes(), () -> verifyAuditTrail(next.get()));
            } else {
                context.getLoop().schedule(PASS_INTERVAL, this::startPass);
            }
        });
    }

    private AuditCursor readAuditPage(RowStore rows, AuditCursor cursor) throws IOException {
        long byteCount = 0;
        int partition = cursor.partition();
        for (; partition < context.world().partitionCount(); partition++) {
            long startKey = partition == cursor.partition() ? cursor.key() : 0;
            List<Row> page = rows.scanRows(Table.AUDIT, partition, startKey, PAGE_BYTES);
            byteCount += page.stream().mapToLong(row -> row.value().length).sum();
            if (byteCount >= PAGE_BYTES) {
                return new AuditCursor(partition, page.getLast().key() + 1, byteCount);
            }
        }
        return new AuditCursor(partition, 0, byteCount);
    }

    private void scheduleAfterReading(long byteCount, Runnable task) {
        context.getLoop().schedule(Duration.ofSeconds(byteCount).dividedBy(MAX_BYTES_PER_SECOND), task);
    }
}
