package dev.wildhearth.worker;

import dev.wildhearth.cluster.edit.EditProtocol;
import dev.wildhearth.cluster.edit.ImportProtocol;
import dev.wildhearth.cluster.edit.UndoProtocol;
import dev.wildhearth.cluster.lock.CarriedImage;
import dev.wildhearth.cluster.lock.LockSession;
import dev.wildhearth.cluster.lock.LockWitness;
import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.lock.WorldClock;
import dev.wildhearth.cluster.log.CommitStream;
import dev.wildhearth.cluster.store.StoreReachability;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.worker.context.EditFailures;
import dev.wildhearth.worker.context.MessagePublisher;
import dev.wildhearth.worker.context.PositionFeed;
import dev.wildhearth.worker.context.RuleInputs;
import dev.wildhearth.worker.context.SuspendedOwners;
import dev.wildhearth.worker.context.UndoOperationWatch;
import dev.wildhearth.worker.context.WorkerContext;
import dev.wildhearth.worker.context.WorkerMetrics;
import dev.wildhearth.worker.context.WorkerSettings;
import dev.wildhearth.worker.machine.BlockUpdateScheduler;
import dev.wildhearth.worker.machine.EntityScheduler;
import dev.wildhearth.worker.machine.MachineScheduler;
import dev.wildhearth.worker.machine.TickClock;
import dev.wildhearth.worker.player.GatewayConnection;
import dev.wildhearth.worker.query.QueryService;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.FencingToken;
import dev.wildhearth.world.Machine;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A stateless worker: it runs edits under leases, and keeps nothing that it could not read again. */
public final class Worker implements Server {
    private static final int TICKS_PER_LOAD_REPORT = 10;
    private static final Duration USABILITY_REPORT_PERIOD = Duration.ofMillis(500);
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

    /** The planner raises a share only slowly in an overloaded cluster. */
    private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(30);

    private final WorkerContext worker;
    private final WorldClock worldClock;
    private final TickClock clock;
    private final MachineScheduler machines;
    private final BlockUpdateScheduler blockUpdates;
    private final EntityScheduler entities;
    private final RolloutFollower rollout;
    private @Nullable WorkerSession session;
    private boolean isWarm;
    private boolean isSlow;
    private boolean isStopping;
    private boolean isClosed;
    private long lastReportTick;

    public Worker(
            NodeContext context,
            WorkerSettings settings,
            Duration revocationTimeout,
            WorldSettings world,
            RuleRegistry rules,
            RuleSource ruleSource,
            WorkerClients clients) {
        var messages = new MessagePublisher(context);
        LockSession lockSession = clients.lockSessionFactory().apply(new LockEvents());
        worldClock = lockSession.getWorldClock();
        var positions = new PositionFeed(context, clients.placement(), worldClock);
        worker = new WorkerContext(
                context.nodeId(),
                context.loop(),
                settings,
                revocationTimeout,
                world,
                new Engine(rules, world, settings.limits().quotas()),
                lockSession,
                clients.commitStreamFactory().apply(new CommitEvents()),
                clients.resourceReader(),
                clients.placement(),
                messages,
                new RuleInputs(context::getClusterVersion, positions),
                new SuspendedOwners(context.loop(), worldClock, clients.resourceReader()),
                new UndoOperationWatch(context.loop(), clients.resourceReader(), context.metrics()),
                new EditFailures(context.loop(), context.metrics(), this::replaceSession),
                new WorkerMetrics(context.metrics()));
        rollout = new RolloutFollower(worker, ruleSource);
        QueryService.startServing(
                context,
                worker,
                () -> rollout.lacksRules() || !worldClock.isSet(),
                () -> rollout.mayHaveOutdatedRules(session));
        clock = new TickClock(context.loop(), worldClock);
        reportStorageReachability();
        blockUpdates = new BlockUpdateScheduler(worker, clock);
        entities = new EntityScheduler(worker, clock, positions);
        machines = new MachineScheduler(worker, clock, clients.machineIndex(), blockUpdates, entities);
        clock.startTicking(this::runTick);
        context.loop().scheduleRepeating(USABILITY_REPORT_PERIOD, () -> reportUsability(messages.probeGateways()));
        worker.placement().addListener(() -> rollout.followRollout(session));
        worker.placement().addListener(this::updateWarmState);
        context.loop().schedule(WARM_UP_TIMEOUT, () -> isWarm = true);
        context.slowNodes().addListener(() -> setSlow(context.slowNodes().contains(context.nodeId())));
        context.network()
                .listen(
                        UndoProtocol.PROTOCOL,
                        connection -> new UndoHandler(connection, () -> Optional.ofNullable(session)));
        context.network()
                .listen(
                        ImportProtocol.PROTOCOL,
                        connection -> new ImportHandler(connection, () -> Optional.ofNullable(session)));
        context.network()
                .listen(
                        EditProtocol.PROTOCOL,
                        connection -> new RequestHandler(
                                context.loop(),
                                rollout.subscribeGateway(new GatewayConnection(
                                        context.loop(), worker.lockSession().getDeadlineClock(), connection)),
                                () -> Optional.ofNullable(session),
                                () -> worker.engine().getContent()));
    }

    /** A new process is not ready until it carries its load, so that a rolling restart waits for that. */
    @Override
    public State getState() {
        if (isStopping) {
            return State.STOPPING;
        }
        return worker.lockSession().isValid() && isWarm ? State.SERVING : State.RECOVERING;
    }

    @Override
    public Reachability getReachability() {
        StoreReachability stores = worker.resourceReader().getReachability();
        return Reachability.ofConnections(stores.unreachablePartitionCount(), stores.connectedStores(), List.of());
    }

    @Override
    public List<String> getProblems() {
        if (rollout.lacksRules()) {
            return rollout.findProblem().stream().toList();
        }
        return session == null
                ? worker.resourceReader().getReachability().findProblem().stream()
                        .toList()
                : session.pipeline.findProblem(worker.loop().getMonotonicNanos()).stream()
                        .toList();
    }

    /** Only the owner of the first area reports an unfinished undo, so that the cluster's status has it once. */
    @Override
    public List<String> checkWarnings() {
        Optional<NodeId> reporter = worker.placement().findOwner(AreaId.ofChunk(ResourceId.ofChunk(0, 0)));
        return worker.undoOperation().checkIdleOperation(reporter.equals(Optional.of(worker.nodeId()))).stream()
                .toList();
    }

    /** Leaves the placement, finishes the admitted requests, and then ends the session, which frees all leases. */
    @Override
    public void stop(Runnable onStopped) {
        isStopping = true;
        drainSession(() -> {
            isClosed = true;
            dropSession();
            worker.lockSession().close(onStopped);
        });
    }

    /**
     * A slow worker drains as if it stopped, so that no edit has to wait for one of its leases. It then keeps a session
     * outside the placement, and returns with a new one, as a restarted worker does.
     */
    private void setSlow(boolean isNowSlow) {
        if (isNowSlow == isSlow || isStopping) {
            return;
        }
        isSlow = isNowSlow;
        if (isSlow) {
            drainSession(() -> {
                if (isSlow && !isStopping) {
                    replaceSession();
                }
            });
        } else {
            worker.lockSession().stopDraining();
            replaceSession();
        }
    }

    private void drainSession(Runnable onDrained) {
        worker.lockSession().startDraining();
        runWhenDrained(worker.loop().getMonotonicNanos() + DRAIN_TIMEOUT.toNanos(), onDrained);
    }

    private void runWhenDrained(long deadlineNanos, Runnable action) {
        boolean isDrained = session == null
                || (!worker.placement().getLiveWorkers().contains(worker.nodeId())
                        && session.players.isEmpty()
                        && session.pipeline.isEmpty());
        if (isDrained || worker.loop().getMonotonicNanos() > deadlineNanos) {
            action.run();
        } else {
            worker.loop().schedule(Machine.Schedule.TICK_DURATION, () -> runWhenDrained(deadlineNanos, action));
        }
    }

    /** An older view may show the share of this node's previous process. */
    private void updateWarmState() {
        isWarm |= session != null
                && !worker.placement().isOlderThan(session.sessionId)
                && worker.placement().hasFullShare(worker.nodeId());
    }

    private void runTick(long tick) {
        worker.metrics().ticks.increment();
        rollout.followRollout(session);
        reportStorageReachability();
        replaceExhaustedSession();
        worker.lockSession().renewIfDue();
        if (!worldClock.isSet()) {
            return;
        }
        entities.refreshPositions();
        machines.startDueSteps(tick, session != null && worker.lockSession().isValid() ? session.stepContext : null);
        if (session == null) {
            return;
        }
        if (worker.lockSession().isValid()) {
            blockUpdates.startDueVisits(tick, session.stepContext);
        }
        session.runTick();
        if (session != null && tick - lastReportTick >= TICKS_PER_LOAD_REPORT) {
            session.reportLoad(Machine.Schedule.TICK_DURATION.multipliedBy(tick - lastReportTick));
            lastReportTick = tick;
        }
    }

    /** Gateways resend the queued edits, as after an expiry. */
    private void replaceExhaustedSession() {
        if (session != null && session.isExhausted()) {
            replaceSession();
        }
    }

    private void replaceSession() {
        dropSession();
        worker.lockSession().replaceSession();
    }

    /** A worker that cannot commit, read or run rules must not keep areas and leases from workers that can. */
    private void reportStorageReachability() {
        StoreReachability stores = worker.resourceReader().getReachability();
        boolean canEdit = !rollout.lacksRules()
                && worker.commitStream().isConnected()
                && worker.resourceReader().isConnected();
        worker.lockSession()
                .setUnreachablePartitionCount(
                        canEdit ? stores.unreachablePartitionCount() : LockSession.ALL_PARTITIONS);
    }

    /**
     * The two groups choose their leaders independently, and could otherwise have no usable worker in common. The lock
     * leader has most workers, and the log's leadership follows it. A worker without a partition map needs only the log.
     */
    private void reportUsability(boolean reachesGateway) {
        StoreReachability stores = worker.resourceReader().getReachability();
        worker.commitStream()
                .reportUsability(reachesGateway
                        && worker.lockSession().reachesLeaderAndMajority()
                        && (stores.isComplete() || stores.disconnectedStores().isEmpty()));
    }

    private void dropSession() {
        withSession(WorkerSession::abortEdits);
        session = null;
    }

    /** Runs {@code action} unless the event that it handles belongs to a session that has been dropped. */
    private void withSession(Consumer<WorkerSession> action) {
        if (session != null) {
            action.accept(session);
        }
    }

    private final class LockEvents implements LockSession.Listener {
        @Override
        public void onWitnessReceived(LockWitness witness) {
            worker.commitStream().recordLockWitness(witness);
        }

        @Override
        public void onSessionOpened(SessionId sessionId) {
            if (!isClosed) {
                lastReportTick = clock.getCurrentTick();
                worker.commitStream().startSession(sessionId);
                worker.undoOperation().discardCopy();
                session = new WorkerSession(worker, blockUpdates, entities, rollout, sessionId);
                rollout.followRollout(session);
                updateWarmState();
            }
        }

        @Override
        public void onSessionExpired() {
            dropSession();
        }

        @Override
        public void onSessionRenewed() {
            withSession(current -> current.pipeline.submitBatches());
        }

        @Override
        public void onLeaseGranted(ResourceId resourceId, FencingToken token, boolean hasWaiters) {
            withSession(current -> current.leases.onLeaseGranted(resourceId, token, hasWaiters, null));
        }

        @Override
        public void onLeaseHandedOver(
                ResourceId resourceId, FencingToken token, boolean hasWaiters, CarriedImage image) {
            withSession(current -> current.leases.onLeaseGranted(resourceId, token, hasWaiters, image));
        }

        @Override
        public void onRevocationRequested(ResourceId resourceId, FencingToken token) {
            withSession(current -> current.onRevocationRequested(resourceId, token));
        }

        @Override
        public void onProbeConfirmed(long probeNumber) {
            withSession(current -> current.pipeline.onProbeConfirmed(probeNumber));
        }
    }

    private final class CommitEvents implements CommitStream.Listener {
        private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);

        @Override
        public void onFenced(ResourceId resourceId, FencingToken token, long minReadPosition) {
            withSession(current -> current.leases.onFenced(resourceId, token, minReadPosition));
        }

        @Override
        public void onFenceRefused(ResourceId resourceId, FencingToken token) {
            withSession(current -> current.leases.onFenceRefused(resourceId, token));
        }

        @Override
        public void onBatchAccepted(long position) {
            withSession(current -> {
                current.pipeline.onBatchAccepted(position);
                current.scheduler.resumeExecution();
            });
        }

        @Override
        public void onSessionRefused() {
            withSession(current -> {
                LOGGER.warn("commit log refused the session; opening another: sessionId={}", current.sessionId.value());
                replaceSession();
            });
        }

        @Override
        public void onLockWitnessConflict(LockWitness storedWitness) {
            worker.lockSession().restoreWitness(storedWitness);
        }

        @Override
        public void onBatchRefused(String reason) {
            LOGGER.warn("commit log refused a batch; discarding uncommitted edits: reason={}", reason);
            worker.metrics().refusedBatches.increment();
            withSession(current -> {
                current.pipeline.abortBatches();
                current.scheduler.resumeExecution();
            });
        }
    }
}
