package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.leader.LeaderConnection;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Pacer;
import dev.wildhearth.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** Sends a store's progress to the leader, after changes and periodically as its sign of liveness. */
final class ProgressReporter {
    private static final Duration MIN_REPORT_INTERVAL = Duration.ofMillis(100);
    private static final Duration MAX_REPORT_INTERVAL = Duration.ofMillis(500);

    private final Map<Integer, ProgressReport.Entry> entriesByPartition = new TreeMap<>();
    private final Map<Integer, ProgressReport.Branch> branchesByPartition = new TreeMap<>();
    private final LeaderConnection<ProgressReport, LeaderMessage> leader;
    private final WitnessFile witnessFile;
    private final IntToLongFunction receivedPositions;
    private final Pacer pacer;
    private final EventLoop.Timer timer;
    private long leaderPosition = -1;

    /** {@code receivedPositions} returns the position up to which the feed has delivered a partition, or 0. */
    ProgressReporter(NodeContext context, WitnessFile witnessFile, IntToLongFunction receivedPositions) {
        this.witnessFile = witnessFile;
        this.receivedPositions = receivedPositions;
        leader = new LeaderConnection<>(
                context, Role.COMMITLOG, LogProtocols.PROGRESS, this::sendReport, this::handleMessage);
        pacer = new Pacer(context.loop(), MIN_REPORT_INTERVAL, this::sendReport);
        timer = context.loop().scheduleRepeating(MAX_REPORT_INTERVAL, pacer::requestRun);
    }

    void putEntry(int partition, ProgressReport.Kind kind, long position) {
        entriesByPartition.put(partition, new ProgressReport.Entry(partition, kind, position));
        pacer.requestRun();
    }

    void putBranch(int partition, long branchPosition) {
        branchesByPartition.put(partition, new ProgressReport.Branch(partition, branchPosition));
    }

    /** Stops confirming a copy that the store may delete, so that it cannot count if the partition returns. */
    void withdrawFlushedEntry(int partition) {
        entriesByPartition.computeIfPresent(
                partition, (_, entry) -> entry.kind().hasPosition() ? null : entry);
        pacer.requestRun();
    }

    long getLeaderPosition() {
        return leaderPosition;
    }

    Optional<NodeId> findLeader() {
        return leader.findLeader();
    }

    List<NodeId> listResponsiveFollowers() {
        return leader.listResponsiveFollowers();
    }

    void close() {
        timer.cancel();
        leader.close();
    }

    private void sendReport() {
        List<ProgressReport.Entry> entries = List.copyOf(entriesByPartition.values());
        boolean isFlushed = entries.stream()
                .allMatch(entry -> receivedPositions.applyAsLong(entry.partition()) <= entry.position());
        leader.send(new ProgressReport(
                leader.getEpoch(),
                witnessFile.getWitness(),
                witnessFile.getRecoveryState(),
                isFlushed,
                entries,
                List.copyOf(branchesByPartition.values())));
        entriesByPartition.replaceAll((partition, entry) -> entry.kind() == ProgressReport.Kind.COPY_STARTED
                ? new ProgressReport.Entry(partition, ProgressReport.Kind.COPYING, 0)
                : entry);
    }

    private void handleMessage(LeaderMessage message) {
        if (message instanceof LeaderMessage.LeaderPosition(QualifiedPosition witness)) {
            leaderPosition = witness.position();
        }
    }
}
