package dev.wildhearth.chunkstore.view;

import dev.wildhearth.chunkstore.cache.ResourceCache;
import dev.wildhearth.chunkstore.cache.ResourceLoader;
import dev.wildhearth.chunkstore.partition.CacheEntry;
import dev.wildhearth.chunkstore.partition.Partition;
import dev.wildhearth.chunkstore.partition.PartitionTable;
import dev.wildhearth.chunkstore.partition.StoreContext;
import dev.wildhearth.cluster.store.ViewProtocol;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.world.DeltaOutline;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/** Accepts {@link ViewProtocol} connections, and routes each delta to the connections that subscribe to it. */
public final class ViewService implements PartitionTable.Listener {
    /** Deltas and watermarks of all gateways leave in one iteration of the loop, so they share its wake-up. */
    private static final Duration MIN_SEND_INTERVAL = Duration.ofMillis(8);

    /** Limits the messages that a gateway receives from all stores, however many there are. See journal/design/scale.md. */
    private static final Duration SEND_INTERVAL_PER_STORE = Duration.ofNanos(200_000);

    private final Set<ViewSession> sessions = new LinkedHashSet<>();
    private final Pacer sendPacer;

    private final SubscriberTable fullSubscribers;
    private final SubscriberTable blockSubscribers;

    public ViewService(StoreContext context, ResourceCache cache, ResourceLoader loader) {
        fullSubscribers = new SubscriberTable(context.world().partitionCount());
        blockSubscribers = new SubscriberTable(context.world().partitionCount());
        int storeCount = context.node().topology().getNodes(Role.CHUNKSTORE).size();
        long intervalNanos = Math.clamp(
                SEND_INTERVAL_PER_STORE.toNanos() * storeCount,
                MIN_SEND_INTERVAL.toNanos(),
                ViewProtocol.HEARTBEAT_INTERVAL.toNanos() / 2);
        sendPacer = new Pacer(
                        context.getLoop(),
                        Duration.ofNanos(intervalNanos),
                        () -> sessions.forEach(session -> session.sender.sendChanges()))
                .withName("view");
        context.getLoop()
                .scheduleRepeating(
                        ViewProtocol.HEARTBEAT_INTERVAL,
                        () -> sessions.forEach(session -> session.sender.sendHeartbeat()));
        context.partitions().addListener(this);
        context.node().network().listen(ViewProtocol.PROTOCOL, connection -> {
            var session = new ViewSession(context, cache, loader, this, new ViewSender(context, connection, sendPacer));
            sessions.add(session);
            session.sender.sendHeartbeat();
            return session;
        });
    }

    /** Forwards {@code delta}, which {@code entry} has applied at {@code position}. */
    public void publishDelta(CacheEntry entry, DeltaOutline delta, long position) {
        long key = entry.getId().value();
        if (entry.mayHaveFullSubscribers) {
            ViewSender[] senders = fullSubscribers.getSubscribers(entry.partition.index, key);
            entry.mayHaveFullSubscribers = senders.length > 0;
            queueDelta(senders, delta, position);
        }
        if (entry.mayHaveBlockSubscribers && delta.changesBlocks()) {
            ViewSender[] senders = blockSubscribers.getSubscribers(entry.partition.index, key);
            entry.mayHaveBlockSubscribers = senders.length > 0;
            queueDelta(senders, delta, position);
        }
    }

    private static void queueDelta(ViewSender[] senders, DeltaOutline delta, long position) {
        for (ViewSender sender : senders) {
            sender.queueDelta(delta, position);
        }
    }

    public void publishPosition() {
        if (getSubscriptionCount() > 0) {
            sendPacer.requestRun();
        }
    }

    void addSubscriber(CacheEntry entry, ViewSender sender, boolean isBlocksOnly) {
        int partition = entry.partition.index;
        long key = entry.getId().value();
        entry.mayHaveFullSubscribers |= !isBlocksOnly;
        entry.mayHaveBlockSubscribers |= isBlocksOnly;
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

    public long getSubscriptionCount() {
        return fullSubscribers.getSubscriptionCount() + blockSubscribers.getSubscriptionCount();
    }

    @Override
    public void onServingChanged(Partition partition) {
        if (!partition.isServed()) {
            sessions.forEach(session -> session.refusePartition(partition.index));
        }
    }
}
