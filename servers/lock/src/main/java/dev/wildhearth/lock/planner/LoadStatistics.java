package dev.wildhearth.lock.planner;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** Recent edit rates from load reports. A new leader starts without any. */
record LoadStatistics(RateTable<NodeId> workerRates, RateTable<AreaId> areaRates, RateTable<AreaPair> linkRates) {
    private static final double HANDOVER_SECONDS = 0.01;

    /** Above this rate, lease handovers could not carry a link's edits, so the load cap does not cut it. */
    private static final double INSEPARABLE_LINK_EDITS_PER_SECOND = 200;

    LoadStatistics(Duration retention) {
        this(new RateTable<>(retention), new RateTable<>(retention), new RateTable<>(retention));
    }

    double sumAreaRates(Collection<AreaId> areas, long nowNanos) {
        return areaRates.sumRates(areas, nowNanos);
    }

    AreaComponent createComponent(List<AreaId> areas, long nowNanos) {
        return new AreaComponent(new ArrayList<>(areas), sumAreaRates(areas, nowNanos));
    }

    /** Returns whether handovers could not carry {@code link}, or would delay more edits than its less busy area has. */
    boolean isInseparable(AreaPair link, long nowNanos) {
        double lowerAreaRate =
                Math.min(areaRates.getRate(link.first(), nowNanos), areaRates.getRate(link.second(), nowNanos));
        return linkRates.getRate(link, nowNanos) >= INSEPARABLE_LINK_EDITS_PER_SECOND
                || computeLinkWeight(link, nowNanos) >= Math.max(INSEPARABLE_LINK_EDITS_PER_SECOND, lowerAreaRate);
    }

    /** Returns the edits per second that cutting {@code link} delays: its own, and those that arrive during a handover. */
    double computeLinkWeight(AreaPair link, long nowNanos) {
        double areaRate =
                Math.max(areaRates.getRate(link.first(), nowNanos), areaRates.getRate(link.second(), nowNanos));
        return linkRates.getRate(link, nowNanos) * (1 + areaRate * HANDOVER_SECONDS);
    }

    /** Returns {@code links} in descending order of weight. */
    List<AreaPair> sortLinks(Collection<AreaPair> links, long nowNanos) {
        return links.stream()
                .map(link -> Map.entry(link, -computeLinkWeight(link, nowNanos)))
                .sorted(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .toList();
    }
}
