package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.AreaCurve;
import dev.wildhearth.cluster.placement.AreaOverride;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.AreaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The planner's copy of the overrides, indexed by group. It runs ahead of the replicated table, which is correct because
 * the planner is the only writer in its term, and proposals commit in order.
 */
final class GroupTable {
    /** Keeps a complete placement at a few megabytes. */
    private static final int MAX_OVERRIDE_COUNT = 200_000;

    private final Map<AreaId, AreaGroup> groupsByArea = new HashMap<>();

    /** Has keys only for areas that are in a group. */
    private final Map<AreaId, Set<AreaPair>> linksByArea = new HashMap<>();

    /** In the order of their next review. */
    private final SequencedMap<Long, AreaGroup> groupsById = new LinkedHashMap<>();

    private final Set<AreaGroup> assignedGroups = new LinkedHashSet<>();
    private final Set<AreaId> hotAreas = new LinkedHashSet<>();
    private final Set<AreaId> changedAreas = new LinkedHashSet<>();
    private long lastGroupId;

    GroupTable(List<AreaOverride> overrides, long nowNanos) {
        for (AreaOverride override : overrides) {
            AreaGroup group = groupsById.computeIfAbsent(override.groupId(), id -> new AreaGroup(id, override.slot()));
            group.areas.add(override.areaId());
            group.lastHotNanos = nowNanos;
            groupsByArea.put(override.areaId(), group);
            assignWorker(group, override.assignedWorker());
            setHot(override.areaId(), override.isHot());
            lastGroupId = Math.max(lastGroupId, group.id);
        }
        changedAreas.clear();
        // Groups that release 0.2.0 stored have a hash in place of a slot.
        groupsById.values().forEach(this::updateSlot);
    }

    Optional<AreaGroup> findGroup(AreaId area) {
        return Optional.ofNullable(groupsByArea.get(area));
    }

    boolean isWithinGroup(AreaPair link) {
        Optional<AreaGroup> group = findGroup(link.first());
        return group.isPresent() && group.equals(findGroup(link.second()));
    }

    /** Indexes a link between two areas of one group. */
    void addLink(AreaPair link) {
        linksByArea.computeIfAbsent(link.first(), _ -> new LinkedHashSet<>()).add(link);
        linksByArea.computeIfAbsent(link.second(), _ -> new LinkedHashSet<>()).add(link);
    }

    /** Returns the links of {@code area} within its group that satisfy {@code isActive}, and removes the others. */
    Set<AreaPair> retainLinks(AreaId area, Predicate<AreaPair> isActive) {
        Set<AreaPair> links = linksByArea.get(area);
        if (links == null) {
            return Set.of();
        }
        links.removeIf(link -> !isActive.test(link) || !isWithinGroup(link));
        return links;
    }

    /** Returns the group of {@code area}. A new group keeps the area's owner. */
    AreaGroup getOrCreateGroup(AreaId area) {
        return findGroup(area).orElseGet(() -> createGroup(List.of(area)));
    }

    /** Moves {@code areas} to a new group in the slot of the first. */
    AreaGroup createGroup(List<AreaId> areas) {
        var group = new AreaGroup(++lastGroupId, AreaCurve.computeSlot(areas.getFirst()));
        groupsById.put(group.id, group);
        moveAreas(areas, group);
        return group;
    }

    void moveAreas(List<AreaId> areas, AreaGroup target) {
        for (AreaId area : List.copyOf(areas)) {
            removeArea(area);
            target.areas.add(area);
            groupsByArea.put(area, target);
        }
    }

    /** Gives {@code group} the slot of its first area if it has left its slot. An assigned group keeps its gateways. */
    void updateSlot(AreaGroup group) {
        if (group.assignedWorker.isEmpty()
                && group.areas.stream().noneMatch(area -> AreaCurve.computeSlot(area) == group.slot)) {
            group.slot = AreaCurve.computeSlot(group.areas.getFirst());
            changedAreas.addAll(group.areas);
        }
    }

    /** Removes a group that has no effect beyond keeping one cold area in a slot. */
    void removeIfRedundant(AreaGroup group) {
        if (group.areas.size() == 1 && group.assignedWorker.isEmpty() && !hotAreas.contains(group.areas.getFirst())) {
            linksByArea.remove(group.areas.getFirst());
            removeArea(group.areas.getFirst());
        }
    }

    void assignWorker(AreaGroup group, Optional<NodeId> worker) {
        if (!worker.equals(group.assignedWorker)) {
            group.assignedWorker = worker;
            changedAreas.addAll(group.areas);
            if (worker.isPresent()) {
                assignedGroups.add(group);
            } else {
                assignedGroups.remove(group);
            }
        }
    }

    void setHot(AreaId area, boolean isHot) {
        if (isHot ? hotAreas.add(area) : hotAreas.remove(area)) {
            getOrCreateGroup(area);
            changedAreas.add(area);
        }
    }

    List<AreaId> getHotAreas() {
        return List.copyOf(hotAreas);
    }

    List<AreaGroup> getAssignedGroups() {
        return List.copyOf(assignedGroups);
    }

    boolean isFull() {
        return groupsByArea.size() >= MAX_OVERRIDE_COUNT;
    }

    /** Returns the next groups in round-robin order, until they have {@code areaLimit} areas. */
    List<AreaGroup> takeGroupsToReview(int areaLimit) {
        var groups = new ArrayList<AreaGroup>();
        Iterator<AreaGroup> iterator = groupsById.values().iterator();
        for (int areaCount = 0;
                areaCount < areaLimit && iterator.hasNext();
                areaCount += groups.getLast().areas.size()) {
            groups.add(iterator.next());
        }
        groups.forEach(group -> groupsById.putLast(group.id, group));
        return groups;
    }

    /** Returns the changes since the previous call, together with {@code shares}. */
    PlacementChange takeChange(List<PlacementChange.Share> shares) {
        var overrides = new ArrayList<AreaOverride>();
        var removedOverrides = new ArrayList<AreaId>();
        for (AreaId area : changedAreas) {
            findGroup(area)
                    .ifPresentOrElse(
                            group -> overrides.add(createOverride(area, group)), () -> removedOverrides.add(area));
        }
        changedAreas.clear();
        return new PlacementChange(overrides, removedOverrides, shares);
    }

    List<AreaOverride> listOverrides() {
        return groupsByArea.entrySet().stream()
                .map(entry -> createOverride(entry.getKey(), entry.getValue()))
                .toList();
    }

    private AreaOverride createOverride(AreaId area, AreaGroup group) {
        return new AreaOverride(area, group.id, group.slot, group.assignedWorker, hotAreas.contains(area));
    }

    private void removeArea(AreaId area) {
        changedAreas.add(area);
        AreaGroup group = groupsByArea.remove(area);
        if (group != null) {
            group.areas.remove(area);
            if (group.areas.isEmpty()) {
                groupsById.remove(group.id);
                assignedGroups.remove(group);
            }
        }
    }
}
