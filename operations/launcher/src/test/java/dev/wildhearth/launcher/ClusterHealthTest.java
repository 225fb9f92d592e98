package dev.wildhearth.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.log.LogStatus;
import dev.wildhearth.cluster.log.PartitionMap;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
    private final Map<String, NodeStatus.State> statesById = new HashMap<>();
    private final Map<String, String> versionsById = new HashMap<>();

    /** The stores from which the log's leader gets no report. */
    private final Set<NodeId> silentStores = new HashSet<>();

    private ClusterConfig config = createConfig(3);

    @Test
    void reportsNothingForHealthyCluster() {
        assertThat(List.of(
                        observeHealth().listSavingFailures(),
                        observeHealth().listReplicationDefects(),
                        observeHealth().listWarnings()))
                .allMatch(List::isEmpty);
    }

    @Test
    void reportsServingStoreWithUnverifiedCopyAsDefect() {
        var store = new NodeStatus(
                NodeId.parse("chunkstore-0"),
                OptionalLong.empty(),
                NodeStatus.State.SERVING,
                false,
                List.of(),
                List.of(),
                Optional.empty(),
                Optional.empty(),
                false,
                2,
                List.of(),
                Degradation.NONE,
                Optional.empty(),
                Optional.empty());

        assertThat(new ClusterHealth(config, List.of(store), Optional.empty()).listReplicationDefects())
                .containsExactly("chunkstore-0 has copies that no comparison has verified yet: copy_count=2");
    }

    @Test
    void reportsFailingMinorityAsDefectAndFailingMajorityAsOutage() {
        statesById.put("commitlog-1", NodeStatus.State.FAILING);
        assertThat(observeHealth().listSavingFailures()).isEmpty();
        assertThat(observeHealth().listReplicationDefects()).containsExactly("commitlog-1 is failing");

        statesById.put("commitlog-2", NodeStatus.State.DOWN);
        assertThat(observeHealth().listSavingFailures())
                .singleElement()
                .asString()
                .contains("commitlog group has no majority", "disk is full", "commitlog-2 is down");
    }

    @Test
    void reportsMissingLeaderFailingWorkerAndStoppedStore() {
        statesById.putAll(Map.of(
                "lock-0",
                NodeStatus.State.DOWN,
                "worker-1",
                NodeStatus.State.FAILING,
                "chunkstore-2",
                NodeStatus.State.DOWN));

        assertThat(observeHealth().listSavingFailures())
                .containsExactly("the lock group has no leader", "worker-1 is failing: disk is full");
        assertThat(observeHealth().listReplicationDefects()).contains("chunkstore-2 is down");
    }

    @Test
    void namesVersionsOfHalfUpgradedCluster() {
        versionsById.put("worker-1", "0.2.0");

        assertThat(observeHealth().listWarnings())
                .singleElement()
                .asString()
                .contains("different versions", "0.2.0=[worker-1]");
    }

    @Test
    void namesZoneWithMajority() {
        config = createConfig(2);

        assertThat(observeHealth().listWarnings()).hasSize(2).allMatch(warning -> warning.contains("zone=zone-0"));
        assertThat(observeHealth().listBrokenQuorums(getHostNodes("local-0"))).hasSize(2);
        assertThat(observeHealth().listBrokenQuorums(getHostNodes("local-1"))).isEmpty();
    }

    @Test
    void countsOnlyServingReplicasTowardsMajority() {
        statesById.put("lock-1", NodeStatus.State.RECOVERING);
        assertThat(observeHealth().listBrokenQuorums(getHostNodes("local-2")))
                .singleElement()
                .asString()
                .contains("role=lock", "zones=[zone-2]", "lock-1 is recovering");

        statesById.put("lock-0", NodeStatus.State.DOWN);
        assertThat(observeHealth().listBrokenQuorums(getHostNodes("local-2"))).isEmpty();
    }

    /** On a starved machine, the election after a leader's stop can outlast the timeout of a replica's problem. */
    @Test
    void keepsRunningMajorityThatDoesNotCommitYet() {
        statesById.putAll(Map.of(
                "lock-0",
                NodeStatus.State.DOWN,
                "lock-1",
                NodeStatus.State.FAILING,
                "lock-2",
                NodeStatus.State.FAILING));

        assertThat(observeHealth().listStopObstacles(getHostNodes("local-2")))
                .singleElement()
                .asString()
                .contains("role=lock");
    }

    @Test
    void ignoresAddedReplicasThatDoNotVoteYet() {
        config = new ClusterSpec(5, 3, 2, 2, 3, 7000, false, Map.of()).createConfig(Path.of("cluster.yaml"));
        List.of("lock-2", "lock-3", "lock-4").forEach(id -> statesById.put(id, NodeStatus.State.DOWN));

        assertThat(observeHealth().listSavingFailures()).isEmpty();
        assertThat(observeHealth().listBrokenQuorums(Set.of(NodeId.parse("lock-1"))))
                .hasSize(1);
    }

    @Test
    void namesReplicaThatRestartedGroupWaitsFor() {
        statesById.putAll(Map.of("lock-1", NodeStatus.State.RECOVERING, "lock-2", NodeStatus.State.DOWN));

        assertThat(observeHealth().listSavingFailures())
                .singleElement()
                .asString()
                .contains("awaited_ids=[lock-2]", "force-rejoin");
    }

    @Test
    void reportsPartitionsWithOneRunningStore() {
        config = createConfigWithStores(6);
        statesById.put("chunkstore-0", NodeStatus.State.DOWN);
        assertThat(observeHealth(createLogStatus(0, 1, 2, 3)).listSavingFailures())
                .isEmpty();

        statesById.put("chunkstore-1", NodeStatus.State.UNREACHABLE);
        assertThat(observeHealth(createLogStatus(0, 1, 2, 3)).listSavingUnknowns())
                .singleElement()
                .asString()
                .contains("may have too few readable copies", "partition_count=2");

        silentStores.add(NodeId.parse("chunkstore-1"));
        assertThat(observeHealth(createLogStatus(0, 1, 2, 3)).listSavingFailures())
                .singleElement()
                .asString()
                .contains("too few readable copies", "partition_count=2", "[chunkstore-0, chunkstore-1]");
    }

    @Test
    void countsOnlyIntactCopiesOfRecoveringStores() {
        statesById.put("chunkstore-0", NodeStatus.State.RECOVERING);
        statesById.put("chunkstore-1", NodeStatus.State.RECOVERING);

        assertThat(observeHealth(createLogStatus(0, 1, 2, 3)).listSavingFailures())
                .isEmpty();
        assertThat(observeHealth(createLogStatus(0, 1, 3)).listSavingFailures())
                .singleElement()
                .asString()
                .contains("too few readable copies", "partition_count=1 first_partition=2");
    }

    /** The log's status lists a copy as intact also while a comparison keeps its store from serving it. */
    @Test
    void countsNoIntactCopyThatItsStoreDoesNotServe() {
        List<NodeStatus> statuses = observeHealth().statuses().stream()
                .map(status -> status.id().role() == Role.CHUNKSTORE
                        ? NodeStatuses.createStoreStatus(status.id(), List.of(0, 1, 3))
                        : status)
                .toList();

        assertThat(new ClusterHealth(config, statuses, Optional.of(createLogStatus(0, 1, 2, 3))).listSavingFailures())
                .singleElement()
                .asString()
                .contains("too few readable copies", "partition_count=1 first_partition=2");
    }

    @Test
    void acceptsOneOfTwoCopies() {
        config = createConfigWithStores(2);
        statesById.put("chunkstore-0", NodeStatus.State.DOWN);

        assertThat(observeHealth(createLogStatus()).listSavingFailures()).isEmpty();
    }

    @Test
    void warnsOfSeveralUnavailableStoresWithoutPartitionMap() {
        config = createConfigWithStores(6);
        statesById.put("chunkstore-0", NodeStatus.State.DOWN);
        assertThat(observeHealth().listWarnings()).isEmpty();

        statesById.put("chunkstore-1", NodeStatus.State.DOWN);
        assertThat(observeHealth().listWarnings()).singleElement().asString().contains("[chunkstore-0, chunkstore-1]");
    }

    /** Returns the status of four partitions, in which every store reports {@code intactPartitions}. */
    private LogStatus createLogStatus(Integer... intactPartitions) {
        List<LogStatus.Store> stores = config.getNodes(Role.CHUNKSTORE).stream()
                .map(store ->
                        new LogStatus.Store(store, !silentStores.contains(store), 0, 0, 0, List.of(intactPartitions)))
                .toList();
        return new LogStatus(
                0,
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                PartitionMap.createInitial(config, 4),
                stores,
                List.of(),
                Optional.empty());
    }

    private ClusterHealth observeHealth(LogStatus logStatus) {
        return new ClusterHealth(config, observeHealth().statuses(), Optional.of(logStatus));
    }

    private static ClusterConfig createConfigWithStores(int storeCount) {
        return new ClusterSpec(3, storeCount, 2, 2, 3, 7000, false, Map.of()).createConfig(Path.of("cluster.yaml"));
    }

    private Set<NodeId> getHostNodes(String name) {
        return Set.copyOf(config.getHost(name).getNodeIds());
    }

    private ClusterHealth observeHealth() {
        return new ClusterHealth(
                config,
                config.getAllNodes().stream()
                        .map(nodeId -> NodeStatuses.createStatus(
                                nodeId,
                                statesById.getOrDefault(nodeId.toString(), NodeStatus.State.SERVING),
                                versionsById.getOrDefault(nodeId.toString(), "0.1.0"),
                                false,
                                3))
                        .toList(),
                Optional.empty());
    }

    private static ClusterConfig createConfig(int zoneCount) {
        return new ClusterSpec(3, 3, 2, 2, zoneCount, 7000, false, Map.of()).createConfig(Path.of("cluster.yaml"));
    }
}
