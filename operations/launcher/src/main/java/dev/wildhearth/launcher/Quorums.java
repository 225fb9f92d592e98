package dev.wildhearth.launcher;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The majorities that the lock service and the commit log need. */
public final class Quorums {
    static final List<Role> REPLICA_ROLES = List.of(Role.LOCK, Role.COMMITLOG);
    static final List<Role> STATEFUL_ROLES = List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE);

    private Quorums() {}

    /** Names each zone without which a group would have no majority, once any membership change has finished. */
    public static List<String> listZoneWarnings(Topology topology) {
        var warnings = new ArrayList<String>();
        for (Role role : REPLICA_ROLES) {
            List<NodeId> replicas = topology.getTargetNodes(role);
            replicas.stream()
                    .collect(Collectors.groupingBy(topology::getZone, TreeMap::new, Collectors.toList()))
                    .forEach((zone, zoneReplicas) -> {
                        if (replicas.size() - zoneReplicas.size() < computeMajority(replicas.size())) {
                            warnings.add(
                                    "a majority of a group is in one zone, whose loss stops all edits: role=%s zone=%s ids=%s"
                                            .formatted(role, zone, zoneReplicas));
                        }
                    });
        }
        return warnings;
    }

    /** A group has an odd number of voters. With an even number of listed replicas, one is a replacement. */
    static int computeMajority(int listedCount) {
        return (listedCount + 1) / 2;
    }
}
