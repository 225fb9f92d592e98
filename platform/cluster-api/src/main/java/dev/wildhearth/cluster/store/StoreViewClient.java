package dev.wildhearth.cluster.store;

import dev.wildhearth.cluster.log.LogHistory;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.Metrics;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.SlowNodes;
import dev.wildhearth.world.ResourceDelta;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.WorldSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Subscribes at one store for each partition, and changes store when that one fails, lags, is slow or loses the partition. */
public final class StoreViewClient implements ViewSource {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(4);
    private static final int MAX_OUTSTANDING_REQUESTS = 4096;

    /** A faster move of subscriptions would delay the workers' reads at the remaining stores, and so their edits. */
    private static final int MAX_MOVED_SUBSCRIPTIONS_PER_CHECK = 1024;

    /**
     * Partitions move together until they have this many subscriptions. Logins that wait for a restarting cluster leave a
     * few in every partition, and would otherwise wait one round trip per partition. See journal/design/total-power-loss.md.
     */
    private static final int MOVE_BATCH_SUBSCRIPTIONS = 128;

    /** One partition returns to its preferred store in this many checks, because that store may have just restarted. */
    private static final int FAILBACK_INTERVAL_CHECKS = 6;

    private final WorldSettings world;
    private final PartitionView partitionView;
    private final Listener listener;
    private final SlowNodes slowNodes;
    private final StoreReadClient reader;
    private final List<ViewRoute> routes;
    private final List<ViewRoute> routesToMove = new ArrayList<>();
    private final StoreLinks<ViewProtocol.Commands, ViewProtocol.Update, ViewLink> links;
    private final Pacer sendPacer;
    private final EventLoop.Timer healthTimer;
    private final Metrics.Counter storeChanges;
    private final Metrics.Counter earlyDeltas;
    private final Metrics.Counter refusedOffers;

    /** The value of {@link #highestPosition} at each recent health check, oldest first. */
    private final LongArrayList recentPositions = new LongArrayList(new long[ViewLink.FAILURE_CHECK_COUNT]);

    private long highestPosition;
    private long checkCount;

    /** Subscriptions moved since the last check. */
    private int movedCount;

    public StoreViewClient(NodeContext context, WorldSettings world, PartitionView partitionView, Listener listener) {
        this.world = world;
        this.partitionView = partitionView;
        this.listener = listener;
        slowNodes = context.slowNodes();
        reader = new StoreReadClient(context, world, partitionView);
        routes = IntStream.range(0, world.partitionCount())
                .mapToObj(partition -> new ViewRoute(partition, listener, reader, this::avoidLink))
                .toList();
        links = new StoreLinks<>(
                context, ViewProtocol.PROTOCOL, world.partitionCount(), partitionView, new LinkListener());
        sendPacer = new Pacer(context.loop(), SEND_INTERVAL, () -> links.forEachStore(ViewLink::sendCommands));
        storeChanges = context.metrics()
                .getCounter("store_client_view_moves_total", "Moves of a partition's subscriptions to another store");
        earlyDeltas = context.metrics()
                .getCounter("store_client_early_deltas_total", "Deltas taken from replies, ahead of the store");
        refusedOffers = context.metrics()
                .getCounter("store_client_refused_offers_total", "Replies whose deltas had to wait for the stores");
        healthTimer = context.loop().scheduleRepeating(ViewProtocol.HEARTBEAT_INTERVAL, this::checkStores);
        partitionView.addListener(this::applyDecisions);
    }

    @Override
    public void subscribe(ResourceId resourceId, long minPosition) {
        prepareRoute(resourceId).subscribe(resourceId, minPosition, false);
    }

    @Override
    public void subscribeToBlocks(ResourceId chunkId, long minPosition) {
        prepareRoute(chunkId).subscribe(chunkId, minPosition, true);
    }

    @Override
    public void subscribeToEditedBlocks(ResourceId chunkId, long minPosition, LongConsumer onUnedited) {
        prepareRoute(chunkId).subscribeToEditedBlocks(chunkId, minPosition, onUnedited);
    }

    /** Returns the route for a new request, and schedules the sending of that request. */
    private ViewRoute prepareRoute(ResourceId resourceId) {
        ViewRoute route = getRoute(resourceId);
        if (!route.hasLink()) {
            switchLink(route, selectLink(route));
        }
        sendPacer.requestRun();
        return route;
    }

    @Override
    public boolean offerEdit(List<CommittedDelta> deltas, long position) {
        for (CommittedDelta committed : deltas) {
            if (getRoute(committed.delta().resourceId()).mustWaitForStore(committed)) {
                refusedOffers.increment();
                return false;
            }
        }
        for (CommittedDelta committed : deltas) {
            if (getRoute(committed.delta().resourceId()).tryApplyOffer(committed, position)) {
                earlyDeltas.increment();
            }
        }
        return true;
    }

    @Override
    public void replaceContents(ResourceId resourceId) {
        prepareRoute(resourceId).replaceContents(resourceId);
    }

    @Override
    public void unsubscribe(ResourceId resourceId) {
        // The command is not urgent: it leaves with the next subscription or health check.
        getRoute(resourceId).unsubscribe(resourceId);
    }

    @Override
    public long getWatermark(ResourceId resourceId) {
        return getRoute(resourceId).getWatermark(resourceId);
    }

    @Override
    public long getPartitionWatermark(int partition) {
        return routes.get(partition).getMinWatermark();
    }

    @Override
    public PartitionHistory getHistory(ResourceId resourceId) {
        return partitionView.getHistory(world.getPartition(resourceId));
    }

    @Override
    public StoreReachability computeReachability() {
        return reader.getReachability();
    }

    @Override
    public long getLogPosition() {
        return partitionView.getLogPosition();
    }

    @Override
    public LogHistory getLogHistory() {
        return partitionView.getLogHistory();
    }

    @Override
    public boolean knowsLogHistoryAt(long position) {
        return partitionView.knowsLogHistoryAt(position);
    }

    public void close() {
        healthTimer.cancel();
        links.close();
        reader.close();
    }

    private ViewRoute getRoute(ResourceId resourceId) {
        return routes.get(world.getPartition(resourceId));
    }

    private void applyDecisions() {
        for (ViewRoute route : routes) {
            PartitionHistory history = partitionView.getHistory(route.getPartition());
            if (!history.isStopped()) {
                route.applyDecision(
                        Math.max(history.decisionPosition(), getLogHistory().rollbackPosition()));
            }
        }
    }

    /** The route stays unless another store is healthy, because the mismatch affects only some of its resources. */
    private void avoidLink(ViewRoute route, ViewLink link) {
        ViewLink otherLink = links.findStore(
                route.getPartition(),
                other -> !other.equals(link) && other.isHealthy() && !route.refusingLinks.contains(other));
        if (otherLink != null) {
            link.resetStability();
            route.refusingLinks.add(link);
            switchLink(route, otherLink);
        }
    }

    private void checkStores() {
        long expectedPosition = recentPositions.removeLong(0);
        recentPositions.add(highestPosition);
        links.forEachStore(link -> link.checkHealth(expectedPosition, slowNodes));
        boolean isFailbackDue = ++checkCount % FAILBACK_INTERVAL_CHECKS == 0;
        routesToMove.clear();
        movedCount = 0;
        for (ViewRoute route : routes) {
            route.decayDeltaCount();
            ViewLink currentLink = links.findStore(route.getPartition(), route::isRoutedTo);
            ViewLink bestLink = selectLink(route);
            if (currentLink == null || bestLink == null || route.isEmpty()) {
                route.refusingLinks.clear();
                routesToMove.add(route);
            } else if (currentLink.shouldYieldTo(bestLink, isOnlySuspect(route))) {
                routesToMove.add(route);
            } else if (isFailbackDue && !route.isRoutedTo(bestLink) && bestLink.isStable()) {
                isFailbackDue = false;
                routesToMove.add(route);
            } else {
                route.refusingLinks.removeIf(link -> link.isStable() || !currentLink.isHealthy());
            }
        }
        routesToMove.sort(ViewRoute.MOVE_ORDER);
        moveRoutes();
        links.forEachStore(ViewLink::sendCommands);
    }

    private boolean isOnlySuspect(ViewRoute route) {
        return links.findStore(route.getPartition(), link -> !route.isRoutedTo(link) && link.wasRecentlyUnhealthy())
                == null;
    }

    /**
     * Moves one batch of partitions per message or check. Moving all at once would make those stores lag in
     * turn, and the subscriptions would circulate without end.
     */
    private void moveRoutes() {
        if (routesToMove.isEmpty() || movedCount >= MAX_MOVED_SUBSCRIPTIONS_PER_CHECK) {
            return;
        }
        int outstandingCount =
                routes.stream().mapToInt(ViewRoute::countOutstandingRequests).sum();
        int requestCount = 0;
        while (requestCount < MOVE_BATCH_SUBSCRIPTIONS
                && outstandingCount < MAX_OUTSTANDING_REQUESTS
                && !routesToMove.isEmpty()) {
            ViewRoute route = routesToMove.removeFirst();
            switchLink(route, selectLink(route));
            requestCount += route.countOutstandingRequests();
        }
        movedCount += requestCount;
    }

    private @Nullable ViewLink selectLink(ViewRoute route) {
        Predicate<ViewLink> isEligible = link -> !route.refusingLinks.contains(link);
        ViewLink healthyLink = links.findStore(route.getPartition(), isEligible.and(ViewLink::isHealthy));
        return healthyLink != null ? healthyLink : links.findStore(route.getPartition(), isEligible);
    }

    private void switchLink(ViewRoute route, @Nullable ViewLink link) {
        if (!route.isRoutedTo(link)) {
            storeChanges.add(route.isEmpty() ? 0 : 1);
            route.switchLink(link);
            sendPacer.requestRun();
        }
    }

    private void handleEvent(ViewLink link, ViewProtocol.Event event) {
        switch (event) {
            case ViewProtocol.Deltas(byte[] encoding) -> {
                var reader = new ByteReader(encoding);
                while (reader.hasRemaining()) {
                    long position = reader.readLong();
                    ResourceDelta delta = ResourceDelta.CODEC.read(reader);
                    getRoute(delta.resourceId()).handleDelta(link, delta, position);
                }
            }
            case ViewProtocol.Snapshot snapshot -> {
                link.acknowledgeSnapshot(snapshot);
                getRoute(snapshot.image().resourceId()).handleSnapshot(snapshot);
            }
            case ViewProtocol.TerrainFailed failure ->
                getRoute(failure.chunkId()).handleTerrainFailure(failure);
            case ViewProtocol.Resumed resumed -> getRoute(resumed.resourceId()).handleResumption(resumed);
            case ViewProtocol.PartitionUnavailable(int partition) -> {
                ViewRoute route = routes.get(partition);
                if (route.isRoutedTo(link)) {
                    link.resetStability();
                    route.refusingLinks.add(link);
                    switchLink(route, selectLink(route));
                }
            }
        }
    }

    private final class LinkListener
            implements StoreLinks.Listener<ViewProtocol.Commands, ViewProtocol.Update, ViewLink> {
        @Override
        public ViewLink onOpen(Connection<ViewProtocol.Commands> connection) {
            return new ViewLink(connection);
        }

        @Override
        public void onMessage(ViewLink link, ViewProtocol.Update update) {
            link.recordUpdate(update);
            highestPosition = Math.max(highestPosition, update.minPosition());
            for (ViewProtocol.Event event : update.events()) {
                handleEvent(link, event);
            }
            long[] watermarks = update.watermarks();
            for (int index = 0; index < watermarks.length; index += 2) {
                routes.get((int) watermarks[index]).handleWatermark(link, watermarks[index + 1]);
            }
            moveRoutes();
            if (watermarks.length > 0 || !update.events().isEmpty()) {
                listener.onWatermarkAdvanced();
            }
        }

        @Override
        public void onClose(ViewLink link) {
            for (ViewRoute route : routes) {
                route.refusingLinks.remove(link);
                if (route.isRoutedTo(link)) {
                    routesToMove.add(route);
                }
            }
            routesToMove.sort(ViewRoute.MOVE_ORDER);
            moveRoutes();
        }
    }
}
