package dev.wildhearth.chunkstore.view;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The subscriptions that have had their first event, by partition and resource id. */
final class SubscriberTable {
    private static final ViewSender[] NO_SUBSCRIBERS = new ViewSender[0];

    private final List<Long2ObjectOpenHashMap<ViewSender[]>> subscribers;
    private long subscriptionCount;

    SubscriberTable(int partitionCount) {
        subscribers = Stream.generate(() -> new Long2ObjectOpenHashMap<ViewSender[]>())
                .limit(partitionCount)
                .toList();
    }

    ViewSender[] getSubscribers(int partition, long key) {
        return subscriptionCount == 0
                ? NO_SUBSCRIBERS
                : subscribers.get(partition).getOrDefault(key, NO_SUBSCRIBERS);
    }

    void addSubscriber(int partition, long key, ViewSender sender) {
        ViewSender[] senders = getSubscribers(partition, key);
        if (!Arrays.asList(senders).contains(sender)) {
            ViewSender[] newSenders = Arrays.copyOf(senders, senders.length + 1);
            newSenders[senders.length] = sender;
            putSubscribers(partition, key, newSenders);
            subscriptionCount++;
        }
    }

    void removeSubscriber(int partition, long key, ViewSender sender) {
        ViewSender[] senders = getSubscribers(partition, key);
        int index = Arrays.asList(senders).indexOf(sender);
        if (index < 0) {
            return;
        }
        subscriptionCount--;
        if (senders.length == 1) {
            subscribers.get(partition).remove(key);
        } else {
            senders[index] = senders[senders.length - 1];
            putSubscribers(partition, key, Arrays.copyOf(senders, senders.length - 1));
        }
    }

    void removeFromPartition(int partition, ViewSender sender) {
        for (long key : subscribers.get(partition).keySet().toLongArray()) {
            removeSubscriber(partition, key, sender);
        }
    }

    long getSubscriptionCount() {
        return subscriptionCount;
    }

    private void putSubscribers(int partition, long key, ViewSender[] senders) {
        subscribers.get(partition).put(key, senders.length == 1 ? senders[0].singleton : senders);
    }
}
