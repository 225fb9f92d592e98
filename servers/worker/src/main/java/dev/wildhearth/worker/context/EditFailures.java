package dev.wildhearth.worker.context;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.world.Outcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Handles unexpected exceptions in the code around a rule. The session's cache may hold part of the edit, so the session
 * is replaced. The edit is remembered, so that its resend is refused and does not end the next session too.
 */
public final class EditFailures {
    public static final Outcome REFUSAL = new Outcome(Outcome.Status.REJECTED, "internal error in the worker");

    private static final Logger LOGGER = LoggerFactory.getLogger(EditFailures.class);
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private final Set<Object> failedKeys = new HashSet<>();
    private final EventLoop loop;
    private final Metrics.Counter exceptionCount;
    private final LogRateLimiter logLimiter;
    private final Runnable sessionReplacer;

    public EditFailures(EventLoop loop, Metrics metrics, Runnable sessionReplacer) {
        this.loop = loop;
        this.sessionReplacer = sessionReplacer;
        logLimiter = new LogRateLimiter(loop);
        exceptionCount = metrics.getCounter(
                "worker_unexpected_exceptions_total", "Exceptions in the worker's own code for an edit or a query");
    }

    /** {@code key} is equal for all attempts at one edit. */
    public void recordFailedEdit(Object key) {
        if (failedKeys.add(key)) {
            loop.schedule(RETENTION, () -> failedKeys.remove(key));
        }
    }

    /** Calls {@code keyGetter} only if any edit has failed. */
    public <E> boolean hasEditFailed(E edit, Function<E, Object> keyGetter) {
        return !failedKeys.isEmpty() && failedKeys.contains(keyGetter.apply(edit));
    }

    /** Reports {@code failure}, and aborts all uncommitted edits. The caller must not use the session afterwards. */
    public void replaceSession(Throwable failure) {
        reportFailure(failure);
        sessionReplacer.run();
    }

    /** Rethrows an {@link OutOfMemoryError}, after which the process must be replaced. */
    public void reportFailure(Throwable failure) {
        if (failure instanceof OutOfMemoryError error) {
            throw error;
        }
        exceptionCount.increment();
        if (logLimiter.tryAddLine()) {
            LOGGER.error("unexpected exception in an edit or a query", failure);
        }
    }
}
