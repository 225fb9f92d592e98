package dev.wildhearth.runtime;

import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's permanent name, written as {@code worker-3}. */
public record NodeId(Role role, int index) implements Comparable<NodeId> {
    private static final Pattern FORMAT = Pattern.compile("([a-z]+)-(\\d{1,6})", Pattern.CASE_INSENSITIVE);
    private static final Comparator<NodeId> ORDER =
            Comparator.comparing(NodeId::role).thenComparingInt(NodeId::index);

    public static NodeId parse(String text) {
        Matcher matcher = FORMAT.matcher(text);
        if (matcher.matches()) {
            for (Role role : Role.values()) {
                if (role.name().equalsIgnoreCase(matcher.group(1))) {
                    return new NodeId(role, Integer.parseInt(matcher.group(2)));
                }
            }
        }
        throw new IllegalArgumentException("node id must be ROLE-INDEX, such as worker-3: id=" + text);
    }

    @Override
    public int compareTo(NodeId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return role + "-" + index;
    }
}
