package dev.wildhearth.simulator.fault;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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

    /** Drops what {@code clients} send to the ports of {@code servers}. Connections in the other direction work. */
    public Fault closePorts(List<NodeId> clients, List<NodeId> servers) {
        return filterLinks(
                clients + " -> ports of " + servers,
                listLinks(clients, servers).toList(),
                link -> getNetwork().closePort(link.source(), link.destination()));
    }

    /** Passes only messages of up to {@code maxBytes} between the two sides. */
    public Fault limitMessageSize(List<NodeId> firstSide, List<NodeId> secondSide, int maxBytes) {
        return filterLinks(
                "%s <-> %s maxBytes=%d".formatted(firstSide, secondSide, maxBytes),
                Stream.concat(listLinks(firstSide, secondSide), listLinks(secondSide, firstSide))
                        .toList(),
                link -> getNetwork().limitMessageSize(link.source(), link.destination(), maxBytes));
    }

    private SimulatedNetwork getNetwork() {
        return cluster.getSimulation().getNetwork();
    }

    /** A filtered link still passes some messages, so the checker is told of no outage. */
    private Fault filterLinks(String description, List<Link> links, Consumer<Link> filter) {
        links.forEach(filter);
        return new Fault(
                description,
                () -> links.forEach(link -> getNetwork().removeFilters(link.source(), link.destination())));
    }

    private static Stream<Link> listLinks(List<NodeId> sources, List<NodeId> destinations) {
        return sources.stream()
                .flatMap(source -> destinations.stream()
                        .filter(destination -> !destination.equals(source))
                        .map(destination -> new Link(source, destination)));
    }

    private Fault blockLinks(String description, List<Link> links) {
        for (Link link : links) {
            getNetwork().blockLink(link.source(), link.destination());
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
            getNetwork().unblockLink(link.source(), link.destination());
        }
    }
}
