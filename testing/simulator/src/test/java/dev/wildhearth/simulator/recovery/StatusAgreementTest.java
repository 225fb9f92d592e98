package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.chunkstore.storage.MemoryRowStore;
import dev.wildhearth.launcher.ClusterHealth;
import dev.wildhearth.launcher.NodeStatus;
import dev.wildhearth.runtime.Degradation;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.TestCluster;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.Fault;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Under lasting faults of links, ports and packet sizes, compares the answers of `cluster status` and of the restart's guard
 * with a probe that logs in and edits every partition. All durations are simulated.
 */
class StatusAgreementTest {
    private static final List<Role> SERVER_ROLES =
            List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY);
    private static final Duration DETECTION_TIME = Duration.ofSeconds(15);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(20);

    private final List<Fault> faults = new ArrayList<>();

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("status.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("status.seedCount", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void statusAgreesWithProbeAndNoAdmittedRestartStopsIt(long seed) {
        try (var cluster = new TestCluster(new Simulation(seed), SimulationSettings.DEFAULTS, ServerAssembly::new)) {
            Choices choices = cluster.servers.getChoices();
            var probe = new PartitionProbe(cluster);
            for (int count = 1 + choices.random().nextInt(2); count > 0; count--) {
                faults.add(injectFault(cluster, choices));
            }
            // Only traffic shows how far a store or a follower is behind.
            var _ = probe.findFailingPartitions(Duration.ofSeconds(1), 1);
            cluster.simulation.runFor(DETECTION_TIME);

            Set<Integer> failingPartitions = assertStatusAgrees(cluster, probe, choices);

            if (failingPartitions.isEmpty()) {
                findRestartableNode(cluster, choices).ifPresent(node -> {
                    node.stopProcess();
                    cluster.runMillis(4000);
                    assertThat(probe.findFailingPartitions(PROBE_TIMEOUT, 1))
                            .as("stoppedId=%s %s", node, describeCluster(cluster))
                            .isEmpty();
                    node.ensureRunning();
                    assertThat(probe.findFailingPartitions(PROBE_TIMEOUT, 1))
                            .as("restartedId=%s %s", node, describeCluster(cluster))
                            .isEmpty();
                });
            }
        }
    }

    @Test
    void namesStoresThatAreCutOffFromLogAndKeepsTheirPeers() {
        try (var cluster = new TestCluster()) {
            List<NodeId> stores = cluster.listInitialStores(ResourceId.ofPlayer(1));
            List<NodeId> logIds = cluster.servers.getNodeIds(Role.COMMITLOG);

            cluster.links.closePorts(stores.subList(0, 1), logIds);
            cluster.simulation.runFor(DETECTION_TIME);
            assertThat(observeHealth(cluster, Set.of()).listSavingFailures()).isEmpty();
            assertThat(observeHealth(cluster, Set.of()).listRestartObstacles(stores.getLast()))
                    .isNotEmpty();

            cluster.links.closePorts(stores.subList(1, 2), logIds);
            cluster.simulation.runFor(DETECTION_TIME);
            assertThat(String.join("\n", observeHealth(cluster, Set.of()).listSavingFailures()))
                    .contains(
                            "too few readable copies",
                            stores.get(0).toString(),
                            stores.get(1).toString());
        }
    }

    @Test
    void namesStoresThatNoWorkerOrGatewayReaches() {
        try (var cluster = new TestCluster()) {
            List<NodeId> stores = cluster.servers.getNodeIds(Role.CHUNKSTORE).subList(1, 3);

            cluster.links.closePorts(listNodeIds(cluster, List.of(Role.WORKER, Role.GATEWAY)), stores);
            cluster.simulation.runFor(DETECTION_TIME);

            assertThat(String.join("\n", observeHealth(cluster, Set.of()).listSavingFailures()))
                    .contains("too few readable copies", "store_ids=" + stores);
        }
    }

    @Test
    void keepsLeaderWhoseFollowersDoNotReachEachOther() {
        try (var cluster = new TestCluster()) {
            NodeId leaderId = cluster.findLeader(Role.LOCK).getId();
            List<NodeId> followers = new ArrayList<>(cluster.servers.getNodeIds(Role.LOCK));
            followers.remove(leaderId);
            assertThat(observeHealth(cluster, Set.of()).listRestartObstacles(leaderId))
                    .isEmpty();

            cluster.links.limitMessageSize(followers.subList(0, 1), followers.subList(1, 2), 1400);
            cluster.simulation.runFor(DETECTION_TIME);

            ClusterHealth health = observeHealth(cluster, Set.of());
            assertThat(health.listRestartObstacles(leaderId))
                    .singleElement()
                    .asString()
                    .contains("missing_links");
            assertThat(health.listWarnings()).singleElement().asString().contains("do not reach each other");
            assertThat(health.listRestartObstacles(followers.getFirst())).isEmpty();
        }
    }

    @Test
    void keepsOnlyWorkerAndGatewayThatReachEachOther() {
        try (var cluster = new TestCluster()) {
            List<NodeId> workers = cluster.servers.getNodeIds(Role.WORKER);
            List<NodeId> gateways = cluster.servers.getNodeIds(Role.GATEWAY);

            cluster.links.closePorts(gateways, workers.subList(1, workers.size()));
            cluster.links.closePorts(gateways.subList(1, gateways.size()), workers);
            cluster.simulation.runFor(DETECTION_TIME);

            ClusterHealth health = observeHealth(cluster, Set.of());
            assertThat(listNodeIds(cluster, List.of(Role.WORKER, Role.GATEWAY)))
                    .filteredOn(nodeId -> !health.listRestartObstacles(nodeId).isEmpty())
                    .containsExactly(workers.getFirst(), gateways.getFirst());
            assertThat(listNodeIds(cluster, List.of(Role.WORKER, Role.GATEWAY)))
                    .filteredOn(
                            nodeId -> !health.listStopObstacles(Set.of(nodeId)).isEmpty())
                    .containsExactly(workers.getFirst(), gateways.getFirst());
        }
    }

    @Test
    void claimsNoOutageAndAdmitsNoStopWithoutOtherZonesAnswers() {
        try (var cluster = new TestCluster()) {
            Topology topology = cluster.simulation.getTopology();
            cluster.simulation.runFor(DETECTION_TIME);
            for (NodeId replica : cluster.servers.getNodeIds(Role.LOCK)) {
                Map<Boolean, Set<NodeId>> idsByIsLocal = listNodeIds(cluster, SERVER_ROLES).stream()
                        .collect(Collectors.partitioningBy(
                                nodeId -> topology.getZone(nodeId).equals(topology.getZone(replica)),
                                Collectors.toSet()));

                ClusterHealth health = observeHealth(cluster, idsByIsLocal.get(false));

                assertThat(health.listSavingFailures()).isEmpty();
                assertThat(health.listSavingUnknowns()).isNotEmpty();
                assertThat(health.listStopObstacles(idsByIsLocal.get(true))).isNotEmpty();
                assertThat(observeHealth(cluster, Set.of()).listStopObstacles(idsByIsLocal.get(true)))
                        .isEmpty();
            }
        }
    }

    /** The store serves its new copies before it has compared them, and readers cannot use them until then. */
    @Test
    void rebuiltStoreIsNotReadyAndKeepsItsPeersUntilItsCopiesVote() {
        try (var cluster = new TestCluster()) {
            assertThat(new PartitionProbe(cluster).findFailingPartitions(PROBE_TIMEOUT, 1))
                    .isEmpty();
            cluster.simulation.runFor(DETECTION_TIME);
            List<NodeId> stores = cluster.listInitialStores(ResourceId.ofPlayer(1));
            ClusterNode store = cluster.servers.getNode(stores.getFirst());
            store.crashProcess();
            store.setRows(new MemoryRowStore());
            store.ensureRunning();

            int partition = cluster.servers.getSettings().world().getPartition(ResourceId.ofPlayer(1));
            cluster.waitUntil(() -> store.isServing()
                    || observeHealth(cluster, Set.of())
                            .listRestartObstacles(stores.getLast())
                            .isEmpty());

            assertThat(store.findServer().orElseThrow().getReachability().readablePartitions())
                    .contains(partition);
            cluster.waitUntil(store::isServing);
            assertThat(store.getMachine().getMetrics().getValue("store_comparisons_total"))
                    .isPositive();
        }
    }

    /** A failing worker or gateway is a failure for its own players, although the probe's move to another. */
    private Set<Integer> assertStatusAgrees(TestCluster cluster, PartitionProbe probe, Choices choices) {
        ClusterHealth health = observeHealth(cluster, Set.of());
        Set<NodeId> silentIds = Set.copyOf(choices.drawSubset(listNodeIds(cluster, SERVER_ROLES)));
        ClusterHealth partialHealth = observeHealth(cluster, silentIds);
        String description = describeCluster(cluster);

        Set<Integer> failingPartitions = probe.findFailingPartitions(PROBE_TIMEOUT, 1);
        List<String> failures = health.listSavingFailures().stream()
                .filter(reason -> !reason.matches("(worker|gateway)-\\d+ is failing.*"))
                .toList();
        // One probe can miss a failure that affects only some workers' areas.
        for (int count = 0; count < 4 && failingPartitions.isEmpty() && !failures.isEmpty(); count++) {
            failingPartitions = probe.findFailingPartitions(PROBE_TIMEOUT, 1);
        }

        if (failingPartitions.isEmpty()) {
            assertThat(failures).as(description).isEmpty();
        } else {
            for (ClusterHealth observation : List.of(health, partialHealth)) {
                assertThat(observation.listSavingFailures().size()
                                + observation.listSavingUnknowns().size())
                        .as("failingPartitions=%s silentIds=%s %s", failingPartitions, silentIds, description)
                        .isPositive();
            }
        }
        return failingPartitions;
    }

    /** Like `cluster restart`, it also requires that the node's peers serve. */
    private static Optional<ClusterNode> findRestartableNode(TestCluster cluster, Choices choices) {
        ClusterHealth health = observeHealth(cluster, Set.of());
        List<NodeId> nodeIds = new ArrayList<>(listNodeIds(cluster, SERVER_ROLES));
        Collections.shuffle(nodeIds, choices.random());
        return nodeIds.stream()
                .filter(nodeId -> health.listRestartObstacles(nodeId).isEmpty())
                .filter(nodeId -> health.statuses().stream()
                        .filter(peer ->
                                peer.id().role() == nodeId.role() && !peer.id().equals(nodeId))
                        .allMatch(peer -> peer.state().isSettled()))
                .findFirst()
                .map(cluster.servers::getNode);
    }

    private static Fault injectFault(TestCluster cluster, Choices choices) {
        List<NodeId> firstSide = drawSide(cluster, choices);
        List<NodeId> secondSide = drawSide(cluster, choices);
        return switch (choices.random().nextInt(3)) {
            case 0 -> cluster.links.blockBothWays(firstSide, secondSide);
            case 1 -> cluster.links.closePorts(firstSide, secondSide);
            default -> cluster.links.limitMessageSize(firstSide, secondSide, 1400);
        };
    }

    /** Draws a zone, a role, both roles that read from stores, or some nodes of a role. */
    private static List<NodeId> drawSide(TestCluster cluster, Choices choices) {
        List<NodeId> nodeIds = listNodeIds(cluster, SERVER_ROLES);
        String zone = cluster.simulation.getTopology().getZone(choices.drawElement(nodeIds));
        List<NodeId> roleIds = cluster.servers.getNodeIds(choices.drawElement(SERVER_ROLES));
        return switch (choices.random().nextInt(4)) {
            case 0 ->
                nodeIds.stream()
                        .filter(nodeId ->
                                cluster.simulation.getTopology().getZone(nodeId).equals(zone))
                        .toList();
            case 1 -> roleIds;
            case 2 -> listNodeIds(cluster, List.of(Role.WORKER, Role.GATEWAY));
            default -> choices.drawSubset(roleIds);
        };
    }

    private static List<NodeId> listNodeIds(TestCluster cluster, List<Role> roles) {
        return roles.stream()
                .flatMap(role -> cluster.servers.getNodeIds(role).stream())
                .toList();
    }

    private String describeCluster(TestCluster cluster) {
        return "faults=%s nodes=%s"
                .formatted(
                        faults.stream().map(Fault::target).toList(),
                        observeHealth(cluster, Set.of()).statuses().stream()
                                .filter(status -> status.leader() || status.state() != NodeStatus.State.SERVING)
                                .map(status -> status.describeState() + (status.leader() ? " and leads" : ""))
                                .toList());
    }

    /** Observes like a command in a host's directory, which cannot ask the log's leader. */
    private static ClusterHealth observeHealth(TestCluster cluster, Set<NodeId> silentIds) {
        return new ClusterHealth(
                cluster.simulation.getTopology(),
                cluster.servers.getNodes().stream()
                        .map(node -> createStatus(
                                node.getId(), node.findServer().filter(_ -> !silentIds.contains(node.getId()))))
                        .toList(),
                Optional.empty());
    }

    private static NodeStatus createStatus(NodeId nodeId, Optional<Server> server) {
        List<String> problems = server.map(Server::getProblems).orElse(List.of());
        NodeStatus.State state = server.map(
                        running -> NodeStatus.State.valueOf(running.getState().name()))
                .orElse(NodeStatus.State.UNREACHABLE);
        return new NodeStatus(
                nodeId,
                OptionalLong.empty(),
                state == NodeStatus.State.SERVING && !problems.isEmpty() ? NodeStatus.State.FAILING : state,
                server.filter(Server::isLeader).isPresent(),
                problems,
                List.of(),
                Optional.empty(),
                Optional.empty(),
                false,
                0,
                server.map(Server::getMembers).orElse(List.of()),
                Degradation.NONE,
                Optional.empty(),
                server.map(Server::getReachability));
    }
}
