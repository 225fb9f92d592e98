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
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Accepts {@link ReadProtocol} connections, and tells them which areas' machines have changed. */
public final class ReadService implements PartitionTable.Listener {
    /** Every worker gets every notification. A change after a quiet period is sent at once. */
    private static final Duration NOTIFICATION_INTERVAL = Duration.ofMillis(100);

    private static final Duration LOG_CHECK_PERIOD = Duration.ofMillis(500);

    /** Longer than a failover. */
    private static final int MAX_LEADERLESS_CHECKS = 4;

    private final StoreContext context;
    private final Pacer notificationPacer;
    private final Set<Connection<ReadProtocol.Response>> connections = new LinkedHashSet<>();
    private final Set<Connection<ReadProtocol.Response>> watchers = new LinkedHashSet<>();
    private final Map<Partition, LongOpenHashSet> changedAreas = new LinkedHashMap<>();
    private long leaderlessCheckCount;

    public ReadService(StoreContext context, ResourceLoader loader, TerrainChecksums checksums) {
        this.context = context;
        notificationPacer = new Pacer(context.getLoop(), NOTIFICATION_INTERVAL, this::sendChanges);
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

    public void publishAreaChange(Partition partition, AreaId areaId) {
        if (partition.isServed()) {
            changedAreas.computeIfAbsent(partition, _ -> new LongOpenHashSet()).add(areaId.mortonCode());
            notificationPacer.requestRun();
        }
    }

    @Override
    public void onServingChanged(Partition partition) {
        if (partition.isServed()) {
            sendToWatchers(listAreas(partition));
        }
    }

    private void sendChanges() {
        changedAreas.forEach((partition, areas) -> sendToWatchers(
                new ReadProtocol.AreasChanged(partition.index, partition.getPosition(), false, areas.toLongArray())));
        changedAreas.clear();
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
