package dev.wildhearth.lock.planner;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.placement.LoadReport;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Merges groups that edits link, and splits those whose links are idle or whose load is over the cap. */
final class GroupPartitioner {
    private static final int MAX_GROUP_AREAS = 64;
    private static final int MAX_MERGES_PER_PLAN = 512;
    private static final int MAX_REVIEWS_PER_PLAN = 128;
    private static final int MAX_SPLITS_PER_PLAN = 16;
    private static final int MAX_CANDIDATE_LINKS = 50_000;

    /** A link moves a group only if it carries this fraction of that group's edits. */
    private static final double MIN_LINK_FRACTION = 0.005;

    private static final int MIN_DISTANT_LINK_EDITS = 5;

    // A distant link needs this rate, or this fraction of the edits of its less busy area.
    private static final double DISTANT_LINK_EDITS_PER_SECOND = 0.4;
    private static final double DISTANT_LINK_FRACTION = 0.1;

    /** Above this rate, lease handovers could not carry a link's edits, so the load cap does not cut it. */
    private static final double INSEPARABLE_LINK_EDITS_PER_SECOND = 200;

    /** Above this rate, a link displaces less busy areas from a group that has {@link #MAX_GROUP_AREAS}. */
    private static final double BUSY_LINK_EDITS_PER_SECOND = 10;

    private static final double SPLIT_LOAD_FACTOR = 1.25;

    private final GroupTable groups;
    private final LoadStatistics statistics;
    private final int maxGroupEditsPerSecond;

    /** Links between different groups that were reported since the last plan. */
    private final Set<AreaPair> candidateLinks = new LinkedHashSet<>();

    GroupPartitioner(GroupTable groups, LoadStatistics statistics, int maxGroupEditsPerSecond) {
        this.groups = groups;
        this.statistics = statistics;
        this.maxGroupEditsPerSecond = maxGroupEditsPerSecond;
    }

    void recordLink(LoadReport.AreaLink link, int periodMillis, long nowNanos) {
        AreaPair pair = AreaPair.of(link.anchorArea(), link.otherArea());

        statistics.linkRates().addCount(pair, link.editCount(), periodMillis, nowNanos);
        if (!isWithinGroup(pair) && isRecurring(pair, nowNanos) && candidateLinks.size() < MAX_CANDIDATE_LINKS) {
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
            if (!isWithinGroup(link) && tryMerge(link, nowNanos)) {
                mergeCount++;
            }
        }
        candidateLinks.clear();
    }

    /** Reviews the next groups. The busiest component of a split group keeps its worker. */
    void splitGroups(long nowNanos) {
        int splitCount = 0;
        for (AreaGroup group : groups.takeGroupsToReview(MAX_REVIEWS_PER_PLAN)) {
            List<List<AreaId>> components = findComponents(group.areas, nowNanos);
            for (int index = 1; index < components.size() && splitCount < MAX_SPLITS_PER_PLAN; index++) {
                groups.removeIfRedundant(groups.createGroup(components.get(index)));
                splitCount++;
            }
            groups.removeIfRedundant(group);
        }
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

    private boolean isWithinGroup(AreaPair link) {
        return groups.getGroupAreas(link.first()).contains(link.second());
    }

    /** Moves the less busy side of {@code link} to the busier one, unless a limit forbids that. */
    private boolean tryMerge(AreaPair link, long nowNanos) {
        List<AreaId> firstAreas = groups.getGroupAreas(link.first());
        List<AreaId> secondAreas = groups.getGroupAreas(link.second());

        double firstRate = statistics.sumAreaRates(firstAreas, nowNanos);
        double secondRate = statistics.sumAreaRates(secondAreas, nowNanos);
        if (statistics.linkRates().getRate(link, nowNanos) < MIN_LINK_FRACTION * Math.min(firstRate, secondRate)
                || (firstRate + secondRate > maxGroupEditsPerSecond && !isInseparable(link, nowNanos))) {
            return false;
        }
        if (firstAreas.size() + secondAreas.size() > MAX_GROUP_AREAS) {
            return tryMergeBusiestAreas(link, nowNanos);
        }
        if (firstRate >= secondRate) {
            groups.moveAreas(secondAreas, groups.getOrCreateGroup(link.first()));
        } else {
            groups.moveAreas(firstAreas, groups.getOrCreateGroup(link.second()));
        }
        return true;
    }

    /**
     * Joins a busy link whose groups have too many areas for one, as when a crowd enters a dense settlement. The
     * least busy areas are left out.
     */
    private boolean tryMergeBusiestAreas(AreaPair link, long nowNanos) {
        if (statistics.linkRates().getRate(link, nowNanos) < BUSY_LINK_EDITS_PER_SECOND) {
            return false;
        }
        List<AreaId> areas = Stream.of(link.first(), link.second())
                .flatMap(area -> groups.getGroupAreas(area).stream())
                .sorted(Comparator.comparingDouble(
                        area -> -statistics.areaRates().getRate(area, nowNanos)))
                .toList();
        List<AreaId> busiestAreas = areas.subList(0, MAX_GROUP_AREAS);
        if (!busiestAreas.contains(link.first()) || !busiestAreas.contains(link.second())) {
            return false;
        }
        groups.moveAreas(busiestAreas.subList(1, MAX_GROUP_AREAS), groups.getOrCreateGroup(areas.getFirst()));
        groups.removeIfRedundant(groups.createGroup(areas.subList(MAX_GROUP_AREAS, areas.size())));
        return true;
    }

    private boolean isInseparable(AreaPair link, long nowNanos) {
        return statistics.linkRates().getRate(link, nowNanos) >= INSEPARABLE_LINK_EDITS_PER_SECOND;
    }

    /** Kruskal's algorithm with a load cap. Returns the components in descending order of load. */
    private List<List<AreaId>> findComponents(List<AreaId> areas, long nowNanos) {
        Map<AreaId, List<AreaId>> componentsByArea = new LinkedHashMap<>();
        var links = new ArrayList<AreaPair>();
        for (AreaId area : areas) {
            componentsByArea.keySet().stream()
                    .map(otherArea -> AreaPair.of(area, otherArea))
                    .filter(statistics.linkRates()::containsKey)
                    .forEach(links::add);
            componentsByArea.put(area, List.of(area));
        }
        double maxRate = maxGroupEditsPerSecond * SPLIT_LOAD_FACTOR;
        boolean isWithinCap = statistics.sumAreaRates(areas, nowNanos) <= maxRate;
        for (AreaPair link : statistics.sortLinks(links, nowNanos)) {
            List<AreaId> union = new ArrayList<>(requireNonNull(componentsByArea.get(link.first())));
            if (!union.contains(link.second())) {
                union.addAll(requireNonNull(componentsByArea.get(link.second())));
                if (isWithinCap
                        || isInseparable(link, nowNanos)
                        || statistics.sumAreaRates(union, nowNanos) <= maxRate) {
                    union.forEach(area -> componentsByArea.put(area, union));
                }
            }
        }
        return componentsByArea.values().stream()
                .distinct()
                .sorted(Comparator.comparingDouble(component -> -statistics.sumAreaRates(component, nowNanos)))
                .toList();
    }
}
