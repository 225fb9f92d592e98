package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.lock.LoadReport;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Merges groups that edits link, so that those edits need no handover. */
final class GroupMerger {
    private static final int MAX_GROUP_AREAS = 1024;
    private static final int MAX_CLUSTER_AREAS = 64;
    private static final int MAX_MERGES_PER_PLAN = 512;
    private static final int MAX_CANDIDATE_LINKS = 50_000;

    /** The links between two groups move one only if they carry this fraction of its edits. */
    private static final double MIN_LINK_FRACTION = 0.005;

    private static final int MIN_DISTANT_LINK_EDITS = 5;

    // A distant link needs this rate, or this fraction of the edits of its less busy area.
    private static final double DISTANT_LINK_EDITS_PER_SECOND = 0.4;
    private static final double DISTANT_LINK_FRACTION = 0.1;

    /** From this weight, a link between groups that are too large to merge moves some of their areas. */
    private static final double HEAVY_LINK_WEIGHT = 10;

    private final GroupTable groups;
    private final LoadStatistics statistics;
    private final int maxGroupEditsPerSecond;

    /** Links between different groups that were reported since the last plan. */
    private final Set<AreaPair> candidateLinks = new LinkedHashSet<>();

    /** Caches the rates of groups during one round of merges. */
    private final Map<AreaGroup, Double> groupRates = new HashMap<>();

    /** During one round of merges, the rate of the links between two groups, by the first area of each. */
    private final Map<AreaPair, Double> boundaryRates = new HashMap<>();

    GroupMerger(GroupTable groups, LoadStatistics statistics, int maxGroupEditsPerSecond) {
        this.groups = groups;
        this.statistics = statistics;
        this.maxGroupEditsPerSecond = maxGroupEditsPerSecond;
    }

    void recordLink(LoadReport.AreaLink link, int periodMillis, long nowNanos) {
        AreaPair pair = AreaPair.of(link.anchorArea(), link.otherArea());

        statistics.linkRates().addCount(pair, link.editCount(), periodMillis, nowNanos);
        if (groups.isWithinGroup(pair)) {
            groups.addLink(pair);
        } else if (isRecurring(pair, nowNanos) && candidateLinks.size() < MAX_CANDIDATE_LINKS) {
            candidateLinks.add(pair);
        }
    }

    /** Merges along the busiest links first. */
    void mergeGroups(long nowNanos) {
        int mergeCount = 0;
        for (AreaPair link : statistics.sortLinks(candidateLinks, nowNanos)) {
            if (mergeCount == MAX_MERGES_PER_PLAN || groups.isFull()) {
                break;
            }
            if (!groups.isWithinGroup(link) && tryMerge(link, nowNanos)) {
                groups.addLink(link);
                mergeCount++;
            }
        }
        candidateLinks.clear();
        groupRates.clear();
        boundaryRates.clear();
    }

    /**
     * A single edit is cheaper to serve with one handover. Distant pairs are so many that some repeat by chance, so
     * they must also show a sustained rate.
     */
    private boolean isRecurring(AreaPair link, long nowNanos) {
        long editCount = statistics.linkRates().getTotalCount(link);
        if (link.first().isAdjacentTo(link.second())) {
            return editCount > 1;
        }
        if (editCount < MIN_DISTANT_LINK_EDITS) {
            return false;
        }
        double areaRate = Math.min(
                statistics.areaRates().getMeanRate(link.first(), nowNanos),
                statistics.areaRates().getMeanRate(link.second(), nowNanos));
        return statistics.linkRates().getMeanRate(link, nowNanos)
                >= Math.min(DISTANT_LINK_EDITS_PER_SECOND, DISTANT_LINK_FRACTION * areaRate);
    }

    /** Moves the less busy side of {@code link} to the busier one, unless a limit forbids that. */
    private boolean tryMerge(AreaPair link, long nowNanos) {
        AreaComponent first = getGroupComponent(link.first(), nowNanos);
        AreaComponent second = getGroupComponent(link.second(), nowNanos);
        if (first.rate + second.rate > maxGroupEditsPerSecond
                || first.areas.size() + second.areas.size() > MAX_GROUP_AREAS) {
            double weight = statistics.computeLinkWeight(link, nowNanos);
            if (weight < HEAVY_LINK_WEIGHT) {
                return false;
            }
            first = findCluster(link.first(), weight / 2, nowNanos);
            second = findCluster(link.second(), weight / 2, nowNanos);
            if ((first.rate >= second.rate ? second : first).areas.size() > MAX_CLUSTER_AREAS
                    || (first.rate + second.rate > maxGroupEditsPerSecond
                            && !statistics.isInseparable(link, nowNanos))) {
                return false;
            }
        }
        AreaComponent moved = first.rate >= second.rate ? second : first;
        double boundaryRate = boundaryRates.merge(
                AreaPair.of(first.areas.getFirst(), second.areas.getFirst()),
                statistics.linkRates().getRate(link, nowNanos),
                Double::sum);
        if (boundaryRate < MIN_LINK_FRACTION * moved.rate) {
            return false;
        }
        AreaGroup target = groups.getOrCreateGroup(first.rate >= second.rate ? link.first() : link.second());
        groups.findGroup(moved.areas.getFirst())
                .ifPresent(source -> groupRates.computeIfPresent(source, (_, rate) -> rate - moved.rate));
        groupRates.computeIfPresent(target, (_, rate) -> rate + moved.rate);
        groups.moveAreas(moved.areas, target);
        return true;
    }

    private AreaComponent getGroupComponent(AreaId area, long nowNanos) {
        return groups.findGroup(area)
                .map(group -> new AreaComponent(
                        group.areas,
                        groupRates.computeIfAbsent(group, _ -> statistics.sumAreaRates(group.areas, nowNanos))))
                .orElseGet(() -> statistics.createComponent(List.of(area), nowNanos));
    }

    /**
     * Returns the areas of its group that links of at least {@code minWeight} connect to {@code start}, such as a crowd
     * in a dense settlement. The search stops beyond {@link #MAX_CLUSTER_AREAS}.
     */
    private AreaComponent findCluster(AreaId start, double minWeight, long nowNanos) {
        var areas = new ArrayList<>(List.of(start));
        for (int index = 0; index < areas.size() && areas.size() <= MAX_CLUSTER_AREAS; index++) {
            for (AreaPair link : groups.retainLinks(areas.get(index), statistics.linkRates()::containsKey)) {
                AreaId other = link.first().equals(areas.get(index)) ? link.second() : link.first();
                if (!areas.contains(other) && statistics.computeLinkWeight(link, nowNanos) >= minWeight) {
                    areas.add(other);
                }
            }
        }
        return statistics.createComponent(areas, nowNanos);
    }
}
