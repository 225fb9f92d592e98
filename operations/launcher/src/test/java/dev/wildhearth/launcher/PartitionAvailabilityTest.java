package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Reachability;
import dev.wildhearth.runtime.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PartitionAvailabilityTest {
    @Test
    void keepsStoresForOtherReadersWhileOneWorkerLacksThem() {
        var config = new ClusterSpec(3, 3, 2, 2, 3, 7000, false, Map.of()).createConfig(Path.of("cluster.yaml"));
        List<NodeId> stores = config.getNodes(Role.CHUNKSTORE);
        var statuses = new ArrayList<NodeStatus>();
        stores.forEach(store -> statuses.add(createStatus(store, List.of(), stores)));
        statuses.add(createStatus(NodeId.parse("worker-0"), stores.subList(2, 3), stores));
        statuses.add(createStatus(NodeId.parse("worker-1"), stores, stores));
        var availability = new Availability(config, statuses, Optional.empty());

        assertThat(availability.describeBrokenPartitions(Set.of(stores.getFirst())))
                .isEmpty();
        assertThat(availability.describeBrokenPartitions(Set.copyOf(stores.subList(0, 2))))
                .isPresent();
    }

    private static NodeStatus createStatus(NodeId nodeId, List<NodeId> connectedNodes, List<NodeId> stores) {
        return new NodeStatus(
                nodeId,
                OptionalLong.empty(),
                NodeStatus.State.SERVING,
                false,
                List.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                false,
                0,
                List.of(),
                Degradation.NONE,
                Optional.empty(),
                Optional.of(new Reachability(connectedNodes, 0, List.of(stores), List.of(0))));
    }
}
