package dev.wildhearth.worker.context;

import dev.wildhearth.api.PlayerPosition;
import dev.wildhearth.cluster.edit.PositionProtocol;
import dev.wildhearth.cluster.lock.WorldClock;
import dev.wildhearth.cluster.placement.PlacementView;
import dev.wildhearth.engine.PlayerPositions;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.ConnectionHandler;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.AreaId;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityState;
import dev.wildhearth.world.ResourceId;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The positions that gateways report to this worker, while it needs them. */
public final class PositionFeed implements PlayerPositions {
    private static final long CONNECT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** A gateway that is silent for this long has probably lost its players. */
    private static final long EXPIRY_NANOS = Duration.ofSeconds(5).toNanos();

    /** Rules wait this long for a gateway's answer to a subscription, and then do without that gateway's players. */
    private static final long ANSWER_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

    private record Report(PositionProtocol.Player player, long receiptNanos) {
        boolean isNear(BlockPosition center, int radiusBlocks) {
            return player.position().computeSquaredDistance(center) <= (long) radiusBlocks * radiusBlocks;
        }
    }

    /** {@code chunkIds} are those that have a player. */
    private record AreaPlayers(List<Report> reports, Set<ResourceId> chunkIds) {
        static final AreaPlayers NONE = new AreaPlayers(List.of(), Set.of());
    }

    private final NodeContext context;
    private final PlacementView placement;
    private final WorldClock worldClock;
    private final Map<NodeId, Link> links = new TreeMap<>();
    private final Long2ObjectMap<Report> reportsByPlayer = new Long2ObjectOpenHashMap<>();
    private final Map<AreaId, AreaPlayers> playersByArea = new HashMap<>();
    private final PositionRequests requests = new PositionRequests();
    private long nextConnectNanos = Long.MIN_VALUE;
    private boolean isIndexOutdated;

    public PositionFeed(NodeContext context, PlacementView placement, WorldClock worldClock) {
        this.worldClock = worldClock;
        this.context = context;
        this.placement = placement;
    }

    /** Is called in each tick, once the world clock is set. The answers of the other methods change only here. */
    public void refreshPositions(boolean isNeeded) {
        if (!isNeeded && links.isEmpty() && !isIndexOutdated) {
            return;
        }
        long nowNanos = context.loop().getMonotonicNanos();
        for (Link link : List.copyOf(links.values())) {
            if (!isNeeded || (!link.players.isEmpty() && nowNanos - link.receiptNanos > EXPIRY_NANOS)) {
                link.connection.close();
                link.onClose();
            }
        }
        if (isNeeded && nowNanos >= nextConnectNanos && context.getClusterVersion() >= EntityState.CLUSTER_VERSION) {
            nextConnectNanos = nowNanos + CONNECT_INTERVAL_NANOS;
            context.topology().getNodes(Role.GATEWAY).forEach(gatewayId -> links.computeIfAbsent(gatewayId, Link::new));
            sendSubscription(nowNanos);
        } else if (isNeeded && requests.hasUnsentRequest()) {
            sendSubscription(nowNanos);
        }
        if (isIndexOutdated) {
            rebuildIndex();
        }
        long answeredNumber = requests.getSentNumber();
        for (Link link : links.values()) {
            if (nowNanos - link.waitStartNanos <= ANSWER_TIMEOUT_NANOS) {
                answeredNumber = Math.min(answeredNumber, link.answeredNumber);
            }
        }
        requests.recordAnswers(answeredNumber);
    }

    /** The caller must not modify the result. */
    public Set<AreaId> getOccupiedAreas() {
        return playersByArea.keySet();
    }

    /** Returns true if a player is within {@code radiusBlocks} of a block of the chunk, and for some who are a little further. */
    public boolean hasPlayerNearChunk(ResourceId chunkId, int radiusBlocks) {
        int radiusChunks = Math.ceilDiv(radiusBlocks, BlockPosition.CHUNK_SIDE);
        for (AreaId areaId :
                AreaId.listAreasNear(BlockPosition.ofBlockIndex(chunkId, 0), radiusChunks * BlockPosition.CHUNK_SIDE)) {
            for (ResourceId occupiedId : getPlayers(areaId).chunkIds()) {
                if (Math.abs(occupiedId.getChunkX() - chunkId.getChunkX()) <= radiusChunks
                        && Math.abs(occupiedId.getChunkZ() - chunkId.getChunkZ()) <= radiusChunks) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public Coverage requestRadius(BlockPosition center, int radiusBlocks) {
        Coverage coverage = Coverage.COMPLETE;
        if (!isOwned(AreaId.ofChunk(center.getChunkId()))) {
            for (AreaId areaId : AreaId.listAreasNear(center, radiusBlocks)) {
                if (areaId.listNeighborhood().stream().noneMatch(this::isOwned)) {
                    Coverage areaCoverage = canRequest()
                            ? requests.requestArea(
                                    areaId.mortonCode(), context.loop().getMonotonicNanos())
                            : Coverage.UNAVAILABLE;
                    coverage = Collections.max(List.of(coverage, areaCoverage));
                }
            }
        }
        return coverage;
    }

    @Override
    public Coverage requestPlayer(long playerId) {
        Report report = reportsByPlayer.get(playerId);
        if (report != null && isOwned(AreaId.ofChunk(report.player().position().getChunkId()))) {
            return Coverage.COMPLETE;
        }
        return canRequest()
                ? requests.requestPlayer(playerId, context.loop().getMonotonicNanos())
                : Coverage.UNAVAILABLE;
    }

    @Override
    public List<PlayerPosition> listPlayersNear(BlockPosition center, int radiusBlocks) {
        var players = new ArrayList<PlayerPosition>();
        for (AreaId areaId : AreaId.listAreasNear(center, radiusBlocks)) {
            for (Report report : getPlayers(areaId).reports()) {
                if (report.isNear(center, radiusBlocks)) {
                    players.add(toPosition(report));
                }
            }
        }
        return players;
    }

    @Override
    public boolean hasPlayerNear(BlockPosition center, int radiusBlocks) {
        for (AreaId areaId : AreaId.listAreasNear(center, radiusBlocks)) {
            for (Report report : getPlayers(areaId).reports()) {
                if (report.isNear(center, radiusBlocks)) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    public Optional<PlayerPosition> findPosition(long playerId) {
        return Optional.ofNullable(reportsByPlayer.get(playerId)).map(this::toPosition);
    }

    private boolean canRequest() {
        return context.getClusterVersion() >= PositionProtocol.REQUEST_CLUSTER_VERSION;
    }

    private void sendSubscription(long nowNanos) {
        PositionProtocol.Subscription subscription =
                requests.createSubscription(context.nodeId(), worldClock.getMillis(), nowNanos);
        for (Link link : List.copyOf(links.values())) {
            if (link.answeredNumber == link.sentNumber) {
                link.waitStartNanos = nowNanos;
            }
            link.sentNumber = subscription.number();
            if (link.connection.isWritable()) {
                link.connection.send(subscription);
            }
        }
    }

    private boolean isOwned(AreaId areaId) {
        return context.nodeId().equals(placement.findOwner(areaId).orElse(null));
    }

    private AreaPlayers getPlayers(AreaId areaId) {
        return playersByArea.getOrDefault(areaId, AreaPlayers.NONE);
    }

    private PlayerPosition toPosition(Report report) {
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(context.loop().getMonotonicNanos() - report.receiptNanos());
        return new PlayerPosition(
                report.player().playerId(), report.player().position(), Math.clamp(ageMillis, 0, Integer.MAX_VALUE));
    }

    private void rebuildIndex() {
        isIndexOutdated = false;
        reportsByPlayer.clear();
        playersByArea.clear();
        for (Link link : links.values()) {
            for (PositionProtocol.Player player : link.players) {
                Report previous = reportsByPlayer.get(player.playerId());
                if (previous == null || previous.player().epoch() < player.epoch()) {
                    reportsByPlayer.put(player.playerId(), new Report(player, link.receiptNanos));
                }
            }
        }
        for (Report report : reportsByPlayer.values()) {
            ResourceId chunkId = report.player().position().getChunkId();
            AreaPlayers area = playersByArea.computeIfAbsent(
                    AreaId.ofChunk(chunkId), _ -> new AreaPlayers(new ArrayList<>(2), new HashSet<>(2)));
            area.reports().add(report);
            area.chunkIds().add(chunkId);
        }
    }

    private final class Link implements ConnectionHandler<PositionProtocol.Positions> {
        final NodeId gatewayId;
        final Connection<PositionProtocol.Subscription> connection;
        List<PositionProtocol.Player> players = List.of();
        long receiptNanos;
        long sentNumber;
        long answeredNumber;

        /** Since when a subscription has waited for the gateway's next answer. */
        long waitStartNanos;

        Link(NodeId gatewayId) {
            this.gatewayId = gatewayId;
            connection = context.network().connect(gatewayId, PositionProtocol.PROTOCOL, this);
        }

        @Override
        public void onMessage(PositionProtocol.Positions positions) {
            players = positions.players();
            receiptNanos = context.loop().getMonotonicNanos();
            isIndexOutdated = true;
            if (positions.subscriptionNumber() > answeredNumber) {
                answeredNumber = positions.subscriptionNumber();
                waitStartNanos = receiptNanos;
            }
        }

        @Override
        public void onClose() {
            isIndexOutdated |= links.remove(gatewayId, this);
        }
    }
}
