package dev.wildhearth.cli.plugin;

import dev.wildhearth.api.Authorization;
import dev.wildhearth.api.RejectionException;
import dev.wildhearth.api.ResourceDeclaration;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import java.io.IOException;
import java.time.Duration;

/** Rejects a run that times out, and then suspends the rule, so that repeated requests cannot occupy the worker. */
final class TimeLimitedRule<P, T extends Transaction> implements Rule<P, T> {
    private static final Duration SUSPENSION_TIME = Duration.ofSeconds(30);

    private final int ruleId;
    private final Rule<P, T> rule;
    private final RuleWatchdog watchdog;
    private long suspendedUntilNanos;
    private boolean hasTimedOut;

    TimeLimitedRule(int ruleId, Rule<P, T> rule, RuleWatchdog watchdog) {
        this.ruleId = ruleId;
        this.rule = rule;
        this.watchdog = watchdog;
    }

    @Override
    public P decodePayload(byte[] payload) throws IOException {
        startRun();
        try {
            return rule.decodePayload(payload);
        } finally {
            finishRun();
        }
    }

    @Override
    public void authorize(P payload, Authorization authorization) {
        startRun();
        try {
            rule.authorize(payload, authorization);
        } finally {
            finishRun();
        }
    }

    @Override
    public void declareResources(P payload, ResourceDeclaration resources) {
        startRun();
        try {
            rule.declareResources(payload, resources);
        } finally {
            finishRun();
        }
    }

    @Override
    public void apply(P payload, T transaction) {
        startRun();
        try {
            rule.apply(payload, transaction);
        } finally {
            finishRun();
        }
    }

    private void startRun() {
        if (hasTimedOut && System.nanoTime() - suspendedUntilNanos < 0) {
            throw new RejectionException("rule is suspended after a timeout: ruleId=" + ruleId);
        }
        watchdog.startRun();
    }

    /** The rejection replaces the run's own result, because the rule may have caught the abort. */
    private void finishRun() {
        if (!watchdog.tryFinishRun()) {
            hasTimedOut = true;
            suspendedUntilNanos = System.nanoTime() + SUSPENSION_TIME.toNanos();
            throw new RejectionException("rule timed out: ruleId=" + ruleId);
        }
    }
}
