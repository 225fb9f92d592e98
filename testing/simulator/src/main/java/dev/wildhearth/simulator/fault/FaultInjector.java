package dev.wildhearth.simulator.fault;

import dev.wildhearth.checker.Invariant;
import dev.wildhearth.cluster.log.PartitionView;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulation.SimulatedNetwork;
import dev.wildhearth.simulation.Uplink;
import dev.wildhearth.simulator.cluster.Choices;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Injects a fault of a given kind, with random targets and parameters. Leaders are preferred targets. */
final class FaultInjector {
    private static final List<Role> SERVER_ROLES =
            List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY);
    private static final List<Role> STATEFUL_ROLES = SERVER_ROLES.subList(0, 3);
    private static final List<Role> CONSENSUS_ROLES = SERVER_ROLES.subList(0, 2);
    private static final Duration MAX_CLOCK_STEP = Duration.ofDays(180);

    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final Choices choices;
    private final LinkFaults links;
    private final DiskDamage disks;
    private final MembershipFaults membership;
    private final PartitionView partitions;
    private final Set<Invariant> undecidableInvariants = EnumSet.noneOf(Invariant.class);

    FaultInjector(SimulatedCluster cluster) {
        this.cluster = cluster;
        network = cluster.getSimulation().getNetwork();
        choices = cluster.getChoices();
        links = new LinkFaults(cluster);
        disks = new DiskDamage(cluster);
        membership = new MembershipFaults(cluster);
        partitions = new PartitionViewClient(cluster.getAdminContext());
    }

    /** Returns the P5 invariants whose checks need accurate lock clocks or a fixed set of lock replicas. */
    Set<Invariant> getUndecidableInvariants() {
        return undecidableInvariants;
    }

    void startPendingComparison() {
        disks.startPendingComparison();
    }

    boolean hasDamagedRows() {
        return disks.hasDamagedRows();
    }

    /** Returns empty if the fault would exceed the fault model or the cluster's size limits. */
    Optional<Fault> injectFault(FaultKind kind) {
        return Optional.ofNullable(
                switch (kind) {
                    case CRASH -> interruptNodes(List.of(drawNode(SERVER_ROLES)), ClusterNode::crashProcess);
                    case POWER_LOSS -> interruptNodes(List.of(drawNode(SERVER_ROLES)), ClusterNode::losePower);
                    case PAUSE -> interruptNodes(List.of(drawNode(SERVER_ROLES)), ClusterNode::pauseProcess);
                    case GRACEFUL_RESTART -> interruptNodes(List.of(drawNode(SERVER_ROLES)), ClusterNode::stopProcess);
                    case ROLE_POWER_LOSS ->
                        interruptNodes(cluster.getNodes(choices.drawElement(SERVER_ROLES)), ClusterNode::losePower);
                    case CLUSTER_POWER_LOSS -> interruptNodes(cluster.getNodes(), ClusterNode::losePower);
                    case MINORITY_CRASH -> interruptNodes(drawMinoritiesAndWorkers(), ClusterNode::crashProcess);
                    case PARTITION_STORES_CRASH -> interruptNodes(drawPartitionStores(), ClusterNode::crashProcess);
                    case NODE_ISOLATION ->
                        blockLinks(List.of(drawNode(SERVER_ROLES).getId()), listServerIds());
                    case ROLE_ISOLATION ->
                        blockLinks(
                                List.of(drawNode(SERVER_ROLES).getId()),
                                cluster.getNodeIds(choices.drawElement(List.of(Role.values()))));
                    case NETWORK_PARTITION -> partitionNetwork();
                    case ZOMBIE_WRITER -> createZombieWriter();
                    case CONNECTION_RESET -> resetConnections();
                    case MESSAGE_LOSS -> setProbability(network::setResetProbability, 0.01);
                    case MESSAGE_DELAY ->
                        setProbability(
                                probability -> network.setDelaySpikes(probability, choices.drawDuration(10, 1000)),
                                0.05);
                    case MESSAGE_DUPLICATION -> setProbability(network::setDuplicationProbability, 0.5);
                    case SLOW_NETWORK -> slowUplink();
                    case CPU_THROTTLE -> throttleNode();
                    case SLOW_DISK -> delaySyncs();
                    case FULL_DISK -> fillDisks();
                    case EMPTY_DISK -> damageDisk(disks::wipeDisk);
                    case CORRUPT_DISK -> damageDisk(disks::corruptDisk);
                    case DISK_ROLLBACK -> damageDisk(disks::rollBackDisk);
                    case SILENT_GAP -> damageRows(disks::createSilentGap);
                    case WRONG_ROW -> damageRows(disks::insertWrongRow);
                    case CLOCK_DRIFT -> setClockRate(choices.random().nextDouble(0.95, 1.05));
                    case EXCESSIVE_CLOCK_DRIFT -> setClockRate(choices.drawElement(List.of(0.1, 0.4, 2.5, 10.0)));
                    case WALL_CLOCK_STEP -> stepWallClocks();
                    case STORE_ADDITION -> membership.addNode(Role.CHUNKSTORE);
                    case STORE_REMOVAL -> membership.removeStore(drawNode(List.of(Role.CHUNKSTORE)));
                    case REPLICA_REPLACEMENT -> replaceReplica();
                });
    }

    /** Replaces one node's backup, so that rollbacks lose different amounts of data. */
    void refreshBackup() {
        disks.takeBackup(drawNode(STATEFUL_ROLES));
    }

    private static Fault interruptNodes(List<ClusterNode> nodes, Consumer<ClusterNode> interruption) {
        nodes.forEach(interruption);
        return new Fault(nodes.toString(), () -> nodes.forEach(ClusterNode::ensureRunning));
    }

    private Fault blockLinks(List<NodeId> firstSide, List<NodeId> secondSide) {
        return switch (choices.random().nextInt(6)) {
            case 0 -> links.blockOneWay(firstSide, secondSide);
            case 1 -> links.blockOneWay(secondSide, firstSide);
            case 2 -> links.closePorts(firstSide, secondSide);
            case 3 -> links.limitMessageSize(firstSide, secondSide, choices.drawElement(List.of(500, 1400, 4000)));
            default -> links.blockBothWays(firstSide, secondSide);
        };
    }

    /** Nodes on neither side reach both. */
    private Fault partitionNetwork() {
        List<NodeId> firstSide = choices.drawSubset(listServerIds());
        List<NodeId> otherIds = listServerIds().stream()
                .filter(nodeId -> !firstSide.contains(nodeId))
                .toList();
        return blockLinks(firstSide, choices.drawEvent(0.5) ? otherIds : choices.drawSubset(otherIds));
    }

    /** The slow clock stops renewals, and keeps the worker from noticing that its lease or its connection timed out. */
    private Fault createZombieWriter() {
        ClusterNode worker = drawNode(List.of(Role.WORKER));
        worker.getMachine().getClock().setRate(0.05);
        Fault delay = links.blockOneWay(List.of(worker.getId()), cluster.getNodeIds(Role.COMMITLOG));
        return new Fault(worker.toString(), () -> {
            delay.reversal().run();
            worker.getMachine().getClock().setRate(1);
        });
    }

    private Fault resetConnections() {
        NodeId nodeId = drawNode(SERVER_ROLES).getId();
        network.resetConnections(nodeId);
        return Fault.ofEvent(nodeId.toString());
    }

    private Fault setProbability(java.util.function.DoubleConsumer setter, double maxProbability) {
        double probability = choices.random().nextDouble(maxProbability);
        setter.accept(probability);
        return new Fault("probability=" + probability, () -> setter.accept(0));
    }

    private Fault slowUplink() {
        NodeId nodeId = drawNode(SERVER_ROLES).getId();
        Uplink uplink = network.getUplink(nodeId);
        Duration delay = choices.drawDuration(10, 300);
        long bytesPerSecond = choices.drawElement(List.of(1L << 30, 256L << 10));
        uplink.setDelay(delay);
        uplink.setBandwidth(bytesPerSecond);
        return new Fault("%s delay=%s bytesPerSecond=%d".formatted(nodeId, delay, bytesPerSecond), uplink::clearFaults);
    }

    private Fault throttleNode() {
        ClusterNode node = drawNode(SERVER_ROLES);
        Duration runningTime = choices.drawDuration(10, 100);
        Duration stoppedTime = choices.drawDuration(20, 400);
        Runnable endThrottling = node.getMachine().startThrottling(runningTime, stoppedTime);
        node.getMachine()
                .setStealFraction((double) stoppedTime.toNanos()
                        / runningTime.plus(stoppedTime).toNanos());
        return new Fault("%s runningTime=%s stoppedTime=%s".formatted(node, runningTime, stoppedTime), () -> {
            endThrottling.run();
            node.getMachine().setStealFraction(0);
        });
    }

    private Fault delaySyncs() {
        ClusterNode node = drawNode(STATEFUL_ROLES);
        Duration delay = choices.drawDuration(5, 800);
        node.getMachine().getDisk().setSyncDelay(delay);
        return new Fault(
                node + " delay=" + delay, () -> node.getMachine().getDisk().setSyncDelay(Duration.ofMillis(1)));
    }

    private Fault fillDisks() {
        ClusterNode node = drawNode(STATEFUL_ROLES);
        List<ClusterNode> nodes =
                choices.drawEvent(0.3) ? cluster.getNodes(node.getId().role()) : List.of(node);
        nodes.forEach(fullNode -> fullNode.setDiskFull(true));
        return new Fault(
                nodes.toString(),
                () -> nodes.forEach(fullNode -> {
                    fullNode.setDiskFull(false);
                    fullNode.ensureRunning();
                }));
    }

    /** Damages two disks if the role tolerates it. The leader may crash as they return, when their data matters most. */
    private @Nullable Fault damageDisk(Consumer<ClusterNode> damage) {
        ClusterNode node = drawNode(STATEFUL_ROLES);
        if (!disks.canDamage(node)) {
            return null;
        }
        damage.accept(node);
        ClusterNode secondNode = drawNode(List.of(node.getId().role()));
        boolean isSecondDamaged = !secondNode.equals(node) && disks.canDamage(secondNode);
        if (isSecondDamaged) {
            damage.accept(secondNode);
        }
        Fault outage = interruptNodes(isSecondDamaged ? List.of(node, secondNode) : List.of(node), _ -> {});
        if (choices.drawEvent(0.5)) {
            return outage;
        }
        outage.reversal().run();
        Fault leaderCrash = interruptNodes(listLeaders(node.getId().role()), ClusterNode::crashProcess);
        return new Fault(
                outage.target() + " restarts at once, crashedLeaders=" + leaderCrash.target(), leaderCrash.reversal());
    }

    private @Nullable Fault damageRows(Consumer<ClusterNode> damage) {
        return disks.canDamageSilently() ? interruptNodes(List.of(drawNode(List.of(Role.CHUNKSTORE))), damage) : null;
    }

    private Fault setClockRate(double rate) {
        ClusterNode node = drawClockNode();
        node.getMachine().getClock().setRate(rate);
        if (rate > 1 && node.getId().role() == Role.WORKER) {
            // The waits in its replies are too long for the checker's bound on the time of an execution.
            cluster.getTimeline()
                    .addClockDrift(node.getId().toString(), cluster.getClockMillis(), cluster.getClockMillis());
        } else {
            recordWallClockError(node);
        }
        return new Fault(
                node + " rate=" + rate, () -> node.getMachine().getClock().setRate(1));
    }

    /** Steps one node's clock or a whole role's. The nodes may restart under the error, and it may last beyond the fault. */
    private Fault stepWallClocks() {
        ClusterNode node = drawClockNode();
        List<ClusterNode> nodes =
                choices.drawEvent(0.5) ? cluster.getNodes(node.getId().role()) : List.of(node);
        Duration magnitude = choices.drawEvent(0.5)
                ? choices.drawDuration(100, 3_600_000)
                : Duration.ofHours(choices.random().nextLong(1, MAX_CLOCK_STEP.toHours()));
        Duration step = choices.drawEvent(0.5) ? magnitude : magnitude.negated();
        boolean restartsNodes = choices.drawEvent(0.3);
        boolean isCorrected = choices.drawEvent(0.5);
        stepWallClocks(nodes, step, restartsNodes);
        return new Fault(
                "%s step=%s restartsNodes=%b isCorrected=%b".formatted(nodes, step, restartsNodes, isCorrected), () -> {
                    if (isCorrected) {
                        stepWallClocks(nodes, step.negated(), false);
                    }
                });
    }

    private void stepWallClocks(List<ClusterNode> nodes, Duration step, boolean restartsNodes) {
        for (ClusterNode node : nodes) {
            node.getMachine().getClock().stepWallClock(step);
            recordWallClockError(node);
            if (restartsNodes) {
                node.crashProcess();
                node.ensureRunning();
            }
        }
    }

    /** The checker compares the times of a worker's batches with the timeline. */
    private void recordWallClockError(ClusterNode node) {
        if (node.getId().role() == Role.WORKER) {
            cluster.getTimeline()
                    .addClockStep(node.getId().toString(), cluster.getClockMillis(), cluster.getClockMillis());
        }
    }

    private @Nullable Fault replaceReplica() {
        ClusterNode oldNode = drawNode(CONSENSUS_ROLES);
        Fault replacement = membership.replaceReplica(oldNode);
        if (replacement != null && oldNode.getId().role() == Role.LOCK) {
            undecidableInvariants.addAll(List.of(Invariant.LOCK_MAJORITY, Invariant.NO_ISOLATED_SAVES));
        }
        return replacement;
    }

    private ClusterNode drawClockNode() {
        ClusterNode node = drawNode(SERVER_ROLES);
        if (node.getId().role() == Role.LOCK) {
            undecidableInvariants.add(Invariant.LOCK_MAJORITY);
        }
        return node;
    }

    private ClusterNode drawNode(List<Role> roles) {
        Role role = choices.drawElement(roles);
        List<ClusterNode> leaders = listLeaders(role);
        return choices.drawElement(leaders.isEmpty() || choices.drawEvent(0.6) ? cluster.getNodes(role) : leaders);
    }

    private List<ClusterNode> drawMinoritiesAndWorkers() {
        var nodes = new LinkedHashSet<>(cluster.getNodes(Role.WORKER));
        nodes.add(drawNode(List.of(Role.CHUNKSTORE)));
        for (Role role : CONSENSUS_ROLES) {
            Stream.generate(() -> drawNode(List.of(role)))
                    .distinct()
                    .limit(cluster.getSettings().replicaCount() / 2)
                    .forEach(nodes::add);
        }
        return List.copyOf(nodes);
    }

    private List<ClusterNode> drawPartitionStores() {
        int partition = choices.random().nextInt(cluster.getSettings().world().partitionCount());
        return partitions.getServingStores(partition).stream()
                .map(cluster::getNode)
                .toList();
    }

    private List<ClusterNode> listLeaders(Role role) {
        return cluster.getNodes(role).stream().filter(ClusterNode::isLeader).toList();
    }

    private List<NodeId> listServerIds() {
        return cluster.getNodes().stream().map(ClusterNode::getId).toList();
    }
}
