package dev.wildhearth.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedTopology;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.fault.MembershipFaults;
import dev.wildhearth.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A zone is destroyed under load, and an operator replaces its nodes as the runbook says. */
class ZoneLossTest {
    private static final String NEW_ZONE = "new-zone";

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("zones.seedCount", 14));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void savesEditsWithoutZoneAndRegainsThreeCopies(long seed) {
        var simulation = new Simulation(seed);
        var choices = new Choices(simulation.getRandom());
        var cluster = new SimulatedCluster(simulation, SimulationSettings.drawSettings(choices), ServerAssembly::new);
        simulation.getNetwork().setZoneRoundTrip(Duration.ofMillis(choices.drawElement(List.of(0, 10, 30))));
        try (var evidence = new RunEvidence(cluster)) {
            cluster.startNodes();
            var workload = new Workload(cluster, evidence.getHistory());
            workload.startPlayers();
            simulation.runFor(choices.drawDuration(1000, 4000));

            SimulatedTopology topology = simulation.getTopology();
            String lostZone = topology.getZone(choices.drawElement(cluster.getNodeIds(Role.LOCK)));
            List<ClusterNode> lostNodes = cluster.getNodes().stream()
                    .filter(node -> topology.getZone(node.getId()).equals(lostZone))
                    .toList();
            lostNodes.forEach(ClusterNode::losePower);
            long savedCount = countSavedEdits(cluster);
            cluster.waitUntil(
                    () -> countSavedEdits(cluster) > savedCount + 20, () -> "no edits are saved without " + lostZone);

            List<NodeId> lostIds = lostNodes.stream().map(ClusterNode::getId).toList();
            lostIds.stream()
                    .filter(id -> id.role() != Role.CHUNKSTORE)
                    .forEach(id -> replaceNodes(cluster, List.of(id)));
            replaceNodes(
                    cluster,
                    lostIds.stream().filter(id -> id.role() == Role.CHUNKSTORE).toList());
            cluster.waitUntilServing();
            cluster.waitUntilReplicated();
            workload.stopPlayers();
            workload.checkProgress();
            workload.recordFinalViews();

            assertThat(cluster.getNodes()).doesNotContainAnyElementsOf(lostNodes);
            // The checker needs the lease journal of every former lock replica.
            lostNodes.stream().filter(node -> node.getId().role() == Role.LOCK).forEach(ClusterNode::ensureRunning);
            assertThat(evidence.verifyRun().violations()).isEmpty();
        }
    }

    private static long countSavedEdits(SimulatedCluster cluster) {
        return cluster.getTrace().getCounts().entrySet().stream()
                .filter(count -> count.getKey().startsWith("saved."))
                .mapToLong(count -> count.getValue())
                .sum();
    }

    private static void replaceNodes(SimulatedCluster cluster, List<NodeId> lostIds) {
        SimulatedTopology topology = cluster.getSimulation().getTopology();
        for (NodeId lostId : lostIds) {
            ClusterNode newNode = cluster.addNode(lostId.role());
            topology.addNode(newNode.getId(), NEW_ZONE);
            newNode.ensureRunning();
            if (lostId.role() == Role.WORKER || lostId.role() == Role.GATEWAY) {
                topology.removeNode(lostId);
            } else {
                new MembershipFaults(cluster).removeNode(lostId);
            }
        }
        cluster.waitUntil(
                () -> cluster.getNodes().stream().map(ClusterNode::getId).noneMatch(lostIds::contains),
                () -> "the removal does not end: nodeIds=" + lostIds);
    }
}
