package dev.wildhearth.lock.planner;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.AreaId;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;

/** Splits groups whose links are idle or whose load is over the cap. */
final class GroupSplitter {
    private static final int MAX_REVIEWED_AREAS_PER_PLAN = 512;
    private static final int MAX_SPLITS_PER_PLAN = 16;
    private static final double SPLIT_LOAD_FACTOR = 1.25;

    private final GroupTable groups;
    private final LoadStatistics statistics;
    private final int maxGroupEditsPerSecond;

    GroupSplitter(GroupTable groups, LoadStatistics statistics, int maxGroupEditsPerSecond) {
        this.groups = groups;
        this.statistics = statistics;
        this.maxGroupEditsPerSecond = maxGroupEditsPerSecond;
    }

    /** Reviews the next groups. The busiest component of a split group keeps its worker. */
    void splitGroups(long nowNanos) {
        int splitCount = 0;
        for (AreaGroup group : groups.takeGroupsToReview(MAX_REVIEWED_AREAS_PER_PLAN)) {
            List<List<AreaId>> components = findComponents(group.areas, nowNanos);
            for (int index = 1; index < components.size() && splitCount < MAX_SPLITS_PER_PLAN; index++) {
                groups.removeIfRedundant(groups.createGroup(components.get(index)));
                splitCount++;
            }
            groups.updateSlot(group);
            groups.removeIfRedundant(group);
        }
    }

    /** Kruskal's algorithm with a load cap. Returns the components in descending order of load. */
    private List<List<AreaId>> findComponents(List<AreaId> areas, long nowNanos) {
        Map<AreaId, AreaComponent> componentsByArea = new LinkedHashMap<>();
        var links = new LinkedHashSet<AreaPair>();
        for (AreaId area : areas) {
            links.addAll(groups.retainLinks(area, statistics.linkRates()::containsKey));
            componentsByArea.put(area, statistics.createComponent(List.of(area), nowNanos));
        }
        double maxRate = maxGroupEditsPerSecond * SPLIT_LOAD_FACTOR;
        boolean isWithinCap = statistics.sumAreaRates(areas, nowNanos) <= maxRate;
        for (AreaPair link : isWithinCap ? links : statistics.sortLinks(links, nowNanos)) {
            AreaComponent first = requireNonNull(componentsByArea.get(link.first()));
            AreaComponent second = requireNonNull(componentsByArea.get(link.second()));
            if (!first.equals(second)
                    && (first.rate + second.rate <= maxRate || statistics.isInseparable(link, nowNanos))) {
                AreaComponent larger = first.areas.size() >= second.areas.size() ? first : second;
                AreaComponent smaller = larger.equals(first) ? second : first;
                larger.areas.addAll(smaller.areas);
                larger.rate += smaller.rate;
                smaller.areas.forEach(area -> componentsByArea.put(area, larger));
            }
        }
        return componentsByArea.values().stream()
                .distinct()
                .sorted(Comparator.comparingDouble(component -> -component.rate))
                .map(component -> component.areas)
                .toList();
    }
}
