package dev.wildhearth.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.Disk;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.simulation.SimulatedDisk;
import dev.wildhearth.simulation.SimulatedNode;
import dev.wildhearth.simulation.Simulation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One seeded run: load under random faults, during which the services check safety, then a check of liveness. */
final class RandomFaultRun {
    private static final int FAULT_COUNT = 60;
    private static final SimulatedDisk.Image FOREIGN_IMAGE = createForeignImage();

    private final SimulatedGroup group;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Map<NodeId, SimulatedDisk.Image> backups = new TreeMap<>();
    /** The nodes whose disks have lost data and that have not rejoined since. */
    private final Set<SimulatedNode> damagedNodes = new HashSet<>();
    /** The nodes that a file dropped without naming them as retiring. */
    private final Set<SimulatedNode> omittedNodes = new HashSet<>();
    /** The nodes that have served, and so have been voters. */
    private final Set<SimulatedNode> servedNodes = new HashSet<>();
    /** Whether the group also grows and shrinks, during which it tolerates only a minority of three. */
    private final boolean changesSize;

    private final int maxDamagedCount;

    RandomFaultRun(long seed, int replicaCount, UnaryOperator<Disk> diskDecorator) {
        group = new SimulatedGroup(seed, replicaCount, diskDecorator);
        simulation = group.simulation;
        random = simulation.getRandom();
        changesSize = seed % 8 >= 6;
        maxDamagedCount = changesSize ? 1 : replicaCount / 2;
        group.getNodes()
                .forEach(node -> backups.put(node.getId(), node.getDisk().copyImage()));
    }

    /** Returns the trace hash. */
    long runToCompletion() {
        simulation.getNetwork().setDelaySpikes(random.nextDouble(0.01), Duration.ofMillis(400));
        simulation.getNetwork().setResetProbability(random.nextDouble(0.003));
        for (int count = 0; count < FAULT_COUNT; count++) {
            runLoad(random.nextInt(random.nextBoolean() ? 4 : 100));
            SimulatedNode node = chooseNode();
            if (random.nextBoolean()) {
                injectProcessFault(node);
            } else {
                injectEnvironmentFault(node);
            }
            runLoad(random.nextInt(random.nextBoolean() ? 4 : 100));
            simulation.getNodes().stream().filter(_ -> random.nextInt(3) > 0).forEach(this::repairNode);
            group.unlistRetiredNodes();
            if (random.nextBoolean()) {
                simulation.getNetwork().heal();
            }
        }
        checkLiveness();
        return simulation.getTraceHash();
    }

    private void checkLiveness() {
        simulation.getNetwork().setDelaySpikes(0, Duration.ofMillis(1));
        simulation.getNetwork().setResetProbability(0);
        simulation.getNetwork().heal();
        simulation.getNodes().forEach(this::repairNode);
        simulation.runFor(Duration.ofSeconds(5));
        group.waitUntilConverged();
        group.commitCommands(3);
        group.waitUntilConverged();
        simulation.waitUntil(
                () -> simulation.getNodes().stream()
                        .allMatch(node -> group.getTargetNodes().contains(node)
                                || canBeUnknownToGroup(node)
                                || group.isInState(node, Server.State.RETIRED)),
                SimulatedGroup.TIMEOUT);
    }

    /** A node that was omitted before any leader saw it listed has no removal to learn of. */
    private boolean canBeUnknownToGroup(SimulatedNode node) {
        return omittedNodes.contains(node) && !servedNodes.contains(node);
    }

    private void runLoad(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            for (SimulatedNode node : simulation.getNodes()) {
                if (node.isRunning() && !node.isPaused()) {
                    CheckedService service = group.getService(node);
                    IntStream.range(0, random.nextInt(3)).forEach(_ -> service.proposeCommand(random.nextInt(200)));
                    if (random.nextInt(4) == 0) {
                        service.confirmLeadership();
                    }
                    if (service.isServing()) {
                        damagedNodes.remove(node);
                        servedNodes.add(node);
                    }
                }
            }
            simulation.runFor(Duration.ofNanos(random.nextLong(random.nextBoolean() ? 2_000_000 : 30_000_000)));
        }
    }

    private SimulatedNode chooseNode() {
        List<SimulatedNode> leaders = group.getLeaders();
        List<SimulatedNode> nodes = leaders.isEmpty() || random.nextBoolean() ? group.getNodes() : leaders;
        return nodes.get(random.nextInt(nodes.size()));
    }

    private void injectProcessFault(SimulatedNode node) {
        switch (random.nextInt(10)) {
            case 0 -> node.crash();
            case 1 -> node.losePower();
            case 2 -> simulation.getNodes().forEach(SimulatedNode::losePower);
            case 3 -> node.pause();
            case 4 -> stopGracefully(node);
            case 5 -> changeMembership(node);
            case 6 -> startOnForeignDirectory(node);
            default -> damageDisks(node);
        }
    }

    private void injectEnvironmentFault(SimulatedNode node) {
        SimulatedDisk disk = node.getDisk();
        List<NodeId> otherIds = group.getListedIds().stream()
                .filter(id -> !id.equals(node.getId()) && random.nextInt(3) > 0)
                .toList();
        switch (random.nextInt(8)) {
            case 0 -> simulation.getNetwork().isolateNode(node.getId());
            case 1 -> simulation.getNetwork().partitionOneWay(List.of(node.getId()), otherIds);
            case 2 -> simulation.getNetwork().partitionOneWay(otherIds, List.of(node.getId()));
            case 3 -> simulation.getNetwork().resetConnections(node.getId());
            case 4 -> disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(500));
            case 5 -> disk.setSyncDelay(Duration.ofMillis(random.nextInt(400)));
            case 6 -> node.getClock().setRate(random.nextDouble(0.2, 5));
            default -> backups.put(node.getId(), disk.copyImage());
        }
    }

    private void stopGracefully(SimulatedNode node) {
        if (node.isRunning() && !node.isPaused()) {
            var isStopped = new AtomicBoolean();
            group.getService(node).getReplica().stop(() -> isStopped.set(true));
            simulation.waitUntil(isStopped::get, SimulatedGroup.TIMEOUT);
            node.crash();
        }
    }

    /** A removed node keeps running, and must not disturb the group. */
    private void changeMembership(SimulatedNode node) {
        List<SimulatedNode> targetNodes = group.getTargetNodes();
        if (changesSize && random.nextBoolean()) {
            if (targetNodes.size() == 3) {
                addNode();
                addNode();
            } else {
                int firstIndex = random.nextInt(4);
                targetNodes.subList(firstIndex, firstIndex + 2).forEach(this::retireNode);
            }
        } else if (targetNodes.contains(node)) {
            addNode();
            runLoad(random.nextInt(random.nextBoolean() ? 4 : 40));
            // A file that was edited by hand, or by release 0.1.0, omits the node instead of naming it as retiring.
            if (random.nextInt(4) == 0) {
                omittedNodes.add(node);
                simulation.getTopology().removeNode(node.getId());
            } else {
                retireNode(node);
            }
        }
    }

    private void addNode() {
        SimulatedNode newNode = group.addNode();
        backups.put(newNode.getId(), newNode.getDisk().copyImage());
        group.startNode(newNode);
    }

    private void retireNode(SimulatedNode node) {
        simulation.getTopology().markRetiring(node.getId());
    }

    /** The node's own directory is put back afterwards. */
    private void startOnForeignDirectory(SimulatedNode node) {
        node.losePower();
        SimulatedDisk.Image ownImage = node.getDisk().copyImage();
        node.getDisk().restoreImage(FOREIGN_IMAGE);
        assertThatThrownBy(() -> group.startNode(node)).hasMessageContaining("belongs to another world");
        node.crash();
        assertThat(node.getDisk().copyImage().files()).containsExactlyEntriesOf(FOREIGN_IMAGE.files());
        node.getDisk().restoreImage(ownImage);
    }

    private static SimulatedDisk.Image createForeignImage() {
        var foreignGroup = SimulatedGroup.startServing(-1, 3);
        foreignGroup.commitCommands(5000);
        return foreignGroup.waitForLeader().getDisk().copyImage();
    }

    /** With five replicas, a second disk often follows at once. */
    private void damageDisks(SimulatedNode node) {
        damageDisk(node);
        if (maxDamagedCount > 1 && random.nextBoolean()) {
            damageDisk(chooseNode());
        }
    }

    private void damageDisk(SimulatedNode node) {
        if (damagedNodes.size() == maxDamagedCount && !damagedNodes.contains(node)) {
            return;
        }
        damagedNodes.add(node);
        node.losePower();
        switch (random.nextInt(4)) {
            case 0 -> node.getDisk().wipe();
            case 1 -> node.getDisk().corruptRandomByte();
            default -> node.getDisk().restoreImage(backups.get(node.getId()));
        }
        group.startNode(node);
        if (random.nextBoolean()) {
            group.getLeaders().forEach(SimulatedNode::crash);
        }
    }

    private void repairNode(SimulatedNode node) {
        node.getDisk().setCapacityBytes(Long.MAX_VALUE);
        node.getDisk().setSyncDelay(Duration.ofMillis(1));
        node.getClock().setRate(1);
        node.resume();
        if (!node.isRunning()) {
            long corruptionCount = node.getMetrics().getValue("raft_corrupt_disks_total");
            group.startNode(node);
            if (!damagedNodes.contains(node)) {
                assertThat(node.getMetrics().getValue("raft_corrupt_disks_total"))
                        .as("corruption count of undamaged node=%s", node.getId())
                        .isEqualTo(corruptionCount);
            }
        }
    }
}
