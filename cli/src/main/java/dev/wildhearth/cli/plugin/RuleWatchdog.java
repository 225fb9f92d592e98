package dev.wildhearth.cli.plugin;

import dev.wildhearth.api.RejectionException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs plug-in code on a {@link RuleThread} while the caller waits, and gives up on it after 500 ms. A thread cannot be
 * stopped from outside, so instrumented code polls {@link #checkAbort}, and an interrupt ends blocking calls. A thread
 * that reacts to neither is left behind. Time is counted in checks, so that a pause of the whole process does not count
 * against a rule.
 *
 * <p>Loading and initializing classes has its own, longer timeout. It can take that long on a worker that has just
 * started, and a class whose initializer has thrown stays unusable until the process exits.
 */
public final class RuleWatchdog {
    private static final Logger LOGGER = LoggerFactory.getLogger(RuleWatchdog.class);
    private static final long CHECK_PERIOD_NANOS = Duration.ofMillis(50).toNanos();

    /** With {@link #ABORT_CHECKS} well below a session term, so that the worker keeps its leases. */
    private static final int TIMEOUT_CHECKS = 10;

    private static final int ABORT_CHECKS = 2;
    private static final int LOADING_TIMEOUT_CHECKS = 100;

    /** An aborted thread that still runs after this time is assumed never to end. */
    private static final Duration BLOCKED_TIMEOUT = Duration.ofSeconds(5);

    /** A call has timed out. {@code thread} may still be running it. */
    static final class RuleTimeoutException extends Exception {
        private static final long serialVersionUID = 1;

        final transient Thread thread;

        private RuleTimeoutException(Thread thread, StackTraceElement[] stack) {
            this.thread = thread;
            setStackTrace(stack);
        }
    }

    private final Runnable onThreadBlocked;
    private @Nullable RuleThread currentThread;

    /** {@code onThreadBlocked} is called, on another thread, when only replacing the process can end a rule. */
    RuleWatchdog(Runnable onThreadBlocked) {
        this.onThreadBlocked = onThreadBlocked;
    }

    /** Throws if the current thread's rule has timed out. Only instrumented code calls this. */
    public static void checkAbort() {
        if (Thread.currentThread() instanceof RuleThread thread
                && thread.isAborted
                && (thread.abortsClassLoading || !thread.isLoadingClass())) {
            throw new RejectionException("rule timed out");
        }
    }

    /** Returns the ended call. A timeout replaces the call's own result, because the rule may have caught the abort. */
    <R> RuleThread.Call<R> runCall(Callable<R> body) throws RuleTimeoutException {
        if (currentThread == null) {
            currentThread = new RuleThread();
            currentThread.start();
        }
        RuleThread thread = currentThread;
        RuleThread.Call<R> call = thread.startCall(body);
        if (awaitCall(thread, call, TIMEOUT_CHECKS)) {
            thread.abortsClassLoading = false;
            return call;
        }
        var timeout = new RuleTimeoutException(thread, thread.getStackTrace());
        currentThread = null;
        thread.isAborted = true;
        thread.interrupt();
        if (!awaitCall(thread, call, ABORT_CHECKS)) {
            Thread.ofPlatform().name("rule-watchdog").daemon().start(() -> watchAbandonedThread(thread));
        }
        throw timeout;
    }

    private static boolean awaitCall(RuleThread thread, RuleThread.Call<?> call, int maxCheckCount) {
        int checkCount = 0;
        int loadingCheckCount = 0;
        while (!call.awaitEnd(CHECK_PERIOD_NANOS)) {
            if (!thread.abortsClassLoading && thread.isLoadingClass()) {
                thread.abortsClassLoading = ++loadingCheckCount >= LOADING_TIMEOUT_CHECKS;
            } else if (++checkCount >= maxCheckCount) {
                return false;
            }
        }
        return true;
    }

    private void watchAbandonedThread(RuleThread thread) {
        try {
            if (!thread.join(BLOCKED_TIMEOUT)) {
                LOGGER.error(
                        "a game rule ignores its abort, so this worker will be replaced: stack={}",
                        Arrays.stream(thread.getStackTrace()).limit(32).toList());
                onThreadBlocked.run();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
