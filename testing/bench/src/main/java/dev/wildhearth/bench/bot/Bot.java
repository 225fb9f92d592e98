package dev.wildhearth.bench.bot;

import dev.wildhearth.bench.layout.ChunkPoint;
import dev.wildhearth.bench.model.ArrivalSchedule;
import dev.wildhearth.bench.model.Player;
import dev.wildhearth.bench.model.Trajectory;
import dev.wildhearth.bench.result.Sample;
import dev.wildhearth.bench.scenario.Action;
import dev.wildhearth.bench.scenario.Group;
import dev.wildhearth.bench.scenario.Metric;
import dev.wildhearth.bench.scenario.Phase;
import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.client.ClientListener;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.client.EditResult;
import dev.wildhearth.client.EntityView;
import dev.wildhearth.client.ReceivedFrame;
import dev.wildhearth.client.Transport;
import dev.wildhearth.client.WildhearthClient;
import dev.wildhearth.client.bot.BotDriver;
import dev.wildhearth.protocol.Disconnect;
import dev.wildhearth.protocol.GameMessage;
import dev.wildhearth.protocol.PlayerUpdate;
import dev.wildhearth.protocol.Welcome;
import dev.wildhearth.world.BlockPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One player: it moves, edits on its schedule and reconnects, through the public SDK. */
final class Bot implements ClientListener {
    /** A move is sent with an edit, when it crosses into another chunk, and otherwise at this interval. */
    private static final double MAX_MOVE_INTERVAL_SECONDS = 2;

    private static final double MIN_MOVEMENT_CHECK_SECONDS = 0.25;
    /** A slow reader must not mistake its own stall for a dead gateway. */
    private static final Duration SLOW_READER_SILENCE_TIMEOUT = Duration.ofMinutes(10);

    /** For this long after a rule has teleported the bot, its view may still be changing to the destination and back. */
    private static final long TELEPORT_SETTLING_NANOS = Duration.ofSeconds(3).toNanos();

    private final ShardContext shard;
    private final Player player;
    private final RandomGenerator random;
    private final BotTransport transport;
    private final WildhearthClient client;
    private final SlotView inventory;
    private final ViewTimer viewTimer;
    private final EditTracer tracer;
    private final ReconnectTimer reconnectTimer;
    private final PlayerPhases phases;
    private final BlockBehaviour blocks;
    private final ContainerBehaviour containers;
    private final TradeBehaviour trades;
    private final PluginBehaviour plugin;
    private final ChatBehaviour chat;
    private final Optional<EntityMonitor> entityMonitor;
    private final @Nullable AbuseBehaviour abuse;
    private final boolean isSampledViewer;
    private final int viewRadiusChunks;

    private BlockPosition sentPosition;
    private double sentPositionSeconds;
    private int sentTeleportCount;
    private long receivedBytes;
    private boolean hasLeftLoginQueue;
    private OptionalLong teleportNanos = OptionalLong.empty();

    Bot(ShardContext shard, Player player, Transport sockets, String token, ClientListener history) {
        this.shard = shard;
        this.player = player;
        Group group = player.group();
        random = shard.population().getSeeds().createRandom("bot", player.index());
        AbusiveTransport abusiveSockets =
                group.abuse().isPresent() ? new AbusiveTransport(sockets, shard.scheduler()) : null;
        transport = new BotTransport(
                abusiveSockets == null ? sockets : abusiveSockets,
                shard.scheduler(),
                shard.delayedFrame(),
                player,
                random);
        viewTimer = new ViewTimer(shard, player);
        isSampledViewer = VisibilitySampler.isSampledViewer(player);
        viewRadiusChunks = group.viewRadiusChunks().drawCount(random);
        sentPosition = shard.ground()
                .adjustHeight(group, shard.population().locatePlayer(player, -1).getPosition());
        int gatewayIndex = group.login()
                .gatewayWeights()
                .map(weights -> weights.drawIndex(random))
                .orElse(player.index());
        ClientSettings settings = ClientSettings.DEFAULTS
                .withViewRadiusChunks(viewRadiusChunks)
                .withEditTimeout(SampleRecorder.EDIT_TIMEOUT)
                .withInitialGatewayIndex(gatewayIndex % sockets.getGatewayCount());
        BotDriver driver = shard.drivers().createDriver();
        var listeners = new ArrayList<>(List.of(history, this));
        List<ClientListener> driverListeners = driver.listListeners();
        entityMonitor = driverListeners.stream()
                .filter(EntityView.class::isInstance)
                .findFirst()
                .map(view -> new EntityMonitor((EntityView) view));
        entityMonitor.ifPresent(monitor -> {
            listeners.add(monitor);
            transport.setSendListener(monitor::recordSentFrame);
        });
        listeners.addAll(driverListeners);
        // The client id must differ between runs on one cluster, so its source is not seeded.
        client = new WildhearthClient(
                shard.scheduler(),
                transport,
                new SplittableRandom(),
                () -> token,
                transport.isSlowReader() ? settings.withSilenceTimeout(SLOW_READER_SILENCE_TIMEOUT) : settings,
                listeners.toArray(ClientListener[]::new));
        inventory = new SlotView(shard.population().getLayout().computeInventory(player.index()));
        reconnectTimer = new ReconnectTimer(shard, player);
        tracer = new EditTracer(shard, transport);
        phases = new PlayerPhases(shard, player);
        var session = new BotSession(shard, player, client, inventory, tracer, phases, random);
        blocks = new BlockBehaviour(session);
        containers = new ContainerBehaviour(session);
        trades = new TradeBehaviour(session);
        plugin = new PluginBehaviour(session, driver);
        chat = new ChatBehaviour(session);
        abuse = abusiveSockets == null ? null : new AbuseBehaviour(session, abusiveSockets);
    }

    Player getPlayer() {
        return player;
    }

    WildhearthClient getClient() {
        return client;
    }

    /** Returns whether the bot is online with a complete view and no pending edit, or has left the login queue. */
    boolean isSettled() {
        return hasLeftLoginQueue
                || (client.isConnected() && viewTimer.isComplete() && client.getPendingEditCount() == 0);
    }

    boolean wasJustTeleported() {
        return teleportNanos.isPresent()
                && shard.scheduler().getMonotonicNanos() - teleportNanos.getAsLong() < TELEPORT_SETTLING_NANOS;
    }

    boolean isQueued() {
        return viewTimer.isQueued();
    }

    long takeReceivedBytes() {
        long byteCount = receivedBytes;
        receivedBytes = 0;
        return byteCount;
    }

    Optional<Sample.EntityCounts> takeEntityCounts() {
        return entityMonitor.map(EntityMonitor::takeCounts);
    }

    void logIn() {
        client.moveTo(Positions.toMessage(sentPosition));
        viewTimer.moveView(ChunkPoint.ofBlock(sentPosition), viewRadiusChunks, true);
        containers.openScarceContainers(player.initialInstance());
        client.start();
    }

    /** Schedules the bot's part of the run, once the start of the first phase is known. */
    void schedulePlay() {
        Scenario scenario = shard.population().getScenario();
        double firstSeconds = Math.max(0, player.loginSeconds());
        if (player.loginSeconds() >= 0) {
            scheduleInRun(firstSeconds, _ -> logIn());
        }
        scheduleInRun(firstSeconds + random.nextDouble() * MIN_MOVEMENT_CHECK_SECONDS, _ -> {
            transport.setMisbehaving(true);
            checkMovement();
        });
        scheduleSessionEnd(firstSeconds);
        if (abuse != null) {
            scheduleAbuse(abuse, firstSeconds + random.nextDouble() * abuse.getPeriodSeconds());
        }
        scheduleArrival(new ArrivalSchedule(
                scenario.phases(),
                player.group(),
                shard.population().getSeeds().createRandom("arrivals", player.index())));
    }

    /** Submits one edit. A player that logs in during a phase has none until its first login completes. */
    void performAction(Action action, long scheduledMicros) {
        if (player.loginSeconds() >= 0 && client.getPlayerId() == 0) {
            return;
        }
        sendMove(scheduledMicros / 1e6, true);
        var edit = new ScheduledEdit(scheduledMicros, player.sampleGroup(), action.type(), List.of());
        boolean wasSubmitted = switch (action.type()) {
            case BLOCK_EDIT -> blocks.editBlock(action, edit);
            case EXPLOSION -> blocks.triggerExplosion(action, edit);
            case CONTAINER_TRANSFER -> containers.transferItems(action, edit);
            case CONTAINER_EXCHANGE, CONTAINER_WITHDRAW -> containers.exchangeItems(action, edit);
            case TRADE -> trades.offerTrade(action, edit);
            case AREA_CHAT -> chat.sendToArea(edit);
            case PRIVATE_CHAT -> chat.sendToPlayer(action, edit);
            case PLUGIN -> plugin.performAction(action.name(), edit);
        };
        shard.recorder().countAction(player, action, !wasSubmitted);
        shard.recorder().recordInterval(Metric.Latency.GENERATOR_LAG, player, scheduledMicros);
        Group.Client options = player.group().client();
        if (random.nextDouble() < options.conflictingSpendProbability()) {
            blocks.spendItemTwice(
                    new ScheduledEdit(scheduledMicros, player.sampleGroup(), Action.Type.BLOCK_EDIT, List.of()));
        }
        if (random.nextDouble() < options.disconnectBeforeAckProbability() && client.isConnected()) {
            // The SDK has already queued the task that sends the edit.
            shard.scheduler().execute(client::reconnect);
        }
    }

    void logOut() {
        viewTimer.recordUnfinishedLoads();
        reconnectTimer.recordUnfinishedReconnect();
        client.close();
        phases.recordSamples();
    }

    void endPhase() {
        phases.endPhase();
        leaveLoginQueueAfterRun();
    }

    /** Position 0 is the admission. */
    @Override
    public void onQueuePosition(int position) {
        phases.handleQueuePosition();
        if (position == 0) {
            viewTimer.handleAdmission();
        } else if (client.getPlayerId() == 0) {
            viewTimer.enterLoginQueue();
            leaveLoginQueueAfterRun();
        }
    }

    @Override
    public void onConnected(Welcome welcome, int gatewayIndex) {
        if (welcome.getViewRadiusChunks() != viewRadiusChunks) {
            shard.recorder()
                    .recordUnsupported("groups.%s.view_radius_chunks: the gateway allows %d"
                            .formatted(player.group().name(), welcome.getViewRadiusChunks()));
        }
        phases.setOnline(true);
        viewTimer.handleAdmission();
        reconnectTimer.handleConnection(client.getPendingEditCount());
    }

    @Override
    public void onFrameReceived(ReceivedFrame frame) {
        long nowMicros = shard.clock().getMicros();
        receivedBytes += nowMicros >= 0 ? frame.getSizeBytes() : 0;
        viewTimer.applyFrame(frame, nowMicros);
        tracer.applyFrame(frame);
        if (frame.getOtherFields().getIsTeleport()) {
            // The scenario alone decides where the players are.
            teleportNanos = OptionalLong.of(shard.scheduler().getMonotonicNanos());
            client.moveTo(Positions.toMessage(sentPosition));
        }
        if (isSampledViewer) {
            frame.getChunkDeltas()
                    .forEach(delta -> shard.visibility().recordDelta(player, sentPosition, delta, nowMicros));
        }
        frame.getOtherFields().getContainerUpdatesList().forEach(containers::applyUpdate);
        for (PlayerUpdate update : frame.getOtherFields().getPlayerUpdatesList()) {
            inventory.applySlots(update.getIsSnapshot(), update.getSlotsList());
            update.getDataList().forEach(trades::applyData);
        }
    }

    @Override
    public void onGameMessage(GameMessage message) {
        chat.handleMessage(message);
    }

    @Override
    public void onEditResolved(EditResult result) {
        reconnectTimer.handleResolvedEdit(client.getPendingEditCount());
    }

    /** A move is no reconnection. Its cost appears in the latency of edits and views. */
    @Override
    public void onRedirected() {}

    @Override
    public void onConnectionLost(String reason) {
        phases.setOnline(false);
        reconnectTimer.handleConnectionLoss();
    }

    @Override
    public void onClosed(Disconnect cause) {
        phases.setOnline(false);
        if (cause.getCode() != Disconnect.Code.CODE_UNSPECIFIED) {
            shard.recorder()
                    .recordError("a gateway ended a session: group=%s code=%s message=%s"
                            .formatted(player.group().name(), cause.getCode(), cause.getMessage()));
        }
    }

    /** A full cluster need not admit everyone, so the drain does not wait for a player who was never admitted. */
    private void leaveLoginQueueAfterRun() {
        if (viewTimer.isQueued()
                && shard.clock().getMicros()
                        >= (long) (shard.population().getScenario().getDurationSeconds() * 1e6)) {
            hasLeftLoginQueue = true;
            client.close();
        }
    }

    private void scheduleArrival(ArrivalSchedule arrivals) {
        double timeSeconds = arrivals.drawNextSeconds();
        scheduleInRun(timeSeconds, scheduledMicros -> {
            scheduleArrival(arrivals);
            Phase phase =
                    shard.population().getScenario().findPhaseAt(timeSeconds).orElseThrow();
            Action.drawAction(phase.getActions(player.group()), random)
                    .ifPresent(action -> performAction(action, scheduledMicros));
        });
    }

    private void scheduleAbuse(AbuseBehaviour behaviour, double timeSeconds) {
        scheduleInRun(timeSeconds, scheduledMicros -> {
            scheduleAbuse(behaviour, timeSeconds + behaviour.getPeriodSeconds());
            behaviour.performStep(scheduledMicros);
        });
    }

    private void scheduleSessionEnd(double sessionStartSeconds) {
        Group.Client options = player.group().client();
        if (options.meanSessionSeconds() == 0) {
            return;
        }
        double endSeconds = sessionStartSeconds + options.meanSessionSeconds() * random.nextExponential();
        scheduleInRun(endSeconds, _ -> {
            if (client.isConnected()) {
                if (random.nextDouble() < options.halfOpenDisconnectFraction()) {
                    transport.leaveHalfOpen();
                }
                client.reconnect();
            }
            scheduleSessionEnd(endSeconds);
        });
    }

    private void scheduleInRun(double timeSeconds, LongConsumer task) {
        if (timeSeconds < shard.population().getScenario().getDurationSeconds()) {
            shard.clock().scheduleAt(timeSeconds, task);
        }
    }

    private void checkMovement() {
        double nowSeconds = shard.clock().getSeconds();
        if (nowSeconds < shard.population().getScenario().getDurationSeconds()) {
            sendMove(nowSeconds, nowSeconds - sentPositionSeconds >= MAX_MOVE_INTERVAL_SECONDS);
            double dueSeconds = Math.min(
                    sentPositionSeconds + MAX_MOVE_INTERVAL_SECONDS,
                    shard.population().locatePlayer(player, nowSeconds).computeChunkExitSeconds());
            shard.clock()
                    .scheduleAt(Math.max(dueSeconds, nowSeconds + MIN_MOVEMENT_CHECK_SECONDS), _ -> checkMovement());
        } else {
            transport.setMisbehaving(false);
        }
    }

    private void sendMove(double timeSeconds, boolean includesMovesWithinChunk) {
        Trajectory trajectory = shard.population().locatePlayer(player, timeSeconds);
        BlockPosition position = shard.ground().adjustHeight(player.group(), trajectory.getPosition());
        if (!includesMovesWithinChunk && position.getChunkId().equals(sentPosition.getChunkId())) {
            return;
        }
        sentPositionSeconds = timeSeconds;
        if (position.equals(sentPosition)) {
            return;
        }
        boolean isTeleport = trajectory.getTeleportCount() != sentTeleportCount;
        sentPosition = position;
        sentTeleportCount = trajectory.getTeleportCount();
        client.moveTo(Positions.toMessage(position));
        viewTimer.moveView(ChunkPoint.ofBlock(position), viewRadiusChunks, isTeleport);
        if (isTeleport) {
            containers.openScarceContainers(trajectory.getInstance());
        }
    }
}
