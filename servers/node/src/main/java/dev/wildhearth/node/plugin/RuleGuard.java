package dev.wildhearth.node.plugin;

import dev.wildhearth.engine.RuleCaller;
import dev.wildhearth.engine.RuleFaultException;
import dev.wildhearth.engine.RuleNotReadyException;
import dev.wildhearth.engine.RuleSuspendedException;
import dev.wildhearth.engine.RuleTimeAccount;
import dev.wildhearth.node.plugin.SuspendedCallers.TimeLimit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the calls of one plug-in rule. A call that times out or exhausts the heap is rejected, and the rule is then
 * suspended (see {@link SuspendedCallers} and {@link HeapSuspension}), so that repeated requests cannot occupy the worker.
 *
 * <p>A call normally runs on the event loop, which it can block for good. An isolated call runs on a {@link RuleThread},
 * which can be abandoned, and takes tens of microseconds longer. It is used wherever blocking is likely. An edit that has
 * blocked one worker is therefore rejected by the next, and that outcome answers every resend.
 */
public final class RuleGuard {
    /** A rule's first calls are isolated. They initialize its classes, and expose a rule that always blocks. */
    public static final int INITIAL_ISOLATED_CALL_COUNT = 100;

    private static final Logger LOGGER = LoggerFactory.getLogger(RuleGuard.class);

    /** A rule whose class loading outlasts so many calls times out, so that no edit is deferred for ever. */
    private static final int MAX_DEFERRAL_COUNT = 20;

    /** Each may use a processor until the process is replaced. With so many, the rule is suspended for all callers. */
    private static final int MAX_ABANDONED_CALL_COUNT = 3;

    // The consecutive timeouts after which all callers have the short limit.
    private static final int REQUEST_BURST_COUNT = 8;
    private static final int STEP_BURST_COUNT = 2;

    /** Code of the rule. */
    interface Call<A, R, E extends Exception> {
        @Nullable
        R runWith(A argument) throws E;
    }

    /** A call whose thread was given up. Its caller's group stays suspended while that thread lives. */
    private static final class AbandonedCall {
        final RuleCaller caller;
        final TimeLimit limit;
        final RuleThread thread;
        boolean isRecorded;

        AbandonedCall(RuleCaller caller, TimeLimit limit, RuleThread thread) {
            this.caller = caller;
            this.limit = limit;
            this.thread = thread;
        }
    }

    private final List<AbandonedCall> abandonedCalls = new ArrayList<>();
    private final int ruleId;
    private final RuleWatchdog watchdog;
    private final SuspendedCallers suspendedRequests = new SuspendedCallers(REQUEST_BURST_COUNT, System::nanoTime);
    private final SuspendedCallers suspendedSteps = new SuspendedCallers(STEP_BURST_COUNT, System::nanoTime);
    private final HeapSuspension heapSuspension = new HeapSuspension();
    private long remainingIsolatedCallCount;
    private int deferralCount;

    /** The caller of the latest call that found the heap exhausted, until it is resumed. */
    private @Nullable RuleCaller heapFaultCaller;

    /** {@code hasBlocked} is whether the rule has blocked the process that this one replaced. */
    RuleGuard(int ruleId, RuleWatchdog watchdog, boolean hasBlocked) {
        this.ruleId = ruleId;
        this.watchdog = watchdog;
        remainingIsolatedCallCount = hasBlocked ? Long.MAX_VALUE : INITIAL_ISOLATED_CALL_COUNT;
    }

    <A, R, E extends Exception> @Nullable R runCall(
            RuleCaller caller, boolean isIsolated, Class<A> argumentType, A argument, Call<A, R, E> call) throws E {
        TimeLimit limit = requireRunnable(caller);
        if (isIsolated || remainingIsolatedCallCount > 0 || watchdog.hasAbandonedThread()) {
            remainingIsolatedCallCount--;
            return runOnRuleThread(caller, limit, argumentType, argument, call);
        }
        RuleTimer timer = watchdog.getEventLoopTimer();
        RuleTimeAccount account = RuleTimeAccount.getCurrent();
        try {
            return runTimed(timer, limit, account.getUsedUnits(), argument, call);
        } catch (RuleFaultException | RuleNotReadyException e) {
            suspendAfterTimeout(caller, limit, timer);
            throw e;
        } finally {
            account.setUsedUnits(timer.getCheckCount());
        }
    }

    /** Returns the limit of the call, and throws if {@code caller} is suspended. */
    private TimeLimit requireRunnable(RuleCaller caller) {
        TimeLimit maxLimit = heapSuspension.selectMaxLimit();
        if (heapFaultCaller != null && maxLimit == TimeLimit.FULL && heapSuspension.hasFault()) {
            selectSuspensions(heapFaultCaller).resumeCaller(heapFaultCaller);
            heapFaultCaller = null;
        }
        boolean hasExhaustedHeap = maxLimit == TimeLimit.ZERO;
        TimeLimit limit = hasExhaustedHeap || (!abandonedCalls.isEmpty() && isBlockedByAbandonedCall(caller))
                ? TimeLimit.ZERO
                : maxLimit == TimeLimit.SHORT
                        ? selectSuspensions(caller).selectShortLimit(caller)
                        : selectSuspensions(caller).selectLimit(caller);
        if (limit == TimeLimit.ZERO) {
            // A step is deferred, because another machine or block may have caused the suspension.
            throw caller.isRequest()
                    ? new RuleSuspendedException(describeSuspension(maxLimit))
                    : new RuleNotReadyException();
        }
        return limit;
    }

    private String describeSuspension(TimeLimit maxLimit) {
        return switch (maxLimit) {
            case ZERO -> describeHeapExhaustion();
            case SHORT -> "rule is suspended for this caller after the worker was out of memory: ruleId=" + ruleId;
            case FULL -> "rule is suspended after a timeout: ruleId=" + ruleId;
        };
    }

    /** The JVM does not tell whose memory has filled the heap, so the reason does not blame the rule. */
    private String describeHeapExhaustion() {
        return "worker is out of memory: ruleId=" + ruleId;
    }

    /** Throws while an abandoned call is loading classes that the next call may need. */
    private boolean isBlockedByAbandonedCall(RuleCaller caller) {
        for (AbandonedCall call : List.copyOf(abandonedCalls)) {
            boolean isAlive = call.thread.isAlive();
            if (isAlive && !call.thread.timer.hasTimedOut()) {
                throw new RuleNotReadyException();
            }
            recordAbandonedCall(call);
            if (!isAlive) {
                abandonedCalls.remove(call);
            }
        }
        return abandonedCalls.size() >= MAX_ABANDONED_CALL_COUNT
                || abandonedCalls.stream()
                        .anyMatch(call -> call.caller.getGroup().equals(caller.getGroup()));
    }

    private void recordAbandonedCall(AbandonedCall call) {
        if (!call.isRecorded) {
            call.isRecorded = true;
            suspendAfterTimeout(call.caller, call.limit, call.thread.timer);
        }
    }

    /** An abort replaces the call's own result, because the rule may have caught it. The short limit only defers a run. */
    @SuppressWarnings("Finally")
    private <A, R, E extends Exception> @Nullable R runTimed(
            RuleTimer timer, TimeLimit limit, int usedCheckCount, A argument, Call<A, R, E> call) throws E {
        timer.startCall(ruleId, usedCheckCount, limit == TimeLimit.SHORT);
        try {
            return call.runWith(argument);
        } catch (OutOfMemoryError e) {
            timer.recordOutOfMemory();
            throw e;
        } finally {
            if (!timer.tryFinishCall()) {
                if (timer.hasAllocatedTooMuch()) {
                    throw suspendAfterHeapExhaustion();
                }
                throw timer.hasTimedOut() ? createTimeoutFault() : new RuleNotReadyException();
            }
        }
    }

    private RuleFaultException suspendAfterHeapExhaustion() {
        watchdog.onHeapExhausted();
        heapSuspension.recordFault(watchdog::startHeapRecoveryCheck);
        LOGGER.error(
                "the heap is exhausted during a call of a game rule, so this worker will be replaced: ruleId={}",
                ruleId);
        return new RuleFaultException(describeHeapExhaustion());
    }

    private <A, R, E extends Exception> @Nullable R runOnRuleThread(
            RuleCaller caller, TimeLimit limit, Class<A> argumentType, A argument, Call<A, R, E> call) throws E {
        RuleThread thread = watchdog.getIdleThread();
        var access = new RevocableAccess();
        A revocableArgument = argumentType.isInterface() ? access.wrapTarget(argumentType, argument) : argument;
        RuleTimeAccount account = RuleTimeAccount.getCurrent();
        int usedCheckCount = account.getUsedUnits();
        var task = new FutureTask<R>(() -> runTimed(thread.timer, limit, usedCheckCount, revocableArgument, call));
        boolean hasEnded = thread.tryRunCall(task);
        access.revokeAccess();
        account.setUsedUnits(thread.timer.getCheckCount());
        if (hasEnded) {
            suspendAfterTimeout(caller, limit, thread.timer);
            return task.state() == FutureTask.State.SUCCESS ? task.resultNow() : rethrowFailure(task.exceptionNow());
        }
        abandonedCalls.add(new AbandonedCall(caller, limit, thread));
        if (!thread.timer.hasTimedOut() && ++deferralCount <= MAX_DEFERRAL_COUNT) {
            throw new RuleNotReadyException();
        }
        if (thread.timer.hasTimedOut()) {
            recordAbandonedCall(abandonedCalls.getLast());
        }
        throw createTimeoutFault();
    }

    private SuspendedCallers selectSuspensions(RuleCaller caller) {
        return caller.isRequest() ? suspendedRequests : suspendedSteps;
    }

    private void suspendAfterTimeout(RuleCaller caller, TimeLimit limit, RuleTimer timer) {
        if (timer.hasTimedOut()) {
            selectSuspensions(caller).suspendCaller(caller, limit);
        } else if (timer.hasExceededShortLimit()) {
            selectSuspensions(caller).recordAbort(caller);
        }
        if (timer.hasAllocatedTooMuch()) {
            heapFaultCaller = caller;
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
