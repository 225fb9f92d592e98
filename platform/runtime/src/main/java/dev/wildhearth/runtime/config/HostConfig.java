package dev.wildhearth.runtime.config;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One entry of {@code hosts} in the cluster file.
 *
 * @param address the IP address or DNS name at which other nodes reach this host
 * @param bindAddress the local interface to listen on; empty for {@code address}
 * @param playerAddress the address at which players reach this host's gateways; empty for {@code address}
 * @param nodes node ids, or inclusive ranges such as {@code worker-0..3}
 */
public record HostConfig(
        String name, String address, String bindAddress, String playerAddress, String zone, List<String> nodes) {
    private static final Pattern NAME = Pattern.compile("\\w[\\w.-]*");
    private static final Pattern NODE_RANGE = Pattern.compile("(.+)\\.\\.(\\d{1,4})");

    public HostConfig {
        requireName("name", name);
        requireName("zone", zone);
        List<NodeId> nodeIds = parseRanges(nodes);
        nodes = formatRanges(nodeIds);
        HostAddresses.requireValidCharacters("address", address);
        if (!nodeIds.isEmpty()) {
            HostAddresses.requireValidSyntax("address", address);
        }
        if (!bindAddress.isEmpty()) {
            HostAddresses.requireBindable("bind_address", bindAddress);
        }
        if (!playerAddress.isEmpty()) {
            HostAddresses.requireValidCharacters("player_address", playerAddress);
            if (nodeIds.stream().anyMatch(nodeId -> nodeId.role() == Role.GATEWAY)) {
                HostAddresses.requireValidSyntax("player_address", playerAddress);
            }
        }
    }

    public List<NodeId> getNodeIds() {
        return parseRanges(nodes);
    }

    public HostConfig withNodes(Collection<NodeId> nodeIds) {
        return new HostConfig(name, address, bindAddress, playerAddress, zone, formatRanges(nodeIds));
    }

    public String getEffectiveBindAddress() {
        return bindAddress.isEmpty() ? address : bindAddress;
    }

    public String getEffectivePlayerAddress() {
        return playerAddress.isEmpty() ? address : playerAddress;
    }

    /** A {@code player_address} may be a proxy's, so it does not select an interface. */
    public boolean acceptsPlayersOnAllInterfaces() {
        return !playerAddress.isEmpty() || getEffectiveBindAddress().equals("0.0.0.0");
    }

    /** Refuses the first duplicate, so repeated ranges cannot fill the heap. */
    private static List<NodeId> parseRanges(List<String> ranges) {
        var nodeIds = new LinkedHashSet<NodeId>();
        for (String range : ranges) {
            Matcher matcher = NODE_RANGE.matcher(range);
            NodeId first = parseNodeId(matcher.matches() ? matcher.group(1) : range);
            int lastIndex = matcher.matches() ? Integer.parseInt(matcher.group(2)) : first.index();
            if (lastIndex < first.index() || first.role() == Role.ADMIN) {
                throw new IllegalArgumentException("nodes must be server ids or ascending ranges: nodes=" + range);
            }
            for (int index = first.index(); index <= lastIndex; index++) {
                var nodeId = new NodeId(first.role(), index);
                if (!nodeIds.add(nodeId)) {
                    throw new IllegalArgumentException("duplicate node: nodes=" + nodeId);
                }
            }
        }
        return List.copyOf(nodeIds);
    }

    private static NodeId parseNodeId(String text) {
        try {
            return NodeId.parse(text);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "nodes must be ids such as worker-3, or ranges such as worker-0..3: id=" + text, e);
        }
    }

    private static List<String> formatRanges(Collection<NodeId> nodeIds) {
        var ranges = new ArrayList<String>();
        var remainingIds = new PriorityQueue<>(nodeIds);
        while (!remainingIds.isEmpty()) {
            NodeId first = remainingIds.remove();
            int lastIndex = first.index();
            while (new NodeId(first.role(), lastIndex + 1).equals(remainingIds.peek())) {
                lastIndex = remainingIds.remove().index();
            }
            ranges.add(lastIndex == first.index() ? first.toString() : first + ".." + lastIndex);
        }
        return List.copyOf(ranges);
    }

    private static void requireName(String field, String value) {
        if (!NAME.matcher(value).matches()) {
            throw new IllegalArgumentException(
                    "%s must consist of ASCII letters, digits and underscores, with dots or hyphens after the first character: %s=%s"
                            .formatted(field, field, value));
        }
    }
}
