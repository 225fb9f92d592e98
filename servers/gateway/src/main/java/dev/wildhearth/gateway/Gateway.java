package dev.wildhearth.gateway;

import dev.wildhearth.cluster.placement.GatewayPlacementView;
import dev.wildhearth.cluster.placement.PlacementProtocol.Congestion;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.cluster.store.StoreReachability;
import dev.wildhearth.cluster.store.ViewSource;
import dev.wildhearth.gateway.admission.AdmissionLimit;
import dev.wildhearth.gateway.admission.HandshakeLimit;
import dev.wildhearth.gateway.admission.LoginQueue;
import dev.wildhearth.gateway.admission.RetrySchedule;
import dev.wildhearth.gateway.message.MessageService;
import dev.wildhearth.gateway.presence.PresenceService;
import dev.wildhearth.gateway.region.GatewayDirectory;
import dev.wildhearth.gateway.region.PlayerMover;
import dev.wildhearth.gateway.routing.QueryRouter;
import dev.wildhearth.gateway.routing.RequestRouter;
import dev.wildhearth.gateway.routing.StoreIsolationDetector;
import dev.wildhearth.gateway.view.CommitClock;
import dev.wildhearth.gateway.view.FrameBuilder;
import dev.wildhearth.gateway.view.ViewService;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.auth.TokenVerifier;
import dev.wildhearth.runtime.Batches;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Connects players to the cluster: it authenticates them, routes their edits to workers, and shows them committed state
 * and each other. It has no durable state. All methods run on the node's event loop.
 */
public final class Gateway implements Server {
    private static final Disconnect STOPPING =
            RefusalException.createUnavailable("the gateway is stopping").toDisconnect();

    // 200 players per second, since the other gateways and the stores load a view for each. See
    // journal/design/restarts.md.
    private static final Duration DRAIN_INTERVAL = Duration.ofMillis(10);
    private static final int MIN_DRAIN_BATCH_SIZE = 2;

    /** A client that has not followed its redirect after this time is disconnected. */
    private static final Duration REDIRECT_TIMEOUT = Duration.ofSeconds(3);

    /** With the redirects and logouts that follow, this fits the time that a node has to stop. */
    private static final Duration MAX_DRAIN_DURATION = Duration.ofSeconds(9);

    private static final Duration REPORT_PERIOD = Duration.ofMillis(500);

    private final GatewayServices services;
    private final PlacementView placement;
    private final StoreIsolationDetector storeIsolation;
    private final Set<PlayerSession> sessions = new ObjectLinkedOpenHashSet<>();
    private final List<Runnable> stopCallbacks = new ArrayList<>();
    private boolean isStopping;

    public Gateway(
            NodeContext context,
            GatewaySettings settings,
            WorldSettings world,
            GatewayPlacementView placement,
            Function<ViewSource.Listener, ViewSource> viewSourceFactory,
            TokenVerifier tokenVerifier) {
        this.placement = placement;
        EventLoop loop = context.loop();
        var flushDelay = new FlushDelay(settings.views(), settings.ioThreadCount(), context.metrics());
        var directory = new GatewayDirectory(context, settings.redirects());
        var commitClock = new CommitClock();
        var router = new RequestRouter(
                context, placement, settings.routing(), settings.batchInterval(), this::releasePlayers);
        var synchronizer = new DeadlineClockSynchronizer(context, placement, router.getDeadlineClock());
        synchronizer.start();
        var load = new LoadMonitor(
                loop,
                context.metrics(),
                router::computeMedianDelayNanos,
                synchronizer::computePingDelayNanos,
                flushDelay);
        var players = new PlayerRegistry(loop, settings);
        var views = new ViewService(context, settings.views(), world, commitClock, viewSourceFactory);
        var heap = new HeapGovernor(loop, views, context.metrics());
        var admissionLimit = new AdmissionLimit(
                settings.maxAdmissionDelay(),
                load::computeClusterDelayNanos,
                players::getConnectionCount,
                () -> heap.getState() != HeapGovernor.State.SUFFICIENT
                        || placement.getGateways().isRelieving(context.nodeId()),
                context.metrics());
        var logins = new LoginQueue(context, admissionLimit);
        services = new GatewayServices(
                loop,
                settings,
                world,
                context::getClusterVersion,
                context.random(),
                new Authenticator(loop, world, tokenVerifier),
                players,
                logins,
                admissionLimit,
                new RetrySchedule(context.random()),
                directory,
                new PlayerMover(context, placement, directory, settings.shedLoad()),
                router,
                new PendingLogouts(loop, router, this::completeStopIfIdle),
                load,
                new DegradationMonitor(loop, context.metrics(), load, logins::getWaitingCount),
                views,
                heap,
                new PresenceService(context, settings.presence()),
                new MessageService(context),
                new QueryRouter(context, placement),
                new FlushScheduler(loop, settings.readInterval(), flushDelay, commitClock),
                new FrameBuilder(),
                new GatewayMetrics(context.metrics()));
        services.presence()
                .startServingWorkers(context, placement, services.views().getWorldTime()::recordReading);
        storeIsolation = new StoreIsolationDetector(
                loop, services.router(), services.views()::computeReachability, this::releasePlayers);
        loop.scheduleRepeating(PlayerSession.CHECK_PERIOD, () -> {
            directory.refreshAddresses();
            Batches.scanItems(
                    loop, sessions, PlayerSession.CHECK_PERIOD.dividedBy(2), PlayerSession::checkTimeouts, () -> {});
        });
        loop.scheduleRepeating(REPORT_PERIOD, () -> {
            if (getState() == State.SERVING) {
                Congestion congestion = settings.shedLoad() ? load.getCongestion() : Congestion.NONE;
                services.mover().reportPlayers(congestion, getHandshakeLimit().hasBacklog(), placement::sendReport);
            }
        });
    }

    /** The transport must ask the result before each handshake. It may do so on any thread. */
    public HandshakeLimit getHandshakeLimit() {
        return services.admissionLimit().getHandshakeLimit();
    }

    /** Reports an estimate of the live data in a heap of {@code heapBytes}. Without any, the heap limits nothing. */
    public void recordLiveHeap(long liveBytes, long heapBytes) {
        services.heap().applyEstimate(liveBytes, heapBytes);
    }

    /** Starts serving {@code connection}, and returns the handler of its frames. A refusal is sent during the call. */
    public ConnectionHandler<byte[]> acceptPlayer(PlayerConnection connection) {
        var session = new PlayerSession(services, connection, this::removeSession);
        sessions.add(session);
        services.metrics().connections.set(sessions.size());
        if (isStopping) {
            session.disconnect(STOPPING);
        } else if (services.router().isIsolated() || storeIsolation.isIsolated()) {
            disconnectForIsolation(session);
        }
        return session;
    }

    @Override
    public State getState() {
        if (isStopping) {
            return State.STOPPING;
        }
        return placement.getLiveWorkers().isEmpty() || services.router().isIsolated()
                ? State.RECOVERING
                : State.SERVING;
    }

    /** The players stay connected meanwhile, because the cause is usually behind all gateways. */
    @Override
    public int getPlayerCount() {
        return sessions.size() - services.logins().getWaitingCount();
    }

    @Override
    public Reachability getReachability() {
        StoreReachability stores = services.views().computeReachability();
        return Reachability.ofConnections(
                stores.unreachablePartitionCount(),
                stores.connectedStores(),
                services.router().listConnectedWorkers());
    }

    @Override
    public List<String> getProblems() {
        return Stream.concat(storeIsolation.findProblem().stream(), services.router().findProblem().stream())
                .toList();
    }

    @Override
    public Degradation getDegradation() {
        return services.degradation().getDegradation();
    }

    /** Sends the clients to other gateways, a few at a time, and waits for their positions to be saved. */
    @Override
    public void stop(Runnable onStopped) {
        isStopping = true;
        stopCallbacks.add(onStopped);
        services.logouts().stop();
        services.directory().refreshAddresses();
        long batchSize = Math.ceilDiv(sessions.size(), MAX_DRAIN_DURATION.dividedBy(DRAIN_INTERVAL));
        Batches.scheduleBatches(
                services.loop(),
                sessions,
                (int) Math.max(MIN_DRAIN_BATCH_SIZE, batchSize),
                DRAIN_INTERVAL,
                this::drainSession);
        completeStopIfIdle();
    }

    /** A redirected client plays here until the other gateway has its view, so its edits wait only for a login. */
    private void drainSession(PlayerSession session) {
        if (session.tryRedirectForDrain()) {
            services.loop().schedule(REDIRECT_TIMEOUT, () -> disconnectForDrain(session));
        } else {
            disconnectForDrain(session);
        }
    }

    private static void disconnectForDrain(PlayerSession session) {
        session.disconnect(STOPPING.toBuilder().setIsPaced(true).build());
    }

    /** A client cannot detect a partition behind its gateway, which still answers pings. */
    private static void disconnectForIsolation(PlayerSession session) {
        session.disconnect(RefusalException.createUnavailable("the gateway is cut off from the cluster"));
    }

    private void releasePlayers() {
        List.copyOf(sessions).forEach(Gateway::disconnectForIsolation);
    }

    private void removeSession(PlayerSession session) {
        sessions.remove(session);
        services.metrics().connections.set(sessions.size());
        completeStopIfIdle();
    }

    private void completeStopIfIdle() {
        if (sessions.isEmpty() && services.logouts().isEmpty()) {
            stopCallbacks.forEach(services.loop()::execute);
            stopCallbacks.clear();
        }
    }
}
