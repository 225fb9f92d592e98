package dev.wildhearth.lock;

import dev.wildhearth.cluster.lock.LeaseProtocol;
import dev.wildhearth.cluster.lock.LockAdminProtocol;
import dev.wildhearth.cluster.lock.ProbeProtocol;
import dev.wildhearth.cluster.lock.SessionProtocol;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.cluster.placement.PluginRollout;
import dev.wildhearth.consensus.Replica;
import dev.wildhearth.consensus.decision.DecisionMonitor;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.WorldSettings;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** One replica of the lock service, which keeps sessions, leases, fencing tokens and the placement. */
public final class LockServer implements Server {
    private static final Duration GAUGE_INTERVAL = Duration.ofMillis(100);

    private final ReplicaContext context;
    private final LeaderEndpoint<SessionProtocol.Request, SessionProtocol.Response> sessionEndpoint;
    private final LeaderEndpoint<LeaseProtocol.Request, LeaseProtocol.Response> leaseEndpoint;
    private final LeaderEndpoint<PlacementProtocol.Request, PlacementProtocol.Update> placementEndpoint;
    private final List<LeaderEndpoint<?, ?>> endpoints;
    private Optional<LeadershipTerm> term = Optional.empty();
    private Optional<String> initialPluginVersion = Optional.empty();

    /** Starts the replica. Call this on the node's event loop. */
    public LockServer(NodeContext node, WorldSettings world, LockSettings settings, Replica.Factory replicaFactory) {

        var journal = new LeaseJournal(node, settings.journalBytes());
        var metrics = new LockMetrics(node.metrics());
        var state = new LockState(world, journal);
        Replica replica = DecisionMonitor.startReplica(
                node, replicaFactory, new JournaledStateMachine(state, journal), new LeadershipListener());
        context = new ReplicaContext(
                node,
                world,
                settings,
                state,
                replica,
                journal,
                metrics,
                node.loop().createBackgroundExecutor("planner"));

        sessionEndpoint = new LeaderEndpoint<>(node, replica, SessionProtocol.PROTOCOL);
        leaseEndpoint = new LeaderEndpoint<>(node, replica, LeaseProtocol.PROTOCOL);
        placementEndpoint = new LeaderEndpoint<>(node, replica, PlacementProtocol.PROTOCOL);
        endpoints = List.of(sessionEndpoint, leaseEndpoint, placementEndpoint);
        node.network()
                .listen(ProbeProtocol.PROTOCOL, connection -> new ProbeHandler(node.nodeId(), replica, connection));
        node.network()
                .listen(LockAdminProtocol.PROTOCOL, connection -> new AdminHandler(context, () -> term, connection));

        var _ = new ExitDetector(
                context,
                sessionEndpoint::getConnectedPeers,
                (reporter, sessionId) -> term.ifPresent(current -> current.sessions.recordExit(reporter, sessionId)));
        node.loop().scheduleRepeating(GAUGE_INTERVAL, () -> metrics.updateGauges(state));
    }

    /** Makes {@code version} the first rollout, ahead of every session. Call it in the task that created this server. */
    public void setInitialPlugins(String version) {
        initialPluginVersion = Optional.of(version);
    }

    /** Returns the latest rollout that this replica has applied. */
    public PluginRollout getRollout() {
        return context.state().getRollout();
    }

    /**
     * Passes the planner's overrides to {@code onResult}, and the replicated ones. They are equal unless a plan is
     * uncommitted. The replica must lead.
     */
    void requestOverrides(BiConsumer<List<AreaOverride>, List<AreaOverride>> onResult) {
        term.orElseThrow()
                .planning
                .requestOverrides(overrides ->
                        onResult.accept(overrides, context.state().placement.getOverrides()));
    }

    @Override
    public State getState() {
        return context.replica().getState();
    }

    @Override
    public Reachability getReachability() {
        return context.replica().getReachability();
    }

    @Override
    public List<String> getProblems() {
        return context.replica().getProblems();
    }

    @Override
    public Duration getOldestWriteAge() {
        return context.replica().getOldestWriteAge();
    }

    @Override
    public List<NodeId> getMembers() {
        return context.replica().getMembers();
    }

    @Override
    public boolean isLeader() {
        return term.isPresent();
    }

    @Override
    public boolean hasWorkerSession(NodeId worker) {
        return context.state().sessions.findWorkerSession(worker).isPresent();
    }

    @Override
    public boolean isBacklogShared() {
        return term.filter(current -> current.planning.isBacklogShared()).isPresent();
    }

    @Override
    public void stop(Runnable onStopped) {
        context.replica().stop(() -> context.journal().flushEntries(onStopped));
    }

    private final class LeadershipListener implements Replica.LeadershipListener {
        @Override
        public void onLeadershipGained() {
            var newTerm = new LeadershipTerm(context);
            term = Optional.of(newTerm);
            initialPluginVersion
                    .filter(_ -> getRollout().number() == 0)
                    .ifPresent(version -> context.proposeCommand(new LockCommand.ActivatePlugins(1, version, version)));
            sessionEndpoint.startServing(newTerm.sessions::acceptConnection);
            leaseEndpoint.startServing(newTerm.leases::acceptConnection);
            placementEndpoint.startServing(newTerm.placement::acceptConnection);
        }

        @Override
        public void onLeadershipLost() {
            endpoints.forEach(LeaderEndpoint::stopServing);
            term.orElseThrow().close();
            term = Optional.empty();
        }

        @Override
        public List<NodeId> listConnectedClients() {
            return List.copyOf(placementEndpoint.getConnectedPeers());
        }
    }
}
