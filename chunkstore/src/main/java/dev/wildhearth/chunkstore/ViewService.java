package dev.wildhearth.chunkstore;

import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.ViewProtocol;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.world.Chunk;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/** Accepts {@link ViewProtocol} connections, and routes each delta to the connections that subscribe to it. */
final class ViewService implements PartitionTable.Listener {
    /** Watermarks leave with every update, and at this interval if there is nothing else to send. */
    private static final Duration WATERMARK_INTERVAL = Duration.ofMillis(10);

    private final Set<ViewSession> sessions = new LinkedHashSet<>();
    private final Pacer watermarkPacer;

    private final SubscriberTable fullSubscribers;
    private final SubscriberTable blockSubscribers;

    ViewService(StoreContext context, ResourceCache cache, ResourceLoader loader) {
        fullSubscribers = new SubscriberTable(context.world().partitionCount());
        blockSubscribers = new SubscriberTable(context.world().partitionCount());
        watermarkPacer = new Pacer(
                context.getLoop(), WATERMARK_INTERVAL, () -> sessions.forEach(session -> session.sender.requestSend()));
        context.getLoop()
                .scheduleRepeating(
                        ViewProtocol.HEARTBEAT_INTERVAL,
                        () -> sessions.forEach(session -> session.sender.sendHeartbeat()));
        context.partitions().addListener(this);
        context.node().network().listen(ViewProtocol.PROTOCOL, connection -> {
            var session = new ViewSession(context, cache, loader, this, connection);
            sessions.add(session);
            session.sender.sendHeartbeat();
            return session;
        });
    }

    /** Forwards the delta whose encoding is at {@code offset} in {@code record}. */
    void publishDelta(CacheEntry entry, AuditRecord record, int offset, int length) {
        for (ViewSender sender : fullSubscribers.getSubscribers(entry.partition.index, entry.id.value())) {
            sender.queueDelta(record, offset, length);
        }
        if (entry.resource instanceof Chunk chunk && chunk.getBlockVersion() == chunk.getVersion()) {
            for (ViewSender sender : blockSubscribers.getSubscribers(entry.partition.index, entry.id.value())) {
                sender.queueDelta(record, offset, length);
            }
        }
    }

    void publishPosition() {
        if (getSubscriptionCount() > 0) {
            watermarkPacer.requestRun();
        }
    }

    void addSubscriber(int partition, long key, ViewSender sender, boolean isBlocksOnly) {
        (isBlocksOnly ? fullSubscribers : blockSubscribers).removeSubscriber(partition, key, sender);
        (isBlocksOnly ? blockSubscribers : fullSubscribers).addSubscriber(partition, key, sender);
    }

    void removeSubscriber(int partition, long key, ViewSender sender) {
        fullSubscribers.removeSubscriber(partition, key, sender);
        blockSubscribers.removeSubscriber(partition, key, sender);
    }

    void removeFromPartition(int partition, ViewSender sender) {
        fullSubscribers.removeFromPartition(partition, sender);
        blockSubscribers.removeFromPartition(partition, sender);
    }

    void removeSession(ViewSession session) {
        sessions.remove(session);
    }

    long getSubscriptionCount() {
        return fullSubscribers.getSubscriptionCount() + blockSubscribers.getSubscriptionCount();
    }

    @Override
    public void onServingChanged(Partition partition) {
        if (!partition.isServed()) {
            sessions.forEach(session -> session.refusePartition(partition.index));
        }
    }
}
