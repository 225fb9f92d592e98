package dev.wildhearth.chunkstore;

import dev.wildhearth.chunkstore.storage.CorruptionException;
import dev.wildhearth.chunkstore.storage.RowStore;
import dev.wildhearth.runtime.BlockingExecutor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The event loop's access to the {@link RowStore}. Writes run in order, and one that fails, as on a full disk, is
 * repeated until it succeeds. Corruption resets the database: the reset listener runs, and then every operation that
 * was submitted earlier completes with an empty result.
 */
final class Storage {
    /** Blocking work that returns a result. */
    interface Operation<T> {
        T runOn(RowStore rows) throws IOException;
    }

    /** Blocking work without a result. */
    interface Command {
        void runOn(RowStore rows) throws IOException;
    }

    private record Write<T>(int resetCount, Operation<T> operation, Consumer<Optional<T>> callback) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Storage.class);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final EventLoop loop;
    private final WorldSettings world;
    private final RowStore rows;
    private final BlockingExecutor writeExecutor;
    private final Metrics.Counter writeFailures;

    /** The first element is running. */
    private final ArrayDeque<Write<?>> writes = new ArrayDeque<>();

    private Runnable resetListener = () -> {};
    private int resetCount;
    private int completedResetCount;
    private boolean isFailing;
    private boolean isClosed;

    Storage(NodeContext context, WorldSettings world, RowStore rows) {
        this.world = world;
        this.rows = rows;
        loop = context.loop();
        writeExecutor = loop.createBackgroundExecutor("store-write");
        writeFailures = context.metrics().getCounter("store_write_failures_total", "Failed attempts to write to disk");
        submitCommand(store -> StoreIdentity.writeIdentity(store, world), () -> {});
    }

    void setResetListener(Runnable listener) {
        resetListener = listener;
    }

    /** Runs {@code operation} on {@code executor}. A failure other than corruption terminates the node. */
    <T> void submitRead(BlockingExecutor executor, Operation<T> operation, Consumer<Optional<T>> callback) {
        // A read that starts before the reset has run still sees the corrupt database.
        int startResetCount = completedResetCount;
        executor.submit(
                () -> operation.runOn(rows),
                result -> callback.accept(startResetCount == resetCount ? Optional.of(result) : Optional.empty()),
                failure -> {
                    if (startResetCount == resetCount && !isClosed) {
                        handleFailure(failure);
                    }
                    callback.accept(Optional.empty());
                });
    }

    /** Runs {@code operation}, which must be repeatable, after all earlier writes. */
    <T> void submitWrite(Operation<T> operation, Consumer<Optional<T>> callback) {
        if (isClosed) {
            return;
        }
        writes.add(new Write<>(resetCount, operation, callback));
        if (writes.size() == 1) {
            runWrite(writes.element());
        }
    }

    /** Like {@link #submitWrite}, but {@code onSuccess} does not run after a reset. */
    void submitCommand(Command command, Runnable onSuccess) {
        submitWrite(
                store -> {
                    command.runOn(store);
                    return true;
                },
                result -> result.ifPresent(_ -> onSuccess.run()));
    }

    /** Closes the database after the submitted writes, which are no longer repeated. */
    void close(Runnable onClosed) {
        submitCommand(RowStore::close, onClosed);
        isClosed = true;
    }

    private <T> void runWrite(Write<T> write) {
        // Once a write has been abandoned, later ones would leave a gap, so only the final close may run.
        if (write.resetCount() != resetCount || (isClosed && isFailing && writes.size() > 1)) {
            loop.execute(() -> completeWrite(write, Optional.empty()));
            return;
        }
        writeExecutor.submit(
                () -> write.operation().runOn(rows),
                result -> {
                    isFailing = false;
                    completeWrite(write, write.resetCount() == resetCount ? Optional.of(result) : Optional.empty());
                },
                failure -> retryWrite(write, failure));
    }

    private void retryWrite(Write<?> write, Exception failure) {
        writeFailures.increment();
        if (!isFailing) {
            LOGGER.warn("A write failed; flushes are suspended until the disk accepts writes", failure);
        }
        isFailing = true;
        boolean isTransient = failure instanceof IOException && !(failure instanceof CorruptionException);
        if (!isTransient && write.resetCount() == resetCount && !isClosed) {
            handleFailure(failure);
        }
        loop.schedule(RETRY_DELAY, () -> runWrite(write));
    }

    private <T> void completeWrite(Write<T> write, Optional<T> result) {
        writes.remove();
        if (!writes.isEmpty()) {
            runWrite(writes.element());
        }
        write.callback().accept(result);
    }

    private void handleFailure(Exception failure) {
        if (!(failure instanceof CorruptionException)) {
            throw new IllegalStateException("database operation failed", failure);
        }
        LOGGER.error("The database is corrupt; replacing it with copies from peers", failure);
        resetCount++;
        submitCommand(RowStore::resetDatabase, () -> completedResetCount = resetCount);
        submitCommand(store -> StoreIdentity.writeIdentity(store, world), () -> {});
        resetListener.run();
    }
}
