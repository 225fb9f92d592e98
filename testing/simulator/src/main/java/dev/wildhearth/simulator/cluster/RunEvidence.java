package dev.wildhearth.simulator.cluster;

import dev.wildhearth.checker.CheckResult;
import dev.wildhearth.checker.format.EvidenceFiles;
import dev.wildhearth.evidence.ClusterCollector;
import dev.wildhearth.evidence.HistoryRecorder;
import dev.wildhearth.evidence.Verifier;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Topology;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Records a simulated run in a temporary directory, and checks it with the checker that real runs use. */
public final class RunEvidence implements AutoCloseable {
    private static final int EXPECTED_PLAYER_COUNT = 16;

    /** Also lists replaced lock replicas, whose journals may hold the only copy of early events. */
    private record EvidenceTopology(SimulatedCluster cluster) implements Topology {
        @Override
        public List<NodeId> getNodes(Role role) {
            return role == Role.LOCK ? cluster.getCreatedIds(role) : cluster.getNodeIds(role);
        }

        @Override
        public String getZone(NodeId nodeId) {
            return cluster.getSimulation().getTopology().getZone(nodeId);
        }
    }

    private final SimulatedCluster cluster;
    private final Path directory;
    private final HistoryRecorder history;

    public RunEvidence(SimulatedCluster cluster) {
        this.cluster = cluster;
        try {
            directory = Files.createTempDirectory("wildhearth-simulation");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot create a temporary directory for the evidence", e);
        }
        history = new HistoryRecorder(directory, 0, 1, EXPECTED_PLAYER_COUNT, cluster::getClockMillis);
    }

    public HistoryRecorder getHistory() {
        return history;
    }

    /** Ends the history, collects the servers' evidence over the simulated network, and checks both. */
    public CheckResult verifyRun() {
        history.close();
        cluster.getTimeline().writeTo(directory);
        NodeContext admin = cluster.getAdminContext();
        var context = new NodeContext(
                admin.nodeId(),
                admin.loop(),
                admin.network(),
                new EvidenceTopology(cluster),
                admin.disk(),
                admin.random(),
                admin.metrics());
        CompletableFuture<Void> collection = new ClusterCollector(
                        context, cluster.getSettings().world(), Runnable::run, directory)
                .collectFinalState();
        cluster.waitUntil(collection::isDone, () -> "the final state was not exported");
        collection.join();
        CheckResult checkResult = Verifier.verify(List.of(directory));
        // Versions identify edits only if the views are of the stored history.
        if (checkResult.violations().isEmpty()) {
            cluster.getPartialEditChecker().checkViews(directory.resolve(EvidenceFiles.FINAL_STATE));
        }
        return checkResult;
    }

    @Override
    public void close() {
        history.close();
        DurableFiles.deleteRecursively(directory);
        long exceptionCount = cluster.sumMetric("worker_unexpected_exceptions_total");
        if (exceptionCount > 0) {
            throw new AssertionError("a worker has caught an unexpected exception: exceptionCount=" + exceptionCount);
        }
    }
}
