package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's configuration. Each list is in ascending order.
 *
 * @param targetVoters the members once the change in progress ends; those that do not vote yet are learners
 * @param retiredVoters every node that has left the group; none of them can return
 */
@Tag(3)
public record Membership(List<NodeId> voters, List<NodeId> targetVoters, List<NodeId> retiredVoters)
        implements Operation {
    /** Returns the voters and learners. */
    public List<NodeId> getMembers() {
        return Stream.concat(voters.stream(), targetVoters.stream())
                .distinct()
                .sorted()
                .toList();
    }
}
