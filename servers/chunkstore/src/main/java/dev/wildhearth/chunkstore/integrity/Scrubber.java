package dev.wildhearth.chunkstore.integrity;

import dev.wildhearth.chunkstore.audit.AuditBlock;
import dev.wildhearth.chunkstore.partition.PartitionScanner;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.chunkstore.storage.Damage;
import dev.wildhearth.chunkstore.storage.Row;
import dev.wildhearth.chunkstore.storage.RowChange;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.chunkstore.storage.RowStore.DataFile;
import dev.wildhearth.chunkstore.storage.Storage;
import dev.wildhearth.chunkstore.storage.Table;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Verifies the database's files after each start, and then daily. Otherwise damage in rows that no client reads could
 * accumulate in all copies, and be found only when a peer needs this one. A pass starts where the last one stopped, and
 * wraps around, so that restarts leave no file unverified.
 */
public final class Scrubber {
    private static final Duration PASS_INTERVAL = Duration.ofDays(1);

    /** The rate lets a pass finish within this time, which leaves slack in {@link #PASS_INTERVAL}. */
    private static final Duration MAX_PASS_DURATION = Duration.ofHours(12);

    private static final long MIN_BYTES_PER_SECOND = 16 << 20;
    private static final int PAGE_BYTES = 256 << 10;

    /** A restart repeats at most this much of a pass, and one step. */
    private static final long CURSOR_INTERVAL_BYTES = 64 << 20;

    private static final long CURSOR_KEY = 2;
    private static final Codec<Cursor> CURSOR_CODEC = Codecs.derive(Cursor.class);

    private record Cursor(long stepId) {}

    /** Ids ascend in the order of a pass, and keep their meaning across restarts. */
    private sealed interface Step {
        long id();
    }

    /** The values of audit rows are outside the data files, and reading one verifies its checksum. */
    private record AuditStep(long id, Table table, int partition, long startKey) implements Step {}

    private record FileStep(long id, DataFile file) implements Step {}

    private record Plan(List<Step> steps, long fileBytes) {}

    private final StoreContext context;
    private final Consumer<Damage> damageListener;
    private final BlockingExecutor executor;
    private final Metrics.Counter scrubbedBytes;
    private final Metrics.Counter passes;
    private final ArrayDeque<Step> steps = new ArrayDeque<>();

    private long bytesPerSecond = MIN_BYTES_PER_SECOND;
    private long passStartNanos;
    private long unrecordedBytes;
    private boolean hasCompletedPass;

    public Scrubber(StoreContext context, Consumer<Damage> damageListener) {
        this.context = context;
        this.damageListener = damageListener;
        executor = context.getLoop().createBackgroundExecutor("store-scrub");
        scrubbedBytes = context.getMetrics().getCounter("store_scrubbed_bytes_total", "Bytes verified by the scrub");
        passes = context.getMetrics().getCounter("store_scrub_passes_total", "Completed passes of the scrub");
    }

    private static long computeBytesPerSecond(long passBytes) {
        return Math.max(MIN_BYTES_PER_SECOND, Math.ceilDiv(passBytes, MAX_PASS_DURATION.toSeconds()));
    }

    /** Returns whether every file has been verified since the start. */
    public boolean hasCompletedPass() {
        return hasCompletedPass;
    }

    public void startPass() {
        passStartNanos = context.getLoop().getMonotonicNanos();
        submitRead(this::createPlan, plan -> {
            steps.addAll(plan.steps());
            bytesPerSecond =
                    computeBytesPerSecond(plan.fileBytes() + context.settings().auditBytes());
            runStep();
        });
    }

    private Plan createPlan(RowStore rows) throws IOException {
        var newSteps = new ArrayList<Step>();
        for (Table table : Arrays.stream(Table.values()).filter(Table::isAudit).toList()) {
            for (int partition = 0; partition < context.world().partitionCount(); partition++) {
                newSteps.add(new AuditStep(newSteps.size(), table, partition, 0));
            }
        }
        long firstFileId = newSteps.size();
        List<DataFile> files = rows.listDataFiles();
        files.forEach(file -> newSteps.add(new FileStep(firstFileId + file.number(), file)));
        byte[] cursor = rows.readValue(Table.IDENTITY, 0, CURSOR_KEY);
        long startId =
                cursor.length == 0 ? firstFileId : CURSOR_CODEC.decode(cursor).stepId();
        long earlierStepCount =
                newSteps.stream().filter(step -> step.id() < startId).count();
        Collections.rotate(newSteps, (int) -earlierStepCount);
        return new Plan(newSteps, files.stream().mapToLong(DataFile::byteCount).sum());
    }

    private void runStep() {
        long startNanos = context.getLoop().getMonotonicNanos();
        switch (steps.poll()) {
            case null -> {
                passes.increment();
                hasCompletedPass = true;
                scheduleAt(passStartNanos + PASS_INTERVAL.toNanos(), this::startPass);
            }
            case FileStep(long _, DataFile file) ->
                submitRead(
                        rows -> {
                            rows.verifyDataFile(file);
                            return file.byteCount();
                        },
                        byteCount -> finishStep(startNanos, byteCount));
            case AuditStep(long id, Table table, int partition, long startKey) ->
                submitRead(rows -> rows.scanRows(table, partition, startKey, PAGE_BYTES), page -> {
                    reportMalformedBlocks(table, partition, page);
                    long byteCount = countBytes(page);
                    Optional<Long> nextKey =
                            byteCount < PAGE_BYTES ? Optional.empty() : PartitionScanner.findNextKey(page);
                    nextKey.ifPresent(key -> steps.addFirst(new AuditStep(id, table, partition, key)));
                    finishStep(startNanos, byteCount);
                });
        }
    }

    private void reportMalformedBlocks(Table table, int partition, List<Row> page) {
        List<Row> rows =
                page.stream().filter(row -> AuditBlock.tryDecode(row).isEmpty()).toList();
        if (!rows.isEmpty()) {
            // Every pass finds this again, so it needs no row.
            damageListener.accept(new Damage.AuditRange(
                    partition, table, rows.getFirst().key(), rows.getLast().key(), "a block cannot be decoded"));
        }
    }

    private void finishStep(long startNanos, long byteCount) {
        scrubbedBytes.add(byteCount);
        unrecordedBytes += byteCount;
        if (unrecordedBytes >= CURSOR_INTERVAL_BYTES && !steps.isEmpty()) {
            unrecordedBytes = 0;
            var change = new RowChange.Put(
                    Table.IDENTITY,
                    0,
                    CURSOR_KEY,
                    CURSOR_CODEC.encode(new Cursor(steps.element().id())));
            context.storage().submitCommand(rows -> rows.writeChanges(List.of(change)), () -> {});
        }
        scheduleAt(
                startNanos
                        + Duration.ofSeconds(byteCount)
                                .dividedBy(bytesPerSecond)
                                .toNanos(),
                this::runStep);
    }

    private <T> void submitRead(Storage.Operation<T> operation, Consumer<T> onResult) {
        context.storage().submitRead(executor, operation, result -> result.ifPresent(onResult));
    }

    private void scheduleAt(long nanos, Runnable task) {
        context.getLoop()
                .schedule(Duration.ofNanos(Math.max(0, nanos - context.getLoop().getMonotonicNanos())), task);
    }

    private static long countBytes(List<Row> page) {
        return page.stream().mapToLong(row -> row.value().length).sum();
    }
}
