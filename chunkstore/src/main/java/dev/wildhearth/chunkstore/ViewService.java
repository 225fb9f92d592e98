package dev.wildhearth.chunkstore;

import dev.wildhearth.cluster.store.AuditRecord;
import dev.wildhearth.cluster.store.ViewProtocol;
import dev.wildhearth.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Accepts {@link ViewProtocol} connections, and routes each delta to the connections that subscribe to it. */
final class ViewService implements PartitionTable.Listener {
    /** Watermarks leave with every update, and at this interval if there is nothing else to send. */
    private static final Duration WATERMARK_INTERVAL = Duration.ofMillis(10);

    private static final ViewSender[] NO_SUBSCRIBERS = new ViewSender[0];

    private final Set<ViewSession> sessions = new LinkedHashSet<>();
    private final Pacer watermarkPacer;

    /** By partition and resource id: the subscriptions that have had their first event. */
    private final List<Long2ObjectOpenHashMap<ViewSender[]>> subscribers;

    private long subscriptionCount;

    ViewService(StoreContext context, ResourceCache cache, ResourceLoader loader) {
        subscribers = Stream.generate(() -> new Long2ObjectOpenHashMap<ViewSender[]>())
                .limit(context.world().partitionCount())
                .toList();
        watermarkPacer = new Pacer(
                context.getLoop(), WATERMARK_INTERVAL, () -> sessions.forEach(session -> session.sender.sendChanges()));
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
        for (ViewSender sender :
                subscribers.get(entry.partition.index).getOrDefault(entry.id.value(), NO_SUBSCRIBERS)) {
            sender.queueDelta(record, offset, length);
        }
    }

    void publishPosition() {
        if (subscriptionCount > 0) {
            watermarkPacer.requestRun();
        }
    }

    void addSubscriber(int partition, long key, ViewSender sender) {
        ViewSender[] senders = subscribers.get(partition).getOrDefault(key, NO_SUBSCRIBERS);
        ViewSender[] newSenders = Arrays.copyOf(senders, senders.length + 1);
        newSenders[senders.length] = sender;
        subscribers.get(partition).put(key, newSenders);
        subscriptionCount++;
    }

    void removeSubscriber(int partition, long key, ViewSender sender) {
        ViewSender[] senders = subscribers.get(partition).getOrDefault(key, NO_SUBSCRIBERS);
        int index = Arrays.asList(senders).indexOf(sender);
        if (index < 0) {
            return;
        }
        subscriptionCount--;
        if (senders.length == 1) {
            subscribers.get(partition).remove(key);
        } else {
            senders[index] = senders[senders.length - 1];
            subscribers.get(partition).put(key, Arrays.copyOf(senders, senders.length - 1));
        }
    }

    void removeFromPartition(int partition, ViewSender sender) {
        for (long key : subscribers.get(partition).keySet().toLongArray()) {
            removeSubscriber(partition, key, sender);
        }
    }

    void removeSession(ViewSession session) {
        sessions.remove(session);
    }

    long getSubscriptionCount() {
        return subscriptionCount;
    }

    @Override
    public void onServingChanged(Partition partition) {
        if (!partition.isServed()) {
            sessions.forEach(session -> session.refusePartition(partition.index));
        }
    }
}
