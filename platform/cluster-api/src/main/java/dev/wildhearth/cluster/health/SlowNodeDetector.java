package dev.wildhearth.cluster.health;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cluster.health.HealthProtocols.Measurement;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.SlowNodes.Signal;
import dev.wildhearth.runtime.SlowNodes.Verdict;
import dev.wildhearth.runtime.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Decides which nodes of one role are slow. It does no I/O, and counts rounds instead of time, so that a local pause
 * does not count against any node.
 *
 * <p>A node is an outlier while a delay exceeds both a threshold, beyond the noise, and a multiple of its role's median. A
 * lasting outlier gets a verdict only if all outliers together are so few that the rest can do their work. Otherwise
 * the slowness is shared, and moving work would only add to it.
 */
final class SlowNodeDetector {
    static final Duration ROUND_PERIOD = Duration.ofMillis(250);
    static final List<Role> JUDGED_ROLES =
            List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY);

    /** An edit passes a replica up to five times, so this adds up to 60 ms. */
    private static final long REPLICA_THRESHOLD_MICROS = 12_000;

    /** An edit passes a worker or store up to three times. */
    private static final long WORKER_AND_STORE_THRESHOLD_MICROS = 18_000;

    /** An edit has only one round trip from its gateway, and moving players costs the most. */
    private static final long GATEWAY_THRESHOLD_MICROS = 40_000;

    /** A stall of this length in each second delays 4% of the node's edits, and so sets their p99. */
    private static final long LAG_THRESHOLD_MICROS = 40_000;

    /** The delays of healthy nodes vary in proportion to their median. */
    private static final int NOISE_FACTOR = 2;

    private static final int OUTLIER_FACTOR = 3;

    /** Below this multiple, the other gateways are nearly as loaded, and could not carry all players. */
    private static final int GATEWAY_OUTLIER_FACTOR = 6;

    /** A role is congested while its typical round trip is this far above the baseline; gateways three times as far. */
    private static final long CONGESTION_MICROS = 8000;

    // An outlier below these multiples of its limit and of the median must last longer, because a move costs more.
    private static final int MAX_MILD_EXCESS = 2;
    private static final int MAX_MILD_FACTOR = 10;
    private static final int MILD_OUTLIER_ROUNDS = countRounds(Duration.ofSeconds(15));

    /**
     * While workers share a backlog, the busiest node is an outlier without being faulty, so an outlier must last this
     * long. It still gets a verdict, because it may cause the backlog.
     */
    private static final int BACKLOG_OUTLIER_ROUNDS = countRounds(Duration.ofSeconds(30));

    /** A gateway with this many times the typical players, plus the margin, needs to lose only the excess. */
    private static final double OVERFULL_FACTOR = 1.2;

    private static final int OVERFULL_MARGIN = 100;

    /** Recovery needs a delay below this fraction of an outlier's, so a node at the limit keeps its verdict. */
    private static final double RECOVERY_FRACTION = 2.0 / 3;

    /** Of the machines that carry load, one in this many may be slow, and always one. */
    private static final int MACHINES_PER_SLOW_MACHINE = 5;

    /** The baseline follows a lasting rise of the round trips by this much per round: 6 ms in a minute. */
    private static final long BASELINE_RISE_MICROS = 25;

    private final Role role;
    private final Topology topology;
    private final Predicate<NodeId> canTakeWork;
    private final BooleanSupplier isBacklogShared;
    private final Map<NodeId, NodeRecord> records = new TreeMap<>();
    private final Cooldown cooldown = new Cooldown();
    private Set<NodeId> answeringNodes = Set.of();
    private long typicalRoundTripMicros;

    /** The typical round trip while nothing queues. */
    private long baselineMicros = Integer.MAX_VALUE;

    SlowNodeDetector(Role role, Topology topology) {
        this(role, topology, _ -> true, () -> false);
    }

    SlowNodeDetector(Role role, Topology topology, Predicate<NodeId> canTakeWork, BooleanSupplier isBacklogShared) {
        this.isBacklogShared = isBacklogShared;
        this.canTakeWork = canTakeWork;
        this.role = role;
        this.topology = topology;
    }

    static int countRounds(Duration duration) {
        return Math.toIntExact(duration.dividedBy(ROUND_PERIOD));
    }

    boolean isSuspected(NodeId nodeId) {
        NodeRecord record = records.get(nodeId);
        return record != null && record.isSuspected();
    }

    /** Both arguments may include other roles. {@code verdicts} are those in effect, whichever leader decided them. */
    void recordRound(List<Measurement> measurements, List<Verdict> verdicts) {
        List<NodeId> listedNodes = topology.getNodes(role);
        records.keySet().retainAll(Set.copyOf(listedNodes));
        listedNodes.forEach(nodeId -> records.computeIfAbsent(nodeId, _ -> new NodeRecord()));
        records.forEach((nodeId, record) -> {
            if (record.startRound(verdicts.stream()
                    .filter(verdict -> verdict.nodeId().equals(nodeId))
                    .findFirst())) {
                cooldown.recordAssessment(nodeId);
            }
        });
        recordMeasurements(measurements.stream()
                .filter(measurement -> records.containsKey(measurement.nodeId()))
                .toList());
        cooldown.recordRound(
                nodeId -> records.containsKey(nodeId) && records.get(nodeId).isOutlier());
    }

    /** Returns the verdicts that should be in effect after the last round. */
    List<Verdict> decideVerdicts() {
        var verdicts = new ArrayList<>(findNewVerdicts());
        // A node that is still slow keeps its verdict in preference to one that only waits for its recovery time.
        records.values().stream()
                .sorted(Comparator.comparingInt(NodeRecord::getNormalRoundCount))
                .flatMap(record -> record.findValidVerdict().stream())
                .forEach(verdict -> {
                    verdicts.add(verdict);
                    if (!areFew(verdicts.stream().map(Verdict::nodeId).toList())) {
                        verdicts.removeLast();
                    }
                });
        verdicts.sort(Comparator.comparing(Verdict::nodeId));
        return verdicts;
    }

    private void recordMeasurements(List<Measurement> measurements) {
        answeringNodes = measurements.stream().map(Measurement::nodeId).collect(Collectors.toSet());
        records.forEach((nodeId, record) -> {
            if (!answeringNodes.contains(nodeId)) {
                record.recordSilence();
            }
        });
        if (!measurements.isEmpty()) {
            Measurement typical = Measurement.computeMedians(measurements);
            typicalRoundTripMicros = typical.roundTripMicros();
            baselineMicros = Math.min(baselineMicros + BASELINE_RISE_MICROS, typicalRoundTripMicros);
            measurements.forEach(measurement -> compareMeasurement(measurement, typical));
        }
    }

    private void compareMeasurement(Measurement measurement, Measurement typical) {
        Verdict evidence = Stream.of(Signal.values())
                .map(signal -> new Verdict(
                        measurement.nodeId(), signal, measurement.getMicros(signal), typical.getMicros(signal)))
                .max(Comparator.comparingDouble(this::computeExcess))
                .orElseThrow();
        boolean isOverfull = measurement.playerCount() > OVERFULL_FACTOR * typical.playerCount() + OVERFULL_MARGIN;
        NodeRecord record = requireNonNull(records.get(measurement.nodeId()));
        if (computeExcess(evidence) >= 1 && !isOverfull) {
            record.recordOutlier(evidence, computeExcess(evidence));
        } else {
            record.recordNonOutlier(computeExcess(evidence) < RECOVERY_FRACTION);
        }
    }

    /** Returns the node's delay divided by the lowest delay of an outlier. */
    private double computeExcess(Verdict evidence) {
        int factor = role == Role.GATEWAY ? GATEWAY_OUTLIER_FACTOR : OUTLIER_FACTOR;
        return (double) evidence.delayMicros()
                / Math.max(
                        getThresholdMicros(evidence.signal()) + NOISE_FACTOR * evidence.typicalDelayMicros(),
                        factor * evidence.typicalDelayMicros());
    }

    private long getThresholdMicros(Signal signal) {
        if (signal == Signal.LOOP_LAG) {
            return LAG_THRESHOLD_MICROS;
        }
        if (role == Role.GATEWAY) {
            return GATEWAY_THRESHOLD_MICROS;
        }
        return isReplicaRole() ? REPLICA_THRESHOLD_MICROS : WORKER_AND_STORE_THRESHOLD_MICROS;
    }

    /** Returns verdicts on the nodes of at most one machine, the slowest. */
    private List<Verdict> findNewVerdicts() {
        List<Verdict> candidates = records.values().stream()
                .flatMap(record -> record.findNewVerdict().stream()
                        .filter(verdict -> record.getSuspectedRoundCount() >= countRequiredRounds(verdict))
                        .filter(verdict -> cooldown.allowsVerdict(verdict.nodeId(), record.getSuspectedRoundCount())))
                .sorted(Comparator.comparingDouble(this::computeExcess))
                .toList();
        if (candidates.isEmpty() || isRoleCongested() || !areFew(listComparableOutliers(candidates.getLast()))) {
            return List.of();
        }
        String host = topology.getHost(candidates.getLast().nodeId());
        return candidates.stream()
                .filter(verdict -> topology.getHost(verdict.nodeId()).equals(host))
                .toList();
    }

    private int countRequiredRounds(Verdict evidence) {
        if (!isReplicaRole() && isBacklogShared.getAsBoolean()) {
            return BACKLOG_OUTLIER_ROUNDS;
        }
        return isMild(evidence) ? MILD_OUTLIER_ROUNDS : 0;
    }

    /** Returns whether the delay is one that healthy machines on shared hosts reach for a few seconds. */
    private boolean isMild(Verdict evidence) {
        return computeExcess(evidence) < MAX_MILD_EXCESS
                && evidence.delayMicros() < MAX_MILD_FACTOR * evidence.typicalDelayMicros();
    }

    /** Returns whether most nodes already queue, so that they should take no more work. Replicas take none. */
    private boolean isRoleCongested() {
        return !isReplicaRole()
                && typicalRoundTripMicros - baselineMicros >= CONGESTION_MICROS * (role == Role.GATEWAY ? 3 : 1);
    }

    private boolean isReplicaRole() {
        return role == Role.LOCK || role == Role.COMMITLOG;
    }

    /** Omits much milder outliers, so that they do not protect the node of {@code evidence}. */
    private List<NodeId> listComparableOutliers(Verdict evidence) {
        double minExcess = computeExcess(evidence) / OUTLIER_FACTOR;
        return records.entrySet().stream()
                .filter(entry -> entry.getValue().isLastingOutlier(minExcess))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether the other answering nodes can do the work of {@code nodes}. */
    private boolean areFew(List<NodeId> nodes) {
        List<NodeId> slowNodes = nodes.stream().filter(answeringNodes::contains).toList();
        long substituteCount = answeringNodes.stream()
                .filter(nodeId -> !slowNodes.contains(nodeId) && canTakeWork.test(nodeId))
                .count();
        if (slowNodes.size() > substituteCount) {
            return false;
        }
        return isReplicaRole()
                || countMachines(slowNodes) <= Math.max(1, countMachines(answeringNodes) / MACHINES_PER_SLOW_MACHINE);
    }

    /** Each gateway counts as a machine, since it is sized to fill one. */
    private long countMachines(Collection<NodeId> nodes) {
        return role == Role.GATEWAY
                ? nodes.size()
                : nodes.stream().map(topology::getHost).distinct().count();
    }
}
