package dev.wildhearth.console;

import java.io.Closeable;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A resource that is opened on first use, and closed after a period without a user. Thread-safe. */
final class IdleResource<T> implements Closeable {
    /** Keeps the resource open until it is closed. */
    record Reference<T>(T resource, Runnable onClose) implements Closeable {
        @Override
        public void close() {
            onClose.run();
        }
    }

    private final Supplier<T> opener;
    private final Consumer<T> closer;
    private final Executor delayedExecutor;
    private @Nullable T resource;
    private int referenceCount;
    private long acquisitionCount;

    /** {@code delayedExecutor} runs each task after the idle timeout. */
    IdleResource(Supplier<T> opener, Consumer<T> closer, Executor delayedExecutor) {
        this.opener = opener;
        this.closer = closer;
        this.delayedExecutor = delayedExecutor;
    }

    synchronized Reference<T> acquireReference() {
        if (resource == null) {
            resource = opener.get();
        }
        referenceCount++;
        acquisitionCount++;
        return new Reference<>(resource, this::releaseReference);
    }

    @Override
    public synchronized void close() {
        if (resource != null) {
            closer.accept(resource);
            resource = null;
        }
    }

    private synchronized void releaseReference() {
        if (--referenceCount == 0) {
            long expectedAcquisitionCount = acquisitionCount;
            delayedExecutor.execute(() -> closeIfUnused(expectedAcquisitionCount));
        }
    }

    private synchronized void closeIfUnused(long expectedAcquisitionCount) {
        if (acquisitionCount == expectedAcquisitionCount) {
            close();
        }
    }
}
