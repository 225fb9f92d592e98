package dev.wildhearth.cli.plugin;

import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.engine.RuleFaultException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.UndeclaredThrowableException;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rejects a run that times out, and then suspends the rule, so that repeated requests cannot occupy the worker. The
 * rejection is recorded like any other, so the edit is never sent to another worker.
 */
final class TimeLimitedRule<P, T extends Transaction> implements Rule<P, T> {
    private static final Logger LOGGER = LoggerFactory.getLogger(TimeLimitedRule.class);
    private static final Duration SUSPENSION_TIME = Duration.ofSeconds(30);

    /** Code of the rule. */
    private interface Step<R> {
        @Nullable
        R runStep(RevocableAccess access) throws IOException;
    }

    private final int ruleId;
    private final Rule<P, T> rule;
    private final Class<T> transactionType;
    private final RuleWatchdog watchdog;

    // A step that the rule does not implement needs no change of thread.
    private final boolean hasAuthorization;
    private final boolean hasDeclarations;

    /** The thread of the last run that timed out. The rule stays suspended while it lives, so it holds only one. */
    private @Nullable Thread abortedThread;

    private long suspendedUntilNanos;

    TimeLimitedRule(int ruleId, Rule<P, T> rule, Class<T> transactionType, RuleWatchdog watchdog) {
        this.ruleId = ruleId;
        this.rule = rule;
        this.transactionType = transactionType;
        this.watchdog = watchdog;
        hasAuthorization = isOverridden("authorize", Authorization.class);
        hasDeclarations = isOverridden("declareResources", ResourceDeclaration.class);
    }

    @Override
    @SuppressWarnings("NullAway") // A rule's payload may be null.
    public P decodePayload(byte[] payload) throws IOException {
        return runStep(_ -> rule.decodePayload(payload));
    }

    @Override
    public void authorize(P payload, Authorization authorization) {
        if (hasAuthorization) {
            runVoidStep(_ -> rule.authorize(payload, authorization));
        }
    }

    @Override
    public void declareResources(P payload, ResourceDeclaration resources) {
        if (hasDeclarations) {
            runVoidStep(
                    access -> rule.declareResources(payload, access.wrapTarget(ResourceDeclaration.class, resources)));
        }
    }

    @Override
    public void apply(P payload, T transaction) {
        runVoidStep(access -> rule.apply(payload, access.wrapTarget(transactionType, transaction)));
    }

    private void runVoidStep(Consumer<RevocableAccess> step) {
        try {
            runStep(access -> {
                step.accept(access);
                return null;
            });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <R> @Nullable R runStep(Step<R> step) throws IOException {
        if (abortedThread != null && (abortedThread.isAlive() || System.nanoTime() - suspendedUntilNanos < 0)) {
            throw new RuleFaultException("rule is suspended after a timeout: ruleId=" + ruleId);
        }
        var access = new RevocableAccess();
        try {
            return watchdog.runCall(() -> step.runStep(access)).getResult();
        } catch (RuleWatchdog.RuleTimeoutException e) {
            LOGGER.warn(
                    "aborting a game rule that has timed out: ruleId={} stack={}",
                    ruleId,
                    Arrays.stream(e.getStackTrace()).limit(32).toList());
            abortedThread = e.thread;
            suspendedUntilNanos = System.nanoTime() + SUSPENSION_TIME.toNanos();
            throw new RuleFaultException("rule timed out: ruleId=" + ruleId);
        } catch (IOException | RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new UndeclaredThrowableException(e);
        } finally {
            access.revokeAccess();
        }
    }

    private boolean isOverridden(String methodName, Class<?> parameterType) {
        try {
            return rule.getClass()
                            .getMethod(methodName, Object.class, parameterType)
                            .getDeclaringClass()
                    != Rule.class;
        } catch (NoSuchMethodException | LinkageError _) {
            // Another method's signature refers to an absent optional dependency.
            return true;
        }
    }
}
