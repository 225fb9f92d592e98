package dev.wildhearth.simulator.fault;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Blocks links, and records their outages for the checker. */
public final class LinkFaults {
    private record Link(NodeId source, NodeId destination) {}

    private final SimulatedCluster cluster;
    private final Map<Link, Long> startMillisByLink = new HashMap<>();

    public LinkFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public Fault blockOneWay(List<NodeId> sources, List<NodeId> destinations) {
        return blockLinks(
                sources + " -> " + destinations,
                listLinks(sources, destinations).toList());
    }

    public Fault blockBothWays(List<NodeId> firstSide, List<NodeId> secondSide) {
        return blockLinks(
                firstSide + " <-> " + secondSide,
                Stream.concat(listLinks(firstSide, secondSide), listLinks(secondSide, firstSide))
                        .toList());
    }

    private static Stream<Link> listLinks(List<NodeId> sources, List<NodeId> destinations) {
        return sources.stream()
                .flatMap(source -> destinations.stream()
                        .filter(destination -> !destination.equals(source))
                        .map(destination -> new Link(source, destination)));
    }

    private Fault blockLinks(String description, List<Link> links) {
        for (Link link : links) {
            cluster.getSimulation().getNetwork().blockLink(link.source(), link.destination());
            startMillisByLink.putIfAbsent(link, cluster.getClockMillis());
        }
        return new Fault(description, () -> links.forEach(this::unblockLink));
    }

    private void unblockLink(Link link) {
        Long startMillis = startMillisByLink.remove(link);
        if (startMillis != null) {
            cluster.getTimeline()
                    .addLinkOutage(
                            link.source().toString(),
                            link.destination().toString(),
                            startMillis,
                            cluster.getClockMillis());
            cluster.getSimulation().getNetwork().unblockLink(link.source(), link.destination());
        }
    }
}
