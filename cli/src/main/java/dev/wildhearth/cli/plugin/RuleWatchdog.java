package dev.wildhearth.cli.plugin;

import dev.wildhearth.api.RejectionException;
import java.lang.constant.ConstantDescs;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts a rule that runs for 500 ms. A thread cannot be stopped from outside, so instrumented code polls {@link
 * #checkAbort}, and an interrupt ends blocking calls. Time is counted in checks, so that a pause of the whole process
 * does not count against a rule.
 *
 * <p>Loading and initializing classes has its own, longer timeout. It can take that long on a worker that has just
 * started, and a class whose initializer has thrown stays unusable until the process exits.
 */
public final class RuleWatchdog {
    private static final Logger LOGGER = LoggerFactory.getLogger(RuleWatchdog.class);
    private static final long CHECK_PERIOD_MILLIS = 50;

    /** Well below a session term, so that the worker keeps its leases. */
    private static final int TIMEOUT_CHECKS = 10;

    private static final int LOADING_TIMEOUT_CHECKS = 100;

    private record Abort(Thread thread, boolean includesClassLoading) {}

    private static volatile @Nullable Abort currentAbort;

    private @Nullable Thread ruleThread;
    private int checkCount;
    private int loadingCheckCount;

    RuleWatchdog() {}

    /** Throws if the current thread's rule has timed out. Only instrumented code calls this. */
    public static void checkAbort() {
        Abort abort = currentAbort;
        if (abort != null
                && Thread.currentThread().equals(abort.thread())
                && (abort.includesClassLoading() || !isLoadingClass(abort.thread()))) {
            throw new RejectionException("rule timed out");
        }
    }

    void startThread() {
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("rule-watchdog").daemon().factory())
                .scheduleWithFixedDelay(this::checkRun, 0, CHECK_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    synchronized void startRun() {
        ruleThread = Thread.currentThread();
        checkCount = 0;
        loadingCheckCount = 0;
    }

    /** Returns false if the run has timed out. No interrupt of this watchdog remains or follows. */
    synchronized boolean tryFinishRun() {
        ruleThread = null;
        if (checkCount <= TIMEOUT_CHECKS) {
            return true;
        }
        setAbort(null);
        var _ = Thread.interrupted();
        return false;
    }

    private synchronized void checkRun() {
        if (ruleThread == null) {
            return;
        }
        // Reading a stack pauses its thread, so the first check, which also samples short runs, does not.
        if (checkCount > 0 && isLoadingClass(ruleThread) && ++loadingCheckCount <= LOADING_TIMEOUT_CHECKS) {
            return;
        }
        if (++checkCount <= TIMEOUT_CHECKS) {
            return;
        }
        if (checkCount == TIMEOUT_CHECKS + 1) {
            LOGGER.warn(
                    "aborting a game rule that has timed out: stack={}",
                    Arrays.stream(ruleThread.getStackTrace()).limit(32).toList());
        }
        setAbort(new Abort(ruleThread, loadingCheckCount > LOADING_TIMEOUT_CHECKS));
        ruleThread.interrupt();
    }

    private static boolean isLoadingClass(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME)
                        || frame.getClassName().equals(ClassLoader.class.getName()));
    }

    private static void setAbort(@Nullable Abort abort) {
        currentAbort = abort;
    }
}
