package dev.wildhearth.lock;

import dev.wildhearth.lock.planner.PlacementPlanner;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.List;

/** The services and timers that exist while a replica leads. Starting them does no work per lease. */
final class LeadershipTerm {
    private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofMillis(50);
    private static final Duration DEFERRED_SEND_INTERVAL = Duration.ofMillis(100);

    final PlanningService planning;
    final PlacementService placement;
    final WorldClockService worldClock;
    final SessionService sessions;
    final LeaseService leases;

    private final ReplicaContext context;
    private final List<LockState.Observer> observers;
    private final List<EventLoop.Timer> timers;

    LeadershipTerm(ReplicaContext context) {
        this.context = context;
        context.proposeCommand(
                new LockCommand.StartIncarnation(context.node().random().nextLong()));
        planning = new PlanningService(context);
        placement = new PlacementService(context, planning);
        worldClock = new WorldClockService(context);
        sessions = new SessionService(context, planning, worldClock);
        leases = new LeaseService(context, planning);
        observers = List.of(planning, placement, worldClock, sessions, leases, context.metrics());
        observers.forEach(context.state()::addObserver);
        EventLoop loop = context.node().loop();
        timers = List.of(
                // A new world gets its regions before its first session.
                loop.schedule(Duration.ZERO, planning::startPlan),
                loop.scheduleRepeating(EXPIRY_CHECK_INTERVAL, this::removeExpiredState),
                loop.scheduleRepeating(EXPIRY_CHECK_INTERVAL, worldClock::recordTimeIfDue),
                loop.scheduleRepeating(DEFERRED_SEND_INTERVAL, leases::sendDeferredProgress),
                loop.scheduleRepeating(PlacementPlanner.PLAN_INTERVAL, planning::startPlan));
    }

    void close() {
        timers.forEach(EventLoop.Timer::cancel);
        observers.forEach(context.state()::removeObserver);
        planning.close();
        leases.discardQueuedBatches();
    }

    private void removeExpiredState() {
        sessions.expireOverdueSessions();
        if (context.state().leases.hasEndedRows() && !context.replica().isOverloaded()) {
            context.proposeCommand(new LockCommand.SweepLeases());
        }
    }
}
