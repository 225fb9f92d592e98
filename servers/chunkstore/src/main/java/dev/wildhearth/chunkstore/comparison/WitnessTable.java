package dev.wildhearth.chunkstore.comparison;

import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The witnesses that have offered their copies to this store. A witness is a former store of a disputed partition that
 * still has its copy, which may be the only independent one. It repeats its offer, so this table need not be durable.
 */
public final class WitnessTable {
    public static final Duration OFFER_INTERVAL = Duration.ofSeconds(1);

    private static final long OFFER_LIFETIME_NANOS = 5 * OFFER_INTERVAL.toNanos();

    private final EventLoop loop;

    /** By partition and witness: the time of the last offer. */
    private final Map<Integer, Map<NodeId, Long>> offerNanos = new HashMap<>();

    public WitnessTable(EventLoop loop) {
        this.loop = loop;
    }

    public void recordOffer(int partition, NodeId witness) {
        offerNanos.computeIfAbsent(partition, _ -> new TreeMap<>()).put(witness, loop.getMonotonicNanos());
    }

    public List<NodeId> listWitnesses(int partition) {
        return offerNanos.getOrDefault(partition, Map.of()).entrySet().stream()
                .filter(offer -> loop.getMonotonicNanos() - offer.getValue() < OFFER_LIFETIME_NANOS)
                .map(Map.Entry::getKey)
                .toList();
    }
}
