package dev.wildhearth.runtime.config;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.PriorityQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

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
    private static final Pattern ADDRESS = Pattern.compile("[A-Za-z0-9.:-]+");
    private static final Pattern NODE_RANGE = Pattern.compile("(.+)\\.\\.(\\d{1,4})");

    public HostConfig {
        requireMatch("name", name, NAME);
        requireMatch("zone", zone, NAME);
        requireMatch("address", address, ADDRESS);
        requireMatch("bind_address", bindAddress.isEmpty() ? address : bindAddress, ADDRESS);
        requireMatch("player_address", playerAddress.isEmpty() ? address : playerAddress, ADDRESS);
        nodes = formatRanges(parseRanges(nodes));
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

    private static List<NodeId> parseRanges(List<String> ranges) {
        var nodeIds = new ArrayList<NodeId>();
        for (String range : ranges) {
            Matcher matcher = NODE_RANGE.matcher(range);
            NodeId first = NodeId.parse(matcher.matches() ? matcher.group(1) : range);
            int lastIndex = matcher.matches() ? Integer.parseInt(matcher.group(2)) : first.index();
            if (lastIndex < first.index() || first.role() == Role.ADMIN) {
                throw new IllegalArgumentException("nodes must be server ids or ascending ranges: nodes=" + range);
            }
            IntStream.rangeClosed(first.index(), lastIndex)
                    .forEach(index -> nodeIds.add(new NodeId(first.role(), index)));
        }
        return nodeIds;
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

    private static void requireMatch(String field, String value, Pattern pattern) {
        if (!pattern.matcher(value).matches()) {
            throw new IllegalArgumentException("%s must match %s: %s=%s".formatted(field, pattern, field, value));
        }
    }
}
