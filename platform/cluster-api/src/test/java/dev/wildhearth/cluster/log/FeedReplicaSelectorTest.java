package dev.wildhearth.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedReplicaSelectorTest {
    private static final List<NodeId> REPLICAS = IntStream.range(0, 3)
            .mapToObj(index -> new NodeId(Role.COMMITLOG, index))
            .toList();

    /** Replica 0 is cut off from its group. The standby refuses the feed, which then returns to replica 0. */
    @Test
    void skipsFollowerThatRefusesTheFeed() {
        var standby = new NodeId(Role.COMMITLOG, 3);
        var selector = new FeedReplicaSelector(1, new SlowNodes());
        NodeId replica = REPLICAS.getFirst();
        for (long position = 100; position < 140; position++) {
            NodeId selected = selector.selectReplica(
                    replica,
                    replica.index() == 0 ? 0 : position,
                    REPLICAS.getLast(),
                    List.of(REPLICAS.get(0), REPLICAS.get(1), standby));
            replica = selected.equals(standby) ? REPLICAS.getFirst() : selected;
            selector.recordLeaderPosition(position);
        }
        assertThat(replica).isEqualTo(REPLICAS.get(1));
    }

    /** Replica 2 leads. The followers advance at its rate, each a number of checks behind. */
    @ParameterizedTest
    @CsvSource({"0, 1, 0, 0", "0, 5, 0, 1", "0, 5, 5, 0", "1, 5, 5, 1", "0, 30, 5, 1", "0, 30, 30, 2"})
    void settlesOnTheLeaderOnlyIfEveryFollowerIsFarBehind(
            int storeIndex, int firstLag, int secondLag, int expectedIndex) {
        var selector = new FeedReplicaSelector(storeIndex, new SlowNodes());
        int[] lags = {firstLag, secondLag, 0};
        var selectedReplicas = new ArrayList<>(List.of(REPLICAS.getFirst()));

        for (long position = 100; position < 140; position++) {
            NodeId replica = selectedReplicas.getLast();
            selectedReplicas.add(selector.selectReplica(
                    replica, position - lags[replica.index()], REPLICAS.getLast(), REPLICAS.subList(0, 2)));
            selector.recordLeaderPosition(position);
        }

        assertThat(selectedReplicas.subList(20, 40)).containsOnly(REPLICAS.get(expectedIndex));
    }
}
