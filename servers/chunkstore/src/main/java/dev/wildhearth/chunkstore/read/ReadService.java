package dev.wildhearth.chunkstore.read;

import dev.wildhearth.chunkstore.cache.ResourceLoader;
import dev.wildhearth.chunkstore.cache.TerrainChecksums;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.store.ReadProtocol;
import dev.wildhearth.runtime.Connection;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.AreaId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Accepts {@link ReadProtocol} connections, and tells them which areas' machines have changed. */
public final class ReadService implements PartitionTable.Listener {
    /** Every worker gets every notification. */
    private static final Duration NOTIFICATION_INTERVAL = Duration.ofMillis(100);

    /**
     * Mobs empty and fill chunks all the time. An area's owner follows its own entities, and needs a notification only for
     * those that another worker has added. See journal/design/entity-load.md.
     */
    private static final Duration ENTITY_NOTIFICATION_INTERVAL = Duration.ofSeconds(4);

    private static final Duration SERVING_NOTIFICATION_INTERVAL = Duration.ofMillis(20);
    private static final Duration LOG_CHECK_PERIOD = Duration.ofMillis(500);

    /** Longer than a failover. */
    private static final int MAX_LEADERLESS_CHECKS = 4;

    private final StoreContext context;
    private final AreaNotifier machineNotifier;
    private final AreaNotifier entityNotifier;
    private final Pacer servingPacer;
    private final Set<Connection<ReadProtocol.Response>> connections = new LinkedHashSet<>();
    private final Set<Connection<ReadProtocol.Response>> watchers = new LinkedHashSet<>();
    private long leaderlessCheckCount;

    public ReadService(StoreContext context, ResourceLoader loader, TerrainChecksums checksums) {
        this.context = context;
        machineNotifier = new AreaNotifier(context.getLoop(), NOTIFICATION_INTERVAL, this::sendToWatchers);
        entityNotifier = new AreaNotifier(context.getLoop(), ENTITY_NOTIFICATION_INTERVAL, this::sendToWatchers);
        servingPacer = new Pacer(
                context.getLoop(),
                SERVING_NOTIFICATION_INTERVAL,
                () -> connections.forEach(connection -> connection.send(new ReadProtocol.Replies(List.of()))));
        context.getLoop().scheduleRepeating(LOG_CHECK_PERIOD, this::checkLogLeader);
        context.partitions().addListener(this);
        context.node()
                .network()
                .listen(
                        ReadProtocol.PROTOCOL,
                        connection -> new ReadSession(context, loader, checksums, this, connection));
    }

    void addConnection(Connection<ReadProtocol.Response> connection) {
        connections.add(connection);
    }

    void removeConnection(Connection<ReadProtocol.Response> connection) {
        connections.remove(connection);
    }

    void addWatcher(Connection<ReadProtocol.Response> connection) {
        watchers.add(connection);
        for (Partition partition : context.partitions().getAll()) {
            if (partition.isServed()) {
                connection.send(listAreas(partition));
            }
        }
    }

    void removeWatcher(Connection<ReadProtocol.Response> connection) {
        watchers.remove(connection);
    }

    public void publishAreaChange(Partition partition, AreaId areaId, boolean concernsOnlyEntities) {
        (concernsOnlyEntities ? entityNotifier : machineNotifier).addArea(partition, areaId);
    }

    @Override
    public void onServingChanged(Partition partition) {
        if (partition.isServed()) {
            sendToWatchers(listAreas(partition));
            servingPacer.requestRun();
        }
    }

    private void sendToWatchers(ReadProtocol.Response message) {
        watchers.forEach(watcher -> watcher.send(message));
    }

    private static ReadProtocol.AreasChanged listAreas(Partition partition) {
        return new ReadProtocol.AreasChanged(
                partition.index, partition.getPosition(), true, partition.machines.listAreas());
    }

    private void checkLogLeader() {
        boolean hasLeader = context.partitionView().hasLeader();
        if (leaderlessCheckCount >= MAX_LEADERLESS_CHECKS) {
            connections.forEach(connection -> connection.send(new ReadProtocol.LogReachability(hasLeader)));
        }
        leaderlessCheckCount = hasLeader ? 0 : leaderlessCheckCount + 1;
    }
}
