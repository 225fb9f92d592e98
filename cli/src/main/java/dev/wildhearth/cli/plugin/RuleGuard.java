package dev.wildhearth.cli.plugin;

import dev.wildhearth.engine.RuleCaller;
import dev.wildhearth.engine.RuleFaultException;
import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.engine.RuleSuspendedException;
import dev.wildhearth.engine.RuleTimeAccount;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the calls of one plug-in rule. A call that times out or exhausts the heap is rejected, and the rule is then
 * suspended (after a timeout, see {@link SuspendedCallers}), so that repeated requests cannot occupy the worker.
 *
 * <p>A call normally runs on the event loop, which it can block for good. An isolated call runs on a {@link RuleThread},
 * which can be abandoned, and takes tens of microseconds longer. It is used wherever blocking is likely. An edit that has
 * blocked one worker is therefore rejected by the next, and that outcome answers every resend.
 */
final class RuleGuard {
    /** A rule's first calls are isolated. They initialize its classes, and expose a rule that always blocks. */
    static final int INITIAL_ISOLATED_CALL_COUNT = 100;

    private static final Logger LOGGER = LoggerFactory.getLogger(RuleGuard.class);

    /** A rule whose class loading outlasts so many calls times out, so that no edit is deferred for ever. */
    private static final int MAX_DEFERRAL_COUNT = 20;

    // The consecutive timeouts that suspend all callers. That rejects a request, but only defers a step.
    private static final int REQUEST_BURST_COUNT = 8;
    private static final int STEP_BURST_COUNT = 2;

    /** Code of the rule. */
    interface Call<A, R, E extends Exception> {
        @Nullable
        R runWith(A argument) throws E;
    }

    private final int ruleId;
    private final RuleWatchdog watchdog;
    private final SuspendedCallers suspendedRequests = new SuspendedCallers(REQUEST_BURST_COUNT, System::nanoTime);
    private final SuspendedCallers suspendedSteps = new SuspendedCallers(STEP_BURST_COUNT, System::nanoTime);
    private long remainingIsolatedCallCount;
    private int deferralCount;
    private volatile boolean hasExhaustedHeap;

    /** The rule does not run while this thread lives, so it holds at most one. */
    private @Nullable RuleThread abandonedThread;

    /** The caller of {@link #abandonedThread}, until its timeout is recorded. */
    private @Nullable RuleCaller abandonedCaller;

    /** {@code hasBlocked} is whether the rule has blocked the process that this one replaced. */
    RuleGuard(int ruleId, RuleWatchdog watchdog, boolean hasBlocked) {
        this.ruleId = ruleId;
        this.watchdog = watchdog;
        remainingIsolatedCallCount = hasBlocked ? Long.MAX_VALUE : INITIAL_ISOLATED_CALL_COUNT;
    }

    <A, R, E extends Exception> @Nullable R runCall(
            RuleCaller caller, boolean isIsolated, Class<A> argumentType, A argument, Call<A, R, E> call) throws E {
        requireRunnable(caller);
        if (isIsolated || remainingIsolatedCallCount > 0 || watchdog.hasAbandonedThread()) {
            remainingIsolatedCallCount--;
            return runOnRuleThread(caller, argumentType, argument, call);
        }
        RuleTimer timer = watchdog.getEventLoopTimer();
        RuleTimeAccount account = RuleTimeAccount.getCurrent();
        try {
            return runTimed(timer, account.getUsedUnits(), argument, call);
        } catch (RuleFaultException e) {
            suspendAfterTimeout(caller, timer);
            throw e;
        } finally {
            account.setUsedUnits(timer.getCheckCount());
        }
    }

    private void requireRunnable(RuleCaller caller) {
        if (hasExhaustedHeap) {
            throw new RuleSuspendedException("rule is suspended after exhausting the heap: ruleId=" + ruleId);
        }
        if (abandonedThread != null) {
            boolean isAlive = abandonedThread.isAlive();
            if (isAlive && !abandonedThread.timer.hasTimedOut()) {
                throw new RuleNotReadyException();
            }
            suspendAfterTimeout(abandonedCaller, abandonedThread.timer);
            abandonedCaller = null;
            abandonedThread = isAlive ? abandonedThread : null;
        }
        if (abandonedThread != null || selectSuspensions(caller).isSuspended(caller)) {
            // A step is deferred, because another machine or block may have caused the suspension.
            throw caller.isRequest()
                    ? new RuleSuspendedException("rule is suspended after a timeout: ruleId=" + ruleId)
                    : new RuleNotReadyException();
        }
    }

    /** A timeout replaces the call's own result, because the rule may have caught the abort. */
    @SuppressWarnings("Finally")
    private <A, R, E extends Exception> @Nullable R runTimed(
            RuleTimer timer, int usedCheckCount, A argument, Call<A, R, E> call) throws E {
        timer.startCall(ruleId, usedCheckCount);
        PluginThreads.markCurrentThread(true);
        try {
            return call.runWith(argument);
        } catch (OutOfMemoryError _) {
            throw suspendAfterHeapExhaustion();
        } finally {
            PluginThreads.markCurrentThread(false);
            if (!timer.tryFinishCall() && !hasExhaustedHeap) {
                throw timer.hasAllocatedTooMuch() ? suspendAfterHeapExhaustion() : createTimeoutFault();
            }
        }
    }

    private RuleFaultException suspendAfterHeapExhaustion() {
        watchdog.onHeapExhausted();
        hasExhaustedHeap = true;
        LOGGER.error("a game rule has exhausted the heap, so this worker will be replaced: ruleId={}", ruleId);
        return new RuleFaultException("rule exhausted the heap: ruleId=" + ruleId);
    }

    private <A, R, E extends Exception> @Nullable R runOnRuleThread(
            RuleCaller caller, Class<A> argumentType, A argument, Call<A, R, E> call) throws E {
        RuleThread thread = watchdog.getIdleThread();
        var access = new RevocableAccess();
        A revocableArgument = argumentType.isInterface() ? access.wrapTarget(argumentType, argument) : argument;
        RuleTimeAccount account = RuleTimeAccount.getCurrent();
        int usedCheckCount = account.getUsedUnits();
        var task = new FutureTask<R>(() -> runTimed(thread.timer, usedCheckCount, revocableArgument, call));
        boolean hasEnded = thread.tryRunCall(task);
        access.revokeAccess();
        account.setUsedUnits(thread.timer.getCheckCount());
        if (hasEnded) {
            suspendAfterTimeout(caller, thread.timer);
            return task.state() == FutureTask.State.SUCCESS ? task.resultNow() : rethrowFailure(task.exceptionNow());
        }
        abandonedThread = thread;
        abandonedCaller = caller;
        if (!thread.timer.hasTimedOut() && ++deferralCount <= MAX_DEFERRAL_COUNT) {
            throw new RuleNotReadyException();
        }
        if (thread.timer.hasTimedOut()) {
            suspendAfterTimeout(caller, thread.timer);
            abandonedCaller = null;
        }
        throw createTimeoutFault();
    }

    private SuspendedCallers selectSuspensions(RuleCaller caller) {
        return caller.isRequest() ? suspendedRequests : suspendedSteps;
    }

    private void suspendAfterTimeout(@Nullable RuleCaller caller, RuleTimer timer) {
        if (caller != null && timer.hasTimedOut()) {
            selectSuspensions(caller).suspendCaller(caller);
        }
        if (timer.hasIgnoredAbort()) {
            remainingIsolatedCallCount = Long.MAX_VALUE;
        }
    }

    private RuleFaultException createTimeoutFault() {
        return new RuleFaultException("rule timed out: ruleId=" + ruleId);
    }

    /** Throws {@code failure} as the call would have on this thread. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <R, F extends Throwable> R rethrowFailure(Throwable failure) throws F {
        throw (F) failure;
    }
}
