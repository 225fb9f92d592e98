package dev.wildhearth.consensus.storage;

import dev.wildhearth.codec.Tag;
import dev.wildhearth.runtime.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's configuration. Each list is in ascending order.
 *
 * @param targetVoters the voters once the replacement in progress ends; those that do not vote yet are learners
 * @param retiredVoters every former voter; a cluster file that lists one is out of date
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
