package dev.wildhearth.worker.machine;

import dev.wildhearth.worker.commit.CommitPipeline;
import dev.wildhearth.worker.lease.SessionLeases;
import dev.wildhearth.worker.scheduling.EditScheduler;
import dev.wildhearth.worker.scheduling.RuleRunner;

/** The parts of a session that machine steps use. */
public record StepContext(SessionLeases leases, EditScheduler scheduler, RuleRunner rules, CommitPipeline pipeline) {}
