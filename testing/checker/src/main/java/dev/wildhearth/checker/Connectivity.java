package dev.wildhearth.checker;

import dev.wildhearth.checker.format.FaultTimeline;
import dev.wildhearth.checker.format.FaultTimeline.Fault;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Derives from the fault timeline who could not have reached a majority of lock replicas. Only faults that span a whole
 * interval count, because messages can be relayed across a sequence of different faults. Thread-safe.
 */
final class Connectivity {
    /** The bound on the offset between the clocks of the timeline, the bots, the workers and the lock replicas. */
    private static final long CLOCK_TOLERANCE_MILLIS = 50;

    private record Link(String sender, String receiver) {}

    /** Intervals whose ends have the same ranks among {@link #boundaries} are spanned by the same faults. */
    private record Interval(int startRank, int endRank) {}

    private final List<Fault> faults;
    private final long[] boundaries;
    private final Set<String> steppedNodes = new HashSet<>();
    private final Set<String> driftingNodes = new HashSet<>();
    /** A node that was down has a blocked link to itself. */
    private final Map<Interval, Set<Link>> blockedLinks = new ConcurrentHashMap<>();

    Connectivity(List<Fault> faults) {
        this.faults = faults;
        for (Fault fault : faults) {
            if (fault instanceof FaultTimeline.ClockStep step) {
                steppedNodes.add(step.node());
            } else if (fault instanceof FaultTimeline.ClockDrift drift) {
                driftingNodes.add(drift.node());
            }
        }
        boundaries = faults.stream()
                .flatMapToLong(fault -> LongStream.of(fault.startMillis(), fault.endMillis()))
                .sorted()
                .distinct()
                .toArray();
    }

    boolean hasAccurateClock(String node) {
        return !steppedNodes.contains(node) && hasAccurateClockRate(node);
    }

    boolean hasAccurateClockRate(String node) {
        return !driftingNodes.contains(node);
    }

    /** Returns whether {@code node} could not exchange messages with a majority of {@code members} in the interval. */
    boolean isIsolated(String node, List<String> members, long startMillis, long endMillis) {
        Set<Link> links = findBlockedLinks(startMillis - CLOCK_TOLERANCE_MILLIS, endMillis + CLOCK_TOLERANCE_MILLIS);
        if (links.isEmpty() || startMillis > endMillis + CLOCK_TOLERANCE_MILLIS) {
            return false;
        }
        long reachableCount = members.stream()
                .filter(member -> Stream.of(
                                new Link(node, member),
                                new Link(member, node),
                                new Link(member, member),
                                new Link(node, node))
                        .noneMatch(links::contains))
                .count();
        return reachableCount <= members.size() / 2;
    }

    private Set<Link> findBlockedLinks(long startMillis, long endMillis) {
        var interval =
                new Interval(Arrays.binarySearch(boundaries, startMillis), Arrays.binarySearch(boundaries, endMillis));
        return blockedLinks.computeIfAbsent(
                interval,
                _ -> faults.stream()
                        .filter(fault -> fault.startMillis() <= startMillis && endMillis <= fault.endMillis())
                        .flatMap(fault -> switch (fault) {
                            case FaultTimeline.NodeOutage outage -> Stream.of(new Link(outage.node(), outage.node()));
                            case FaultTimeline.LinkOutage outage ->
                                Stream.of(new Link(outage.sender(), outage.receiver()));
                            case FaultTimeline.ClockStep _, FaultTimeline.ClockDrift _ -> Stream.<Link>empty();
                        })
                        .collect(Collectors.toSet()));
    }
}
