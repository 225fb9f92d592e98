package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The former holders that have offered their copies to this store. A former holder is a store that was removed from a disputed partition and
 * still has its copy, which may be the only independent one. It repeats its offer, so this table need not be durable.
 */
public final class FormerHolderTable {
    public static final Duration OFFER_INTERVAL = Duration.ofSeconds(1);

    private static final long OFFER_LIFETIME_NANOS = 5 * OFFER_INTERVAL.toNanos();

    private final EventLoop loop;

    /** By partition and former holder: the time of the last offer. */
    private final Map<Integer, Map<NodeId, Long>> offerNanos = new HashMap<>();

    public FormerHolderTable(EventLoop loop) {
        this.loop = loop;
    }

    public void recordOffer(int partition, NodeId formerHolder) {
        offerNanos.computeIfAbsent(partition, _ -> new TreeMap<>()).put(formerHolder, loop.getMonotonicNanos());
    }

    public List<NodeId> listFormerHolders(int partition) {
        return offerNanos.getOrDefault(partition, Map.of()).entrySet().stream()
                .filter(offer -> loop.getMonotonicNanos() - offer.getValue() < OFFER_LIFETIME_NANOS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
