package dev.wildhearth.gateway.region;

import dev.wildhearth.cluster.placement.GatewayPlacementView;
import dev.wildhearth.cluster.placement.PlacementProtocol;
import dev.wildhearth.runtime.Batches;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.BlockPosition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends players to their region's gateway, and away from this one while it is slow or overloaded. A review finds the
 * players that are due, and moves them at an even rate until the next one.
 */
public final class PlayerMover {
    private static final Logger LOG = LoggerFactory.getLogger(PlayerMover.class);
    private static final Duration REVIEW_PERIOD = Duration.ofMillis(500);
    private static final int BATCHES_PER_REVIEW = 10;

    /** A player who walks or teleports out of this gateway's regions stays for this distance. */
    private static final int MARGIN_BLOCKS = 16 * BlockPosition.CHUNK_SIDE;
    /** A player stays for this long after a login, and after it was last at home. */
    private static final long DWELL_NANOS = Duration.ofSeconds(3).toNanos();
    /** A client that has not followed a redirect gets the next one after this time, which doubles each time. */
    private static final long MIN_RETRY_NANOS = Duration.ofSeconds(4).toNanos();

    private static final int MAX_RETRY_DOUBLINGS = 6;

    // Moves between regions, per review. The stores serve a view for each, so the gateways share a total.
    private static final double MOVED_FRACTION = 0.005;

    /** Of the misplaced players of a gateway that has more than its part, as after another gateway's restart. */
    private static final double FULL_MOVED_FRACTION = 0.1;

    private static final int MIN_MOVE_COUNT = 10;
    private static final int MAX_CLUSTER_MOVE_COUNT = 500;

    /** A slow gateway is empty after this time, unless the others become congested. */
    private static final long EVACUATION_NANOS = Duration.ofSeconds(3).toNanos();

    private static final class Progress {
        /** Where the player last was while this gateway was its home. */
        @Nullable
        BlockPosition homePosition;

        long lastHomeNanos;
        long lastRedirectNanos;
        int redirectCount;

        Progress(long nowNanos) {
            lastHomeNanos = nowNanos;
        }

        /** Returns whether the client may still be following the last redirect, or has failed too often to try yet. */
        boolean isWaiting(boolean mustLeave, long nowNanos) {
            int doublingCount = mustLeave ? 0 : Math.min(redirectCount - 1, MAX_RETRY_DOUBLINGS);
            return redirectCount > 0 && nowNanos - lastRedirectNanos < MIN_RETRY_NANOS << doublingCount;
        }
    }

    private final NodeContext context;
    private final GatewaySelector selector;
    private final GatewayDirectory directory;
    private final boolean mayDisconnect;
    /** One of these that has come back may know no other gateway, so it stays. */
    private final ShedPlayers shedPlayers;

    private final Metrics.Counter redirectCounter;
    private final Metrics.Counter shedCounter;
    private final Metrics.Gauge misplacedGauge;

    /** Unlike a {@code LinkedHashMap}, it lists its keys without a cache miss for each. */
    private final Map<MovablePlayer, Progress> players = new Object2ObjectLinkedOpenHashMap<>();
    /** The number of players when shedding began, or 0. */
    private int sheddingStartCount;

    private long lastReviewNanos;

    /** Without {@code mayDisconnect}, clients that follow no redirect always stay. */
    public PlayerMover(
            NodeContext context, GatewayPlacementView placement, GatewayDirectory directory, boolean mayDisconnect) {
        this.context = context;
        this.directory = directory;
        this.mayDisconnect = mayDisconnect;
        selector = new GatewaySelector(context, placement);
        shedPlayers = new ShedPlayers(context.loop());
        redirectCounter =
                context.metrics().getCounter("gateway_redirects_total", "Players asked to use another gateway");
        shedCounter = context.metrics()
                .getCounter("gateway_shed_players_total", "Players moved off a slow or overloaded gateway");
        misplacedGauge = context.metrics()
                .getGauge("gateway_misplaced_players", "Redirectable players whose region belongs to another gateway");
        lastReviewNanos = context.loop().getMonotonicNanos();
        context.loop().scheduleRepeating(REVIEW_PERIOD, this::reviewPlayers);
    }

    public void addPlayer(MovablePlayer player) {
        players.put(player, new Progress(context.loop().getMonotonicNanos()));
    }

    public void removePlayer(MovablePlayer player) {
        players.remove(player);
    }

    /** Tells the planner where the players are. */
    public void reportPlayers(
            PlacementProtocol.Congestion congestion,
            boolean hasHandshakeBacklog,
            Consumer<PlacementProtocol.GatewayReport> onReport) {
        int playerCount = players.size();
        var slots = new IntArrayList(playerCount);
        var misplacedCount = new AtomicInteger();
        Consumer<MovablePlayer> collector = player -> {
            if (player.isRedirectable()) {
                int slot = selector.getSlot(player.getPosition());
                slots.add(slot);
                if (!selector.isHome(slot, player.getPlayerId())) {
                    misplacedCount.incrementAndGet();
                }
            }
        };
        Batches.scanItems(context.loop(), players.keySet(), collector, () -> {
            misplacedGauge.set(misplacedCount.get());
            onReport.accept(PlacementProtocol.GatewayReport.create(
                    congestion, hasHandshakeBacklog, playerCount - slots.size(), slots.toIntArray()));
        });
    }

    /** Returns the gateway at which a player who is about to log in at {@code position} should do so instead. */
    public Optional<NodeId> redirectLogin(long playerId, BlockPosition position) {
        Optional<NodeId> target = selector.findLoginTarget(selector.getSlot(position), playerId);
        target.ifPresent(_ -> redirectCounter.increment());
        return target;
    }

    /** Sends {@code player} away from this gateway, which is stopping. Returns false without a target or a client that follows. */
    public boolean tryRedirectForDrain(MovablePlayer player) {
        removePlayer(player);
        Optional<String> address = selector.findDrainTarget(
                        selector.getSlot(player.getPosition()), player.getPlayerId())
                .filter(_ -> player.isRedirectable())
                .flatMap(directory::findAddress);
        if (address.isPresent()) {
            redirectCounter.increment();
            player.sendRedirect(address.get());
        }
        return address.isPresent();
    }

    private void reviewPlayers() {
        long nowNanos = context.loop().getMonotonicNanos();
        boolean isDisconnecting = mayDisconnect && !shedPlayers.haveMostReturned(players.keySet());
        var leavingPlayers = new ArrayList<MovablePlayer>();
        var misplacedPlayers = new ArrayList<MovablePlayer>();
        Consumer<MovablePlayer> reviewer = player -> {
            Progress progress = players.get(player);
            boolean mustLeave = selector.mustLeave(player.getPlayerId());
            if (progress == null || progress.isWaiting(mustLeave, nowNanos)) {
                return;
            }
            if (mustLeave) {
                if (isFollowing(player, progress) || (isDisconnecting && !shedPlayers.contains(player.getPlayerId()))) {
                    leavingPlayers.add(player);
                }
            } else if (player.isRedirectable() && isMisplaced(player, progress, nowNanos)) {
                misplacedPlayers.add(player);
            }
        };
        if (selector.isEvacuating()) {
            // Each batch would wait for the backlog of a starved event loop.
            players.keySet().forEach(reviewer);
            startMoves(leavingPlayers, misplacedPlayers);
        } else {
            Batches.scanItems(
                    context.loop(),
                    players.keySet(),
                    REVIEW_PERIOD.dividedBy(10),
                    reviewer,
                    () -> startMoves(leavingPlayers, misplacedPlayers));
        }
    }

    private void startMoves(List<MovablePlayer> leavingPlayers, List<MovablePlayer> misplacedPlayers) {
        long nowNanos = context.loop().getMonotonicNanos();
        shedLeavingPlayers(leavingPlayers, nowNanos - lastReviewNanos);
        lastReviewNanos = nowNanos;
        int gatewayCount = Math.max(1, context.topology().getNodes(Role.GATEWAY).size());
        double dueCount = Math.max(
                MOVED_FRACTION * players.size(), selector.isFull() ? FULL_MOVED_FRACTION * misplacedPlayers.size() : 0);
        int moveCount = Math.min((int) dueCount, MAX_CLUSTER_MOVE_COUNT / gatewayCount);
        scheduleMoves(misplacedPlayers, Math.max(MIN_MOVE_COUNT, moveCount));
    }

    /** A starved event loop runs reviews and timers late, so a late review makes up for the delay at once. */
    private void shedLeavingPlayers(List<MovablePlayer> leavingPlayers, long elapsedNanos) {
        if (leavingPlayers.isEmpty()) {
            sheddingStartCount = 0;
            return;
        }
        if (sheddingStartCount == 0) {
            LOG.warn(
                    "slow or overloaded; shedding players: playerCount={} leavingCount={}",
                    players.size(),
                    leavingPlayers.size());
        }
        sheddingStartCount = Math.max(sheddingStartCount, leavingPlayers.size());
        long periodNanos = REVIEW_PERIOD.toNanos();
        int overdueCount = Math.clamp(
                sheddingStartCount * (elapsedNanos - periodNanos) / EVACUATION_NANOS, 0, leavingPlayers.size());
        leavingPlayers.subList(0, overdueCount).forEach(this::movePlayer);
        scheduleMoves(leavingPlayers.subList(overdueCount, leavingPlayers.size()), Math.max(MIN_MOVE_COUNT, (int)
                Math.ceilDiv(sheddingStartCount * periodNanos, EVACUATION_NANOS)));
    }

    /** The margin applies only while the regions have not changed, so they rebalance however small they are. */
    private boolean isMisplaced(MovablePlayer player, Progress progress, long nowNanos) {
        BlockPosition position = player.getPosition();
        int slot = selector.getSlot(position);
        if (selector.isHome(slot, player.getPlayerId())) {
            progress.homePosition = position;
            progress.lastHomeNanos = nowNanos;
            return false;
        }
        BlockPosition homePosition = progress.homePosition;
        boolean isWithinMargin = homePosition != null
                && homePosition.computeSquaredDistance(position) < (long) MARGIN_BLOCKS * MARGIN_BLOCKS
                && selector.isHome(selector.getSlot(homePosition), player.getPlayerId());
        return !isWithinMargin
                && nowNanos - progress.lastHomeNanos >= DWELL_NANOS
                && selector.findMoveTarget(slot, player.getPlayerId()).isPresent();
    }

    private void scheduleMoves(List<MovablePlayer> duePlayers, int maxCount) {
        Batches.scheduleBatches(
                context.loop(),
                duePlayers.subList(0, Math.min(maxCount, duePlayers.size())),
                Math.ceilDiv(maxCount, BATCHES_PER_REVIEW),
                REVIEW_PERIOD.dividedBy(BATCHES_PER_REVIEW),
                this::movePlayer);
    }

    private void movePlayer(MovablePlayer player) {
        long nowNanos = context.loop().getMonotonicNanos();
        Progress progress = players.get(player);
        boolean mustLeave = selector.mustLeave(player.getPlayerId());
        if (progress == null || progress.isWaiting(mustLeave, nowNanos)) {
            return;
        }
        NodeId target = selector.findMoveTarget(selector.getSlot(player.getPosition()), player.getPlayerId())
                .orElse(null);
        if (target == null) {
            return;
        }
        if (mustLeave) {
            shedCounter.increment();
        }
        if (mustLeave && !isFollowing(player, progress)) {
            shedPlayers.addPlayer(player.getPlayerId());
            player.disconnectForShedding();
        } else {
            progress.lastRedirectNanos = nowNanos;
            progress.redirectCount++;
            redirectCounter.increment();
            directory.findAddress(target).ifPresent(player::sendRedirect);
        }
    }

    /** A client that is still here after a redirect could not reach its target, and is better at finding another. */
    private boolean isFollowing(MovablePlayer player, Progress progress) {
        return player.isRedirectable() && (progress.redirectCount == 0 || !mayDisconnect);
    }
}
