package dev.wildhearth.lock.planner;

import dev.wildhearth.cluster.placement.Region;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Regions and their nodes' loads during one step of a {@link RegionBalancer}. */
final class RegionLayout {
    /** A neighbor is preferred to a new region if it can take this fraction of the load that is to move. */
    private static final double MIN_NEIGHBOR_FRACTION = 0.5;

    /** One end of the keys from {@code startKey} to {@code endKey - 1}, and the node that is to get some of them. */
    private record Transfer(long startKey, long endKey, boolean isFromStart, int receiver) {}

    private final NavigableMap<Long, Integer> homes = new TreeMap<>();
    private final LoadProfile profile;
    private final double fairLoad;
    private final Map<Integer, Double> loads = new TreeMap<>();
    /** A home that is not among these is being removed, and its fair load is 0. */
    private final Set<Integer> members = new TreeSet<>();
    /** The donors that have nothing to give. */
    private final Set<Integer> exhaustedNodes = new HashSet<>();

    RegionLayout(List<Region> regions, LoadProfile profile, double fairLoad) {
        this.profile = profile;
        this.fairLoad = fairLoad;
        regions.forEach(region -> homes.put(region.startKey(), region.nodeIndex()));
        homes.forEach((startKey, node) -> loads.merge(node, sumRegionLoad(startKey), Double::sum));
    }

    void addNode(int node, double baseLoad) {
        members.add(node);
        loads.merge(node, baseLoad, Double::sum);
    }

    boolean hasRemovedNode() {
        return !members.containsAll(homes.values());
    }

    double getMaxDeficit() {
        return -getExcess(findLightestMember());
    }

    double sumExcess() {
        return loads.keySet().stream()
                .mapToDouble(node -> Math.max(0, getExcess(node)))
                .sum();
    }

    /** Returns the node with the largest excess, among those above {@code minExcess} and those being removed. */
    Optional<Integer> findDonor(double minExcess) {
        return loads.keySet().stream()
                .filter(node ->
                        !exhaustedNodes.contains(node) && (getExcess(node) > minExcess || !members.contains(node)))
                .max(Comparator.comparingDouble(this::getExcess));
    }

    /** Moves as much of the excess of {@code donor} as one node can take, and returns the moved load. */
    double moveExcess(int donor) {
        return members.contains(donor) ? moveLoad(donor, getExcess(donor)) : removeRegion(donor);
    }

    /** Evens out {@code donor} and the lightest member, and returns the moved load. */
    double shareLoad(int donor) {
        return moveLoad(donor, (getExcess(donor) + getMaxDeficit()) / 2);
    }

    /** Gives the lightest region to its predecessor if there are more than {@code maxCount}. */
    void limitRegionCount(int maxCount) {
        if (homes.size() > maxCount) {
            long startKey =
                    Collections.min(homes.tailMap(0L, false).keySet(), Comparator.comparingDouble(this::sumRegionLoad));
            assignRange(
                    startKey, getEndKey(startKey), homes.lowerEntry(startKey).getValue());
        }
    }

    List<Region> toRegions() {
        return homes.entrySet().stream()
                .map(home -> new Region(home.getKey(), home.getValue()))
                .toList();
    }

    /** Gives away a part of one region of {@code donor}, or all of it if it has no part that fits the receiver. */
    private double removeRegion(int donor) {
        List<Long> startKeys = listRegions(donor);
        if (startKeys.isEmpty()) {
            exhaustedNodes.add(donor);
            return 0;
        }
        long startKey = startKeys.getFirst();
        long endKey = getEndKey(startKey);
        long cutKey = profile.findCut(startKey, endKey, getMaxDeficit());
        return assignRange(startKey, cutKey == startKey ? endKey : cutKey, findLightestMember());
    }

    private double moveLoad(int donor, double load) {
        for (Transfer transfer : listTransfers(donor, Math.min(load, getMaxDeficit()))) {
            double requestedLoad = Math.min(load, -getExcess(transfer.receiver()));
            long startKey = transfer.startKey();
            long endKey = transfer.endKey();
            if (transfer.isFromStart()) {
                endKey = profile.findCut(startKey, endKey, requestedLoad);
            } else {
                startKey = profile.findCut(startKey, endKey, profile.sumLoad(startKey, endKey) - requestedLoad);
            }
            double movedLoad = profile.sumLoad(startKey, endKey);
            // Each move reduces the sum of the squared loads, so the steps end.
            if (movedLoad > 0 && movedLoad + 1 < getExcess(donor) - getExcess(transfer.receiver())) {
                return assignRange(startKey, endKey, transfer.receiver());
            }
        }
        exhaustedNodes.add(donor);
        return 0;
    }

    /** Lists the transfers that extend a neighbor, and then those to the lightest member, from the lightest region. */
    private List<Transfer> listTransfers(int donor, double load) {
        var extensions = new ArrayList<Transfer>();
        var others = new ArrayList<Transfer>();
        int lightestMember = findLightestMember();
        for (long startKey : listRegions(donor)) {
            long endKey = getEndKey(startKey);
            if (startKey > 0) {
                extensions.add(new Transfer(
                        startKey, endKey, true, homes.lowerEntry(startKey).getValue()));
            }
            if (endKey < Long.MAX_VALUE) {
                extensions.add(new Transfer(startKey, endKey, false, getHome(endKey)));
            }
            others.add(new Transfer(startKey, endKey, false, lightestMember));
            others.add(new Transfer(startKey, endKey, true, lightestMember));
        }
        Stream<Transfer> usefulExtensions = extensions.stream()
                .filter(transfer -> members.contains(transfer.receiver())
                        && -getExcess(transfer.receiver()) >= MIN_NEIGHBOR_FRACTION * load)
                .sorted(Comparator.comparingDouble(transfer -> getExcess(transfer.receiver())));
        return Stream.concat(usefulExtensions, others.stream()).toList();
    }

    /** Returns the start keys of the regions of {@code node}, in ascending order of load. */
    private List<Long> listRegions(int node) {
        return homes.entrySet().stream()
                .filter(home -> home.getValue() == node)
                .map(Map.Entry::getKey)
                .sorted(Comparator.comparingDouble(this::sumRegionLoad))
                .toList();
    }

    /** Gives a part of one region to {@code receiver}, and returns its load. */
    private double assignRange(long startKey, long endKey, int receiver) {
        int donor = getHome(startKey);
        if (endKey < Long.MAX_VALUE) {
            homes.putIfAbsent(endKey, donor);
            homes.remove(endKey, receiver);
        }
        homes.remove(startKey);
        if (startKey == 0 || getHome(startKey) != receiver) {
            homes.put(startKey, receiver);
        }
        double load = profile.sumLoad(startKey, endKey);
        loads.merge(donor, -load, Double::sum);
        loads.merge(receiver, load, Double::sum);
        return load;
    }

    private int findLightestMember() {
        return Collections.min(members, Comparator.comparingDouble(this::getExcess));
    }

    private double getExcess(int node) {
        return loads.getOrDefault(node, 0.0) - (members.contains(node) ? fairLoad : 0);
    }

    private int getHome(long key) {
        return homes.floorEntry(key).getValue();
    }

    private long getEndKey(long startKey) {
        return Objects.requireNonNullElse(homes.higherKey(startKey), Long.MAX_VALUE);
    }

    private double sumRegionLoad(long startKey) {
        return profile.sumLoad(startKey, getEndKey(startKey));
    }
}
