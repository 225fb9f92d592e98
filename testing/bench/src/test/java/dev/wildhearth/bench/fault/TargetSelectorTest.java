package dev.wildhearth.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.bench.scenario.Fault;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TargetSelectorTest implements TargetSelector.ClusterView {
    private final Topology topology =
            new ClusterSpec(3, 3, 6, 1, 3, 20_000, false, Map.of()).createConfig(Path.of("cluster.yaml"));
    private final TargetSelector selector = new TargetSelector(this, new SplittableRandom(1));

    @Test
    void selectsTheLeaderOrTheHighestLoadInEachRole() {
        assertThat(selectNodes(Fault.Selection.LEADER, 1, Role.COMMITLOG, Role.CHUNKSTORE))
                .containsExactly("commitlog-1", "chunkstore-2");
        assertThat(selectNodes(Fault.Selection.PREVIOUS_TARGET, 9, Role.CHUNKSTORE))
                .containsExactly("chunkstore-2");
    }

    @Test
    void skipsStoppedNodes() {
        assertThat(selectNodes(Fault.Selection.HIGHEST_LOAD, 2, Role.WORKER)).containsExactly("worker-3", "worker-4");
    }

    @Test
    void selectsEveryNodeOfOneZone() {
        assertThat(selectNodes(Fault.Selection.ZONE_OF_LOCK_LEADER, 9, Role.LOCK, Role.WORKER))
                .containsExactly("lock-1", "worker-1", "worker-4");
        assertThat(selectNodes(Fault.Selection.RANDOM_ZONE, 9, Role.LOCK, Role.WORKER).stream()
                        .map(NodeId::parse)
                        .collect(Collectors.groupingBy(topology::getZone, Collectors.counting()))
                        .values())
                .containsExactly(3L);
    }

    @Test
    void selectsEveryStoreOfOnePartition() {
        assertThat(selectNodes(Fault.Selection.STORES_OF_PARTITION, 9, Role.LOCK, Role.CHUNKSTORE))
                .containsExactly("chunkstore-0", "chunkstore-2");
    }

    @Override
    public List<List<NodeId>> fetchStoresByPartition() {
        return List.of(List.of(NodeId.parse("chunkstore-2"), NodeId.parse("chunkstore-0")));
    }

    @Override
    public Topology getTopology() {
        return topology;
    }

    @Override
    public boolean isStopped(NodeId nodeId) {
        return nodeId.index() == 5;
    }

    @Override
    public NodeId awaitLeader(Role role) {
        return new NodeId(role, 1);
    }

    @Override
    public double getLoad(NodeId nodeId) {
        return nodeId.index();
    }

    private List<String> selectNodes(Fault.Selection selection, int count, Role... roles) {
        return selector.selectNodes(new Fault.Target(List.of(roles), count, selection)).stream()
                .map(NodeId::toString)
                .toList();
    }
}
