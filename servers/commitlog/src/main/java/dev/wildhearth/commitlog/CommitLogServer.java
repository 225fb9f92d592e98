package dev.wildhearth.commitlog;

import dev.wildhearth.cluster.lock.SessionId;
import dev.wildhearth.cluster.log.LeaderMessage;
import dev.wildhearth.cluster.log.LogProtocols;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.consensus.decision.DecisionMonitor;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** One commit log replica: it connects the state machine to consensus, the network services and the timers. */
public final class CommitLogServer implements Server {
    private static final Duration MAINTENANCE_PERIOD = Duration.ofMillis(50);
    private static final Duration PLANNING_PERIOD = Duration.ofMillis(500);

    private final PlacementView placement;
    private final RandomGenerator random;
    private final LogMetrics metrics;
    private final LogStateMachine state;
    private final Replica replica;
    private final Leadership leadership;
    private final RollbackAcceptance acceptance;
    private final HistoryCheck historyCheck;
    private final StoreLiveness liveness;
    private final PartitionController controller;
    private final FeedService feedService;
    private final BatchPermits permits;
    private final CommitService commitService;
    private final ProgressService progressService;
    private final PartitionMapService mapService;
    private final AdminService adminService;
    private final List<LeaderService<?>> leaderServices;
    private final List<EventLoop.Timer> timers;

    /** Starts a replica. {@code placement} tells it which sessions have ended. */
    public CommitLogServer(
            NodeContext context,
            WorldSettings world,
            CommitLogSettings settings,
            Replica.Factory replicaFactory,
            PlacementView placement) {
        this(context, world, settings, replicaFactory, placement, GuardPolicy.STRICT);
    }

    /** Starts a replica whose fence check a test has replaced. */
    public CommitLogServer(
            NodeContext context,
            WorldSettings world,
            CommitLogSettings settings,
            Replica.Factory replicaFactory,
            PlacementView placement,
            GuardPolicy guardPolicy) {
        StorePositionGuard.requireNoMarker(context.disk());
        acceptance = new RollbackAcceptance(context.disk());
        this.placement = placement;
        random = context.random();
        metrics = new LogMetrics(context.metrics(), settings.retentionBudgetBytes());
        state = new LogStateMachine(world, guardPolicy, new CommandListener());
        replica = DecisionMonitor.startReplica(context, replicaFactory, state, new TermListener());
        leadership = new Leadership(replica, settings.retentionBudgetBytes());
        liveness = new StoreLiveness(context.topology(), settings.storeReplacementTimeout());
        controller = new PartitionController(
                leadership, state.getPartitions(), context, liveness, settings.maxConcurrentMoves());
        var positionGuard = new StorePositionGuard(context, leadership, state, acceptance);
        feedService = new FeedService(context, replica, state, positionGuard);
        permits = new BatchPermits(context.loop(), replica, leadership, state.getPartitions());
        var arrivalClock = new ArrivalClock(context.loop());
        commitService = new CommitService(leadership, state, positionGuard, permits, context.loop(), arrivalClock);
        historyCheck = new HistoryCheck(
                context, leadership, state.getPartitions(), positionGuard, acceptance, commitService::broadcastEpoch);
        progressService = new ProgressService(leadership, state, liveness, historyCheck);
        mapService = new PartitionMapService(leadership, state, positionGuard);
        adminService = new AdminService(leadership, state, context, liveness, historyCheck, arrivalClock);
        leaderServices = List.of(commitService, progressService, mapService, adminService);

        context.network().listen(LogProtocols.FEED, feedService::acceptConnection);
        context.network().listen(LogProtocols.COMMIT, commitService::acceptConnection);
        context.network().listen(LogProtocols.PROGRESS, progressService::acceptConnection);
        context.network().listen(LogProtocols.PARTITIONS, mapService::acceptConnection);
        context.network().listen(LogProtocols.ADMIN, adminService::acceptConnection);
        timers = List.of(
                context.loop().scheduleRepeating(MAINTENANCE_PERIOD, this::runMaintenance),
                context.loop().scheduleRepeating(PLANNING_PERIOD, this::runPlanning));
    }

    @Override
    public State getState() {
        return replica.getState();
    }

    @Override
    public Reachability getReachability() {
        return replica.getReachability();
    }

    @Override
    public List<String> getProblems() {
        return replica.getProblems();
    }

    @Override
    public Duration getOldestWriteAge() {
        return replica.getOldestWriteAge();
    }

    @Override
    public List<NodeId> getMembers() {
        return replica.getMembers();
    }

    @Override
    public boolean isLeader() {
        return leadership.isLeader();
    }

    @Override
    public void stop(Runnable onStopped) {
        timers.forEach(EventLoop.Timer::cancel);
        replica.stop(onStopped);
    }

    private void runMaintenance() {
        feedService.sendHeartbeats();
        permits.grantPermits();
        if (leadership.isLeader()) {
            progressService.proposeProgress();
            progressService.publishPosition();
            mapService.publishPosition();
            publishChanges();
            evictEndedSessions();
        }
    }

    private void runPlanning() {
        leaderServices.forEach(service -> service.broadcastMessage(new LeaderMessage.Heartbeat()));
        liveness.advanceWithdrawnTime(PLANNING_PERIOD, state.getPartitions());
        if (leadership.isAccepting()) {
            liveness.advanceTime(PLANNING_PERIOD);
            progressService.withdrawSilentStores();
            controller.proposeChanges();
        }
        if (leadership.isLeader()) {
            updateGauges();
        }
    }

    private void updateGauges() {
        metrics.setGauges(
                state.getFenceEntryCount(),
                state.getPartitions().getRetainedBytes(),
                adminService.countUnderReplicatedPartitions(),
                state.getHistories().listStoppedPartitions().size());
    }

    private void publishChanges() {
        commitService.publishBlockedPartitions();
        mapService.publishMap();
    }

    private void evictEndedSessions() {
        List<SessionId> endedSessions = state.getSessions()
                .streamOpenSessions()
                .filter(placement::hasSessionEnded)
                .toList();
        if (!endedSessions.isEmpty()) {
            leadership.proposeCommand(new LogCommand.EndSessions(endedSessions));
        }
        if (state.getSessions().isSweepPending()) {
            leadership.proposeCommand(new LogCommand.SweepFences());
        }
    }

    private final class TermListener implements Replica.LeadershipListener {
        @Override
        public void onLeadershipGained() {
            progressService.clearReports();
            historyCheck.onLeadershipGained();
            controller.onLeadershipGained();
            leadership.onLeadershipGained(random.nextLong());
            updateGauges();
        }

        @Override
        public void onLeadershipLost() {
            leadership.onLeadershipLost();
            leaderServices.forEach(service -> service.broadcastMessage(new LeaderMessage.LeadershipLost()));
            metrics.setGauges(0, 0, 0, 0);
        }

        @Override
        public List<NodeId> listConnectedClients() {
            return mapService.streamPeers().distinct().toList();
        }

        @Override
        public boolean hasUsableWorker() {
            return commitService.hasUsableWorker();
        }
    }

    private final class CommandListener implements LogStateMachine.Listener {
        @Override
        public void onEpochStarted() {
            leadership.onEpochStarted();
            if (leadership.isAccepting()) {
                publishChanges();
                leaderServices.forEach(LeaderService::broadcastEpoch);
            }
        }

        @Override
        public void onSessionAnswered(SessionId sessionId, LeaderMessage answer) {
            if (leadership.isLeader()) {
                commitService.sendAnswer(sessionId, answer);
            }
        }

        @Override
        public void onRollbackAccepted(int term) {
            // A replay may contain the acceptance of an earlier rollback.
            if (term == replica.getTerm()) {
                acceptance.clearRequest();
            }
        }

        @Override
        public void onBatchAccepted(int byteCount) {
            if (acceptance.isRequested() && replica.getState() == State.SERVING) {
                // The group saves edits, so this replica has missed the acceptance, or none was needed.
                acceptance.clearRequest();
            }
            feedService.requestSend();
            if (leadership.isLeader()) {
                metrics.countAcceptedBatch(byteCount);
            }
        }

        @Override
        public void onStaleWriteRejected() {
            if (leadership.isLeader()) {
                metrics.countStaleWrite();
            }
        }

        @Override
        public void onVersionMismatch(int partition) {
            if (leadership.isLeader()) {
                adminService.broadcastMessage(new LeaderMessage.VersionMismatch(partition));
            }
        }

        @Override
        public void onMarkerAppended(long requestId, long position) {
            feedService.requestSend();
            if (leadership.isLeader()) {
                adminService.broadcastMessage(new LeaderMessage.MarkerAppended(requestId, position));
            }
        }
    }
}
