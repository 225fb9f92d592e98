package dev.wildhearth.lock.planner;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Recent edit rates from load reports. A new leader starts without any. */
record LoadStatistics(RateTable<NodeId> workerRates, RateTable<AreaId> areaRates, RateTable<AreaPair> linkRates) {
    LoadStatistics(Duration retention) {
        this(new RateTable<>(retention), new RateTable<>(retention), new RateTable<>(retention));
    }

    double sumAreaRates(Collection<AreaId> areas, long nowNanos) {
        return areaRates.sumRates(areas, nowNanos);
    }

    /** Returns {@code links} in descending order of rate. */
    List<AreaPair> sortLinks(Collection<AreaPair> links, long nowNanos) {
        return links.stream()
                .map(link -> Map.entry(link, -linkRates.getRate(link, nowNanos)))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }
}
