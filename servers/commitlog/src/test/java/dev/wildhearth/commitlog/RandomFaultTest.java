package dev.wildhearth.commitlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.world.ResourceId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class RandomFaultTest {
    private static final int FAULT_COUNT = 10;

    @Property(seed = "1", tries = 12, shrinking = ShrinkingMode.OFF)
    void storesHoldExactlyTheAcceptedBatchesInTokenOrder(@ForAll long seed) {
        var cluster = new LogCluster(seed, 4);
        SimulatedNetwork network = cluster.simulation.getNetwork();
        var history = new RandomWorker.History();
        List<RandomWorker> workers = Stream.generate(() -> new RandomWorker(cluster, history))
                .limit(3)
                .toList();
        network.setDuplicationProbability(0.05);
        network.setDelaySpikes(0.001, Duration.ofMillis(300));
        cluster.addStore();

        for (int index = 0; index < FAULT_COUNT; index++) {
            injectFaults(cluster);
        }
        workers.forEach(RandomWorker::stopRequests);
        cluster.waitUntil(() -> workers.stream().allMatch(RandomWorker::isIdle));

        verifyHistory(history, readStoredPositions(cluster));
    }

    /** Injects one log fault and one store fault together, and then reverts them. */
    private static void injectFaults(LogCluster cluster) {
        Simulation simulation = cluster.simulation;
        RandomGenerator random = simulation.getRandom();
        SimulatedNode replica =
                random.nextBoolean() ? cluster.waitForLeader() : cluster.replicas.get(random.nextInt(3));
        MemoryStore store = cluster.stores.get(random.nextInt(cluster.stores.size()));
        Map<Integer, MemoryStore.Copy> oldCopies = new TreeMap<>(store.flushedCopies);
        simulation.runFor(Duration.ofMillis(random.nextInt(500, 1500)));
        switch (random.nextInt(6)) {
            case 0 -> replica.crash();
            case 1 -> replica.pause();
            case 2 -> cluster.replicas.forEach(SimulatedNode::losePower);
            case 3 -> simulation.getNetwork().isolateNode(replica.getId());
            case 4 -> simulation.getNetwork().resetConnections(replica.getId());
            default -> {
                replica.crash();
                replica.getDisk().wipe();
            }
        }
        store.node.losePower();
        if (random.nextBoolean()) {
            store.flushedCopies.clear();
            store.flushedCopies.putAll(random.nextBoolean() ? oldCopies : Map.of());
        }
        simulation.runFor(Duration.ofMillis(random.nextInt(50, 3000)));

        simulation.getNetwork().heal();
        replica.resume();
        cluster.replicas.stream().filter(node -> !node.isRunning()).forEach(cluster::startReplica);
        store.startProcess();
        cluster.waitForReplicas();
        // A flushed position after the marker cannot come from a report that predates the fault.
        long markerPosition = cluster.appendMarker();
        cluster.waitForStatus(status -> status.isFullyReplicated()
                && status.stores().stream()
                        .allMatch(entry -> entry.copyCount() == 0 || entry.flushedPosition() >= markerPosition));
    }

    /** Returns each stored value's position, after checking that it is in exactly two partitions at that position. */
    private static Map<Long, Long> readStoredPositions(LogCluster cluster) {
        Map<Long, List<MemoryStore.Event>> eventsByValue = IntStream.range(0, LogCluster.PARTITION_COUNT)
                .boxed()
                .flatMap(partition -> cluster.readEvents(partition).stream())
                .filter(event -> event.value() != MemoryStore.MARKER_VALUE)
                .collect(Collectors.groupingBy(MemoryStore.Event::value));
        Map<Long, Long> positions = new TreeMap<>();
        eventsByValue.forEach((value, events) -> {
            assertThat(events).containsExactly(events.getFirst(), events.getFirst());
            positions.put(value, events.getFirst().position());
        });
        return positions;
    }

    private static void verifyHistory(RandomWorker.History history, Map<Long, Long> storedPositions) {
        assertThat(history.acceptedPositions).hasSizeGreaterThan(200);
        history.acceptedPositions.forEach(
                (value, position) -> assertThat(storedPositions.get(value)).isLessThanOrEqualTo(position));
        assertThat(history.refusedValues).isNotEmpty().noneMatch(storedPositions::containsKey);
        Map<ResourceId, List<RandomWorker.FenceAnswer>> fencesByResource =
                history.fences.stream().collect(Collectors.groupingBy(RandomWorker.FenceAnswer::resourceId));
        storedPositions.forEach((value, position) -> {
            RandomWorker.Write write = history.writes.get(value.intValue());
            assertThat(fencesByResource.get(write.resourceId()))
                    .as("each later holder's read must include write=%s position=%s", write, position)
                    .allMatch(fence ->
                            fence.token().compareTo(write.token()) <= 0 || fence.minReadPosition() >= position);
        });
    }
}
