package dev.wildhearth.worker.machine;

import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.worker.scheduling.EditScheduler;
import dev.wildhearth.worker.scheduling.RuleRunner;

/** The parts of a session that machine steps use. */
public record StepContext(
        SessionLeases leases, EditScheduler scheduler, RuleRunner rules, CommitPipeline pipeline, StepLimiter limiter) {
    /** No visit starts meanwhile. Unlike a machine's step, a visit does not wait for the previous one's commit. */
    boolean isLogStalled(long nowNanos) {
        return pipeline.isStalled(nowNanos);
    }
}
