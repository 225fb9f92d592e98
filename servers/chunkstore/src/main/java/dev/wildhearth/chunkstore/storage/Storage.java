package dev.wildhearth.chunkstore.storage;

import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loop's access to the {@link RowStore}. Writes run in order, and one that fails, as on a full disk, is
 * repeated until it succeeds. An operation that meets corruption is repeated after the database has been repaired.
 *
 * <p>The damage listener learns of every loss before the callback of any operation that could have observed it. A
 * callback must therefore ignore what was read from a partition that is closed by then.
 */
public final class Storage {
    /** Blocking work that returns a result. It may run more than once. */
    public interface Operation<T> {
        T runOn(RowStore rows) throws IOException;
    }

    /** Blocking work without a result. It may run more than once. */
    public interface Command {
        void runOn(RowStore rows) throws IOException;
    }

    private record Write<T>(Operation<T> operation, Consumer<Optional<T>> callback) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Storage.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
    private static final int FILE_THREAD_COUNT = 4;

    /** One read can meet several damaged files in turn. Beyond this count, repairs evidently have no effect. */
    public static final int MAX_REPAIRS_PER_READ = 100;

    private final EventLoop loop;
    private final WorldSettings world;
    private final RowStore rows;
    private final BlockingExecutor writeExecutor;
    private final BlockingExecutor fileExecutor;
    private final Metrics.Counter writeFailures;
    private final Metrics.Counter repairs;

    /** The first element is running. */
    private final ArrayDeque<Write<?>> writes = new ArrayDeque<>();

    private Consumer<Damage> damageListener = _ -> {};
    private long knownRepairCount;
    private long writeStartNanos;

    /** The failure of the running write's last attempt. */
    private @Nullable Exception writeFailure;

    private boolean isClosed;

    public Storage(NodeContext context, WorldSettings world, RowStore rows) {
        this.world = world;
        this.rows = rows;
        loop = context.loop();
        writeExecutor = loop.createBackgroundExecutor("store-write");
        fileExecutor = loop.createBlockingExecutor("store-file", FILE_THREAD_COUNT);
        writeFailures = context.metrics().getCounter("store_write_failures_total", "Failed attempts to write to disk");
        repairs = context.metrics().getCounter("store_repairs_total", "Repairs of damaged database files");
        submitCommand(store -> StoreIdentity.writeIdentity(store, world), () -> {});
    }

    public void setDamageListener(Consumer<Damage> listener) {
        damageListener = listener;
    }

    /** Returns the number of repairs that the damage listener knows, or -1 if no file is quarantined. */
    public long getQuarantinedRepairCount() {
        return rows.hasQuarantine() ? knownRepairCount : -1;
    }

    /** Returns why writes do not complete, if they fail or have stalled. */
    public List<String> getProblems() {
        if (writeFailure != null) {
            return List.of("cannot write to the data directory: cause=" + writeFailure.getMessage());
        }
        var duration = Duration.ofNanos(loop.getMonotonicNanos() - writeStartNanos);
        return !writes.isEmpty() && duration.compareTo(STALL_TIMEOUT) > 0
                ? List.of("a write to the data directory has stalled: seconds=" + duration.toSeconds())
                : List.of();
    }

    /**
     * Runs {@code operation} on {@code executor}. It waits for a repair or reopen; any other failure terminates the node. The result is
     * empty only after {@link #close}.
     */
    public <T> void submitRead(BlockingExecutor executor, Operation<T> operation, Consumer<Optional<T>> callback) {
        runRead(executor, operation, callback, 0);
    }

    /** Runs {@code operation} after all earlier writes. The result is empty only after {@link #close}. */
    public <T> void submitWrite(Operation<T> operation, Consumer<Optional<T>> callback) {
        if (isClosed) {
            return;
        }
        writes.add(new Write<>(operation, callback));
        if (writes.size() == 1) {
            runWrite(writes.element());
        }
    }

    public void submitCommand(Command command, Runnable onSuccess) {
        submitWrite(
                store -> {
                    command.runOn(store);
                    return true;
                },
                result -> result.ifPresent(_ -> onSuccess.run()));
    }

    /**
     * Builds a sorted file of ascending {@code newRows} on another thread, and then submits its ingestion as a write,
     * unless {@code isCurrent} has become false by then. {@code onDone} runs in both cases.
     */
    public void submitIngestion(
            Table table, int partition, List<Row> newRows, BooleanSupplier isCurrent, Runnable onDone) {
        submitFileTask(
                store -> store.buildSortedFile(table, partition, newRows),
                file -> {
                    if (isCurrent.getAsBoolean()) {
                        submitCommand(store -> store.ingestFile(file), () -> closeFile(file, onDone));
                    } else {
                        closeFile(file, onDone);
                    }
                },
                () -> loop.schedule(RETRY_DELAY, () -> submitIngestion(table, partition, newRows, isCurrent, onDone)));
    }

    /** Runs work on a {@link SortedFile} outside the order of writes. An I/O error calls {@code onFailure}. */
    public <T> void submitFileTask(Operation<T> operation, Consumer<T> onSuccess, Runnable onFailure) {
        fileExecutor.submit(() -> operation.runOn(rows), onSuccess, failure -> {
            requireIoFailure(failure);
            writeFailures.increment();
            LOGGER.warn("Cannot build a sorted file: cause={}", failure.getMessage());
            onFailure.run();
        });
    }

    public void closeFile(SortedFile file, Runnable onClosed) {
        fileExecutor.submit(Executors.callable(file::close, true), _ -> onClosed.run());
    }

    /** Closes the database after the submitted writes, which are no longer repeated. */
    public void close(Runnable onClosed) {
        submitCommand(RowStore::close, onClosed);
        isClosed = true;
    }

    private <T> void runRead(
            BlockingExecutor executor, Operation<T> operation, Consumer<Optional<T>> callback, int repairCount) {
        executor.submit(
                () -> operation.runOn(rows),
                result -> {
                    reportRepairs();
                    callback.accept(Optional.of(result));
                },
                failure -> {
                    if (isClosed) {
                        callback.accept(Optional.empty());
                    } else if (failure instanceof CorruptionException corruption
                            && repairCount < MAX_REPAIRS_PER_READ) {
                        submitCommand(
                                store -> store.repairDatabase(corruption),
                                () -> runRead(executor, operation, callback, repairCount + 1));
                    } else if (failure instanceof DatabaseClosedException) {
                        // The write whose reopen has failed is repeated until the database is open.
                        submitCommand(_ -> {}, () -> runRead(executor, operation, callback, repairCount));
                    } else {
                        throw new IllegalStateException("database read failed: repairCount=" + repairCount, failure);
                    }
                });
    }

    private <T> void runWrite(Write<T> write) {
        // Once a write has been abandoned, later ones would leave a gap, so only the final close may run.
        if (isClosed && writeFailure != null && writes.size() > 1) {
            loop.execute(() -> completeWrite(write, Optional.empty()));
            return;
        }
        writeStartNanos = loop.getMonotonicNanos();
        Exception previousFailure = isClosed ? null : writeFailure;
        writeExecutor.submit(
                () -> {
                    if (previousFailure instanceof CorruptionException corruption) {
                        rows.repairDatabase(corruption);
                    }
                    return write.operation().runOn(rows);
                },
                result -> {
                    writeFailure = null;
                    reportRepairs();
                    completeWrite(write, Optional.of(result));
                },
                failure -> retryWrite(write, failure));
    }

    private void retryWrite(Write<?> write, Exception failure) {
        if (!isClosed) {
            requireIoFailure(failure);
        }
        writeFailures.increment();
        if (writeFailure == null) {
            LOGGER.warn("A write failed; flushes are suspended until the disk accepts writes", failure);
        }
        writeFailure = failure;
        reportRepairs();
        loop.schedule(RETRY_DELAY, () -> runWrite(write));
    }

    private <T> void completeWrite(Write<T> write, Optional<T> result) {
        writes.remove();
        if (!writes.isEmpty()) {
            runWrite(writes.element());
        }
        write.callback().accept(result);
    }

    private void reportRepairs() {
        long repairCount = rows.getRepairCount();
        if (repairCount != knownRepairCount) {
            repairs.add(repairCount - knownRepairCount);
            knownRepairCount = repairCount;
            // The identity may have been among the lost rows.
            submitCommand(store -> StoreIdentity.writeIdentity(store, world), () -> {});
            rows.drainDamage().forEach(damageListener);
        }
    }

    private static void requireIoFailure(Exception failure) {
        if (!(failure instanceof IOException)) {
            throw new IllegalStateException("database write failed", failure);
        }
    }
}
