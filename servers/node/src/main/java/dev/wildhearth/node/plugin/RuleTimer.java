package dev.wildhearth.node.plugin;

import com.sun.management.ThreadMXBean;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.runtime.config.HeapBudget;
import java.lang.constant.ConstantDescs;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times one call of plug-in code after another, and aborts it once the calls of its edit have run for 500 ms.
 * A thread cannot be stopped from
 * outside, so instrumented code polls {@link #checkAbort}, and an interrupt ends blocking calls. Time is counted in
 * checks, so that a pause of the whole process does not count against a rule.
 *
 * <p>Loading and initializing classes has its own, longer timeout. It can take that long on a worker that has just
 * started, and a class whose initializer has thrown stays unusable until the process exits.
 */
public final class RuleTimer {
    static final Duration CHECK_PERIOD = Duration.ofMillis(50);
    static final Duration SHORT_CHECK_PERIOD = Duration.ofMillis(5);

    private static final Logger LOGGER = LoggerFactory.getLogger(RuleTimer.class);
    private static final int TIMEOUT_CHECKS = 10;

    /** An abort that works has ended the call by then. It is well below a session term. */
    private static final int OVERDUE_CHECKS = TIMEOUT_CHECKS + 3;

    /** A call that has ignored its abort until then is assumed never to end. */
    private static final int BLOCKED_CHECKS = TIMEOUT_CHECKS + 100;

    private static final int LOADING_TIMEOUT_CHECKS = 100;

    /** The processor time after which a call with the short limit is aborted. */
    private static final long SHORT_LIMIT_NANOS = Duration.ofMillis(10).toNanos();

    private static final long NOT_SAMPLED = -1;

    /** Small objects can fill the heap without an error, while the collector pauses the process for seconds. */
    static final long MAX_ALLOCATED_BYTES = HeapBudget.limitBytes(Long.MAX_VALUE, 4);

    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private static final List<RuleTimer> ABORTING_TIMERS = new CopyOnWriteArrayList<>();

    private final IntConsumer onBlocked;
    private volatile @Nullable Thread abortedThread;
    private volatile boolean abortsClassLoading;
    private @Nullable Thread callThread;
    private int ruleId;
    private int initialCheckCount;
    private int checkCount;
    private int loadingCheckCount;
    private long initialAllocatedBytes;
    private boolean hasAllocatedTooMuch;
    private boolean hasShortLimit;
    private boolean hasExceededShortLimit;
    private long initialCpuNanos;

    /** {@code onBlocked} receives the id of a rule that ignores its abort. */
    RuleTimer(IntConsumer onBlocked) {
        this.onBlocked = onBlocked;
    }

    /** Throws if the current thread's rule has timed out. Only instrumented code calls this. */
    public static void checkAbort() {
        if (!ABORTING_TIMERS.isEmpty()) {
            throwIfAborted();
        }
    }

    /** {@code usedCheckCount} is the time of the edit's earlier calls. */
    synchronized void startCall(int newRuleId, int usedCheckCount, boolean isLimitShort) {
        callThread = Thread.currentThread();
        ruleId = newRuleId;
        initialCheckCount = usedCheckCount;
        checkCount = usedCheckCount;
        loadingCheckCount = 0;
        hasAllocatedTooMuch = false;
        hasShortLimit = isLimitShort;
        hasExceededShortLimit = false;
        initialCpuNanos = NOT_SAMPLED;
    }

    /** Treats the call as one that has allocated too much. */
    synchronized void recordOutOfMemory() {
        hasAllocatedTooMuch = true;
        checkCount = Math.max(checkCount, TIMEOUT_CHECKS + 1);
    }

    /** Returns false if the call has exceeded a limit. No interrupt of this timer remains or follows. */
    synchronized boolean tryFinishCall() {
        callThread = null;
        if (abortedThread != null) {
            abortedThread = null;
            ABORTING_TIMERS.remove(this);
            var _ = Thread.interrupted();
        }
        return !hasTimedOut() && !hasExceededShortLimit;
    }

    /** Returns the time of the latest call, including the earlier calls of its edit. */
    synchronized int getCheckCount() {
        return checkCount;
    }

    /** Refers to the latest call, also after its end. */
    synchronized boolean hasTimedOut() {
        return checkCount > TIMEOUT_CHECKS;
    }

    /** Returns whether the latest call timed out early, because it had allocated a quarter of the heap. */
    synchronized boolean hasAllocatedTooMuch() {
        return hasAllocatedTooMuch;
    }

    /** Refers to the latest call, also after its end. */
    synchronized boolean hasExceededShortLimit() {
        return hasExceededShortLimit;
    }

    /** Returns whether the latest call went on after its abort. */
    synchronized boolean hasIgnoredAbort() {
        return checkCount >= OVERDUE_CHECKS;
    }

    /** Returns whether a call is in progress and, with its class loading, has outlasted the timeout and an abort. */
    synchronized boolean isOverdue() {
        return callThread != null && checkCount + loadingCheckCount >= OVERDUE_CHECKS;
    }

    /**
     * Must be called once in each {@link #SHORT_CHECK_PERIOD}. A call exceeds the short limit by computing or sleeping, but
     * not by waiting for a processor.
     */
    synchronized void checkShortLimit() {
        Thread thread = callThread;
        if (thread == null || !hasShortLimit || abortedThread != null) {
            return;
        }
        long cpuNanos = THREADS.getThreadCpuTime(thread.threadId());
        if (initialCpuNanos == NOT_SAMPLED || isLoadingClass(thread)) {
            initialCpuNanos = cpuNanos;
        } else if (cpuNanos - initialCpuNanos >= SHORT_LIMIT_NANOS
                || thread.getState() == Thread.State.WAITING
                || thread.getState() == Thread.State.TIMED_WAITING) {
            hasExceededShortLimit = true;
            abortCall(thread);
        }
    }

    /** Must be called once in each {@link #CHECK_PERIOD}. */
    synchronized void checkCall() {
        Thread thread = callThread;
        if (thread == null) {
            return;
        }
        // Reading a stack pauses its thread, so the first check, which also samples short calls, does not.
        if (checkCount > 0 && loadingCheckCount < LOADING_TIMEOUT_CHECKS && isLoadingClass(thread)) {
            loadingCheckCount++;
            return;
        }
        long allocatedBytes = THREADS.getThreadAllocatedBytes(thread.threadId());
        if (checkCount == initialCheckCount) {
            initialAllocatedBytes = allocatedBytes;
        } else if (checkCount <= TIMEOUT_CHECKS && allocatedBytes - initialAllocatedBytes > MAX_ALLOCATED_BYTES) {
            hasAllocatedTooMuch = true;
            checkCount = TIMEOUT_CHECKS;
        }
        if (++checkCount <= TIMEOUT_CHECKS) {
            return;
        }
        if (checkCount == TIMEOUT_CHECKS + 1) {
            LOGGER.warn("aborting a game rule that has timed out: ruleId={} stack={}", ruleId, listFrames(thread));
        }
        abortCall(thread);
        if (checkCount == BLOCKED_CHECKS) {
            LOGGER.error(
                    "a game rule ignores its abort, so this worker will be replaced: ruleId={} stack={}",
                    ruleId,
                    listFrames(thread));
            onBlocked.accept(ruleId);
        }
    }

    private void abortCall(Thread thread) {
        abortsClassLoading = loadingCheckCount == LOADING_TIMEOUT_CHECKS;
        if (abortedThread == null) {
            abortedThread = thread;
            ABORTING_TIMERS.add(this);
        }
        thread.interrupt();
    }

    private static void throwIfAborted() {
        Thread thread = Thread.currentThread();
        for (RuleTimer timer : ABORTING_TIMERS) {
            if (thread.equals(timer.abortedThread) && (timer.abortsClassLoading || !isLoadingClass(thread))) {
                throw new RejectionException("rule timed out");
            }
        }
    }

    private static boolean isLoadingClass(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME)
                        || frame.getClassName().equals(ClassLoader.class.getName()));
    }

    private static List<StackTraceElement> listFrames(Thread thread) {
        return Arrays.stream(thread.getStackTrace()).limit(32).toList();
    }
}
