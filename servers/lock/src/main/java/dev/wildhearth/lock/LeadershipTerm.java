package dev.wildhearth.lock;

import dev.wildhearth.lock.planner.PlacementPlanner;
import dev.wildhearth.runtime.EventLoop;
import java.time.Duration;
import java.util.List;

/** The services and timers that exist while a replica leads. Starting them does no work per lease. */
final class LeadershipTerm {
    private static final Duration EXPIRY_CHECK_INTERVAL = Duration.ofMillis(50);
    private static final Duration DEFERRED_SEND_INTERVAL = Duration.ofMillis(100);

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
        placement = new PlacementService(context);
        worldClock = new WorldClockService(context);
        sessions = new SessionService(context, placement, worldClock);
        leases = new LeaseService(context, placement);
        observers = List.of(placement, worldClock, sessions, leases, context.metrics());
        observers.forEach(context.state()::addObserver);
        EventLoop loop = context.node().loop();
        timers = List.of(
                // A new world gets its regions before its first session.
                loop.schedule(Duration.ZERO, placement::planPlacement),
                loop.scheduleRepeating(EXPIRY_CHECK_INTERVAL, this::removeExpiredState),
                loop.scheduleRepeating(EXPIRY_CHECK_INTERVAL, worldClock::recordTimeIfDue),
                loop.scheduleRepeating(DEFERRED_SEND_INTERVAL, leases::sendDeferredProgress),
                loop.scheduleRepeating(PlacementPlanner.PLAN_INTERVAL, placement::planPlacement));
    }

    void close() {
        timers.forEach(EventLoop.Timer::cancel);
        observers.forEach(context.state()::removeObserver);
        leases.discardQueuedBatches();
    }

    private void removeExpiredState() {
        sessions.expireOverdueSessions();
        if (context.state().leases.hasEndedRows() && !context.replica().isOverloaded()) {
            context.proposeCommand(new LockCommand.SweepLeases());
        }
    }
}
